package backup

// Copies of the nodes' folders have the cluster's ID. So a cluster records a random ID, and a round's time, before it writes a manifest
// under them. A copy has the record as it was when the two parted, and so neither vouches for the other's later backups (R42).
// A copy of a running machine has the ID too, and differs only in its rounds' times.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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

// doubts reports whether another manifest, of which only the name can be read, may be a rival of this one.
func (m *Manifest) doubts(n Name) bool {
	switch {
	case m.Authors == nil || n.Timestamp == m.Timestamp || m.Authors.Ran(n.Timestamp):
		return false
	case n.Timestamp > m.Timestamp: // no manifest of one job ends within its changes
		return !n.Full() && n.Since < m.Timestamp && n.Timestamp > m.Settled()
	case m.Settled() == 0:
		return n.Timestamp > m.roundBefore()
	}
	return n.Timestamp > m.Settled()
}

// roundBefore stands in for Settled in an earlier release's full backup. It is the manifest's own time if its authors do not say.
func (m *Manifest) roundBefore() (at int64) {
	own := m.Authors.Of(m)
	for _, w := range m.Authors.Authors {
		switch {
		case own == nil || w.Place != own.Place:
		case w.Through < m.Timestamp:
			at = max(at, w.Through)
		case w.Gap > 0:
			at = max(at, w.Through-w.Gap)
		}
	}
	return cmp.Or(at, m.Timestamp)
}

// Rivals is two manifests that two copies of a cluster wrote, as an error. It shows a fork that neither lived to record.
type Rivals struct {
	A, B Name
	Fork Fork
	// Unread is set if one of them is archived or damaged, and the other does not vouch for its time.
	Unread bool
}

func (r *Rivals) Error() string {
	if r.Unread {
		return fmt.Sprintf("two copies of the cluster may have written %s and %s, of which one is archived or damaged; delete the one that is not the real cluster's", r.A.File(), r.B.File())
	}
	return fmt.Sprintf("two copies of the cluster wrote %s and %s; delete the one that is not the real cluster's", r.A.File(), r.B.File())
}

// rivals is exact, since of two manifests of one copy, the one that was made later knows the other's author.
func rivals(a, b *Manifest) bool {
	return a.Authors.Disown(b) && b.Authors.Disown(a) && a.Cluster == b.Cluster
}

// requireNoRival returns the earliest fork that puts one of a place's manifests in doubt.
func requireNoRival(ctx context.Context, b Bucket, names []Name, n Name) error {
	err, before := compareAuthors(ctx, b, names, n), n.Timestamp
	if found, ok := errors.AsType[*Rivals](err); ok {
		before = int64(found.Fork)
	} else if err != nil {
		return err
	}
	return cmp.Or(requireNoBranch(ctx, b, names, before), err)
}

// requireNoBranch returns the earliest fork before some time at which both this release and an earlier one continued a manifest.
// One job does that only once, and the earlier release neither signs nor looks for other writers.
func requireNoBranch(ctx context.Context, b Bucket, names []Name, before int64) (earliest error) {
	next := map[int64]Name{}
	for _, n := range names {
		other, taken := next[n.Since]
		if next[n.Since] = n; !taken || n.Full() || n.Since >= before {
			continue
		}
		x, errX := ReadHead(ctx, b, other)
		y, errY := ReadHead(ctx, b, n)
		if err := cmp.Or(errX, errY); err != nil && !Lost(err) {
			return err
		} else if err == nil && (x.Author == 0) != (y.Author == 0) {
			earliest, before = &Rivals{A: other, B: n, Fork: Fork(n.Since)}, n.Since
		}
	}
	return earliest
}

// compareAuthors is requireNoRival among signed manifests. A copy continues only its own, so it reads just
// the one in question, those on either side, and both ends of each run. It compares each with that one, with the last that it read,
// and with the full backup before that one, since changes know no authors from before they begin.
// One that cannot be read is judged by its name, so that archiving a manifest never settles a race.
func compareAuthors(ctx context.Context, b Bucket, names []Name, n Name) error {
	own, err := ReadHead(ctx, b, n)
	if Lost(err) { // a restore may go round it
		own = new(Manifest)
	} else if err != nil || own.Authors == nil {
		return err
	}
	var earliest *Rivals
	note := func(j, k int, unread bool) {
		first, last := min(j, k), max(j, k)
		if fork := ForkBefore(names[:first], names[first:last+1]); int64(fork) < n.Timestamp && (earliest == nil || fork < earliest.Fork) {
			earliest = &Rivals{names[first], names[last], fork, unread}
		}
	}
	continues := func(j int) bool { return 0 < j && j < len(names) && names[j].Since == names[j-1].Timestamp }
	i := slices.Index(names, n)
	before, k, full := own, i, -1
	heads, unread := map[int]*Manifest{}, []int(nil)
	for j, other := range names {
		distant := j < i-1 || j > i+1
		if distant && continues(j) && continues(j+1) {
			continue
		}
		m, err := ReadHead(ctx, b, other)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if Lost(err) || err != nil && distant && !errors.Is(err, ErrAway) && ctx.Err() == nil { // an old one may have been archived
			unread = append(unread, j)
			continue
		} else if err != nil {
			return err
		}
		if rivals(own, m) {
			note(i, j, false)
		}
		if rivals(before, m) {
			note(k, j, false)
		}
		before, k, heads[j] = m, j, &Manifest{Since: m.Since, Timestamp: m.Timestamp, Author: m.Author, Authors: m.Authors, Cluster: m.Cluster}
		if j < i && other.Full() {
			full = j
		}
	}
	for _, k := range slices.Sorted(maps.Keys(heads)) {
		if full >= 0 && rivals(heads[full], heads[k]) {
			note(full, k, false)
		}
		for _, j := range unread {
			if heads[k].doubts(names[j]) {
				note(j, k, true)
			}
		}
	}
	if earliest == nil {
		return nil
	}
	return earliest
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
