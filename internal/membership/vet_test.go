package membership

import (
	"errors"
	"slices"
	"testing"
)

// Each store's original runs in an incarnation of the same number, and was heard to reach 100 syncs.
func TestVet(t *testing.T) {
	restarted := func(store, syncs uint64) *Record {
		return &Record{Store: store, Tenure: &Tenure{Epoch: 9, Boot: 1000 + store, Incarnation: 1000 + store, Ended: []*Ended{{Incarnation: store, Syncs: syncs}}}}
	}
	heir := func(store uint64) *Record { return restarted(store, 100) }
	copied := func(store uint64) *Record { return restarted(store, 99) }
	gone := func(store uint64) *Record { return &Record{Store: store, Mark: &Mark{Kind: Mark_GONE}} }
	disowned := func(store uint64) *Record { return &Record{Store: store, Mark: &Mark{Kind: Mark_GONE, Disowned: true}} }
	// Store 6 is gone, and store 7 has rebooted since the copy of it that is its sibling.
	goneBy := func(store, by, incarnation uint64) *Record {
		return &Record{Store: store, Mark: &Mark{Kind: Mark_GONE, By: by, ByIncarnation: incarnation}}
	}
	alone := func(store, epoch uint64) *Record {
		return &Record{Store: store, Tenure: &Tenure{Epoch: epoch, Boot: 1000 + store, Incarnation: 1000 + store}}
	}
	trusted := func(r *Record, kind Trust_Kind) *Record {
		r = r.CloneVT()
		r.Trusts = append(r.Trusts, &Trust{Incarnation: r.Store, Syncs: r.Tenure.Ended[0].Syncs, Kind: kind})
		return r
	}
	restored := func(store uint64) *Record { return trusted(copied(store), Trust_NEEDLESS) }
	restoredAgain := restored(2)
	restoredAgain.Trusts = append(restoredAgain.Trusts, &Trust{Incarnation: 2, Syncs: 100, Kind: Trust_SHARED})
	sibling := heir(7)
	joined := &Record{Store: 77, Tenure: &Tenure{Epoch: 1, Boot: 77, Incarnation: 77}}

	for name, test := range map[string]struct {
		endings []*Record // the first is the peer's own, and store 1 vets it
		asked   []uint64
		refused bool
	}{
		"a power cut":                        {endings: []*Record{heir(2), heir(3), heir(4), heir(5)}},
		"one restored disk":                  {endings: []*Record{copied(2)}, asked: []uint64{2}},
		"two restored disks":                 {endings: []*Record{copied(2), copied(3)}, asked: []uint64{2, 3}},
		"three copies":                       {endings: []*Record{copied(2), copied(3), copied(4)}, refused: true},
		"a node that joined them":            {endings: []*Record{joined, copied(2), copied(3), copied(4)}, refused: true},
		"a recovered backup":                 {endings: []*Record{copied(2), gone(3)}, refused: true},
		"a recovery, and then a reboot":      {endings: []*Record{heir(2), gone(1), gone(3)}},
		"a damaged store's successor":        {endings: []*Record{joined, disowned(3)}, asked: []uint64{3}},
		"our damaged copy's successor":       {endings: []*Record{joined, disowned(1)}, refused: true},
		"a stranger with an operator's word": {endings: []*Record{joined, gone(1)}},
		"a copy that says we're ousted":      {endings: []*Record{copied(2), copied(1)}, refused: true},
		"an heir that says so":               {endings: []*Record{heir(2), copied(1)}},
		"an heir that met two copies":        {endings: []*Record{heir(2), copied(1), copied(3)}, asked: []uint64{3}},
		"a copy from before a reboot":        {endings: []*Record{sibling}, asked: []uint64{7}},
		"that copy, recovered":               {endings: []*Record{sibling, gone(3)}, refused: true},
		"a recovered copy with no past":      {endings: []*Record{alone(2, 1), gone(3)}, refused: true},
		"a node that joined that":            {endings: []*Record{joined, alone(2, 1), goneBy(3, 2, 1002)}, refused: true},
		"a past that is too long to name":    {endings: []*Record{alone(2, 30), alone(3, 30), alone(4, 30)}},
		"such a one, recovered":              {endings: []*Record{alone(2, 30), gone(3)}, refused: true},
		"a gone store, recovered":            {endings: []*Record{heir(6), goneBy(3, 6, 1006)}, refused: true},
		"a node that joined it":              {endings: []*Record{joined, goneBy(3, 6, 6)}, refused: true},
		"one that joined an ousted store":    {endings: []*Record{joined, goneBy(3, 7, 7)}, refused: true},
		"an heir with an ended one's word":   {endings: []*Record{heir(2), goneBy(3, 7, 7)}},
		"the word of one gone since":         {endings: []*Record{joined, goneBy(3, 6, 6), gone(6)}},
		"a recovery from one that is gone":   {endings: []*Record{copied(2), goneBy(6, 2, 1002)}, refused: true},
		"a restore, and then removals":       {endings: []*Record{restored(2), goneBy(3, 2, 1002), gone(4)}, asked: []uint64{2}},
		"three restores in turn":             {endings: []*Record{joined, restored(2), restored(3), restored(4)}, asked: []uint64{2, 3, 4}},
		"a copy whose word was needed":       {endings: []*Record{trusted(copied(2), Trust_SOLE), gone(3)}, refused: true},
		"though it was known to be old":      {endings: []*Record{trusted(copied(2), Trust_WARY), gone(3)}, refused: true},
		"or has since been restored again":   {endings: []*Record{restoredAgain, gone(3)}, refused: true},
		"a spare among copies":               {endings: []*Record{restored(2), copied(3), copied(4)}, refused: true},
		"a spare among unknown copies":       {endings: []*Record{restored(2), trusted(copied(77), Trust_SHARED), gone(3)}, refused: true},
		"or among later copies":              {endings: []*Record{restored(2), trusted(heir(4), Trust_SHARED), gone(3)}, refused: true},
		"a recovery by way of a spare":       {endings: []*Record{restored(2), copied(3), goneBy(6, 2, 1002)}, refused: true},
		"a copy of one that took that word":  {endings: []*Record{copied(2), goneBy(6, 2, 2)}, asked: []uint64{2}},
	} {
		s := started(1, 1)
		for store := uint64(1); store <= 7; store++ {
			r := &Record{Store: store, Facts: &Facts{Version: 1, Incarnation: store, Usage: &Usage{Syncs: 100}}}
			if store != 1 {
				r.Tenure = &Tenure{Epoch: 1, Boot: store, Incarnation: store}
			}
			s.Hear(r)
		}
		s.Hear(gone(6), &Record{Store: 7, Tenure: &Tenure{Epoch: 2, Boot: 17, Incarnation: 17, Ended: sibling.Tenure.Ended}})
		own := test.endings[0]
		claims, err := s.Vet(Peer{Store: own.Store, Cluster: "c", Credentials: &Credentials{History: 1, Tenure: own.Tenure}}, test.endings)
		var asked []uint64
		for _, claim := range claims {
			asked = append(asked, claim.Store)
			if claim.RefutedBy(Peer{Store: claim.Store, Credentials: &Credentials{Tenure: s.record(claim.Store).Tenure}}) == nil {
				t.Errorf("%s: the original of store %d refutes nothing", name, claim.Store)
			}
		}
		if errors.Is(err, ErrFork) != test.refused || !slices.Equal(asked, test.asked) {
			t.Errorf("%s: asks %v, with %v", name, asked, err)
		}
	}
}

func TestCopyStaysOldHoweverOftenItRestarts(t *testing.T) {
	original := &Record{Tenure: &Tenure{Epoch: 1, Boot: 1, Incarnation: 1}, Facts: &Facts{Incarnation: 1, Usage: &Usage{Syncs: 100}}}
	last := original.Tenure
	for i, incarnation := range []uint64{2, 2, 3, 4, 4} {
		next := &Tenure{Boot: uint64(10 + i), Incarnation: incarnation}
		next.descend(last, uint64(99+50*i))
		if last = next.succeed(last).succeed(original.Tenure); !original.outlived(last) {
			t.Fatalf("start %d passes for an heir: %v", i, last)
		}
	}
}

// Otherwise both sides of a fork could admit it, and it both, before the first news arrives.
func TestBlankProcessTakesASideBeforeAnyVetting(t *testing.T) {
	t.Parallel()
	for name, vet := range map[string]func(blank, member *host, peer func(*host) Peer) error{
		"it vets":      func(blank, member *host, peer func(*host) Peer) error { return blank.vet(peer(member)) },
		"it is vetted": func(blank, member *host, peer func(*host) Peer) error { return member.vet(peer(blank)) },
	} {
		hosts := form(newHosts(t, 1))
		member, blank := hosts[0], newHosts(t, 1)[0]
		member.hear([]*Record{{Store: 99, Mark: &Mark{Kind: Mark_GONE}}})
		blank.start()
		if _, err := blank.adopt(member.identity.Load(), member.store); err != nil { // with no address to get news from
			t.Fatal(err)
		}
		err := vet(blank, member, func(h *host) Peer {
			h.mu.Lock()
			defer h.mu.Unlock()
			return h.protocol.Peer()
		})
		blank.mu.Lock()
		if err != nil || !blank.protocol.record(99).gone() {
			t.Errorf("%s: it knows %v, with %v", name, blank.protocol.Records(), err)
		}
		blank.mu.Unlock()
	}
}

// The newcomer has joined stores that have each restarted, either where they were last heard to be or before that.
func TestNewcomerIsJudgedByTheEndingsThatItBrings(t *testing.T) {
	t.Parallel()
	for syncs, want := range map[uint64]error{100: nil, 99: ErrFork} {
		member, newcomer := form(newHosts(t, 1))[0], newHosts(t, 1)[0]
		newcomer.start()
		if _, err := newcomer.adopt(member.identity.Load(), member.store); err != nil { // with no address to get news from
			t.Fatal(err)
		}
		for store := uint64(1); store <= forkCopies; store++ {
			member.hear([]*Record{{
				Store: store, Tenure: &Tenure{Epoch: 1, Boot: store, Incarnation: store},
				Facts: &Facts{Version: 1, Incarnation: store, Usage: &Usage{Syncs: 100}},
			}})
			newcomer.hear([]*Record{{
				Store: store, Tenure: &Tenure{Epoch: 9, Boot: 1000 + store, Incarnation: 1000 + store, Ended: []*Ended{{Incarnation: store, Syncs: syncs}}},
			}})
		}
		newcomer.mu.Lock()
		peer := newcomer.protocol.Peer()
		newcomer.mu.Unlock()
		if err := member.vet(peer); !errors.Is(err, want) {
			t.Errorf("its stores went on from %d of 100 syncs: got %v, want %v", syncs, err, want)
		}
	}
}

func TestGoneStoreHasNoSay(t *testing.T) {
	s := started(1, 1)
	s.Hear(&Record{Store: 2, Mark: &Mark{Kind: Mark_GONE}})
	s.HearOfSelf(Peer{Store: 2, Cluster: "c", Credentials: &Credentials{History: 1}}, &Record{Store: 1, Mark: &Mark{Kind: Mark_GONE}})
	if err := s.Fenced(); err != nil {
		t.Error(err)
	}
}

func TestRestoredDiskBelievesNewPeers(t *testing.T) {
	s, backup := started(1, 1), []*Ended{{Incarnation: 50, Syncs: 100}}
	s.tenure.Ended = backup
	s.succeed(s.tenure)
	s.Hear(&Record{Store: 2, Tenure: &Tenure{Epoch: 1, Boot: 2, Incarnation: 2}})
	_, err := s.Vet(Peer{Store: 77, Cluster: "c", Credentials: &Credentials{History: 1}}, []*Record{
		{Store: 1, Tenure: &Tenure{Epoch: 9, Boot: 51, Incarnation: 51, Ended: backup}},
		{Store: 2, Mark: &Mark{Kind: Mark_GONE}},
	})
	if err != nil {
		t.Error(err)
	}
}

// Store 1 was off while a copy of its folder ran among other copies. To it, that looks like its own lost future.
func TestProcessThatBelievesItselfOldIsNobodysHeir(t *testing.T) {
	original, peer := started(1, 1), started(2, 2)
	call(original, peer)
	call(peer, original)
	copies := started(2, 20, original.record(2))
	peer.Hear(&Record{Store: 2, Facts: &Facts{Version: 1, Incarnation: 2, Usage: &Usage{Syncs: 100}}})
	copies.Hear(rebooted(original, 100).record(1))

	s := rebooted(original, 100)
	if _, err := s.Vet(copies.Peer(), copies.Endings()); err != nil {
		t.Fatal(err)
	}
	if s.Admit(peer.Peer()) == nil {
		t.Error("it admits both sides")
	}
	if _, err := peer.Vet(s.Peer(), s.Endings()); !errors.Is(err, ErrFork) {
		t.Errorf("the real node takes its word for the copies: %v", err)
	}
}

// The store was copied as it stopped, and went on after a reboot. An older copy has since replaced its tenure,
// so that only the record's list of lost incarnations still says where this disk ends.
func TestRestoredDiskBelievesNewPeersAfterAnEarlierRestore(t *testing.T) {
	for heard, believes := range map[uint64]bool{100: true, 99: false} {
		backup, gone := started(1, 1), started(2, 2)
		call(gone, backup)
		backup.Hear(&Record{Store: 2, Facts: &Facts{Version: 1, Incarnation: 2, Usage: &Usage{Syncs: 100}}})
		s := rebooted(backup, 100)
		_, err := s.Vet(started(77, 77).Peer(), []*Record{
			{Store: 1, Tenure: &Tenure{Epoch: 9, Boot: 51, Incarnation: 51, Ended: []*Ended{{Incarnation: 1, Syncs: 50}}}, Lost: []*Ended{{Incarnation: 1, Syncs: heard}}},
			{Store: 2, Tenure: rebooted(gone, 50).tenure, Mark: &Mark{Kind: Mark_GONE}},
		})
		if (err == nil) != believes {
			t.Errorf("from a peer that heard %d of its 100 syncs: %v", heard, err)
		}
	}
}
