package server

import (
	"sync/atomic"
	"time"
)

const (
	// Each core adds a slot in every coreSlot, and none is waited for longer than longestSlotWait.
	coreSlot, longestSlotWait = 160 * time.Microsecond, 4 * time.Millisecond
	// fewStreams get no slots. Their corks space their writes out.
	fewStreams = 16
	// A shorter wait than leastSlotWait is not worth a timer.
	leastSlotWait = 500 * time.Microsecond
)

// slots bounds how often a node writes to all its clients together (journal/decisions/many-clients.md).
//
// A write costs as much as several requests, and each of many clients has only a few answers at a time. So once the node
// writes more than it can afford, a stream that is owed further answers waits its turn, and takes along those that have come by then.
type slots struct {
	length time.Duration
	// next is when the first free one begins, since the server's epoch.
	next atomic.Int64
}

// take returns when a write may be made.
func (s *slots) take(now time.Duration) time.Duration {
	for {
		was := s.next.Load()
		at := min(max(time.Duration(was), now), now+longestSlotWait)
		if !s.next.CompareAndSwap(was, int64(at+s.length)) {
			continue
		} else if at < now+leastSlotWait {
			return now
		}
		return at
	}
}

// mayWrite runs under mu, and reports whether what is queued may be sent now. If not, the sender is woken when it may.
func (st *stream) mayWrite(now time.Duration) bool {
	if st.owed == 0 || len(st.full) > 0 || st.ending != nil || st.s.metrics.Streams.Load() <= fewStreams {
		return true
	}
	if st.slot == 0 {
		if st.slot = st.s.slots.take(now); st.slot > now {
			st.slotTimer.Reset(st.slot - now)
		}
	}
	return now >= st.slot
}

// usedSlot runs under mu, as all that was queued is taken.
func (st *stream) usedSlot() {
	if st.slot != 0 {
		st.slot = 0
		st.slotTimer.Stop()
	}
}
