package salvage

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/keys"
)

// Damage costs only the keys that no survivor can read. Each replica near it first catches up from the others' logs (lend.go).
// A replica with a hole is then passed over if others do as well, and otherwise only the hole is taken from them.
//
// If a log needs a hole's keys, it is applied as if they were absent. That may move the timestamps of later writes,
// so the result counts only as a minority's, and any replica that can apply the same log exactly comes first.

type replicaID struct{ store, rangeID uint64 }

func (s *Source) replica() replicaID { return replicaID{s.Store, s.Range} }

// Span returns the hole's keys.
func (h *Hole) Span() keys.Span { return keys.Span{Start: h.Start, End: h.End} }

// Plan returns sources that tile the keys, in order. It uses nothing that an unreadable source names.
// The plan is exact if all the survivors have ended, and otherwise only a forecast.
func Plan(survivors []*Survivor, unreadable []*Source) []*Source {
	d := damage{survivors: catchUp(survivors, unreadable), holes: map[replicaID][]keys.Span{}}
	for _, u := range unreadable {
		if !u.Tail {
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

// exact reports whether a source has just what its log made of a sound replica.
func exact(recipes []*Recipe) bool {
	return !slices.ContainsFunc(recipes, func(r *Recipe) bool { return len(r.Holes) > 0 })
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
		for _, recipe := range s.Recipes {
			for _, hole := range recipe.Holes {
				damaged = damaged.Assign(hole.Span(), true)
			}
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
