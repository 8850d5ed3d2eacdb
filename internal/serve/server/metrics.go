package server

import (
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Metrics counts what the server has done. It is updated as it is read.
type Metrics struct {
	// Reads and Writes time requests from their arrival to the store's answer.
	Reads, Writes Latencies
	// Overloaded counts requests that were refused before they reached the store.
	Overloaded atomic.Uint64
	// Failed counts those that the store could not serve. A redirection is no failure.
	Failed  atomic.Uint64
	Streams atomic.Int64
	// Connections is how many clients have, and TurnedAway counts those that were one too many.
	Connections atomic.Int64
	TurnedAway  atomic.Uint64
}

// Metrics returns the server's counters.
func (s *Server) Metrics() *Metrics { return &s.metrics }

// Activity has the counts that the server keeps itself, and so outlast a store.
func (s *Server) Activity() *seampb.Activity {
	m := &s.metrics
	return &seampb.Activity{ReadSeconds: m.Reads.Histogram(), WriteSeconds: m.Writes.Histogram(), Errors: m.Overloaded.Load() + m.Failed.Load()}
}

const ms = time.Millisecond

var latencyBounds = [...]time.Duration{
	ms / 10, ms / 4, ms / 2, ms, 2 * ms, 3 * ms, 5 * ms, 7 * ms, 10 * ms, 15 * ms,
	25 * ms, 50 * ms, 100 * ms, 250 * ms, 500 * ms, 1000 * ms, 2500 * ms, 5000 * ms,
}

// Latencies is a histogram that costs two atomic adds for any number of equal samples.
type Latencies struct {
	counts [len(latencyBounds) + 1]atomic.Uint64
	sum    atomic.Int64
}

func (l *Latencies) observe(d time.Duration, samples int64) {
	i := 0
	for i < len(latencyBounds) && d > latencyBounds[i] {
		i++
	}
	l.counts[i].Add(uint64(samples))
	l.sum.Add(samples * int64(d))
}

// Sum returns the total of the samples.
func (l *Latencies) Sum() time.Duration { return time.Duration(l.sum.Load()) }

// Histogram returns the counts so far, with bounds in seconds.
func (l *Latencies) Histogram() *seampb.Histogram {
	h := new(seampb.Histogram)
	for _, bound := range latencyBounds {
		h.Bounds = append(h.Bounds, bound.Seconds())
	}
	for i := range l.counts {
		h.Counts = append(h.Counts, l.counts[i].Load())
	}
	return h
}
