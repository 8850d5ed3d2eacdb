package pointread

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Each block records its latest timestamp. A table records the same, and then an ID.
const (
	propertyName      = "seam.newest"
	blockPropertySize = 8
	tablePropertySize = blockPropertySize + len(tableID{})
)

// tableID is random. Pebble shows a filter of its iterator nothing of a table but its property.
type tableID [16]byte

var tableIDs atomic.Uint64

// Prepare has Pebble write tables as this package reads them. timestampOf returns a stored
// key's timestamp, or 0 if it has none.
func Prepare(o *pebble.Options, timestampOf func(stored []byte) int64) {
	o.Levels[0].FilterPolicy = filterPolicy{} // the other levels follow
	o.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{
		func() pebble.BlockPropertyCollector { return &collector{timestampOf: timestampOf} },
		func() pebble.BlockPropertyCollector { return &oldestCollector{timestampOf: timestampOf} },
	}
	// An older version's value stays beside its key, where it costs no second read.
	o.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, nil, nil
	}
}

// collector makes the properties of one table.
type collector struct {
	timestampOf  func([]byte) int64
	block, table int64
}

func (*collector) Name() string { return propertyName }

func (c *collector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	c.block = max(c.block, c.timestampOf(key.UserKey))
	return nil
}

func (c *collector) FinishDataBlock(buf []byte) ([]byte, error) {
	buf = binary.LittleEndian.AppendUint64(buf, uint64(c.block))
	c.table, c.block = max(c.table, c.block), 0
	return buf, nil
}

func (c *collector) FinishTable(buf []byte) ([]byte, error) {
	buf = binary.LittleEndian.AppendUint64(buf, uint64(c.table))
	for range 2 { // the hash has a seed of its own in each process
		buf = binary.LittleEndian.AppendUint64(buf, Hash(binary.LittleEndian.AppendUint64(nil, tableIDs.Add(1))))
	}
	return buf, nil
}

func (*collector) AddPrevDataBlockToIndexBlock()               {}
func (*collector) FinishIndexBlock(buf []byte) ([]byte, error) { return buf, nil }
func (*collector) AddRangeKeys(sstable.Span) error             { return nil }
func (*collector) SupportsSuffixReplacement() bool             { return false }

func (*collector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// Having has one of Pebble's iterators skip the tables whose filters lack a stored key,
// whatever its timestamp. The iterator's bounds must admit no other key, and the result must
// be closed after it.
func (s *Tables) Having(stored []byte) *Having {
	return &Having{s.pin(), filterHash(stored[:s.config.Options.Comparer.Split(stored)])}
}

// Having is a filter for IterOptions.PointKeyFilters.
type Having struct {
	listing *listing
	hash    uint64
}

// Name is for Pebble.
func (*Having) Name() string { return propertyName }

// Intersects is for Pebble. A table that has not been listed may have any key.
func (h *Having) Intersects(property []byte) (bool, error) {
	file := h.listing.fileWith(property)
	return file == nil || file.filter.mayHave(h.hash), nil
}

// SyntheticSuffixIntersects is for Pebble.
func (*Having) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }

// Close lets go of the filters.
func (h *Having) Close() { h.listing.unpin() }
