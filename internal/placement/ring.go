package placement

import (
	"cmp"
	"slices"
)

const (
	// reach is how far apart on the ring a range's replicas are placed. A store
	// then has at most 2*reach peers, however large the cluster.
	reach = 9
	// scattered is how far apart they may drift, as stores come and go, before
	// they are gathered again.
	scattered = 15

	offRing = -1
)

// ring is the staying stores in an order that every node works out alike. The
// zones are interleaved, so that any stretch has its part of each, and a store
// that comes or goes shifts the others by only a place or two.
type ring []*store

// newRing takes stores in order of zone, with their shares assigned.
func newRing(stores []*store) ring {
	type angled struct {
		*store
		angle float64
	}
	var all []angled
	for _, zone := range split(slices.Clone(stores), zoneOf) {
		slices.SortFunc(zone, func(a, b *store) int { return cmp.Compare(mix(a.ID, 0), mix(b.ID, 0)) })
		for i, s := range zone {
			all = append(all, angled{s, (float64(i) + 0.5) / float64(len(zone))})
		}
	}
	slices.SortStableFunc(all, func(a, b angled) int { return cmp.Compare(a.angle, b.angle) })
	g := make(ring, len(all))
	for i, a := range all {
		g[i], a.place = a.store, i
	}
	for _, s := range g {
		region := g.around(s)
		for i := range region.size {
			s.regionExcess += region.at(i).excess() / float64(region.size)
		}
	}
	return g
}

// mix hashes two numbers, with SplitMix64's finalizer.
func mix(a, b uint64) uint64 {
	x := a + (b+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// small rings have every store within reach of every other.
func (g ring) small() bool { return len(g) <= 2*reach+1 }

// offset is the shorter way from a to b, or 0 if either is off the ring.
func (g ring) offset(a, b *store) int {
	if a.place == offRing || b.place == offRing {
		return 0
	}
	n := len(g)
	return (b.place-a.place+n+n/2)%n - n/2
}

func (g ring) distance(a, b *store) int {
	offset := g.offset(a, b)
	return max(offset, -offset)
}

// arc is a stretch of the ring.
type arc struct {
	ring        ring
	first, size int
}

func (a arc) at(i int) *store { return a.ring[(a.first+i)%len(a.ring)] }

func (a arc) has(s *store) bool { return (s.place-a.first+len(a.ring))%len(a.ring) < a.size }

// around returns the stores that are within reach of the last of the given
// ones, and of those others that are not scattered from it.
func (g ring) around(stores ...*store) arc {
	if g.small() || len(stores) == 0 || stores[len(stores)-1].place == offRing {
		return arc{ring: g, size: len(g)}
	}
	anchor := stores[len(stores)-1]
	lo, hi := -reach, reach
	for _, s := range stores {
		if g.distance(anchor, s) <= scattered {
			offset := g.offset(anchor, s)
			if lo, hi = max(lo, offset-reach), min(hi, offset+reach); lo > hi {
				lo, hi = -reach, reach
			}
		}
	}
	return arc{ring: g, first: (anchor.place + lo + len(g)) % len(g), size: hi - lo + 1}
}
