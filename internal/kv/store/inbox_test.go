package store

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/replica"
)

// promptly is a few rounds, and much less than any timer.
const promptly = 10 * time.Millisecond

func (c *stepped) beginWrite() (answered func() bool) {
	done := false
	c.stores[0].Submit([]*seampb.Request{put("a", c.now.String())}, responder(func(r *seampb.Response) { done = r.Error == nil }))
	return func() bool { return done }
}

// stallLog holds back a store's syncs.
func (s *steppedStore) stallLog() (release func()) {
	s.stalled = new([]func())
	return func() { s.c.tasks, s.stalled = append(s.c.tasks, *s.stalled...), nil }
}

func TestQuietWriteTakesFewRounds(t *testing.T) {
	c := newStepped(t)
	c.run(2 * time.Second)
	for _, s := range c.stores {
		s.wakes = [4]int{}
	}
	if !c.runUntil(promptly, c.beginWrite()) {
		t.Fatal("the write waits for a timer")
	}
	c.run(promptly)
	for i, want := range []int{2, 1, 1} { // the request and an acknowledgement; the append
		if s := c.stores[i]; s.wakes[s.workerOf(1).loop] != want {
			t.Errorf("the workers of store %d were woken %v times", i, s.wakes)
		}
	}
}

func TestLeaderIsWokenByItsOwnSlowSync(t *testing.T) {
	for _, alone := range []bool{false, true} {
		c := bootstrapStepped(t)
		if alone {
			c.gossip.announce(c.stores[0].Store)
		} else {
			c.replicate()
		}
		c.run(5 * time.Second)
		release, answered := c.stores[0].stallLog(), c.beginWrite()
		c.run(2 * promptly)
		if release(); answered() || !c.runUntil(promptly, answered) {
			t.Errorf("it is alone: %v, and does not answer just as its log is durable", alone)
		}
	}
}

func TestFollowerIsWokenByASyncOfWhatIsCommitted(t *testing.T) {
	c := newStepped(t)
	c.run(2 * time.Second)
	slow := c.stores[2]
	before, release := c.info(slow, 1).Applied, slow.stallLog()
	for range 2 { // the second append says that the first is committed
		c.beginWrite()
		c.run(2 * promptly)
	}
	if release(); !c.runUntil(promptly, func() bool { return slow.index.get(1).Raft().Applied().Index > before }) {
		t.Error("it waits for a timer")
	}
}

func TestChangesInManyPeersShareTheirVisits(t *testing.T) {
	c := newStepped(t)
	s := c.stores[0]
	s.env.NoteReplicas(5000)
	w := s.workerOf(1)
	const rounds = 10 // which leave room for one more visit
	s.visit(slices.Repeat(s.index.all(), rounds*maxBulk-1), func(*replica.Replica) {})
	for i := range uint64(rounds) {
		s.announce(peers.Change{Store: 100 + i})
		w.run()
	}
	if len(w.bulk)+len(w.peerChanges) > 0 {
		t.Errorf("%d visits and %d changes are left", len(w.bulk), len(w.peerChanges))
	}
}
