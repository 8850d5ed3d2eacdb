package mvcc

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A table's checksums say nothing of its name, so one that is found in another's place
// reads as sound. Pebble compares each file's size with the manifest, which leaves the
// twins: tables of one size, as are common where values have one size.

// checkTwins returns ErrDamaged if a twin's first entries are not where the manifest has that table.
// It passes over the tables that an install has cut, as their files reach beyond their bounds.
func (e *Engine) checkTwins() error {
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	tables := slices.DeleteFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return t.Virtual })
	sizes := map[uint64]int{}
	for _, t := range tables {
		sizes[t.Size]++
	}
	for _, t := range tables {
		if sizes[t.Size] == 1 {
			continue
		}
		name := t.BackingSSTNum.String() + ".sst"
		firsts, err := e.firstEntries(name)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(firsts, func(k pebble.InternalKey) bool { return !mayHold(t, k) }) {
			return fmt.Errorf("%w: %s holds another table than the manifest says", ErrDamaged, name)
		}
	}
	return nil
}

// mayHold allows for sequence number 0, which is what the file of an ingested table has.
func mayHold(t pebble.SSTableInfo, k pebble.InternalKey) bool {
	return comparer.Compare(t.Smallest.UserKey, k.UserKey) <= 0 && comparer.Compare(k.UserKey, t.Largest.UserKey) <= 0 &&
		(k.SeqNum() == 0 || t.SmallestSeqNum <= k.SeqNum() && k.SeqNum() <= t.LargestSeqNum)
}

// firstEntries returns a file's first key and its first range deletion, if it has them.
func (e *Engine) firstEntries(name string) (firsts []pebble.InternalKey, _ error) {
	ctx := context.Background()
	f, err := e.disk.Open(e.disk.PathJoin(e.dir, name))
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(f)
	var table *sstable.Reader
	if err == nil {
		table, err = sstable.NewReader(ctx, readable, e.tuning.MakeReaderOptions())
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	defer table.Close()
	points, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	if kv := points.First(); kv != nil {
		firsts = append(firsts, kv.K.Clone())
	}
	if err := points.Close(); err != nil {
		return nil, err
	}
	deletions, err := table.NewRawRangeDelIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || deletions == nil {
		return firsts, err
	}
	defer deletions.Close()
	first, err := deletions.First()
	if first != nil {
		firsts = append(firsts, first.SmallestKey().Clone())
	}
	return firsts, err
}
