package membership

import (
	"cmp"
	"slices"
)

// A copied folder gives two processes one store's identity, and each looks from inside
// like an honest restart. So a process that starts takes the store's tenure, and names
// the boots and incarnations that it succeeds. Peers admit only the holder.
//
// A process that hears of a tenure above its own looks for itself among those named. If
// it is there, another process has followed it, and it stops. If not, that tenure is from
// a past that its disk has forgotten, and it takes the next. Only a second process can
// name it, so no restart, restore or clock shuts out a store that runs once.

// How many predecessors a tenure names. One that has dropped off the list comes back
// as an old copy of the disk would.
const (
	maxEndedBoots        = 4
	maxEndedIncarnations = 16
)

// ends reports whether t names the holder of other as a predecessor.
func (t *Tenure) ends(other *Tenure) bool {
	return slices.Contains(t.GetEndedBoots(), other.GetBoot()) || slices.Contains(t.GetEndedIncarnations(), other.GetIncarnation())
}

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

// succeed returns the tenure in which t's holder follows that of last.
func (t *Tenure) succeed(last *Tenure) *Tenure {
	list := func(own uint64, limit int, latest uint64, earlier ...[]uint64) (ended []uint64) {
		for _, id := range append([]uint64{latest}, slices.Concat(earlier...)...) {
			if id != 0 && id != own && len(ended) < limit && !slices.Contains(ended, id) {
				ended = append(ended, id)
			}
		}
		return ended
	}
	return &Tenure{
		Epoch: max(t.Epoch, last.Epoch) + 1, Boot: t.Boot, Incarnation: t.Incarnation,
		EndedBoots:        list(t.Boot, maxEndedBoots, last.Boot, last.EndedBoots, t.EndedBoots),
		EndedIncarnations: list(t.Incarnation, maxEndedIncarnations, last.Incarnation, last.EndedIncarnations, t.EndedIncarnations),
	}
}
