package membership

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

const manyReboots = 200

// rebooted returns the next process on a folder, in a new incarnation.
func rebooted(last *Protocol, syncs uint64) *Protocol {
	records, _ := last.Unsaved()
	return rebootedWith(records, last, syncs)
}

// rebootedWith is rebooted, with any list of peers.
func rebootedWith(records *Records, last *Protocol, syncs uint64) *Protocol {
	self := last.self
	self.Past = append([]*wire.Reach{{Incarnation: self.Incarnation, Syncs: syncs}}, self.Past...)
	self.Incarnation, self.Boot, self.Syncs = rand.Uint64()|1<<63, rand.Uint64()|1, syncs
	s := NewProtocol(self, &Saved{last.identity, records}, time.Minute, time.Time{})
	s.Enter(s.Prepare(last.identity, 0))
	return s
}

func TestRestartsThatNobodyHearsOfWearOutNoEvidence(t *testing.T) {
	for syncs, want := range map[uint64]quorum.Descent{100: quorum.Unproven, 99: quorum.Forgetful} {
		peer, s := started(2, 2), started(1, 1)
		call(s, peer)
		peer.Hear(&Record{Store: 1, Facts: &Facts{Version: 1, Incarnation: 1, Usage: &Usage{Syncs: 100}}})
		for i := range uint64(manyReboots) {
			s = rebooted(s, syncs+i)
		}
		if len(s.tenure.Ended) > 1 {
			t.Errorf("the tenure names incarnations that nobody has heard of: %v", s.tenure)
		}
		if heir := peer.record(1).leadsTo(s.tenure); heir != (want == quorum.Unproven) {
			t.Errorf("from %d syncs, heir is %v: %v", syncs, heir, s.tenure)
		}
		if !call(s, peer) || peer.Descent(1, s.self.Incarnation, 1) != want {
			t.Errorf("from %d syncs, the peer knows %v", syncs, peer.record(1))
		}
	}
}

func TestStoreThatHasOftenRebootedIsNotTakenForACopy(t *testing.T) {
	peer, s := started(2, 2), started(1, 1)
	call(s, peer)
	peer.Hear(&Record{Store: 1, Facts: &Facts{Version: 1, Incarnation: 1, Usage: &Usage{Syncs: 100}}})
	for range manyReboots {
		s = rebooted(s, 100)
		s.Introduce()
	}
	s.HearOfSelf(peer.Peer(), peer.record(1))
	if !peer.record(1).leadsTo(s.tenure) || !call(s, peer) || peer.Descent(1, s.self.Incarnation, 1) != quorum.Unproven {
		t.Errorf("the peer knows %v", peer.record(1))
	}
}

// An old disk is still known for one after its store has often rebooted, or lost its list of incarnations.
func TestOldDiskIsKnownWhateverItsStoreHasBeenThrough(t *testing.T) {
	for name, c := range map[string]struct {
		first   uint64
		reboots int
	}{"many reboots": {1, manyReboots}, "a lost list of peers": {50, 1}} {
		for syncs, want := range map[uint64]quorum.Descent{100: quorum.Unproven, 99: quorum.Forgetful} {
			peer, s := started(2, 2), started(1, c.first)
			for range c.reboots {
				s = rebooted(s, 10)
				s.Introduce()
				call(s, peer)
			}
			recorded := s.self.Incarnation
			peer.Hear(&Record{Store: 1, Facts: &Facts{Version: 1, Incarnation: recorded, Usage: &Usage{Syncs: 100}}})
			if s = rebooted(s, syncs); !call(s, peer) || peer.Descent(1, s.self.Incarnation, recorded) != want {
				t.Errorf("after %s, a disk with %d syncs of 100 is misjudged", name, syncs)
			}
		}
	}
}

// Its tenure reaches a peer through a third, and outranks the one that only the peer knew.
func TestRestoredDiskIsNoRivalOfATenureThatItOvertakes(t *testing.T) {
	peer, backup := started(2, 2), started(1, 1)
	recorded := rebooted(backup, 100)
	call(recorded, peer)
	restored := rebooted(rebooted(backup, 100), 100)
	peer.Hear(restored.Records()...)
	if got := peer.Descent(1, restored.self.Incarnation, recorded.self.Incarnation); got != quorum.Forgetful {
		t.Errorf("got %v, knowing %v", got, peer.record(1))
	}
}

func TestCopyFromBeforeAnIncarnationWasHeardOfIsNotItsHeir(t *testing.T) {
	peer, original := started(2, 2), rebooted(started(1, 1), 100)
	copied := rebooted(original, 100)
	call(original, peer)
	if peer.record(1).leadsTo(copied.tenure) {
		t.Errorf("%v passes for the heir of %v", copied.tenure, original.tenure)
	}
	if !call(copied, peer) || peer.Descent(1, copied.self.Incarnation, original.self.Incarnation) != quorum.Forgetful {
		t.Errorf("the peer knows %v", peer.record(1))
	}
}

// rebootedOften returns a process whose store has been heard in many incarnations.
func rebootedOften(s *Protocol, syncs uint64) *Protocol {
	for range manyReboots {
		s = rebooted(s, syncs)
		s.Introduce()
	}
	return s
}

// The range has logged the copy's incarnation, of which the peer's roster has yet to hear.
func TestOustedOriginalIsARivalThoughItHasOftenRebooted(t *testing.T) {
	peer, original := started(2, 2), rebootedOften(started(1, 1), 100)
	call(original, peer)
	copied := rebooted(original, 100)
	if peer.Descent(1, original.self.Incarnation, copied.self.Incarnation) != quorum.Rival {
		t.Error("the original's word counts in a wide quorum")
	}
}

func TestCopiesAreKeptOutThoughTheyHaveOftenRebooted(t *testing.T) {
	peer := started(9, 9)
	var copies []*Protocol
	for store := uint64(1); store <= forkCopies; store++ {
		original := started(store, store)
		call(original, peer)
		peer.Hear(&Record{Store: store, Facts: &Facts{Version: 1, Incarnation: store, Usage: &Usage{Syncs: 100}}})
		copies = append(copies, rebootedOften(original, 99))
		copies[0].Hear(copies[store-1].record(store))
	}
	if _, err := peer.Vet(copies[0].Peer(), copies[0].Endings()); err == nil {
		t.Error("three old copies pass for rebooted nodes")
	}
}

// The store keeps its own line, so its ancestors, its rivals and its old copies are told apart as before.
func TestLineOutlastsTheListOfPeers(t *testing.T) {
	for _, fate := range []string{"lost", "replaced by an earlier one"} {
		for syncs, want := range map[uint64]quorum.Descent{100: quorum.Unproven, 99: quorum.Forgetful} {
			peer, s := started(2, 2), started(1, 1)
			list, _ := s.Unsaved()
			if fate == "lost" {
				list = new(Records)
			}
			s = rebooted(s, 10)
			call(s, peer)
			recorded, copied := s.self.Incarnation, rebooted(s, 50).self.Incarnation
			peer.Hear(&Record{Store: 1, Facts: &Facts{Version: 1, Incarnation: recorded, Usage: &Usage{Syncs: 100}}})
			s = rebootedWith(list, s, syncs)
			if !call(s, peer) || peer.Descent(1, s.self.Incarnation, recorded) != want || peer.Descent(1, s.self.Incarnation, 1) != quorum.Unproven {
				t.Errorf("with a list that was %s, a disk with %d syncs of 100 is misjudged: %v", fate, syncs, peer.record(1))
			}
			if peer.Descent(1, s.self.Incarnation, copied) != quorum.Rival {
				t.Errorf("with a list that was %s, the original passes for its copy's heir", fate)
			}
		}
	}
}

func TestOldDiskStaysOldThroughRestartsAndReboots(t *testing.T) {
	peer, s := started(2, 2), rebooted(started(1, 1), 99)
	call(s, peer)
	peer.Witness(1, 1, 100)
	expectOld := func(when string) {
		if !call(s, peer) || peer.Descent(1, s.self.Incarnation, 1) != quorum.Forgetful {
			t.Errorf("%s, the peer knows %v", when, peer.record(1))
		}
	}
	expectOld("at first")
	s = started(1, s.self.Incarnation, s.Records()...)
	expectOld("after a restart")
	s = rebooted(s, 200)
	expectOld("after a reboot")
}

// Only the later of two backups has heard the other's store get further, and no news is exchanged.
func TestWhatOneOldDiskKnowsOfAnotherIsHeardAsItIsVetted(t *testing.T) {
	for _, olderFirst := range []bool{true, false} {
		leader, older, later := started(3, 3), started(1, 1), started(2, 2)
		call(older, leader)
		call(later, leader)
		later.Hear(&Record{Store: 1, Facts: &Facts{Version: 1, Incarnation: 1, Usage: &Usage{Syncs: 100}}})
		older, later = rebooted(older, 99), rebooted(later, 100)
		if olderFirst {
			call(older, leader)
		}
		if _, err := leader.Vet(later.Peer(), later.Endings()); err != nil {
			t.Fatal(err)
		}
		if !call(older, leader) || leader.Descent(1, older.self.Incarnation, 1) != quorum.Forgetful {
			t.Errorf("with the older first (%v), the leader knows %v", olderFirst, leader.record(1))
		}
	}
}

// A leader may still hold the old disk's acknowledgement when it hears of the store's next process.
func TestOldDiskIsNotExcusedByItsSuccessor(t *testing.T) {
	peer, original := started(2, 2), started(1, 1)
	call(original, peer)
	peer.Hear(&Record{Store: 1, Facts: &Facts{Version: 1, Incarnation: 1, Usage: &Usage{Syncs: 100}}})
	old := rebooted(original, 99)
	if !call(old, peer) || !call(rebooted(old, 200), peer) {
		t.Fatal("a restored disk is kept out")
	}
	if got := peer.Descent(1, old.self.Incarnation, 1); got != quorum.Rival {
		t.Errorf("got %v, knowing %v", got, peer.record(1))
	}
}
