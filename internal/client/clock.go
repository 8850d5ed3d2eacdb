package client

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
)

// longAgo is when a reading may have been taken if nothing shows when it was asked for.
const longAgo = time.Duration(math.MinInt64)

// clock follows the cluster's clock, by the readings and timestamps in the nodes' answers.
type clock struct {
	c     *Client
	epoch time.Time
	_     prefetch.Gap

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
	c.clock.catchUpOnSleep()
	if !c.clock.known() {
		if c.clock.first.Do(func() { _ = c.Connect(c.lifetime) }); !c.clock.known() {
			return time.Now().UnixNano()
		}
	}
	return seampb.Round(c.clock.reach(seampb.Round(c.clock.estimate())))
}

// mono is the time since the client was made.
func (k *clock) mono() time.Duration { return time.Since(k.epoch) }

// catchUpOnSleep takes a new reading if mono may have stood still. A request ID whose date is too early can be refused for good (R32).
func (k *clock) catchUpOnSleep() {
	const noticed = int64(time.Second)
	now := time.Now()
	slept := int64(now.Round(0).Sub(k.epoch) - now.Sub(k.epoch))
	if gain := slept - k.slept.Load(); k.c.config.Local != nil || max(gain, -gain) < noticed {
		return
	}
	k.waking.Lock()
	defer k.waking.Unlock()
	if slept-k.slept.Load() >= noticed {
		_ = k.c.Connect(k.c.lifetime) // or else the next answer sets the clock
	}
	k.slept.Store(slept)
}

func (k *clock) known() bool { return k.c.config.Local != nil || k.offset.Load() != 0 }

// estimate is the cluster's clock. Unlike Now it follows a cluster whose
// clocks are set back, or the ranges would refuse the writes that are born by it.
func (k *clock) estimate() int64 { return k.estimateAt(k.mono()) }

// estimateAt is given a reading of mono that has just been made.
func (k *clock) estimateAt(mono time.Duration) int64 {
	if k.c.config.Local != nil {
		return k.c.config.Local.Now()
	}
	if offset := k.offset.Load(); offset != 0 {
		return offset + int64(mono)
	}
	return time.Now().UnixNano()
}

// birthAt is the time at which a write is born. If Now may have rounded this moment up, the write must commit after that too.
func (k *clock) birthAt(mono time.Duration) int64 {
	now := k.estimateAt(mono)
	return max(now, min(seampb.Round(now), k.floor.Load()))
}

// observe takes a reading that a node made at some time since asked. One that seems behind may only
// have been held up, as by a pause of its node. It is believed only if no delay could explain it.
func (k *clock) observe(reading int64, asked time.Duration) {
	if reading == 0 {
		return
	}
	for least := reading - int64(k.mono()); ; {
		old := k.offset.Load()
		possible := old != 0 && old >= least && (asked == longAgo || old <= reading-int64(asked))
		if possible || k.offset.CompareAndSwap(old, least) {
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
