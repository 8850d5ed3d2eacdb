package directory

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
)

// Two large tables find where they differ by comparing a sum for each part of their routes. A range's part
// follows from its ID. Nodes compare these, so the hashes must never change.
const mostParts, routesInPart = 1 << 14, 64

func partOf(route *seampb.Route) uint32 {
	return uint32(route.Range.Id * 0x9e3779b97f4a7c15 >> 50)
}

// A table that hides idle leaders goes by the descriptors alone, or it would differ from the others nearly everywhere.
type partSums struct{ routes, descriptors uint64 }

// sum adds a route to its part's sum, or takes it out again.
func (t *Table) sum(e *entry) {
	if t.sums == nil {
		return
	}
	version := make([]byte, 0, 32)
	for _, n := range [...]uint64{e.route.Range.Id, e.route.Range.Generation, e.route.Term, e.route.Leader} {
		version = binary.LittleEndian.AppendUint64(version, n)
	}
	t.sums[e.part].routes ^= xxhash.Sum64(version)
	t.sums[e.part].descriptors ^= xxhash.Sum64(version[:16])
}

// folded returns the sums of so many parts. The caller holds mu.
func (t *Table) folded(parts int) []uint64 {
	if t.sums == nil {
		t.sums = make([]partSums, mostParts)
		for _, e := range t.learned.entries {
			if e.route != nil {
				t.sum(&e)
			}
		}
	}
	sums, hides := make([]uint64, parts), t.HidesIdleLeaders()
	for part, sum := range t.sums {
		if hides {
			sums[part%parts] ^= sum.descriptors
		} else {
			sums[part%parts] ^= sum.routes
		}
	}
	return sums
}

// Sums describes the table's routes in a hundredth of their size or less, for another's Compare.
func (t *Table) Sums() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.folded(min(1<<bits.Len(uint(t.learned.len()/routesInPart)), mostParts))
}

// Shared is some routes of a table that another is known to have had. The zero value has none.
type Shared struct {
	// through is the table's position when the two were compared.
	through uint64
	alike   []bool
}

func (s Shared) has(e *entry) bool { return e.seq <= s.through && s.alike[int(e.part)%len(s.alike)] }

// Compare takes another table's Sums, from any earlier time.
func (t *Table) Compare(sums []uint64) Shared {
	if len(sums) == 0 {
		return Shared{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	s := Shared{t.seq, make([]bool, len(sums))}
	for part, own := range t.folded(len(sums)) {
		s.alike[part] = own == sums[part]
	}
	return s
}
