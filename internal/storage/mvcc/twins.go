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
// twins: files of one size, as are common where values have one size. A twin may come from
// another store, or be one that this store has deleted, so every table is looked at.

// checkTwins returns ErrDamaged if a file lacks the entry with which the manifest has its table begin.
func (e *Engine) checkTwins() error {
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	for _, t := range slices.Concat(levels...) {
		if found, err := e.holdsStart(t); pebble.IsCorruptionError(err) {
			return fmt.Errorf("%w: %s: %w", ErrDamaged, e.pathOf(t), err)
		} else if err != nil {
			return err
		} else if !found {
			return fmt.Errorf("%w: %s holds another table than the manifest says", ErrDamaged, e.pathOf(t))
		}
	}
	return nil
}

func (e *Engine) pathOf(t pebble.SSTableInfo) string {
	return e.disk.PathJoin(e.dir, t.BackingSSTNum.String()+".sst")
}

// holdsStart reports whether a table's file has its smallest key, or a range deletion over that.
func (e *Engine) holdsStart(t pebble.SSTableInfo) (bool, error) {
	ctx, start := context.Background(), t.Smallest.UserKey
	// The file of an ingested table has no sequence numbers.
	inTime := func(n pebble.SeqNum) bool { return n == 0 || t.SmallestSeqNum <= n && n <= t.LargestSeqNum }
	f, err := e.disk.Open(e.pathOf(t))
	if err != nil {
		return false, err
	}
	readable, err := sstable.NewSimpleReadable(f)
	var file *sstable.Reader
	if err == nil {
		file, err = sstable.NewReader(ctx, readable, e.tuning.MakeReaderOptions())
	}
	if err != nil {
		return false, errors.Join(err, f.Close())
	}
	defer file.Close()
	points, err := file.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false, err
	}
	kv := points.SeekGE(start, 0)
	found := kv != nil && comparer.Equal(kv.K.UserKey, start) && inTime(kv.SeqNum())
	if err := points.Close(); found || err != nil {
		return found, err
	}
	deletions, err := file.NewRawRangeDelIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || deletions == nil {
		return false, err
	}
	defer deletions.Close()
	span, err := deletions.SeekGE(start)
	return span != nil && span.Contains(comparer.Compare, start) && inTime(span.LargestSeqNum()), err
}
