package membership

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/placement"
)

// A recovery among backups fails its vetting, whether it is a stray copy's or the operator has meant the cluster
// to go on from it. So it fences nobody. But a stray copy runs beside its original, and a restore takes its place.
// A node that has met such a lineage answers clients only while its own side looks like a running original.
// Nothing is recorded, so a wrong guess costs only the time until the missing stores return.

// otherSide is a lineage that this node's does not include, as one of its nodes has described it.
type otherSide struct {
	addr string
	// stores are those that run in it.
	stores []uint64
}

// recoveredApart reports whether a peer has been through a recovery that this process has not.
func (s *Protocol) recoveredApart(p Peer) bool {
	ours, theirs := s.identity.GetLineage(), p.Credentials.GetLineage()
	return s.sharesHistory(p) && (len(theirs) > len(ours) || !slices.Equal(theirs, ours[:len(theirs)]))
}

// noteOtherSide returns once the view takes account of a peer that was recovered apart, and has not fenced this store.
func (m *Membership) noteOtherSide(p Peer) {
	endings, err := m.askForRecords(p, &Greeting{Vet: true})
	if err != nil {
		return // until the next greeting
	}
	side := otherSide{addr: p.Addr}
	for _, r := range endings {
		if r.Tenure != nil && !r.gone() && r.Mark.GetKind() != Mark_RETIRED {
			side.stores = append(side.stores, r.Store)
		}
	}
	m.mu.Lock()
	m.roster.otherSides[p.Store] = side
	m.changed(urgent)
	m.mu.Unlock()
	m.Refresh()
}

// supersededBy returns the address of a node whose side may have taken the place of the view's, or "".
// It forgets the other sides, so that a copy which has been stopped costs nothing in a later outage.
func (r *roster) supersededBy(v *View) (addr string) {
	for store, side := range r.otherSides {
		if side.supersedes(v) {
			addr = max(addr, side.addr)
		} else {
			delete(r.otherSides, store)
		}
	}
	return addr
}

// supersedes is true if the view has no majority of its stores. It is also true if the view
// misses enough for a range's majority, and has none of the side's stores but among those.
func (o otherSide) supersedes(v *View) bool {
	var live, missing int
	var twin, taken bool
	for _, m := range v.Members {
		switch theirs := slices.Contains(o.stores, m.Store); {
		case m.Status == placement.Live:
			live, twin = live+1, twin || theirs
		case m.Status != placement.Gone && !m.Displaced:
			missing, taken = missing+1, taken || theirs
		}
	}
	return live <= missing || missing >= 2 && taken && !twin
}
