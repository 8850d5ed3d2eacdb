package store

import (
	"container/heap"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

type timer struct {
	at    time.Duration
	alarm *storeenv.Alarm
}

// replica returns whom the timer would wake, or nil.
func (t timer) replica() *replica.Replica {
	r, _ := t.alarm.RingsFor(t.at).(*replica.Replica)
	return r
}

// timerHeap also holds timers that were replaced, which Ring ignores.
type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(t any)        { *h = append(*h, t.(timer)) }

// Pop returns nothing, and add goes round Push: a timer passed as any would be allocated.
func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = timer{}, (*h)[:last]
	return nil
}

func (h *timerHeap) add(t timer) {
	*h = append(*h, t)
	heap.Fix(h, len(*h)-1)
}

// expired appends the timers that are due to list, as far as that has room.
func (h *timerHeap) expired(now time.Duration, list []timer) []timer {
	for len(*h) > 0 && (*h)[0].at <= now && len(list) < cap(list) {
		list = append(list, (*h)[0])
		prefetch.Value((*h)[0].alarm)
		heap.Pop(h)
	}
	return list
}
