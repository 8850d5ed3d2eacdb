package eval

import (
	"bytes"
	"errors"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A standby's range takes each round's changes as versions over those that it has, so the last round can be taken back (R78).

// maxSwept bounds the deletions of one load.
const maxSwept = 4096

// loadChange ignores a repeat. One from beneath the GC threshold is a late one, whose key's later deletion may be collected by now.
func (a *attempt) loadChange(v *seampb.Item) error {
	if v.Modified <= a.s.GCThreshold {
		return nil
	}
	was, err := a.b.Present(v.Key, a.s.Tombstones)
	if err != nil {
		return err
	}
	wasSize, version := mvcc.LiveSize(v.Key, was.Value), mvcc.Version{Timestamp: v.Modified}
	if !v.Deleted() {
		version.Created, version.Count, version.Value = v.Created, v.Version, v.Value
	}
	if err := a.b.Put(v.Key, version); errors.Is(err, mvcc.ErrOutOfOrder) {
		return nil
	} else if err != nil {
		return err
	}
	if a.s.Closed = max(a.s.Closed, v.Modified); was.Live() {
		a.s.retire(wasSize, v.Modified)
	}
	if version.Live() {
		a.s.LiveBytes += mvcc.LiveSize(v.Key, v.Value)
	} else {
		a.s.noteDeletion(v.Key, wasSize, v.Modified)
	}
	return nil
}

// sweep deletes the keys that a load of the whole state lacks, and returns how far the load has got. Only release 0.4 sends such a load.
func (a *attempt) sweep() (resume []byte, _ error) {
	l, resume := a.w.Load, a.bounds.End
	span := a.bounds.Intersect(keys.Span{Start: a.w.Key, End: l.End})
	if !l.Sweep || span.Empty() {
		return resume, nil
	}
	var gone []*seampb.Item
	err := a.b.Scan(span, a.s.Tombstones, func(key []byte, _ mvcc.Version) bool {
		if len(gone) == maxSwept {
			resume = bytes.Clone(key)
			return false
		}
		if _, stays := slices.BinarySearchFunc(l.Versions, key, func(v *seampb.Item, key []byte) int { return bytes.Compare(v.Key, key) }); !stays {
			gone = append(gone, &seampb.Item{Key: bytes.Clone(key), Modified: l.Through})
		}
		return true
	})
	for i := 0; i < len(gone) && err == nil; i++ {
		err = a.loadChange(gone[i])
	}
	return resume, err
}

// Rewind leaves a standby's range with what a restore of a time would have loaded.
func (s *State) Rewind(b *mvcc.Batch, bounds keys.Span, to int64) error {
	n, err := b.Rewind(bounds, to, func(r mvcc.Record) bool {
		committed, _ := committedAt(r) // its load has read it
		return committed > to || committed == 0 && !steps.IsUnknown(r.Data)
	})
	if n > 0 {
		// Deleted keys may be back, so neither the last collection nor one that is under way may take the range for vacant.
		s.grow(1)
		s.SizeStale = true
	}
	return err
}
