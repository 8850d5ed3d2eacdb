//go:build knownbugs

package membership

import (
	"testing"

	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// rebootedOften returns a process whose store has been heard in more incarnations than a tenure can name.
func rebootedOften(s *Protocol, syncs uint64) *Protocol {
	for range maxEndedIncarnations + 1 {
		s = rebooted(s, syncs)
		s.Introduce()
	}
	return s
}

// The range has logged the copy's incarnation, of which the peer's roster has yet to hear.
func TestOustedOriginalIsARivalThoughItHasOftenRebooted(t *testing.T) {
	if knownbug.Shows(t, "F22") {
		return
	}
	peer, original := started(2, 2), rebootedOften(started(1, 1), 100)
	call(original, peer)
	copied := rebooted(original, 100)
	if peer.Descent(1, original.self.Incarnation, copied.self.Incarnation) != quorum.Rival {
		t.Error("the original's word counts in a wide quorum")
	}
}

func TestCopiesAreKeptOutThoughTheyHaveOftenRebooted(t *testing.T) {
	if knownbug.Shows(t, "F29") {
		return
	}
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
