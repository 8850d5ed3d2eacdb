package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// withGatherers returns a client of five nodes that name the last two as gatherers, and counts the questions to each.
// Their own marks are 0, and what they gather is the number of their store.
func withGatherers(t *testing.T) (f *fake, c *Client, asked *[5]int) {
	f, asked = newFake(t, 5), new([5]int)
	c = f.warm(Config{})
	voters, named := &seampb.VoterSets{Digest: 1, Sets: []*seampb.VoterSet{{Stores: []uint64{1, 2, 3}}}}, []uint64{5, 4}
	f.locked(func() {
		for i, n := range f.nodes {
			n.highWater = func() *seampb.HighWater {
				asked[i]++
				return &seampb.HighWater{Store: n.store, Voters: voters, Gatherers: named}
			}
			n.gather = func() *seampb.HighWater {
				asked[i]++
				return &seampb.HighWater{Mark: int64(n.store), Covers: true, Gatherers: named}
			}
		}
	})
	return f, c, asked
}

func TestCoveringReadAsksOneGathererAndNoStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads = 50
		f, c, asked := withGatherers(t)
		for range reads {
			if got := floorOfNextRead(t, f, c); got < 4 {
				t.Fatalf("it read from %d, which no gatherer said", got)
			}
		}
		f.locked(func() { // the first round asks who the gatherers are
			if slices.Max(asked[:3]) > 1 || asked[4] < reads/2 {
				t.Errorf("%d reads asked the stores %v times", reads, *asked)
			}
		})
	})
}

func TestCoveringReadGoesToTheNextGatherer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, fault := range map[string]func(*fakeNode){
			"dead":   func(n *fakeNode) { n.stop() },
			"frozen": (*fakeNode).freeze,
			"cut off from the rest": func(n *fakeNode) {
				n.f.locked(func() { n.gather = func() *seampb.HighWater { return &seampb.HighWater{Mark: 1} } })
			},
		} {
			f, c, _ := withGatherers(t)
			floorOfNextRead(t, f, c)
			fault(f.nodes[4])
			for range 3 {
				if got := floorOfNextRead(t, f, c); got != 4 {
					t.Errorf("with the first %s, it read from %d", name, got)
				}
			}
		}
	})
}

func TestCoveringReadIsProvisionalIfNoGathererCovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, c, _ := withGatherers(t)
		floorOfNextRead(t, f, c)
		f.locked(func() {
			for _, n := range f.nodes {
				n.gather = func() *seampb.HighWater { return &seampb.HighWater{Mark: 1} }
			}
		})
		if got := floorOfNextRead(t, f, c); got != provisional {
			t.Errorf("it read from %d", got)
		}
	})
}

// gatherer returns the client inside a fake's first node.
func gatherer(f *fake) *Client {
	node := chargingNode{fakeNode: f.nodes[0], started: make(chan struct{})}
	close(node.started)
	return f.inside(Host{Local: node}, Config{})
}

// The others list only the parts in which they differ from the gatherer, whose own sets must be heard as well.
func TestGathererHearsItsOwnSetsAndThoseThatItHadMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ahead = fakeEpoch + int64(time.Hour)
		own, differing := [][]uint64{{1, 2, 3}}, [][]uint64{{3, 4, 5}, {4, 5}}
		for name, test := range map[string]struct {
			marks  [5]int64
			sets   [5][][]uint64
			covers bool
		}{
			"a write in its own":       {[5]int64{1: ahead, 2: ahead}, [5][][]uint64{own, own, own}, true},
			"a write in another":       {[5]int64{3: ahead, 4: ahead}, [5][][]uint64{own, differing, differing, differing, differing}, true},
			"its own have no majority": {[5]int64{}, [5][][]uint64{own, nil, nil, differing, differing}, false},
			"another has none":         {[5]int64{}, [5][][]uint64{own, differing, differing}, false},
		} {
			f, _ := withMarks(t, test.marks, test.sets)
			if mark, covers := gatherer(f).GatherMarks(testContext(t)); covers != test.covers || covers && mark != ahead {
				t.Errorf("%s: mark %d, covers %v", name, mark, covers)
			}
		}
	})
}

func TestGathererJoinsNoRoundThatHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c, ctx := gatherer(f), testContext(t)
		second, mark, asked := make(chan int64, 1), int64(1), 0
		f.locked(func() {
			f.nodes[0].highWater = func() *seampb.HighWater {
				answer := &seampb.HighWater{Store: 1, Mark: mark, Voters: &seampb.VoterSets{Digest: 1, Sets: []*seampb.VoterSet{{Stores: []uint64{1}}}}}
				if asked++; asked == 2 { // the first asks for the sets
					mark++
					go func() {
						got, _ := c.GatherMarks(ctx)
						second <- got
					}()
					time.Sleep(20 * time.Millisecond)
				}
				return answer
			}
		})
		if first, _ := c.GatherMarks(ctx); first != 1 || <-second != 2 {
			t.Error("a question was answered with a mark from before it")
		}
	})
}
