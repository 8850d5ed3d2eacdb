package membership

import (
	"cmp"
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// A copied folder gives two processes one store's identity, and each looks from inside
// like an honest restart. So a process that starts takes the store's tenure, and names
// the boots and incarnations that it succeeds. Peers admit only the holder.
//
// A process that hears of a tenure above its own looks for itself among those named. If
// it is there, another process has followed it, and it stops. If not, that tenure is from
// a past that its disk has forgotten, and it takes the next. Only a second process can
// name it, so no restart, restore or clock shuts out a store that runs once.

// maxEndedBoots is how many processes a tenure names. It names every incarnation that a peer may have
// heard of, since only the whole line tells an ancestor from a rival, and an heir from a copy.
const maxEndedBoots = 4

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

// syncsOf indexes notes by incarnation, each with its highest count.
func syncsOf(lists ...[]*Ended) map[uint64]uint64 {
	syncs := map[uint64]uint64{}
	for _, notes := range lists {
		for _, e := range notes {
			syncs[e.Incarnation] = max(syncs[e.Incarnation], e.Syncs)
		}
	}
	return syncs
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

// recall mends the line of a process whose list of peers is lost, or is not the one that its store left.
// past is the store's own account. Of any other incarnation the disk holds nothing.
func (t *Tenure) recall(past []*wire.Reach) {
	var line []*Ended
	for _, r := range past {
		line = append(line, &Ended{Incarnation: r.Incarnation, Syncs: r.Syncs})
	}
	held := syncsOf(line)
	for _, e := range t.Ended {
		if held[e.Incarnation] == 0 {
			line = append(line, &Ended{Incarnation: e.Incarnation})
		}
	}
	t.Ended = line
}

// succeed returns the tenure in which t's holder follows that of last. It claims no syncs that t does not.
func (t *Tenure) succeed(last *Tenure) *Tenure {
	next := &Tenure{Epoch: max(t.Epoch, last.GetEpoch()) + 1, Boot: t.Boot, Incarnation: t.Incarnation, Memory: t.Memory, RewoundAt: t.RewoundAt}
	for _, boot := range slices.Concat([]uint64{last.GetBoot()}, last.GetEndedBoots(), t.EndedBoots) {
		if boot != 0 && boot != t.Boot && len(next.EndedBoots) < maxEndedBoots && !slices.Contains(next.EndedBoots, boot) {
			next.EndedBoots = append(next.EndedBoots, boot)
		}
	}
	held, named := syncsOf(t.Ended), map[uint64]bool{0: true, t.Incarnation: true}
	for _, e := range slices.Concat([]*Ended{{Incarnation: last.GetIncarnation()}}, last.GetEnded(), t.Ended) {
		if id := e.Incarnation; !named[id] {
			next.Ended, named[id] = append(next.Ended, &Ended{Incarnation: id, Syncs: held[id]}), true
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
	holders := []*Ended{{Incarnation: a.Tenure.GetIncarnation()}, {Incarnation: b.Tenure.GetIncarnation()}}
	held, heard := syncsOf(t.GetEnded()), syncsOf(a.Tenure.GetEnded(), a.Lost, b.Tenure.GetEnded(), b.Lost, holders)
	for _, f := range []*Facts{a.Facts, b.Facts} {
		if syncs, known := heard[f.GetIncarnation()]; known {
			heard[f.GetIncarnation()] = max(syncs, f.GetUsage().GetSyncs())
		}
	}
	for incarnation, syncs := range heard {
		if has, named := held[incarnation]; incarnation != 0 && incarnation != t.GetIncarnation() && (!named || syncs > has) {
			lost = append(lost, &Ended{Incarnation: incarnation, Syncs: syncs})
		}
	}
	slices.SortFunc(lost, func(x, y *Ended) int { return cmp.Compare(x.Incarnation, y.Incarnation) })
	return lost
}
