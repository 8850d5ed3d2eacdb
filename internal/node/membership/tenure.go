package membership

import (
	"cmp"
	"slices"

	"github.com/seamkv/seam/internal/kv/quorum"
)

// A copied folder gives two processes one store's identity, and each looks from inside
// like an honest restart. So a process that starts takes the store's tenure, and names
// the boots and incarnations that it succeeds. Peers admit only the holder.
//
// A process that hears of a tenure above its own looks for itself among those named. If
// it is there, another process has followed it, and it stops. If not, that tenure is from
// a past that its disk has forgotten, and it takes the next. Only a second process can
// name it, so no restart, restore or clock shuts out a store that runs once.

// How many predecessors a tenure names. It must fit in a hello. An incarnation that no peer has heard of
// is not named, so restarts with no network do not count. A tenure whose list is full proves nothing by what it leaves out.
const (
	maxEndedBoots        = 4
	maxEndedIncarnations = 64
)

// ends reports whether t names the holder of other as a predecessor.
func (t *Tenure) ends(other *Tenure) bool {
	return slices.Contains(t.GetEndedBoots(), other.GetBoot()) || t.ended(other.GetIncarnation()) != nil
}

// ended returns t's note of an incarnation that it follows, or nil.
func (t *Tenure) ended(incarnation uint64) *Ended { return noteOf(incarnation, t.GetEnded()) }

func noteOf(incarnation uint64, notes []*Ended) *Ended {
	if i := slices.IndexFunc(notes, func(e *Ended) bool { return e.Incarnation == incarnation }); i >= 0 {
		return notes[i]
	}
	return nil
}

// lapsed reports whether t may follow incarnations that it no longer names.
func (t *Tenure) lapsed() bool { return len(t.GetEnded()) >= maxEndedIncarnations }

// accountsFor reports whether t's holder has heard of other's incarnation, if there is one.
func (t *Tenure) accountsFor(other *Tenure) bool {
	return other == nil || t.GetIncarnation() == other.Incarnation || t.ends(other)
}

// supersedes puts a successor above its predecessor, however often that one restarts.
func (t *Tenure) supersedes(old *Tenure) bool {
	if later := t.ends(old); later != old.ends(t) {
		return later
	}
	return cmp.Or(cmp.Compare(t.GetEpoch(), old.GetEpoch()), cmp.Compare(t.GetBoot(), old.GetBoot())) > 0
}

// descend notes what the disk of a process that is starting has been through: the
// incarnation of the last tenure on it, up to so many syncs, and those before that.
func (t *Tenure) descend(last *Tenure, syncs uint64) {
	if last.GetIncarnation() != 0 && last.Incarnation != t.Incarnation {
		t.Ended = []*Ended{{Incarnation: last.Incarnation, Syncs: max(syncs, 1)}}
	}
	for _, e := range last.GetEnded() {
		if e.Incarnation != t.Incarnation {
			t.Ended = append(t.Ended, e)
		}
	}
}

// succeed returns the tenure in which t's holder follows that of last. It claims no syncs that t does not.
func (t *Tenure) succeed(last *Tenure) *Tenure {
	next := &Tenure{Epoch: max(t.Epoch, last.GetEpoch()) + 1, Boot: t.Boot, Incarnation: t.Incarnation, Memory: t.Memory}
	for _, boot := range slices.Concat([]uint64{last.GetBoot()}, last.GetEndedBoots(), t.EndedBoots) {
		if boot != 0 && boot != t.Boot && len(next.EndedBoots) < maxEndedBoots && !slices.Contains(next.EndedBoots, boot) {
			next.EndedBoots = append(next.EndedBoots, boot)
		}
	}
	for _, e := range slices.Concat([]*Ended{{Incarnation: last.GetIncarnation()}}, last.GetEnded(), t.Ended) {
		if id := e.Incarnation; id != 0 && id != t.Incarnation && len(next.Ended) < maxEndedIncarnations && next.ended(id) == nil {
			next.Ended = append(next.Ended, &Ended{Incarnation: id, Syncs: t.ended(id).GetSyncs()})
		}
	}
	return next
}

// reached returns the most syncs that the store was heard to make in an incarnation.
func (r *Record) reached(incarnation uint64) uint64 {
	syncs := max(r.GetTenure().ended(incarnation).GetSyncs(), noteOf(incarnation, r.GetLost()).GetSyncs())
	if r.GetFacts().GetIncarnation() == incarnation {
		syncs = max(syncs, r.Facts.GetUsage().GetSyncs())
	}
	return syncs
}

// shortOf returns the incarnations that either record shows to have got further than t's disk holds.
// That includes any which t overtakes without naming it, since a range may have recorded that one.
func (t *Tenure) shortOf(a, b *Record) (lost []*Ended) {
	consider := func(incarnation uint64) {
		held := t.ended(incarnation)
		if incarnation == 0 || incarnation == t.GetIncarnation() || held == nil && t.lapsed() || noteOf(incarnation, lost) != nil {
			return
		}
		if syncs := max(a.reached(incarnation), b.reached(incarnation)); held == nil || syncs > held.Syncs {
			lost = append(lost, &Ended{Incarnation: incarnation, Syncs: syncs})
		}
	}
	for _, r := range []*Record{a, b} {
		consider(r.Tenure.GetIncarnation())
		for _, e := range slices.Concat(r.Tenure.GetEnded(), r.Lost) {
			consider(e.Incarnation)
		}
	}
	slices.SortFunc(lost, func(x, y *Ended) int { return cmp.Compare(x.Incarnation, y.Incarnation) })
	return lost
}

// Descent says what is known of how one incarnation of a store follows another, which a range has recorded.
// A count of syncs that falls short is proof in any tenure. What one leaves out, or had to be told, shows something
// only if its own disk goes back to the store's first incarnation: any other has lost its list, or filled it.
func (s *Protocol) Descent(store, incarnation, recorded uint64) quorum.Descent {
	r := s.record(store)
	t := r.Tenure
	switch left := t.ended(recorded); {
	case t.GetIncarnation() != incarnation, incarnation == recorded:
		return quorum.Unproven
	case left.GetSyncs() > 0 && left.Syncs < r.reached(recorded):
		return quorum.Forgetful
	case t.lapsed(), incarnation != store && t.ended(store).GetSyncs() == 0:
		return quorum.Unproven
	case left != nil && left.Syncs == 0, noteOf(recorded, r.Lost) != nil:
		return quorum.Forgetful
	case left == nil:
		return quorum.Rival
	}
	return quorum.Unproven
}

// Descent is the Protocol's.
func (m *Membership) Descent(store, incarnation, recorded uint64) quorum.Descent {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.Descent(store, incarnation, recorded)
}
