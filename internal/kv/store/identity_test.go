package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// restoreSoleVoter puts back a copy of the first store from before its range had
// other members, and cuts it off. The range has since been written.
func restoreSoleVoter(t *testing.T) (*stepped, *steppedStore) {
	c, backup := bootstrapStepped(t), vfs.NewMem()
	old := c.stores[0]
	if _, err := vfs.Clone(old.fs, backup, "store", "store"); err != nil {
		t.Fatal(err)
	}
	if c.replicate(); !c.ask(put("a", "1")) {
		t.Fatal("the write failed")
	}
	old.stopped.Store(true)
	c.runTasks()
	if err := old.Close(); err != nil {
		t.Fatal(err)
	}
	c.stores[0] = c.open(7, backup)
	c.tap = func(b *wire.Batch) {
		if b.From == old.ID() || b.To == old.ID() {
			b.To = 0
		}
	}
	return c, c.stores[0]
}

func (s *steppedStore) get(key string) (response *seampb.Response) {
	s.Submit([]*seampb.Request{{Read: &seampb.Read{Key: []byte(key)}}}, responder(func(r *seampb.Response) { response = r }))
	s.c.runUntil(time.Minute, func() bool { return response != nil })
	return response
}

func TestSoleVoterAsksEveryStoreThatItKnowsOf(t *testing.T) {
	c, s := restoreSoleVoter(t)
	c.run(10 * time.Second)
	if response := s.get("a"); response.Error == nil || len(s.Replicas()[0].WaitingFor) != 2 {
		t.Fatalf("it answered %v, and is %v", response, s.Replicas())
	}
	c.tap = func(*wire.Batch) {}
	if !c.runUntil(time.Minute, func() bool { return replicated(s.Store) }) || s.failure() != nil {
		t.Errorf("it did not catch up: %v, %v", s.Replicas(), s.failure())
	}
}

func TestSoleVoterThatWasToldOfOthersWaitsToFindOne(t *testing.T) {
	c, s := restoreSoleVoter(t)
	s.env.Doubtful = func(bool) bool { return true }
	c.gossip.announce(s.Store)
	c.run(time.Minute)
	if response := s.get("a"); response.Error == nil {
		t.Fatalf("it took itself for the cluster: %v", response)
	}
}

// One that was told of no other store cannot tell its disk from a cluster of one's.
func TestSoleVoterGoesOnAloneUntilItHearsBetter(t *testing.T) {
	c, s := restoreSoleVoter(t)
	c.gossip.announce(s.Store)
	c.run(time.Second)
	if response := s.get("a"); response.Error == nil {
		t.Fatalf("it gave nobody time to find it: %v", response)
	}
	c.run(5 * time.Second)
	if response := s.get("a"); response.Error != nil {
		t.Fatalf("a cluster of one would never restart: %v", response)
	}
	s.env.Directory.Learn(c.stores[1].Replicas()[0].Route)
	if c.run(2 * time.Second); !errors.Is(s.failure(), ErrCorrupt) {
		t.Errorf("it went on: %v", s.failure())
	}
}

func TestSoleVotersWaitDoesNotPassInAPause(t *testing.T) {
	c, s := restoreSoleVoter(t)
	c.gossip.announce(s.Store)
	c.run(time.Second)
	c.now += time.Minute
	c.run(time.Second)
	if response := s.get("a"); response.Error == nil {
		t.Fatalf("it gave nobody time to find it: %v", response)
	}
	c.run(5 * time.Second)
	if response := s.get("a"); response.Error != nil {
		t.Fatalf("a cluster of one would never restart: %v", response)
	}
}

// The old copy has heard only of a store that holds nothing, but that one knows of more.
func TestSurveyGoesOnUntilTheStoresKnowOfTheSameStores(t *testing.T) {
	c, s := restoreSoleVoter(t)
	bystander := c.open(8, vfs.NewMem())
	c.stores = append(c.stores, bystander)
	c.gossip.announce(s.Store, bystander.Store, c.stores[1].Store, c.stores[2].Store)
	var little gossip
	little.announce(s.Store, bystander.Store)
	s.env.Cluster = little.cluster.Load
	c.tap = func(b *wire.Batch) {
		if pair := b.From + b.To; pair != s.ID()+bystander.ID() && (b.From == s.ID() || b.To == s.ID()) {
			b.To = 0
		}
	}
	c.run(10 * time.Second)
	if response := s.get("a"); response.Error == nil {
		t.Fatalf("it took itself for the range: %v", response)
	}
}

// A store that has just restarted shows the descriptor that its engine kept, which may be
// older than what its log has committed.
func TestSurveyIsAnsweredOnlyFromWhatIsFullyApplied(t *testing.T) {
	c := newStepped(t)
	s, asker := c.stores[1], c.stores[0].ID()
	w, r := s.workerOf(rangestate.FirstRange), s.index.get(rangestate.FirstRange)
	answered := func() bool {
		w.outbox = nil
		w.answerSurvey(asker, rangestate.FirstRange, &wire.Survey{})
		return len(w.outbox) > 0
	}
	if c.run(time.Second); !answered() {
		t.Fatal("an idle store did not answer")
	}
	v := r.View()
	r.Step(raftgroup.Sender{Store: asker}, &wire.Message{
		Kind: wire.Message_APPEND, From: 1, To: r.ID(), Term: v.Term, LogTerm: v.Term, Index: v.Applied(), Commit: v.Applied() + 1, EntriesTerm: v.Term, Entries: [][]byte{nil},
	})
	if answered() {
		t.Error("it answered with a committed entry unapplied")
	}
}

func TestFarewellProvesOnlyItsOwnStop(t *testing.T) {
	for name, c := range map[string]struct {
		incarnation, syncs uint64
		resumes            bool
	}{"its own": {0, 0, true}, "another incarnation's": {2, 0, false}, "a later one": {0, 1, false}} {
		cluster := bootstrapStepped(t)
		cluster.replicate()
		old := cluster.stores[0]
		cluster.close()
		cfg := cluster.gossip.config(7, network(func(*wire.Batch) {}))
		cfg.Runtime, cfg.FS, cfg.SyncCounter = &steppedStore{c: cluster}, old.fs, nil
		cfg.Farewell = &wire.Reach{Incarnation: old.Incarnation() + c.incarnation, Syncs: old.Syncs() + c.syncs}
		s, err := Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		if resumes := s.Incarnation() == old.Incarnation(); resumes != c.resumes {
			t.Errorf("with the farewell of %s stop, it keeps its incarnation: %v", name, resumes)
		}
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	}
}

// The disk may be a copy from before the store became a voter.
func TestStoreThatHadLoggedNothingIsUnrecordedAfterAReboot(t *testing.T) {
	t.Parallel()
	c, disk := newStepped(t), vfs.NewMem()
	for start, want := range []int{0, 1} {
		s := c.open(uint64(20+start), disk)
		if got := s.Unrecorded(); got != want || s.SyncsAtOpen() != 0 {
			t.Errorf("at start %d, with %d syncs, %d are unrecorded", start, s.SyncsAtOpen(), got)
		}
		s.stopped.Store(true)
		c.runTasks()
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
