package pointread

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// Each block and table also records its earliest timestamp, if it has any. Those of earlier releases do not.
const oldestPropertyName = "seam.oldest"

// Through is a filter for IterOptions.PointKeyFilters. It skips the tables and blocks that have only what is
// later than a timestamp. The iterator then shows any part of the later entries, even deleted ones.
type Through int64

// Name is for Pebble.
func (Through) Name() string { return oldestPropertyName }

// Intersects is for Pebble.
func (t Through) Intersects(property []byte) (bool, error) {
	return len(property) < blockPropertySize || int64(binary.LittleEndian.Uint64(property)) <= int64(t), nil
}

// SyntheticSuffixIntersects is for Pebble.
func (Through) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }

// earliest is the least of some timestamps, or 0 if there are none.
type earliest int64

func (e *earliest) add(ts earliest) {
	if ts != 0 && (*e == 0 || ts < *e) {
		*e = ts
	}
}

// flush appends it as a property, and adds it to that of what encloses it.
func (e *earliest) flush(buf []byte, outer *earliest) []byte {
	if *e != 0 {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(*e))
	}
	outer.add(*e)
	*e = 0
	return buf
}

// oldestCollector makes that property for one table.
type oldestCollector struct {
	timestampOf  func([]byte) int64
	block, table earliest
}

func (*oldestCollector) Name() string { return oldestPropertyName }

func (c *oldestCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	c.block.add(earliest(c.timestampOf(key.UserKey)))
	return nil
}

func (c *oldestCollector) FinishDataBlock(buf []byte) ([]byte, error) {
	return c.block.flush(buf, &c.table), nil
}

func (c *oldestCollector) FinishTable(buf []byte) ([]byte, error) {
	return c.table.flush(buf, new(earliest)), nil
}

func (*oldestCollector) AddPrevDataBlockToIndexBlock()               {}
func (*oldestCollector) FinishIndexBlock(buf []byte) ([]byte, error) { return buf, nil }
func (*oldestCollector) AddRangeKeys(sstable.Span) error             { return nil }
func (*oldestCollector) SupportsSuffixReplacement() bool             { return false }

func (*oldestCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}
