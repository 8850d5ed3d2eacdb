package backup

// Copies of the nodes' folders have the cluster's ID. So a cluster records a random ID, and a time, before it writes a manifest
// under them. A copy has the record as it was when the two parted, and so neither vouches for the other's later backups (R42).

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

const (
	// maxAuthors keeps the cluster's record to 8 KiB, with room for a place for each day of a year.
	maxAuthors = 400
	// authorsPerManifest is more than there can be jobs at work.
	authorsPerManifest = 32
)

// WritesTo goes by the name that the author's job gave its place.
func (w *Author) WritesTo(place string) bool { return w.Place == uint32(hashOf([]byte(place))) }

// For returns the author under which a place's manifest of some time may be written, or nil.
func (all *Authors) For(place string, at int64) *Author {
	for _, w := range slices.Backward(all.Authors) {
		if w.WritesTo(place) && w.Through >= at {
			return w
		}
	}
	return nil
}

// Note records an author. The place that has the most makes room for it, so that each keeps its latest for as long as can be.
func (all *Authors) Note(id uint32, place string, through int64) {
	all.Authors = slices.DeleteFunc(all.Authors, func(w *Author) bool { return w.Id == id && w.WritesTo(place) })
	if len(all.Authors) >= maxAuthors {
		count := map[uint32]int{}
		for _, w := range all.Authors {
			count[w.Place]++
		}
		oldest := slices.MaxFunc(all.Authors, func(a, b *Author) int { return cmp.Compare(count[a.Place], count[b.Place]) })
		all.Authors, all.Forgotten = slices.DeleteFunc(all.Authors, func(w *Author) bool { return w == oldest }), max(all.Forgotten, oldest.Through)
	}
	all.Authors = append(all.Authors, &Author{Id: id, Place: uint32(hashOf([]byte(place))), Through: through})
	slices.SortStableFunc(all.Authors, func(a, b *Author) int { return cmp.Compare(a.Through, b.Through) })
}

// Latest returns as many as a manifest carries.
func (all *Authors) Latest() *Authors {
	older := len(all.Authors) - authorsPerManifest
	if older <= 0 {
		return all
	}
	return &Authors{Authors: all.Authors[older:], Forgotten: max(all.Forgotten, all.Authors[older-1].Through)}
}

// Of returns a manifest's author, if it is among them.
func (all *Authors) Of(m *Manifest) *Author {
	for _, w := range all.GetAuthors() {
		if w.Id == m.Author && w.Through >= m.Timestamp {
			return w
		}
	}
	return nil
}

// Disown reports whether a manifest's author had surely not been recorded.
func (all *Authors) Disown(m *Manifest) bool {
	return all != nil && m.Author != 0 && all.Of(m) == nil && m.Timestamp > all.Forgotten
}

// Rivals is two manifests that two copies of a cluster wrote, as an error. It shows a fork that neither lived to record.
type Rivals struct {
	A, B Name
	Fork Fork
}

func (r *Rivals) Error() string {
	return fmt.Sprintf("two copies of the cluster wrote %s and %s; delete the one that is not the real cluster's", r.A.File(), r.B.File())
}

// rivals is exact, since of two manifests of one copy, the one that was made later knows the other's author.
func rivals(a, b *Manifest) bool {
	return a.Authors.Disown(b) && b.Authors.Disown(a) && a.Cluster == b.Cluster
}

// requireNoRival compares one of a place's manifests with those on either side, and with both ends of each run of
// manifests that continue one another. A copy continues only its own, so the rest need not be read.
func requireNoRival(ctx context.Context, b Bucket, names []Name, n Name) error {
	own, err := ReadNamed(ctx, b, n)
	if Lost(err) {
		return nil
	} else if err != nil || own.Authors == nil {
		return err
	}
	continues := func(j int) bool { return 0 < j && j < len(names) && names[j].Since == names[j-1].Timestamp }
	i := slices.Index(names, n)
	for j, other := range names {
		first, last := min(i, j), max(i, j)
		if j == i || other.Timestamp <= own.Authors.Forgotten || last-first > 1 && continues(j) && continues(j+1) {
			continue
		}
		m, err := ReadNamed(ctx, b, other)
		if err != nil && !Lost(err) {
			return err
		} else if err == nil && rivals(own, m) {
			return &Rivals{names[first], names[last], ForkBefore(names[:first], names[first:last+1])}
		}
	}
	return nil
}

// ForkBefore returns the fork that puts some manifests in doubt, given those that come before them.
func ForkBefore(shared, doubted []Name) Fork {
	at := doubted[0].Timestamp - 1
	if len(shared) > 0 {
		at = min(at, shared[len(shared)-1].Timestamp)
	}
	for _, n := range doubted {
		if !n.Full() {
			at = min(at, n.Since)
		}
	}
	return Fork(at)
}
