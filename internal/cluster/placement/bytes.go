package placement

import (
	"math"
	"slices"
)

// Replicas are balanced by their number, and bytes correct that in two ways. A disk
// that an even share would fill gets a smaller share. And a store whose ranges are much
// larger than the others' gives some away, for which the count brings back small ones.
const (
	// A disk should keep this part of itself free, or if that is less, this part of
	// what the others have free.
	keepOfDisk, keepOfMean = 0.3, 0.75
	leastWeight            = 0.001
	// byteTolerance is the part of its share of the bytes that a store may have to spare.
	byteTolerance = 0.25
	byteGain      = 0.05
)

// weigh works out each store's room, and from that its weight.
func weigh(stores []*store) {
	var replicas, bytes, disks, free float64
	for _, s := range stores {
		replicas, bytes = replicas+float64(s.Replicas), bytes+float64(s.Bytes)
		disks, free = disks+float64(oneIf(s.DiskBytes > 0)), free+float64(s.FreeBytes)
	}
	for _, s := range stores {
		s.weight, s.room = 1, math.Inf(1)
		if s.DiskBytes == 0 || bytes == 0 || replicas == 0 {
			continue
		}
		s.room = float64(s.FreeBytes) - min(keepOfDisk*float64(s.DiskBytes), keepOfMean*free/disks)
		each := bytes / replicas
		if s.room < 0 { // it is its own that must go
			each = max(float64(s.Bytes), 1) / float64(max(s.Replicas, 1))
		}
		fits, even := float64(s.Replicas)+s.room/each, replicas/float64(len(stores))
		s.weight = min(max(fits/even, leastWeight), 1)
	}
}

func assignByteShares(stores []*store) {
	var bytes, replicas float64
	for _, s := range stores {
		bytes, replicas = bytes+float64(s.Bytes), replicas+s.share
	}
	for _, s := range stores {
		s.byteShare = bytes * s.share / max(replicas, 1)
	}
}

func (s *store) byteExcess() float64 { return float64(s.Bytes) - s.byteShare }

// fits reports whether the store's disk should be given a range of that size.
func (s *store) fits(bytes int64) bool { return float64(bytes) <= s.room }

// large reports whether the range is larger than the mean of a store's fair share.
func (p *plan) large(s *store) bool { return float64(p.r.Bytes)*s.share > s.byteShare }

// overloads reports whether a move for balance would give a store too many bytes.
func (p *plan) overloads(s *store) bool {
	return !s.fits(p.r.Bytes) || p.large(s) && s.byteExcess() > max(byteTolerance*s.byteShare, 2*float64(p.r.Bytes))
}

// shedBytes may take a large range off a store that has too many bytes, or any range
// off one whose disk is too full.
func (p *plan) shedBytes() Step {
	size := float64(p.r.Bytes)
	i := slices.IndexFunc(p.voters, func(s *store) bool {
		return size > 0 && s.room < 0 || p.large(s) && s.byteExcess() > max(byteTolerance*s.byteShare, 4*size)
	})
	if i < 0 {
		return Step{}
	}
	to, near := slices.Clone(p.voters), p.c.ring.around(p.leader)
	from, s := to[i], near[p.rnd.IntN(len(near))]
	if to[i] = s; slices.Contains(p.voters, s) || from.room >= 0 && s.byteExcess()+size > 0 {
		return Step{}
	}
	m, ok := p.consider(to)
	surplus := max(from.byteExcess(), -from.room)
	if !ok || p.burdens(m) || p.c.ring.scatters(to) || !p.chance(float64(len(to))*byteGain*min(surplus/float64(max(from.Bytes, 1)), 1)) {
		return Step{}
	}
	return p.setOut(to, "to balance bytes")
}
