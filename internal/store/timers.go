package store

import (
	"container/heap"
	"time"

	"github.com/seamkv/seam/internal/replica"
)

type timer struct {
	at      time.Duration
	replica *replica.Replica
}

// timerHeap also holds timers that were replaced, which Ring ignores.
type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(t any)        { *h = append(*h, t.(timer)) }

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = timer{}, (*h)[:last]
	return t
}

func (h *timerHeap) expired(now time.Duration) (due []timer) {
	for len(*h) > 0 && (*h)[0].at <= now && len(due) < maxTimers {
		due = append(due, heap.Pop(h).(timer))
	}
	return due
}
