package consistency

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// lineage says which stores a replica's data was copied from. A snapshot passes on whatever is
// wrong with its sender, so a copy is no second opinion until all the voters have
// been seen to agree (R22).
type lineage struct {
	// sources are the stores that the data has been copied from since then, in order.
	sources []uint64
	// answered is the last digest that was taken of the present data.
	answered *wire.Digest
}

// descendsFrom returns the lineage of data that comes from several sources.
func descendsFrom(sources ...[]uint64) lineage {
	return lineage{sources: slices.Compact(slices.Sorted(slices.Values(slices.Concat(sources...))))}
}

// from lists every store whose fault could be in the data that a store holds.
func (l *lineage) from(store uint64) []uint64 { return append(slices.Clone(l.sources), store) }

// reset forgets the sources if the others agreed with this very data, and reports whether it did.
func (l *lineage) reset(agreed *wire.Digest) bool {
	a := l.answered
	if len(l.sources) == 0 || a == nil || a.Index != agreed.Index || a.Sum != agreed.Sum {
		return false
	}
	l.sources = nil
	return true
}
