package membership

import (
	"slices"

	"github.com/seamkv/seam/internal/cluster/quorum"
)

// The roster is a range's quorum.Disks: it says which voters are known to have forgotten (R19).

// Descent says what is known of how one incarnation of a store follows another, which a range has recorded.
func (s *Protocol) Descent(store, incarnation, recorded uint64) quorum.Descent {
	r := s.record(store)
	t := r.Tenure
	switch left := t.ended(recorded); {
	case t.GetIncarnation() != incarnation: // only its own tenure shows what its disk held
		return quorum.Rival
	case incarnation == recorded:
		return quorum.Unproven
	case left == nil && noteOf(recorded, r.Lost) == nil:
		return quorum.Rival
	case left.GetSyncs() < r.reached(recorded), left.GetSyncs() <= t.RewoundAt: // which includes a disk that holds none of it
		return quorum.Forgetful
	}
	return quorum.Unproven
}

// Reached returns the most syncs that a store was heard to make in an incarnation.
func (s *Protocol) Reached(store, incarnation uint64) uint64 {
	return s.record(store).reached(incarnation)
}

// Witness takes in another node's Reached, if the store's tenure left that incarnation with fewer syncs.
func (s *Protocol) Witness(store, incarnation, syncs uint64) {
	if r := s.record(store); r.Tenure.ended(incarnation) != nil && syncs > r.reached(incarnation) {
		s.hear(&Record{Store: store, Lost: []*Ended{{Incarnation: incarnation, Syncs: syncs}}})
	}
}

// overhear keeps the counts of syncs in a peer's endings, even if the peer is then kept out: a count is true on either
// side of a fork. Or the peer may be an old copy that knows another disk to be older, and a leader may count the words
// of both before the news of either has come.
func (s *Protocol) overhear(p Peer, endings []*Record) {
	if !s.kin(p) || s.record(p.Store).gone() {
		return
	}
	for _, r := range endings {
		notes := map[uint64]*Ended{}
		for _, e := range s.overheard[r.Store] {
			notes[e.Incarnation] = e
		}
		for _, e := range r.counts() {
			if kept := notes[e.Incarnation]; kept != nil {
				kept.Syncs = max(kept.Syncs, e.Syncs)
			} else {
				notes[e.Incarnation] = e.CloneVT()
				s.overheard[r.Store] = append(s.overheard[r.Store], notes[e.Incarnation])
			}
		}
		s.weighOverheard(r.Store)
	}
}

// counts returns every count of syncs in a record.
func (r *Record) counts() []*Ended {
	return slices.Concat(r.Tenure.GetEnded(), r.Lost, []*Ended{{Incarnation: r.Facts.GetIncarnation(), Syncs: r.Facts.GetUsage().GetSyncs()}})
}

// weighOverheard is called again whenever the store has a new incarnation.
func (s *Protocol) weighOverheard(store uint64) {
	reached := syncsOf(s.record(store).counts())
	for _, e := range s.overheard[store] {
		if e.Syncs > reached[e.Incarnation] {
			s.Witness(store, e.Incarnation, e.Syncs)
		}
	}
}

// Descent is the Protocol's.
func (m *Membership) Descent(store, incarnation, recorded uint64) quorum.Descent {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.Descent(store, incarnation, recorded)
}

// Reached is the Protocol's.
func (m *Membership) Reached(store, incarnation uint64) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.Reached(store, incarnation)
}

// Witness is the Protocol's.
func (m *Membership) Witness(store, incarnation, syncs uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.roster.position
	m.protocol.Witness(store, incarnation, syncs)
	m.followUp(before)
}
