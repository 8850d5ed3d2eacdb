package client

import (
	"testing"
	"time"
)

// Every kind has a backlog. The node answers all the reads that it owes in 4 ms, and the writes in 400.
func TestQuickReadsLeaveHeldWritesTheirShare(t *testing.T) {
	const readTime, readsPerRound = 4 * time.Millisecond, 100
	var ws windows
	var answers [kinds]int
	ws[writeKind].held = []*call{nil}
	for i := range 25 * readsPerRound {
		for _, kind := range []uint64{writeKind, currentKind, otherKind} {
			owed := ws.room(kind)
			if kind == writeKind {
				owed = 4000 / readsPerRound
			}
			for range owed {
				ws.answered(kind, nil, 0, 0)
				answers[kind]++
			}
		}
		held := ws[writeKind].held
		ws[writeKind].held = nil
		ws.age(time.Duration(i)*readTime, readTime)
		ws[writeKind].held = held
	}
	if each := float64(answers[currentKind]+answers[otherKind]) / float64(answers[writeKind]); each < 2.5 || each > 3.5 {
		t.Errorf("%.1f reads were answered for each write", each)
	}
}
