package salvage

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/keys"
)

// Damage costs only the keys that no survivor can read. A replica with a hole is passed over if others do as well,
// and otherwise only the hole is taken from them. One whose tail cannot be applied counts as a replica that lacks it.

type replicaID struct{ store, rangeID uint64 }

func (s *Source) replica() replicaID { return replicaID{s.Store, s.Range} }

// Plan returns sources that tile the keys, in order. It uses nothing that an unreadable source names.
// The plan is exact if all the survivors have ended, and otherwise only a forecast.
func Plan(survivors []*Survivor, unreadable []*Source) []*Source {
	d := damage{survivors: survivors, holes: map[replicaID][]keys.Span{}}
	for _, u := range unreadable {
		if !u.Tail || !d.cutTail(u.replica()) {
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

// cutTail leaves a replica with only what it has applied, and reports whether it had more.
func (d *damage) cutTail(id replicaID) bool {
	for i, s := range d.survivors {
		j := slices.IndexFunc(s.Replicas, func(r *Replica) bool { return r.final().Range.Id == id.rangeID && r.Usable > r.Stages[0].Index })
		if s.Store == id.store && j >= 0 {
			d.survivors = slices.Clone(d.survivors)
			d.survivors[i] = proto.CloneOf(s)
			r := d.survivors[i].Replicas[j]
			r.Stages, r.Usable, r.Committed = r.Stages[:1], r.Stages[0].Index, r.Stages[0].Index
			return true
		}
	}
	return false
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
