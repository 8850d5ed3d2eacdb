package salvage

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/keys"
)

// Damage costs only the keys that no survivor can read. Each replica near it first catches up from the others' logs (lend.go).
// A replica with a hole is then passed over if others do as well, and otherwise only the hole is taken from them.
// If they are behind, it still gives the writes in its tail that need no earlier value (blind.go).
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
	d := damage{survivors: catchUp(survivors, unreadable), found: map[replicaID][]*Source{}, fillers: map[string]*keys.Map[*Source]{}}
	var stores []uint64
	byStore := map[uint64][]replicaID{}
	for _, u := range unreadable {
		if u.Tail {
			continue
		} else if byStore[u.Store] == nil {
			stores = append(stores, u.Store)
		}
		d.found[u.replica()], byStore[u.Store] = append(d.found[u.replica()], u), append(byStore[u.Store], u.replica())
	}
	// A store's damaged replicas are judged together, since each judgment goes through all the ranges.
	best, spared := bestOffers(d.survivors, nil), map[replicaID]bool{}
	for _, store := range stores {
		without := maps.Clone(spared)
		for _, id := range byStore[store] {
			without[id] = true
		}
		needed := neededOf(best, bestOffers(d.survivors, without))
		for _, id := range byStore[store] {
			spared[id] = !needed[id]
		}
		best = bestOffers(d.survivors, spared)
	}
	return d.patch(best, keys.Span{}, nil)
}

type damage struct {
	survivors []*Survivor
	// found has each replica's holes and lost values.
	found map[replicaID][]*Source
	// fillers has the best offers for each list of stores that have been tried.
	fillers map[string]*keys.Map[*Source]
}

// exact reports whether a source has just what its log made of a sound replica.
func exact(recipes []*Recipe) bool {
	return !slices.ContainsFunc(recipes, func(r *Recipe) bool { return len(r.Holes) > 0 })
}

// neededOf returns the replicas among the best for which the others have no majority as good.
func neededOf(best, others *keys.Map[*Source]) map[replicaID]bool {
	needed := map[replicaID]bool{}
	for was := range best.Overlapping(keys.Span{}) {
		for other := range others.Overlapping(was.Span) {
			if other.Value.Support < max(was.Value.Support, Support_UNRECORDED) {
				needed[was.Value.replica()] = true
			}
		}
	}
	return needed
}

// without returns the best offers of all but some stores. A hole is the store's, so no other of its replicas can fill it.
func (d *damage) without(tried []uint64) *keys.Map[*Source] {
	name := fmt.Sprint(slices.Sorted(slices.Values(tried)))
	if d.fillers[name] == nil {
		unreadable := map[replicaID]bool{}
		for _, s := range d.survivors {
			for _, r := range s.Replicas {
				unreadable[replicaID{s.Store, r.final().Range.Id}] = slices.Contains(tried, s.Store)
			}
		}
		d.fillers[name] = bestOffers(d.survivors, unreadable)
	}
	return d.fillers[name]
}

// A harm is what is wrong with some of a source's keys.
type harm int

const (
	unharmed harm = iota
	lossy
	holed
)

// harms gives a source the spans whose values it borrows, and returns what is wrong with its keys even so.
func (d *damage) harms(s *Source) (*Source, *keys.Map[harm]) {
	s = proto.CloneOf(s)
	var holes []*Hole
	for _, u := range d.found[s.replica()] {
		whole := &Hole{Start: u.Start, End: u.End}
		if u.Values {
			s.Borrows, holes = append(s.Borrows, whole), append(holes, u.Holes...)
		} else {
			holes = append(holes, whole)
		}
	}
	for _, recipe := range s.Recipes {
		holes = append(holes, recipe.Holes...)
	}
	harms := keys.NewMap[harm]()
	for _, h := range holes {
		if h.Values {
			harms = harms.Assign(h.Span(), lossy)
		}
	}
	for _, h := range holes {
		if !h.Values {
			harms = harms.Assign(h.Span(), holed)
		}
	}
	return s, harms
}

// patch returns the sources of a span, with each hole filled from the best replica on a store that has not been tried.
func (d *damage) patch(best *keys.Map[*Source], span keys.Span, tried []uint64) (sources []*Source) {
	for piece := range best.Overlapping(span) {
		s, harms := d.harms(piece.Value)
		within, without := piece.Intersect(span), append(slices.Clip(tried), s.Store)
		for part := range harms.Overlapping(within) {
			if part.Value != holed {
				own := s.over(part.Intersect(within))
				if part.Value == lossy {
					own.Lossy, own.Support, own.Reason, own.Complete = true, Support_MINORITY, "no replica can read the last values of some keys", 0
				}
				sources = append(sources, own)
				continue
			}
			for _, filler := range d.patch(d.without(without), part.Intersect(within), without) {
				if filler.Support == Support_NONE {
					filler.Reason = "no replica can read it"
				} else if filler.Range != s.Range || filler.Through != s.Through { // a write to both might be cut in two
					filler.Support, filler.Reason = Support_MINORITY, "its best replica cannot read it"
					filler.Ahead = s.over(filler.Span())
					filler.Ahead.Borrows = nil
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
