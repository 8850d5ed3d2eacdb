package client

import (
	"sync/atomic"
	"time"
)

const (
	crowdSample = 1024
	// A connection is crowded if its requests come less than crowdGap apart, and take
	// more than crowdTrips round trips on average. It then stays so for crowdLasts.
	crowdGap   = 50 * time.Microsecond
	crowdTrips = 4
	crowdLasts = 200 * time.Millisecond
)

// crowding tells when a witness is not worth asking. On a crowded connection a read spends its time
// in queues, so one round trip less saves little, and the leader confirms many reads with each message.
// It is guarded by conn.mu, but for until.
type crowding struct {
	requests int
	since    time.Duration
	until    atomic.Int64
}

// note counts a request, given how many are unanswered.
func (c *crowding) note(now time.Duration, pending int, roundTrip time.Duration) {
	if c.requests++; c.requests < crowdSample {
		return
	}
	gap := (now - c.since) / crowdSample
	if wait := gap * time.Duration(pending); gap < crowdGap && wait > crowdTrips*roundTrip { // Little's law
		c.until.Store(int64(now + crowdLasts))
	}
	c.requests, c.since = 0, now
}

func (c *crowding) at(now time.Duration) bool { return int64(now) < c.until.Load() }
