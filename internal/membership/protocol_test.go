package membership

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
)

func identityOf(cluster string) *Identity {
	return &Identity{Cluster: cluster, Key: make([]byte, keySize), History: 1}
}

// started returns a process of cluster "c", whose folder held the given records.
func started(store, incarnation uint64, saved ...*Record) *Protocol {
	id := identityOf("c")
	folder := &Saved{id, &Records{Cluster: "c", Records: append(saved[:len(saved):len(saved)], &Record{Store: 98}, &Record{Store: 99})}}
	s := NewProtocol(Self{Store: store, Incarnation: incarnation, Boot: rand.Uint64() | 1}, folder, time.Minute, time.Time{})
	s.Enter(s.Prepare(id, 0))
	return s
}

// call has a process greet a peer and then connect to it, and reports whether it got in.
func call(from, to *Protocol) bool {
	from.HearOfSelf(to.Peer(), to.Welcome(from.Peer(), new(Greeting), time.Time{}).Yours)
	return from.Fenced() == nil && to.Admit(from.Peer()) == nil
}

func TestStoreThatRunsOnceIsNeverShutOut(t *testing.T) {
	for seed := range uint64(200) {
		rnd, peers := rand.New(rand.NewPCG(seed, 0)), []*Protocol{started(2, 2), started(3, 3)}
		folders, incarnation := [][]*Record{nil}, uint64(100)
		for range 40 {
			// Its list of peers may be an old one, whether or not the store beside it is.
			incarnation += uint64(rnd.IntN(2))
			s := started(1, incarnation, folders[rnd.IntN(len(folders))]...)
			for range rnd.IntN(3) { // it may crash before anyone has heard of it
				if !call(s, peers[rnd.IntN(2)]) {
					t.Fatalf("seed %d: shut out (%v)", seed, s.Fenced())
				}
				folders = append(folders, s.Records())
			}
			if rnd.IntN(3) == 0 {
				peers[0].Hear(peers[1].Records()...)
			}
		}
	}
}

func TestOneOfTwoCopiesCountsForGood(t *testing.T) {
	for seed := range uint64(200) {
		rnd, peers := rand.New(rand.NewPCG(seed, 0)), []*Protocol{started(2, 2), started(3, 3)}
		original := started(1, 100)
		folder := original.Records()[:rnd.IntN(2)]
		// Half the time the copy was made with the machine's memory, and keeps the incarnation.
		twins := []*Protocol{original, started(1, 100+seed%2, folder...)}
		for range 60 {
			call(twins[rnd.IntN(2)], peers[rnd.IntN(2)])
			from := rnd.IntN(2)
			peers[1-from].Hear(peers[from].Records()...)
		}
		winner, loser := twins[0], twins[1]
		if winner.Fenced() != nil {
			winner, loser = loser, winner
		}
		if winner.Fenced() != nil || !errors.Is(loser.Fenced(), ErrOusted) {
			t.Fatalf("seed %d: one has %v, and the other %v", seed, winner.Fenced(), loser.Fenced())
		}
		for _, peer := range peers {
			if peer.Admit(winner.Peer()) != nil || peer.Admit(loser.Peer()) == nil || !peer.Shuns(1, loser.self.Incarnation, loser.self.Boot) {
				t.Fatalf("seed %d: a peer does not prefer the one that is left", seed)
			}
		}
	}
}

// A relay has admitted the sender by what it knows, which may be more or less than the receiver does.
func TestRelayedProcessCountsOnlyOnceItsTenureIsKnownAndSaved(t *testing.T) {
	shuns := func(s, sender *Protocol) bool {
		return s.Shuns(sender.self.Store, sender.self.Incarnation, sender.self.Boot)
	}
	save := func(s *Protocol) {
		_, saved := s.Unsaved()
		saved()
	}
	t.Run("a rival", func(t *testing.T) {
		receiver, relay, twins := started(2, 2), started(3, 3), []*Protocol{started(1, 100), started(1, 101)}
		if twins[1].tenure.supersedes(twins[0].tenure) {
			slices.Reverse(twins)
		}
		if receiver.Admit(twins[0].Peer()) != nil || relay.Admit(twins[1].Peer()) != nil || receiver.Admit(twins[1].Peer()) == nil {
			t.Fatal("the two did not each take one of the twins")
		}
		if save(receiver); shuns(receiver, twins[0]) || !shuns(receiver, twins[1]) {
			t.Error("the one that is refused directly is heard through a relay, or the other is not")
		}
	})
	t.Run("a successor", func(t *testing.T) {
		receiver, relay, original, clone := started(2, 2), started(3, 3), started(1, 100), started(1, 101)
		if !call(original, receiver) || !call(original, relay) || !call(clone, relay) {
			t.Fatal("the relay did not take the clone")
		}
		if save(receiver); !shuns(receiver, clone) {
			t.Error("it is heard beside the process that it follows")
		}
		if receiver.Hear(relay.Records()...); !shuns(receiver, clone) {
			t.Error("it is heard while a restart would forget that the original has ended")
		}
		if save(receiver); shuns(receiver, clone) || !shuns(receiver, original) {
			t.Error("it has not taken the original's place")
		}
	})
}

func TestEndedIncarnationStaysOutHoweverOftenItRestarts(t *testing.T) {
	peer, original := started(2, 2), started(1, 100)
	call(original, peer)
	if !call(started(1, 101), peer) || !peer.MustSave() {
		t.Fatal("the copy was not admitted, or that need not be saved")
	}
	peer = started(2, 2, peer.Records()...)
	for range 10 {
		original = started(1, 100, original.Records()...)
	}
	if peer.Admit(original.Peer()) == nil || call(original, peer) || !errors.Is(original.Fenced(), ErrOusted) {
		t.Errorf("the original is back (%v)", original.Fenced())
	}
}

func TestGoneCountsOnlyOnceItIsSaved(t *testing.T) {
	s, other := started(1, 1), started(2, 2)
	s.Hear(&Record{Store: 2, Mark: &Mark{Kind: Mark_GONE}})
	if s.Admit(other.Peer()) == nil || !s.Shuns(2, 2, other.self.Boot) {
		t.Error("a store that is gone was let in")
	}
	expectStatus(t, s.View(time.Now()), 2, placement.Dead)
	_, saved := s.Unsaved()
	saved()
	expectStatus(t, s.View(time.Now()), 2, placement.Gone)
	if call(other, s); !errors.Is(other.Fenced(), ErrGone) {
		t.Errorf("it was told %v", other.Fenced())
	}
}

func TestPeersOfAnotherClusterAreForgotten(t *testing.T) {
	saved := &Saved{records: &Records{Cluster: "old", Records: []*Record{facts(7, "x", 1)}}}
	s := NewProtocol(Self{Store: 1, Incarnation: 1, Boot: 1}, saved, time.Minute, time.Time{})
	s.Enter(s.Prepare(identityOf("c"), 2))
	if _, known := s.View(time.Now()).Member(7); known {
		t.Error("a store of the old cluster is in the new one's roster")
	}
}

func TestEmptyNodeThatIsSought(t *testing.T) {
	list := func(addrs ...string) []string { return addrs }
	for _, c := range []struct {
		name          string
		own, theirs   []string
		cluster       string
		joins, founds bool
	}{
		{"all the seeds were wiped", list("b", "a"), list("a", "b"), "", true, false},
		{"the only seed, which has no --join, was wiped", nil, list("a"), "", true, false},
		{"a new cluster has a dead node's address", list("a", "x"), list("a", "b"), "", false, true},
		{"it may be either", list("a"), list("a", "b"), "", false, false},
		{"it was told this cluster", list("x"), list("a", "b"), "c", true, false},
		{"it was told another", list("a", "b"), list("a", "b"), "d", false, false},
	} {
		now := time.Now()
		s := NewProtocol(Self{Store: 1, Addr: "a", Seeds: c.own, Cluster: c.cluster}, &Saved{records: new(Records)}, time.Minute, now.Add(-noticeTime))
		joins := s.Visit(Peer{Store: 2, Cluster: "c"}, &Greeting{Identity: identityOf("c"), Seeds: c.theirs, Dialed: "a"}, now)
		founds, err := s.Welcome(s.Peer(), &Greeting{Claim: true}, now).Grants(false)
		if joins != c.joins || founds != c.founds {
			t.Errorf("%s: joins is %v, and founds %v (%v)", c.name, joins, founds, err)
		}
	}
}

func TestNoPromiseBeforeOldPeersCouldHaveCalled(t *testing.T) {
	began := time.Now()
	s := NewProtocol(Self{Store: 1}, &Saved{records: new(Records)}, time.Minute, began)
	for _, age := range []time.Duration{noticeTime - 1, noticeTime} {
		if got := s.Welcome(Peer{Store: 2}, &Greeting{Claim: true}, began.Add(age)).ClaimGranted; got != (age == noticeTime) {
			t.Errorf("after %v: %v", age, got)
		}
	}
}

func TestEmptyNodeJoinsWhereMostSeedsAre(t *testing.T) {
	c, d := identityOf("c"), identityOf("d")
	for i, test := range []struct {
		offers     []Offer
		only, want string
	}{
		{[]Offer{{1, d}, {2, c}, {3, c}, {4, nil}}, "", "c"},
		{[]Offer{{1, d}, {2, c}, {2, c}}, "", ""}, // two names for one node
		{[]Offer{{1, d}, {2, c}, {3, c}}, "d", "d"},
		{[]Offer{{2, c}}, "d", ""},
	} {
		if got, _ := (Self{Cluster: test.only}).Choose(test.offers); got.Identity.GetCluster() != test.want {
			t.Errorf("case %d: chose %v", i, got)
		}
	}
}

func TestOnlyTheFounderBeginsAHistory(t *testing.T) {
	for self, want := range map[uint64]uint64{1: 100, 2: 1} {
		id := identityOf("c")
		id.Founder = 1
		folder := &Saved{id, &Records{Cluster: "c", Store: self, Records: []*Record{{Store: self}}}}
		s := NewProtocol(Self{Store: self, Incarnation: 100, Boot: 1}, folder, time.Minute, time.Time{})
		if got := s.Prepare(id, 0).History; got != want {
			t.Errorf("store %d, which knows no other, is in history %d, not %d", self, got, want)
		}
	}
}

func TestStoreTellsNobodyThatItHasLeftWithoutItsSuccessors(t *testing.T) {
	const leaver, successor = 1, 4
	for _, kind := range []Mark_Kind{Mark_RETIRED, Mark_GONE} {
		left, informed, stale := started(leaver, 1), started(2, 2), started(3, 3)
		informed.Hear(&Record{Store: leaver, Mark: &Mark{Kind: kind}}, &Record{Store: successor})
		call(left, informed)
		stale.Hear(left.News(0)...)
		if stale.record(leaver).Mark != nil && stale.roster.entries[successor] == nil {
			t.Errorf("a node has heard that a store is %v, and not of its successor", kind)
		}
	}
}

func TestRivalFounderWaitsForTheClusterThatIsBeingFounded(t *testing.T) {
	seeds, winner, rival := []string{"a"}, Peer{Store: 1}, Peer{Store: 2}
	offer, now := &Greeting{Identity: identityOf("c"), Addrs: seeds}, time.Now()
	for _, soughtFirst := range []bool{false, true} {
		s := NewProtocol(Self{Store: 3, Seeds: seeds}, new(Saved), time.Minute, now.Add(-noticeTime))
		if soughtFirst {
			s.Visit(Peer{Store: 4, Cluster: "c"}, offer, now)
		}
		s.Welcome(winner, &Greeting{Claim: true}, now)
		s.Visit(Peer{Store: 4, Cluster: "c"}, offer, now)
		if granted, err := s.Welcome(rival, &Greeting{Claim: true}, now).Grants(false); granted || (err != nil) != soughtFirst {
			t.Errorf("sought before the claim: %v; the rival got %v, %v", soughtFirst, granted, err)
		}
	}
}

func TestNewIncarnationWaitsWhileTheLastIsHeardElsewhere(t *testing.T) {
	peer, original, successor := started(2, 2), started(1, 100), started(1, 101).Peer()
	call(original, peer)
	peer.Hear(facts(1, "here", 1))
	for _, c := range []struct {
		addr         string
		heard, waits bool
	}{{"elsewhere", true, true}, {"here", true, false}, {"elsewhere", false, false}} {
		peer.SetAlive(1, "here", c.heard)
		if successor.Addr = c.addr; peer.contests(successor) != c.waits || peer.contests(original.Peer()) {
			t.Errorf("%+v does not hold", c)
		}
	}
}
