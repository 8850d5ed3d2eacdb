package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// rot gives each of some stores a flipped bit in the value of "m", which none has in memory.
func (c *stepped) rot(stores ...int) {
	value := make([]byte, 40<<10)
	random := rand.NewChaCha8([32]byte{})
	for _, key := range []string{"a", "z", "m"} {
		_, _ = random.Read(value)
		request := put(key, key)
		request.Write.Mutation.Value = slices.Clone(value)
		c.ask(request)
	}
	c.run(3 * time.Second)
	for _, i := range stores {
		c.restart(i) // which flushes
		s, flipped := c.restart(i), false
		names, _ := s.fs.List("store/state")
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
			f, err := s.fs.OpenReadWrite("store/state/"+name, vfs.WriteCategoryUnspecified)
			if err != nil {
				c.t.Fatal(err)
			}
			content, _ := io.ReadAll(f)
			if at := bytes.Index(content, value[len(value)/2:]); at >= 0 {
				_, _ = f.WriteAt([]byte{content[at] ^ 1}, int64(at))
				flipped = true
			}
			f.Close()
		}
		if !flipped {
			c.t.Fatal("no table holds the value")
		}
	}
	c.tell(func(*placement.Store) {})
	c.run(5 * time.Second)
}

// tell gossips as nodes would, with some change.
func (c *stepped) tell(change func(*placement.Store)) {
	var facts []placement.Store
	for _, s := range c.stores {
		facts = append(facts, placement.Store{ID: s.ID(), Incarnation: s.Incarnation(), Draining: s.Damaged()})
		change(&facts[len(facts)-1])
	}
	c.gossip.cluster.Store(placement.NewCluster(facts))
}

func TestDamagedStoreVotesUntilItCanBeSpared(t *testing.T) {
	c := newStepped(t)
	c.rot(1)
	damaged := c.stores[1]
	c.distrust(2)
	if c.serves(damaged, "m") || !damaged.Damaged() {
		t.Fatal("the damage was not met")
	}
	if c.run(time.Minute); damaged.failure() != nil || !c.ask(put("b", "1")) || !c.serves(damaged, "b") {
		t.Fatalf("it did not go on while it was needed: %v", damaged.failure())
	}
	c.tell(func(*placement.Store) {})
	if c.run(5 * time.Second); !errors.Is(damaged.failure(), ErrCorrupt) {
		t.Errorf("once it could be spared, its failure is %v", damaged.failure())
	}
}

// "seam doubt list" and its kin look at each range's first key.
func TestLookForARestoreStopsNoDamagedStoreThatIsNeeded(t *testing.T) {
	c := newStepped(t)
	c.ask(split("m"))
	c.rot(0, 1, 2)
	c.tell(func(s *placement.Store) { s.Status = placement.Silent })
	if c.ask(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: []byte("m")}}) {
		t.Fatal("the damage was not met")
	}
	c.run(time.Minute)
	if !slices.ContainsFunc(c.stores, (*steppedStore).Damaged) || slices.ContainsFunc(c.stores, func(s *steppedStore) bool { return s.failure() != nil }) {
		t.Error("no store has noted the damage, or one has stopped")
	}
}

// Heartbeats do not show that a peer is behind, or waits to be recorded.
func TestDamagedStoreWaitsForTheWordOfItsRanges(t *testing.T) {
	c := newStepped(t)
	c.rot(1)
	damaged, confirmed := c.stores[1], false
	damaged.spared = func() bool { return confirmed }
	c.serves(damaged, "m")
	if c.run(time.Minute); !damaged.Damaged() || damaged.failure() != nil {
		t.Fatalf("before their word, its failure is %v", damaged.failure())
	}
	confirmed = true
	if c.run(5 * time.Second); !errors.Is(damaged.failure(), ErrCorrupt) || StoppedEarly(damaged.failure()) {
		t.Errorf("after it, its failure is %v", damaged.failure())
	}
}

func TestOnlyOneOfTwoDamagedStoresStops(t *testing.T) {
	c := newStepped(t)
	c.rot(1, 2)
	for _, s := range c.stores[1:] {
		s.Submit([]*seampb.Request{{Read: &seampb.Read{Key: []byte("m"), Mode: seampb.Read_RECENT}}}, responder(func(*seampb.Response) {}))
	}
	c.run(time.Second)
	c.tell(func(*placement.Store) {})
	c.run(time.Minute)
	if a, b := c.stores[1], c.stores[2]; !a.Damaged() || !b.Damaged() || (a.failure() == nil) == (b.failure() == nil) || !c.ask(put("b", "1")) {
		t.Errorf("their failures are %v and %v", a.failure(), b.failure())
	}
}

// pause has a write meet a bad page on the second store, and opens that again as its node would.
func (c *stepped) pause() {
	c.rot(1)
	c.ask(put("m", "new"))
	c.run(time.Second)
	failure, blamed := errors.AsType[*ReplicaError](c.stores[1].failure())
	if !blamed || !errors.Is(c.stores[1].failure(), ErrCorrupt) {
		c.t.Fatalf("its failure is %v", c.stores[1].failure())
	}
	c.halted = []*ReplicaError{failure}
	c.restart(1)
}

// distrust has gossip say that a store is silent, so that the other two are needed.
func (c *stepped) distrust(i int) {
	c.tell(func(s *placement.Store) {
		if s.ID == c.stores[i].ID() {
			s.Status = placement.Silent
		}
	})
}

func TestReplicaThatNeedsABadPageVotesUntilItCanBeSpared(t *testing.T) {
	c := newStepped(t)
	c.pause()
	c.distrust(2)
	c.run(5 * time.Second)
	c.tap = func(b *wire.Batch) {
		if away := c.stores[2].ID(); b.To == away || b.From == away {
			b.To = 0
		}
	}
	c.run(10 * time.Second)
	paused := c.stores[1]
	for i := range 40 { // more than may wait in memory to be applied
		request := put("b", fmt.Sprint(i))
		if request.Write.Mutation.Value = make([]byte, 16<<10); !c.ask(request) {
			t.Fatalf("write %d has no majority", i)
		}
	}
	if c.serves(paused, "b") || paused.failure() != nil || paused.Stats().Halted > 0 {
		t.Fatalf("it serves, has halted, or has failed: %v", paused.failure())
	}
	c.tap = func(*wire.Batch) {}
	c.tell(func(*placement.Store) {})
	if c.run(10 * time.Second); !errors.Is(paused.failure(), ErrCorrupt) {
		t.Errorf("once it could be spared, its failure is %v", paused.failure())
	}
}

func TestPausedReplicaWithTheLongestLogHandsItOn(t *testing.T) {
	c := newStepped(t)
	c.pause()
	c.distrust(2)
	c.run(5 * time.Second)
	leader, behind := c.stores[0], c.stores[2]
	if leader.Stats().Leaders == 0 {
		leader, behind = behind, leader
	}
	c.leavePausedAhead(leader, behind)
}

// pauseAndMove pauses the second store's replica, which is needed throughout, and has its range begin to move off
// the store that follows. A fourth store is to replace that one, and gets the range only if it is to catch up.
func (c *stepped) pauseAndMove(catchUp bool) (leader, follower *steppedStore) {
	c.pause()
	c.distrust(2)
	c.run(5 * time.Second)
	if leader, follower = c.stores[0], c.stores[2]; leader.Stats().Leaders == 0 {
		leader, follower = follower, leader
	}
	c.halted = nil
	c.stores = append(c.stores, c.open(3, vfs.NewMem()))
	c.tap = func(b *wire.Batch) {
		if !catchUp {
			b.Transfer = nil
		}
	}
	c.tell(func(s *placement.Store) {
		if s.Leaving = s.ID == follower.ID(); s.ID == leader.ID() {
			s.Status = placement.Silent
		}
	})
	if !c.runUntil(10*time.Second, func() bool {
		latest := c.stores[1].index.holder([]byte("m")).View().Latest
		return latest.OnStore(c.stores[3].ID()) != nil && (!catchUp || latest.OnStore(follower.ID()) == nil)
	}) {
		c.t.Fatal("the range does not move")
	}
	return leader, follower
}

// leavePausedAhead has a write reach only the paused replica before the leader stops. The range must then serve again.
func (c *stepped) leavePausedAhead(leader, behind *steppedStore) {
	tap := c.tap
	c.tap = func(b *wire.Batch) {
		if tap(b); b.To == behind.ID() {
			b.To = 0
		}
	}
	if !c.ask(put("b", "1")) {
		c.t.Fatal("the write was not acknowledged")
	}
	leader.stopped.Store(true)
	c.tap = tap
	if c.run(30 * time.Second); !c.ask(put("c", "2")) {
		c.t.Error("the range has no leader that serves")
	}
}

func TestPausedReplicaHandsItsLogOnThoughALearnerWasAdded(t *testing.T) {
	c := newStepped(t)
	c.leavePausedAhead(c.pauseAndMove(false))
}

// The paused replica has the longest log, and a majority only among voters that it has never applied.
func TestPausedReplicaHandsItsLogOnThoughAVoterWasReplaced(t *testing.T) {
	c := newStepped(t)
	leader, _ := c.pauseAndMove(true)
	c.leavePausedAhead(leader, c.stores[3])
}

// Or its store would wait for ever for a voter that has long been replaced.
func TestPausedReplicaFollowsItsRangesDescriptor(t *testing.T) {
	c := newStepped(t)
	c.pause()
	c.distrust(2)
	c.run(5 * time.Second)
	c.ask(split("x"))
	c.run(time.Second)
	if v := c.stores[1].index.holder([]byte("m")).View(); string(v.Latest.End) != "x" || len(v.Span.End) > 0 {
		t.Errorf("it holds %v, and takes its range for %v", v.Span, v.Latest.Span())
	}
}

// It stays until its ranges can do without it, so a range that needed its answer would wait for ever.
func TestPausedReplicaAnswersSurveysByAllThatIsCommitted(t *testing.T) {
	c := newStepped(t)
	c.pause()
	c.distrust(2)
	c.run(5 * time.Second)
	c.ask(split("x"))
	c.ask(put("b", "1"))
	c.run(time.Second)
	s := c.stores[1]
	applied := s.index.holder([]byte("m")).View().RangeState.Range
	s.env.Directory = directory.New() // which may let go of any descriptor
	for _, key := range []string{"m", "x"} {
		w := s.workerOf(applied.Id)
		w.outbox = nil
		if w.answerSurvey(c.stores[0].ID(), applied.Id, &wire.Survey{Start: []byte(key)}); len(w.outbox) == 0 {
			t.Fatal("it did not answer")
		}
		if got := w.outbox[0].Messages[0].Control.SurveyAnswer.Range; got.GetGeneration() <= applied.Generation || !got.Span().Contains([]byte(key)) {
			t.Errorf("of %s it knows %v", key, got)
		}
	}
}

func TestFailureOfAReplicaDoesNotHaltItsSuccessor(t *testing.T) {
	c := newStepped(t)
	c.run(3 * time.Second)
	r := c.stores[1].index.all()[0]
	c.halted = []*ReplicaError{{Range: r.RangeID(), Replica: r.ID() - 1, Err: mvcc.ErrCorrupt}}
	s := c.restart(1)
	if c.run(5 * time.Second); s.Stats().Halted > 0 {
		t.Error("it has halted")
	}
}
