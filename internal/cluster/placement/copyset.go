package placement

import (
	"cmp"
	"slices"
	"sort"
)

const (
	// reach is how far along the ring one replica may go by itself, in a repair or
	// to make up for what copysets cannot even out.
	reach = 9
	// scattered is how far apart a range's replicas may drift, as stores come and
	// go, before it is worth moving to a copyset.
	scattered = 15
	// snug is how far apart the five replicas of a range are, if they lie on two copysets that are side by side.
	snug = 2*Replication - 1

	offRing = -1
)

// A copyset is three stores that are meant to hold ranges together. Ranges move from
// copyset to copyset, so a store has two to four peers however large the cluster is. A range
// of five adds two stores that are next to its three, so a change of policy moves nothing else.
type copyset []*store

// copysetOf takes stores by their IDs.
func (p *plan) copysetOf(ids []uint64) copyset {
	stores := make(copyset, len(ids))
	for i, id := range ids {
		stores[i] = p.store(id)
	}
	return stores
}

// track lays the staying stores end to end, in order of zone and machine, each as
// long as the part of all ranges that it should hold. That makes three laps of
// length 1, and the stores that are abreast at any point are a copyset.
//
// No zone or machine is longer than the copies that it may hold, so every copyset is
// as well spread as can be. And if ranges are even along the lap, every store has
// exactly its share.
type track []*store

func newTrack(stores []*store) track {
	var end float64
	for _, s := range stores {
		end += s.part
		s.end = end
	}
	return stores
}

// copysetAt takes a point in [0, 1). There must be enough stores for a copyset.
func (t track) copysetAt(point float64) copyset {
	abreast := make(copyset, Replication, MostReplicas)
	for lap := range abreast {
		abreast[lap] = t[sort.Search(len(t)-1, func(i int) bool { return t[i].end > point+float64(lap) })]
	}
	return abreast
}

// copysetAt returns as many stores as the plan's range should have, or fewer if no more would take it.
func (p *plan) copysetAt(point float64) copyset {
	to := p.c.track.copysetAt(point)
	for len(to) < p.c.replicas {
		next := p.beside(to, p.c.ring.around(to[0]), 0, func(s *store) bool { return s.open() && !slices.Contains(to, s) })
		if next.winner == nil {
			break
		}
		to = append(to, next.winner)
	}
	return to
}

// point returns a point of the lap that s covers: from its end, back by a fraction of its length.
func (s *store) point(back float64) float64 {
	point := s.end - s.part*back
	return point - float64(int(point))
}

// ring is the same stores in the order in which one lap passes them. A store that
// comes or goes shifts the others by only a few places.
type ring []*store

func newRing(t track) ring {
	g := ring(slices.Clone(t))
	slices.SortStableFunc(g, func(a, b *store) int { return cmp.Compare(a.point(0.5), b.point(0.5)) })
	for i, s := range g {
		s.place = i
	}
	return g
}

// distance is the shorter way between two stores, or 0 if either is off the ring.
func (g ring) distance(a, b *store) int {
	if a.place == offRing || b.place == offRing {
		return 0
	}
	apart := max(a.place-b.place, b.place-a.place)
	return min(apart, len(g)-apart)
}

// extent is the distance of the two stores that are furthest apart.
func (g ring) extent(stores []*store) (most int) {
	for i, s := range stores {
		most = max(most, g.furthest(s, stores[:i]))
	}
	return most
}

func (g ring) furthest(from *store, stores []*store) (most int) {
	for _, s := range stores {
		most = max(most, g.distance(from, s))
	}
	return most
}

// scatters reports whether some stores are too far apart to be kept together.
func (g ring) scatters(stores copyset) bool { return g.extent(stores) > scattered }

// around returns the stores within reach of s.
func (g ring) around(s *store) []*store {
	if len(g) <= 2*reach+1 || s.place == offRing {
		return g
	}
	first, last := s.place-reach, s.place+reach+1
	if first >= 0 && last <= len(g) {
		return g[first:last]
	}
	return slices.Concat(g[(first+len(g))%len(g):], g[:last%len(g)])
}
