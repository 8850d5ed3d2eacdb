package server

import (
	"runtime"
	"sync/atomic"
	"time"
)

// Each of many clients has too few requests under way for a cork, so nearly every answer has a write of its own, which
// costs more than its request did. That matters only while the node has no processor to spare. A stream then lets all other
// goroutines that are ready go first, and takes what they have answered and its client has sent meanwhile (journal/decisions/many-clients.md).
// Unlike a timer, that never leaves a processor idle.
const (
	manyStreams = 16
	// The node is crowded while a goroutine that steps back usually waits for crowdedWait. Otherwise one does so each probeEvery, to find out.
	crowdedWait, probeEvery = 100 * time.Microsecond, 5 * time.Millisecond
	// Each wait makes up one part in waitMemory of the usual one, and counts for longestWait at most.
	waitMemory, longestWait = 8, 4 * crowdedWait
)

// crowding is safe for concurrent use. An update that is lost does no harm.
type crowding struct {
	crowded       atomic.Bool
	usual, probed atomic.Int64
}

// stepBack comes before the stream's answers are taken. For the reader that is also before its next read.
func (st *stream) stepBack() {
	if st.s.metrics.Streams.Load() < manyStreams {
		return
	}
	st.mu.Lock()
	corked := st.cork.IsBusy()
	if st.mu.Unlock(); !corked {
		st.s.crowding.stepBack(st.s.epoch)
	}
}

func (c *crowding) stepBack(epoch time.Time) {
	began := time.Since(epoch)
	due := began-time.Duration(c.probed.Load()) >= probeEvery
	if due {
		c.probed.Store(int64(began))
	} else if !c.crowded.Load() {
		return
	}
	if runtime.Gosched(); due {
		usual := time.Duration(c.usual.Load())
		usual += (min(time.Since(epoch)-began, longestWait) - usual) / waitMemory
		c.usual.Store(int64(usual))
		c.crowded.Store(usual >= crowdedWait)
	}
}
