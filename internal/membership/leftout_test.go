package membership

import (
	"slices"
	"testing"
)

func TestLineagesDoNotMix(t *testing.T) {
	for _, test := range []struct {
		theirs            []uint64
		admitted, leftOut bool
	}{
		{theirs: []uint64{7}, admitted: true},
		{theirs: nil},
		{theirs: []uint64{8}},
		{theirs: []uint64{8, 9}},
		{theirs: []uint64{7, 9}, leftOut: true},
	} {
		s, peer := started(1, 1), started(2, 2)
		s.identity.Lineage, peer.identity.Lineage = []uint64{7}, test.theirs
		if err := s.Admit(peer.Peer()); (err == nil) != test.admitted || s.leftOutBy(peer.Peer()) != test.leftOut {
			t.Errorf("%v leaves it out: %v, with %v", test.theirs, s.leftOutBy(peer.Peer()), err)
		}
		s.HearOfSelf(peer.Peer(), &Record{Store: 1, Mark: &Mark{Kind: Mark_GONE}})
		if (s.Fenced() != nil) != test.admitted {
			t.Errorf("the word of %v left it with %v", test.theirs, s.Fenced())
		}
	}
}

// The folder's last store may have been a copy, and have heard from other copies.
func TestNewStoreKeepsOnlyAddresses(t *testing.T) {
	gone := &Mark{Kind: Mark_GONE}
	saved := &Saved{records: &Records{Store: 1, Records: []*Record{
		{Store: 1, Mark: gone, Tenure: &Tenure{Epoch: 9}},
		{Store: 2, Mark: gone, Tenure: &Tenure{Epoch: 9}, Facts: &Facts{Addr: "b"}},
	}}}
	want := []*Record{{Store: 1}, {Store: 2, Facts: &Facts{Addr: "b"}}}
	if got := saved.recordsFor(3); !slices.EqualFunc(got, want, (*Record).EqualVT) {
		t.Errorf("got %v", got)
	}
}

// A node that was killed as it joined a recovered copy has the lineage, and none of the records that show it to be a copy's.
func TestRecoveredPeerThatKnowsNobodyFailsItsVetting(t *testing.T) {
	s, stranger := started(1, 1), started(3, 3)
	call(started(2, 2), s)
	stranger.identity.Lineage = []uint64{7}
	if _, err := s.Vet(stranger.Peer(), stranger.Endings()); err == nil {
		t.Error("it would stop this node")
	}
}
