package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// withMarks returns a client of five nodes. Each has a mark, and says that the ranges are on some
// voter sets. One with no sets is down, and one with a negative mark is not sure of its disk.
func withMarks(t *testing.T, marks [5]int64, sets [5][][]uint64) (*fake, *Client) {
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
	return f, c
}

// provisional stands for a timestamp that claims to cover nothing.
const provisional = -1

// floorOfNextRead returns what a covering read asks of its range.
func floorOfNextRead(t *testing.T, f *fake, c *Client) int64 {
	t.Helper()
	got, err := c.Get(testContext(t), []byte("k"), Covering())
	if err != nil {
		t.Fatal(err)
	} else if Provisional(got.Timestamp) {
		return provisional
	}
	reads := slices.DeleteFunc(f.sightings(), func(s sighting) bool { return !s.req.Read.GetFresh() })
	return reads[0].req.Read.NotBefore
}

func TestCoveringReadHearsFromEveryMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ahead = fakeEpoch + int64(time.Hour)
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
			"a majority is down":       {[5]int64{}, [5][][]uint64{both, both, both, nil, nil}, provisional},
			"or cannot say":            {[5]int64{3: -1}, [5][][]uint64{both, both, both, both, nil}, provisional},
		} {
			f, c := withMarks(t, test.marks, test.sets)
			if got := floorOfNextRead(t, f, c); got != test.want {
				t.Errorf("%s: read from %d, and not from %d", name, got, test.want)
			}
		}
	})
}

// overrun returns by how much a call that has no deadline outlasts Config.Timeout, while a range's majority is silent.
func overrun(t *testing.T, call func(*Client) error) time.Duration {
	one := [][]uint64{{1, 2, 3}}
	f, c := withMarks(t, [5]int64{}, [5][][]uint64{one, one, one})
	f.nodes[1].freeze()
	f.nodes[2].freeze()
	f.play(func(*fakeNode, *seampb.Request) *seampb.Response { return failure(seampb.Error_UNAVAILABLE) })
	began := time.Now()
	if err := call(c); !errors.Is(err, ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
	return time.Since(began) - c.config.Timeout
}

func TestCoveringGetHasOneTimeoutForAllItsSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if by := overrun(t, func(c *Client) error { _, err := c.Get(t.Context(), key, Covering()); return err }); by < 0 || by > 2*maxBackoff {
			t.Errorf("it ended %v after its timeout", by)
		}
	})
}

// A copy of store 2 has taken its place, and has committed a write with store 3, which is out of reach.
func TestCoveringReadDoesNotCountAProcessThatWasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const original, copied = 0, 7
		one := [][]uint64{{1, 2, 3}}
		for recorded, wantProvisional := range map[uint64]bool{original: false, copied: true} {
			for teller, other := range []uint64{2, 1} {
				f, c := withMarks(t, [5]int64{}, [5][][]uint64{one, one})
				f.locked(func() { f.nodes[teller].highWater().Fellows = []*seampb.Process{{Store: other, Incarnation: recorded}} })
				if got, err := c.Get(testContext(t), []byte("k"), Covering()); err != nil || Provisional(got.Timestamp) != wantProvisional {
					t.Errorf("with incarnation %d on record, the read is at %#x: %v", recorded, got.Timestamp, err)
				}
			}
		}
	})
}

// Stores 4 and 5 are cut off, and their clocks are two seconds ahead. They are a range's majority, and have acknowledged a write.
func TestCoveringReadCoversAMajorityThatIsCutOffWithOtherClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const written = fakeEpoch + int64(2*time.Second)
		both, ctx := [][]uint64{{1, 2, 3}, {3, 4, 5}}, testContext(t)
		f, c := withMarks(t, [5]int64{3: written, 4: written}, [5][][]uint64{both, both, both, nil, nil})
		first, err := c.Get(ctx, []byte("k"), Covering())
		if err != nil {
			t.Fatal(err)
		}
		f.locked(func() { // the partition heals, and the write comes to light
			f.clock = written - 1
			f.put("z", []byte("100"))
		})
		if got, err := c.Get(ctx, []byte("z"), At(first.Timestamp), Covering()); !got.Found && !errors.Is(err, ErrProvisional) {
			t.Errorf("a read %v before an acknowledged write missed it: %v", time.Duration(written-first.Timestamp), err)
		}
		if got, err := c.Get(ctx, []byte("k"), At(first.Timestamp), Covering()); !got.Found {
			t.Errorf("a key that has not changed: %v", err)
		}
	})
}

// Two nodes give out one revision, before a write and after it. The first had heard from the key's range, and the second
// had not. A caller may have it from either, so nothing that the first remembers lets it pass over the write.
func TestRevisionThatCoversAKeyAtOneNodeMayNotAtAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		both, ctx := [][]uint64{{1, 2, 3}, {3, 4, 5}}, testContext(t)
		f, near := withMarks(t, [5]int64{}, [5][][]uint64{both, both, both, nil, nil})
		f.locked(func() { f.split("m") })
		revisionAt := func(c *Client) int64 {
			got, err := c.Get(ctx, []byte("k"), Covering())
			if err != nil {
				t.Fatal(err)
			}
			return got.Timestamp
		}
		before := revisionAt(near)
		f.locked(func() {
			slow := f.clock
			f.clock = before + int64(time.Second)
			f.put("z", []byte("100"))
			f.clock = slow
			for _, n := range f.nodes[1:] {
				n.highWater = func() *seampb.HighWater { return nil }
			}
		})
		after := revisionAt(f.client(Config{Endpoints: []string{f.nodes[0].addr}}))
		f.locked(func() { f.clock = before + int64(time.Minute) })
		if got, err := near.Get(ctx, []byte("z"), At(after), Covering()); after != before || !got.Found && !errors.Is(err, ErrProvisional) {
			t.Errorf("at %d, given out as %d before, a read missed an acknowledged write: %v", after, before, err)
		}
	})
}

// The key's range has left the silent voters since the directories had news of it. So to name those in a revision would prove nothing.
func TestRevisionDoesNotCoverARangeThatMovedWhileItWasCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stale, ctx := [][]uint64{{1, 4, 5}}, testContext(t)
		f, c := withMarks(t, [5]int64{}, [5][][]uint64{stale, stale, stale, nil, nil})
		f.locked(func() {
			f.split("m")
			slow := f.clock
			f.clock += int64(2 * time.Second)
			f.put("z", []byte("100"))
			f.clock = slow
		})
		first, err := c.Get(ctx, []byte("k"), Covering())
		if err != nil {
			t.Fatal(err)
		}
		f.locked(func() { f.clock += int64(time.Minute) })
		if got, err := c.Get(ctx, []byte("z"), At(first.Timestamp), Covering()); !got.Found && !errors.Is(err, ErrProvisional) {
			t.Errorf("a read missed an acknowledged write: %v", err)
		}
	})
}

// A client notices that a node is back only when it next has a use for it.
func TestCoveringReadAsksNodesThatWereDownBeforeItDoesWithout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ahead = fakeEpoch + int64(time.Hour)
		f := newFake(t, 3)
		c := f.warm(Config{})
		voters := &seampb.VoterSets{Digest: 1, Sets: []*seampb.VoterSet{{Stores: []uint64{1, 2, 3}}}}
		setDown := func(down bool) {
			for _, n := range f.nodes[1:] {
				c.nodes.at(n.addr).dialed.Store(int64(time.Hour)) // so that it comes up only when the test says
				c.nodes.at(n.addr).down.Store(down)
			}
		}
		setDown(true)
		f.locked(func() {
			asked := 0
			f.nodes[0].highWater = func() *seampb.HighWater {
				asked++
				setDown(asked == 1)
				return &seampb.HighWater{Store: 1, Voters: voters}
			}
			for _, n := range f.nodes[1:] {
				n.highWater = func() *seampb.HighWater { return &seampb.HighWater{Store: n.store, Mark: ahead, Voters: voters} }
			}
		})
		if _, err := c.Get(testContext(t), []byte("k"), Covering()); err != nil {
			t.Fatal(err)
		}
		if got := f.sightings()[0].req.Read.NotBefore; got != ahead {
			t.Errorf("it read from %v before the marks", time.Duration(ahead-got))
		}
	})
}

func TestCoveringReadJoinsNoRoundThatHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
	})
}

func TestCoveringReadEndsAtItsDeadlineThoughTheRoundGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		node := chargingNode{fakeNode: f.nodes[0], started: make(chan struct{})}
		defer close(node.started)
		c, ctx, ended := f.inside(Host{Local: node}, Config{}), testContext(t), make(chan error, 2)
		c.marks.within = time.Hour
		for range 2 { // the second waits for the next round
			c.Go(briefly(t, 20*time.Millisecond), OpGet([]byte("k"), Covering()), func(_ Result, err error) { ended <- err })
			time.Sleep(time.Millisecond)
		}
		for range 2 {
			select {
			case <-ended:
			case <-ctx.Done():
				t.Fatal("a read waits for the round")
			}
		}
	})
}

// A chargingNode is a Local that checks whom each read is charged to. The context of a read names its key.
type chargingNode struct {
	Local
	*fakeNode
	// started is closed once the test has started all its reads.
	started chan struct{}
}

type chargedKey struct{}

func (n chargingNode) Addr() string { return n.addr }

func (n chargingNode) Routes(_ context.Context, req *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	<-n.started
	data, err := req.MarshalVT()
	return n.routes(data), err
}

func (n chargingNode) Submit(reqs []*seampb.Request, to Responder) {
	payer := to.Context().Value(chargedKey{})
	for _, req := range reqs {
		if payer != string(req.Key()) {
			n.f.t.Errorf("a read of %s's is charged to %s", req.Key(), payer)
		}
		to.Respond(&seampb.Response{Tag: req.Tag, Timestamp: 1})
	}
}

func TestReadsThatShareARoundAreChargedToTheirOwnCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		f.nodes[0].highWater = func() *seampb.HighWater {
			return &seampb.HighWater{Store: 1, Voters: &seampb.VoterSets{Sets: []*seampb.VoterSet{{Stores: []uint64{1}}}}}
		}
		node := chargingNode{fakeNode: f.nodes[0], started: make(chan struct{})}
		c := f.inside(Host{Local: node}, Config{})
		c.routes.Learn(f.ranges[0].route)
		c.nodes.learn([]*seampb.Address{{Store: 1, Addr: node.addr}})
		var reads sync.WaitGroup
		for caller, start := range map[string]func(context.Context, Op, func(Result, error)){
			"a": c.NewBatch().Go, "b": c.NewBatch().Go, "c": c.Go, "d": c.Go,
		} {
			for range 2 {
				reads.Add(1)
				start(context.WithValue(testContext(t), chargedKey{}, caller), OpGet([]byte(caller), Covering()), func(_ Result, err error) {
					defer reads.Done()
					if err != nil {
						t.Error(err)
					}
				})
			}
		}
		close(node.started)
		reads.Wait()
	})
}

// The second range gives no timestamp for ten seconds, as if it waited for a lock. It has the latest write.
func TestSnapshotThatARangeKeepsWaitingTakesItsTimestampFromTheMarks(t *testing.T) {
	for name, voters := range map[string][][]uint64{"with a majority's marks": {{1, 2, 3}}, "without": {{1, 6, 7}}} {
		synctest.Test(t, func(t *testing.T) {
			f, c := withMarks(t, [5]int64{}, [5][][]uint64{voters, voters, voters, voters, voters})
			var written int64
			f.locked(func() {
				f.split("m")
				f.put("a", []byte("v"))
				written = f.put("z", []byte("v"))
				for _, n := range f.nodes {
					n.highWater().Mark = written
				}
			})
			if _, _, err := c.Count(testContext(t), nil, nil, At(written-1)); err != nil { // for its routes
				t.Fatal(err)
			}
			unlocked := time.Now().Add(10 * time.Second)
			f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
				if req.Read.GetSnapshot() && string(req.Key()) == "m" && time.Now().Before(unlocked) {
					return failure(seampb.Error_UNAVAILABLE)
				}
				return nil
			})
			count, at, err := c.Count(briefly(t, time.Minute), nil, nil, Snapshot())
			if waited := !time.Now().Before(unlocked); err != nil || count != 3 || at < written || waited != (name == "without") {
				t.Errorf("%s, it counted %d at %d, after a write at %d; it waited: %v; %v", name, count, at, written, waited, err)
			}
		})
	}
}
