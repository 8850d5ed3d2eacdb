package mvcc

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seamkv/seam/internal/storage/enginefs"
)

// A table's seal ties it to its engine and its name. But a copy of the engine has the same key
// and gives out the same names, and so may the engine itself after a crash. Pebble compares each
// file's size with the manifest, which leaves the twins: such files of one size.

// checkTwins returns ErrDamaged if a file lacks the entry with which the manifest has its table begin.
func (e *Engine) checkTwins() error {
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	for _, t := range slices.Concat(levels...) {
		if found, err := e.holdsStart(t); err != nil {
			return fmt.Errorf("%s: %w", e.pathOf(t), err)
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
	f, err := enginefs.OpenTable(e.disk, e.pathOf(t), e.key, false)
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
