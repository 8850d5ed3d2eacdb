package client

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestPendingCallsAgreeWithAMap(t *testing.T) {
	var p pendingCalls
	rnd, want, tags := rand.New(rand.NewPCG(1, 2)), map[uint64]*call{}, []uint64{pingTag}
	for n := uint64(1); n < 5*mostRing; n++ {
		tag := n*kinds + rnd.Uint64N(kinds) | rnd.Uint64N(3)<<shareShift
		tags, want[tag] = append(tags, tag), new(call)
		p.put(tag, want[tag])
		for range rnd.IntN(4) { // mostly recent ones, and some twice
			tag := tags[len(tags)-1-rnd.IntN(min(len(tags), 1<<rnd.IntN(16)))]
			if got := p.take(tag); got != want[tag] {
				t.Fatalf("tag %d gave %p, not %p", tag, got, want[tag])
			}
			delete(want, tag)
		}
	}
	if !maps.Equal(maps.Collect(p.all), want) || p.count != len(want) || len(p.lapped) == 0 {
		t.Errorf("%d calls are left, %d of them lapped; want %d", p.count, len(p.lapped), len(want))
	}
}
