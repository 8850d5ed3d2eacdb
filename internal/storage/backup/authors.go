package backup

// Copies of the nodes' folders have the cluster's ID. So a cluster records a random ID, and a round's time, before it writes a manifest
// under them. A copy has the record as it was when the two parted, and so neither vouches for the other's later backups (R42).
// A copy of a running machine has the ID too, and differs only in its rounds' times.

import (
	"cmp"
	"slices"
)

const (
	// maxAuthors keeps the cluster's record to about 10 KiB, with room for a place for each day of a year.
	maxAuthors = 400
	// A place needs its lastAuthors as much as any other place needs its one, since the latest may have written nothing yet.
	lastAuthors = 16
)

// writesTo goes by the name that the author's job gave its place.
func (w *Author) writesTo(place string) bool { return w.Place == uint32(hashOf([]byte(place))) }

func (w *Author) mayEndAt(at int64) bool { return at == w.Through || at <= w.Through-w.Gap }

// For returns the author under which a place's manifest of some time may be written, or nil.
func (all *Authors) For(place string, at int64) *Author {
	for _, w := range slices.Backward(all.Authors) {
		if w.writesTo(place) && w.mayEndAt(at) {
			return w
		}
	}
	return nil
}

// Began reports whether some author's latest round is of just that time.
func (all *Authors) Began(at int64) bool {
	return slices.ContainsFunc(all.Authors, func(w *Author) bool { return w.Through == at })
}

// Ran is Began for the round before too, which is the author's last manifest if the latest round was given up.
func (all *Authors) Ran(at int64) bool {
	return slices.ContainsFunc(all.Authors, func(w *Author) bool { return w.Through == at || w.Through-w.Gap == at })
}

// mayHaveRun reports whether the authors of a full backup may have had a round of an earlier time. One that began with that backup has not.
func (all *Authors) mayHaveRun(at, full int64) bool {
	return slices.ContainsFunc(all.Authors, func(w *Author) bool { return w.mayEndAt(at) && (w.Through != full || w.Gap > 0) })
}

// Note records an author's round. The oldest makes room for it, unless some place has many.
func (all *Authors) Note(id uint32, place string, at int64) {
	noted := &Author{Id: id, Place: uint32(hashOf([]byte(place))), Through: at}
	if i := slices.IndexFunc(all.Authors, func(w *Author) bool { return w.Id == id && w.writesTo(place) }); i >= 0 {
		before := all.Authors[i].Through
		noted.Through, noted.Gap, all.Authors = max(at, before), max(at-before, 0), slices.Delete(all.Authors, i, i+1)
	}
	if len(all.Authors) >= maxAuthors {
		count := map[uint32]int{}
		for _, w := range all.Authors {
			count[w.Place]++
		}
		oldest := slices.MaxFunc(all.Authors, func(a, b *Author) int {
			return cmp.Compare(max(count[a.Place], lastAuthors), max(count[b.Place], lastAuthors))
		})
		all.Authors, all.Forgotten = slices.DeleteFunc(all.Authors, func(w *Author) bool { return w == oldest }), max(all.Forgotten, oldest.Through)
	}
	all.Authors = append(all.Authors, noted)
	all.sort()
}

// Withdraw takes back an author's latest round, which has written nothing. The gap before its next then reaches back to the place's
// latest manifest. Otherwise it would vouch for whatever a copy of its machine wrote while the cluster was idle.
func (all *Authors) Withdraw(place string, round, latest int64) (changed bool) {
	for _, w := range all.Authors {
		if w.writesTo(place) && w.Through == round {
			w.Through, w.Gap, changed = latest, 0, true
		}
	}
	all.sort()
	return changed
}

func (all *Authors) sort() {
	slices.SortStableFunc(all.Authors, func(a, b *Author) int { return cmp.Compare(a.Through, b.Through) })
}

// Carried returns those for a manifest that begins at since. Its place has nothing of the cluster's after previous,
// so whatever the cluster has forgotten of later times is about other places.
func (all *Authors) Carried(since, previous int64) *Authors {
	forgotten := max(since, min(all.Forgotten, previous))
	return &Authors{Authors: slices.DeleteFunc(slices.Clone(all.Authors), func(w *Author) bool { return w.Through <= forgotten }), Forgotten: forgotten}
}

// Of returns a manifest's author, if it is among them.
func (all *Authors) Of(m *Manifest) *Author {
	for _, w := range all.GetAuthors() {
		if w.Id == m.Author && w.mayEndAt(m.Timestamp) {
			return w
		}
	}
	return nil
}

// vouch reports whether a manifest is their cluster's. One that names no author must be of the very time of a round.
func (all *Authors) vouch(m *Manifest) bool {
	return all != nil && (all.Of(m) != nil || m.Author == 0 && all.Ran(m.Timestamp))
}

// OfPlace reports whether a manifest's author is among them, and has given its place some name.
func (all *Authors) OfPlace(m *Manifest, place string) bool {
	w := all.Of(m)
	return w != nil && w.writesTo(place)
}

// Disown reports whether a manifest's author had surely not been recorded.
func (all *Authors) Disown(m *Manifest) bool {
	return all != nil && m.Author != 0 && all.Of(m) == nil && m.Timestamp > all.Forgotten
}

// Settled is the time through which the place's manifests had been accepted as the cluster's when this one was written.
// It may itself be of a round that went on to lose a race, so it vouches for no later one.
func (m *Manifest) Settled() int64 { return max(m.Since, m.GetAuthors().GetAccepted()) }

// roundBefore stands in for Settled in a full backup of release 0.3. It is 0 if its authors do not say.
func (m *Manifest) roundBefore() (at int64) {
	own := m.GetAuthors().Of(m)
	for _, w := range m.GetAuthors().GetAuthors() {
		switch {
		case own == nil || w.Place != own.Place:
		case w.Through < m.Timestamp:
			at = max(at, w.Through)
		case w.Gap > 0:
			at = max(at, w.Through-w.Gap)
		}
	}
	return at
}
