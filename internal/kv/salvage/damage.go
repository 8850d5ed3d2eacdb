package salvage

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Damage costs only the keys that no survivor can read. A replica with a hole is passed over if others do as well,
// and otherwise only the hole is taken from them. One whose tail cannot be applied lends it to the others,
// and itself counts as a replica that lacks it.

type replicaID struct{ store, rangeID uint64 }

func (s *Source) replica() replicaID { return replicaID{s.Store, s.Range} }

// Plan returns sources that tile the keys, in order. It uses nothing that an unreadable source names.
// The plan is exact if all the survivors have ended, and otherwise only a forecast.
func Plan(survivors []*Survivor, unreadable []*Source) []*Source {
	d := damage{survivors: slices.Clone(survivors), holes: map[replicaID][]keys.Span{}}
	for _, u := range unreadable {
		if u.Tail && len(u.Borrowed) > 0 { // its own log may still do
			continue
		} else if d.lend(u, unreadable); !u.Tail || !d.cutTail(u.replica()) {
			d.holes[u.replica()] = append(d.holes[u.replica()], u.Span())
		}
	}
	var spared []replicaID
	best := bestOffers(d.survivors, nil)
	for _, u := range unreadable {
		if d.holes[u.replica()] == nil || slices.Contains(spared, u.replica()) {
			continue
		}
		without := append(slices.Clip(spared), u.replica())
		if others := bestOffers(d.survivors, without); doAsWell(others, best, u.replica()) {
			best, spared = others, without
		}
	}
	return d.patch(best, keys.Span{}, nil)
}

type damage struct {
	survivors []*Survivor
	holes     map[replicaID][]keys.Span
}

// find returns a replica, or nil.
func (d *damage) find(id replicaID) *Replica {
	for _, s := range d.survivors {
		if i := slices.IndexFunc(s.Replicas, func(r *Replica) bool { return s.Store == id.store && r.final().Range.Id == id.rangeID }); i >= 0 {
			return s.Replicas[i]
		}
	}
	return nil
}

// edit returns a copy of a replica, which takes its place.
func (d *damage) edit(id replicaID) *Replica {
	i := slices.IndexFunc(d.survivors, func(s *Survivor) bool { return s.Store == id.store })
	d.survivors[i] = proto.CloneOf(d.survivors[i])
	return d.find(id)
}

// cutTail leaves a replica with only what it has applied, and reports whether it had more.
func (d *damage) cutTail(id replicaID) bool {
	if r := d.find(id); r == nil || r.Usable == r.Stages[0].Index {
		return false
	}
	r := d.edit(id)
	r.Stages, r.Usable, r.Committed = r.Stages[:1], r.Stages[0].Index, r.Stages[0].Index
	return true
}

// lend has each replica that is behind a log go on with it from the last entry that they share, as a leader would.
// Their votes stay as they were. One that has failed to apply a log gets none.
func (d *damage) lend(from *Source, unreadable []*Source) {
	lender, log := d.find(from.replica()), from.Lends
	if len(log) == 0 || lender == nil {
		return
	}
	end := &wire.Position{Index: log[len(log)-1].Index, Term: log[len(log)-1].Term}
	for _, s := range d.survivors {
		id := replicaID{s.Store, from.Range}
		r := d.find(id)
		if r == nil || !s.Borrows || len(r.Borrowed) > 0 || compareLogs(r.position(r.Usable), end) >= 0 ||
			slices.ContainsFunc(unreadable, func(u *Source) bool { return u.Tail && u.replica() == id }) {
			continue
		}
		shared := len(log) - 1
		for shared >= 0 && !r.holds(&wire.Position{Index: log[shared].Index, Term: log[shared].Term}) {
			shared--
		}
		if shared < 0 || log[shared].Index < r.Committed {
			continue
		}
		at, rest := rangestate.Position{Index: log[shared].Index, Term: log[shared].Term}, &Replica{Committed: lender.Committed}
		rest.Follow(rangestate.State{RangeState: r.at(at.Index).State}, at, logged(log[shared+1:]))
		r = d.edit(id)
		r.Stages = append(slices.DeleteFunc(r.Stages, func(s *Stage) bool { return s.Index > at.Index }), rest.Stages[1:]...)
		r.Borrowed, r.Usable, r.Committed = log[shared+1:], rest.Usable, max(r.Committed, min(lender.Committed, rest.Usable))
	}
}

// doAsWell reports whether other sources have a majority as good as that of all which a replica gave.
func doAsWell(others, best *keys.Map[*Source], id replicaID) bool {
	for was := range best.Overlapping(keys.Span{}) {
		if was.Value.replica() != id {
			continue
		}
		for other := range others.Overlapping(was.Span) {
			if other.Value.Support < max(was.Value.Support, Support_UNRECORDED) {
				return false
			}
		}
	}
	return true
}

// patch returns the sources of a span, with each hole filled from the best replica that has not been tried.
func (d *damage) patch(best *keys.Map[*Source], span keys.Span, tried []replicaID) (sources []*Source) {
	for piece := range best.Overlapping(span) {
		s, within := piece.Value, piece.Intersect(span)
		damaged := keys.NewMap[bool]()
		for _, hole := range d.holes[s.replica()] {
			damaged = damaged.Assign(hole, true)
		}
		var others *keys.Map[*Source]
		without := append(slices.Clip(tried), s.replica())
		for part := range damaged.Overlapping(within) {
			if !part.Value {
				sources = append(sources, s.over(part.Intersect(within)))
				continue
			} else if others == nil {
				others = bestOffers(d.survivors, without)
			}
			for _, filler := range d.patch(others, part.Intersect(within), without) {
				if filler.Support == Support_NONE {
					filler.Reason = "no replica can read it"
				} else if filler.Range != s.Range || filler.Through != s.Through { // a write to both might be cut in two
					filler.Support, filler.Reason = Support_MINORITY, "its best replica cannot read it"
				}
				sources = append(sources, filler)
			}
		}
	}
	return sources
}

// over returns the source of some of its keys.
func (s *Source) over(span keys.Span) *Source {
	s = proto.CloneOf(s)
	s.Start, s.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	return s
}
