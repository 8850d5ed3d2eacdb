package membership

import (
	"slices"
	"testing"

	"github.com/seamkv/seam/internal/cluster/quorum"
)

// A range commits once Trust says so, and its leader may then be lost for good (R19).
func TestTrustIsSafeOnlyOnceAnotherStoreHasSavedIt(t *testing.T) {
	t.Parallel()
	hosts := form(newHosts(t, 2))
	leader, other := hosts[0], hosts[1]
	other.kill()
	note := &Trust{Incarnation: other.incarnation, Syncs: 1, Kind: Trust_SHARED}
	leader.mu.Lock()
	leader.hearLocked([]*Record{{Store: other.store, Trusts: []*Trust{note}}})
	leader.mu.Unlock()
	safe := func() bool { return leader.Trust(other.store, other.incarnation, other.incarnation, quorum.Shared) }

	for try := range 3 { // the second begins only once the first has ended
		if safe() {
			t.Fatalf("after %d tries it is safe, though no other store runs", try)
		}
		eventually(t, "a try to begin", func() bool {
			leader.mu.Lock()
			defer leader.mu.Unlock()
			return len(leader.lodger.unlodged) == 0
		})
	}

	other.start(leader)
	eventually(t, "the note to be safe", safe)
	saved, err := Load(other.disk, "")
	if err != nil || !slices.ContainsFunc(saved.records.Records, func(r *Record) bool { return r.Store == other.store && r.hasTrust(note) }) {
		t.Errorf("the other store has not saved it (error: %v)", err)
	}
}
