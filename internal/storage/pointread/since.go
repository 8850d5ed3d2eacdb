package pointread

import "encoding/binary"

// Since is a filter for IterOptions.PointKeyFilters. It skips the tables and blocks that have nothing
// later than a timestamp. The iterator then shows any part of the earlier entries, even deleted ones.
type Since int64

// Name is for Pebble.
func (Since) Name() string { return propertyName }

// Intersects is for Pebble. A block of an index has no property.
func (s Since) Intersects(property []byte) (bool, error) {
	return len(property) < blockPropertySize || int64(binary.LittleEndian.Uint64(property)) > int64(s), nil
}

// SyntheticSuffixIntersects is for Pebble.
func (Since) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }
