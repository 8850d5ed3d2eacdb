package client

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
)

// coveringFloor returns what a covering read asks of its range. Each of five nodes has a mark, and says that the
// ranges are on some voter sets. One with no sets is down, and one with a negative mark is not sure of its disk.
func coveringFloor(t *testing.T, marks [5]int64, sets [5][][]uint64) int64 {
	f := newFake(t, len(marks))
	c := f.warm(Config{})
	for i, n := range f.nodes {
		answer := &seampb.HighWater{Store: n.store, Mark: marks[i], Voters: &seampb.VoterSets{Digest: uint64(len(sets[i]))}}
		for _, stores := range sets[i] {
			answer.Voters.Sets = append(answer.Voters.Sets, &seampb.VoterSet{Stores: stores})
		}
		if marks[i] < 0 {
			answer.Store = 0
		}
		if f.locked(func() { n.highWater = func() *seampb.HighWater { return answer } }); sets[i] == nil {
			n.stop()
		}
	}
	if _, err := c.Get(testContext(t), []byte("k"), Covering()); err != nil {
		t.Fatal(err)
	}
	reads := slices.DeleteFunc(f.sightings(), func(s sighting) bool { return !s.req.Read.GetFresh() })
	return reads[0].req.Read.NotBefore
}

func TestCoveringReadHearsFromEveryMajority(t *testing.T) {
	const ahead, byTheClock = fakeEpoch + int64(time.Hour), fakeEpoch + peers.Margin + int64(clockSkew)
	one, both := [][]uint64{{1, 2, 3}}, [][]uint64{{1, 2, 3}, {3, 4, 5}}
	for name, test := range map[string]struct {
		marks [5]int64
		sets  [5][][]uint64
		want  int64
	}{
		"a write that two know of": {[5]int64{3: ahead, 4: ahead}, [5][][]uint64{both, both, both, both, both}, ahead},
		"one of them is down":      {[5]int64{3: ahead}, [5][][]uint64{both, both, both, both, nil}, ahead},
		"one may have forgotten":   {[5]int64{3: -1, 4: ahead}, [5][][]uint64{both, both, both, both, both}, ahead},
		"one missed a move":        {[5]int64{3: ahead, 4: ahead}, [5][][]uint64{one, both, both, both, both}, ahead},
		"two are down, harmlessly": {[5]int64{7, 0, 7, 7}, [5][][]uint64{both, nil, both, both, nil}, 7},
		"a majority is down":       {[5]int64{}, [5][][]uint64{both, both, both, nil, nil}, byTheClock},
		"or cannot say":            {[5]int64{3: -1}, [5][][]uint64{both, both, both, both, nil}, byTheClock},
	} {
		if got := coveringFloor(t, test.marks, test.sets); got < test.want || got > test.want+int64(time.Millisecond) {
			t.Errorf("%s: read from %d, and not from %d", name, got, test.want)
		}
	}
}

func TestCoveringReadJoinsNoRoundThatHasBegun(t *testing.T) {
	f := newFake(t, 1)
	c, ctx := f.warm(Config{}), testContext(t)
	second, asked := make(chan error, 1), int64(0)
	f.locked(func() {
		f.nodes[0].highWater = func() *seampb.HighWater {
			if asked++; asked == 1 {
				c.Go(ctx, OpGet([]byte("second"), Covering()), func(_ Result, err error) { second <- err })
			}
			return &seampb.HighWater{Store: 1, Mark: asked, Voters: &seampb.VoterSets{Sets: []*seampb.VoterSet{{Stores: []uint64{1}}}}}
		}
	})
	if _, err := c.Get(ctx, []byte("first"), Covering()); err != nil || <-second != nil {
		t.Fatal(err)
	}
	for _, s := range f.sightings() {
		if string(s.req.Key()) == "second" && s.req.Read.NotBefore < 2 {
			t.Error("a read relied on a mark from before it began")
		}
	}
}
