package client

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// longAgo is when a reading may have been taken if nothing shows when it was asked for.
const longAgo = time.Duration(math.MinInt64)

// clock follows the cluster's clock, by the readings and timestamps in the nodes' answers.
type clock struct {
	// offset is the cluster's clock minus mono, or 0 until a node has answered.
	offset atomic.Int64
	// floor is the latest timestamp that the client has been given, or that Now has returned.
	floor atomic.Int64
	first sync.Once
	// slept is how far the wall clock had gained on mono when a reading was last asked for. waking guards that asking.
	slept  atomic.Int64
	waking sync.Mutex
}

// Now estimates the cluster's clock, as a timestamp. It never falls, and is never below a timestamp
// that this client has been given. So a read [At] it shows every write that this client has seen acknowledged.
//
// If no node has answered yet, the first call asks for the time, as [Client.Connect] does. If that fails,
// Now is this machine's clock until one answers, and promises nothing. It asks again after this machine has been suspended.
func (c *Client) Now() int64 {
	c.catchUpOnSleep()
	if !c.knowsTime() {
		if c.clock.first.Do(func() { _ = c.Connect(c.lifetime) }); !c.knowsTime() {
			return time.Now().UnixNano()
		}
	}
	return seampb.Round(c.clock.reach(seampb.Round(c.estimate())))
}

// catchUpOnSleep takes a new reading if mono may have stood still. A request ID whose date is too early can be refused for good (R32).
func (c *Client) catchUpOnSleep() {
	const noticed = int64(time.Second)
	now := time.Now()
	slept := int64(now.Round(0).Sub(c.epoch) - now.Sub(c.epoch))
	if gain := slept - c.clock.slept.Load(); c.config.Local != nil || max(gain, -gain) < noticed {
		return
	}
	c.clock.waking.Lock()
	defer c.clock.waking.Unlock()
	if slept-c.clock.slept.Load() >= noticed {
		_ = c.Connect(c.lifetime) // or else the next answer sets the clock
	}
	c.clock.slept.Store(slept)
}

func (c *Client) knowsTime() bool { return c.config.Local != nil || c.clock.offset.Load() != 0 }

// estimate is the cluster's clock. Unlike Now it follows a cluster whose
// clocks are set back, or the ranges would refuse the writes that are born by it.
func (c *Client) estimate() int64 { return c.estimateAt(c.mono()) }

// estimateAt is given a reading of mono that has just been made.
func (c *Client) estimateAt(mono time.Duration) int64 {
	if c.config.Local != nil {
		return c.config.Local.Now()
	}
	if offset := c.clock.offset.Load(); offset != 0 {
		return offset + int64(mono)
	}
	return time.Now().UnixNano()
}

// birthAt is the time at which a write is born. If Now may have rounded this moment up, the write must commit after that too.
func (c *Client) birthAt(mono time.Duration) int64 {
	now := c.estimateAt(mono)
	return max(now, min(seampb.Round(now), c.clock.floor.Load()))
}

// observeClock takes a reading that a node made at some time since asked. One that seems behind may only
// have been held up, as by a pause of its node. It is believed only if no delay could explain it.
func (c *Client) observeClock(reading int64, asked time.Duration) {
	if reading == 0 {
		return
	}
	for least := reading - int64(c.mono()); ; {
		old := c.clock.offset.Load()
		possible := old != 0 && old >= least && (asked == longAgo || old <= reading-int64(asked))
		if possible || c.clock.offset.CompareAndSwap(old, least) {
			return
		}
	}
}

// reach raises the floor to a timestamp, and returns the floor.
func (k *clock) reach(timestamp int64) int64 {
	for {
		if old := k.floor.Load(); old >= timestamp || k.floor.CompareAndSwap(old, timestamp) {
			return max(old, timestamp)
		}
	}
}
