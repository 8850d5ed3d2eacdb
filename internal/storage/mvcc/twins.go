package mvcc

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A table's seal ties it to its engine and its name, and no two runs give out the same names. But those of earlier releases
// did, and so does a run that is cloned with its memory. Pebble compares each file's size with the manifest, which leaves the twins: such files of one size.

// checkTwins returns ErrDamaged if a file may hold another table than the manifest says.
func (e *Engine) checkTwins() error {
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	tables := slices.Concat(levels...)
	return eachAtOnce(len(tables), func(i int) error {
		t := tables[i]
		if found, err := e.isOwn(t); err != nil {
			return fmt.Errorf("%s: %w", e.pathOf(t), err)
		} else if !found {
			return fmt.Errorf("%w: %s holds another table than the manifest says", ErrDamaged, e.pathOf(t))
		}
		return nil
	})
}

func (e *Engine) pathOf(t pebble.SSTableInfo) string {
	return e.disk.PathJoin(e.dir, t.BackingSSTNum.String()+".sst")
}

// isOwn reports whether a table's file has the entry with which the manifest has it begin.
//
// An engine that outlives bad pages outlives those that this meets, so long as no twin could then be read:
// if the file has the table's last entry instead, or if nobody can open it.
func (e *Engine) isOwn(t pebble.SSTableInfo) (bool, error) {
	outlives := func(err error) bool { return e.opts.Damaged != nil && pebble.IsCorruptionError(err) }
	file, err := e.openReader(t)
	harmless := outlives(err)
	if err == nil {
		defer file.Close()
		var found bool
		if found, err = holdsBound(file, t, t.Smallest.UserKey); !outlives(err) {
			return found, err
		}
		harmless, _ = holdsBound(file, t, t.Largest.UserKey) // the first error stands
	}
	if !harmless {
		return false, err
	}
	e.opts.Damaged(fmt.Errorf("%s: %w", e.pathOf(t), err))
	return true, nil
}

func (e *Engine) openReader(t pebble.SSTableInfo) (file *sstable.Reader, err error) {
	f, err := e.failure.OpenTable(e.disk, e.pathOf(t), e.key, false)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err == nil {
		file, err = sstable.NewReader(context.Background(), readable, e.tuning.MakeReaderOptions())
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return file, nil
}

// holdsBound reports whether a table's file has a key that bounds it, or a range deletion over that.
func holdsBound(file *sstable.Reader, t pebble.SSTableInfo, bound []byte) (bool, error) {
	// The file of an ingested table has no sequence numbers.
	inTime := func(n pebble.SeqNum) bool { return n == 0 || t.SmallestSeqNum <= n && n <= t.LargestSeqNum }
	points, err := file.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false, err
	}
	kv := points.SeekGE(bound, 0)
	found := kv != nil && comparer.Equal(kv.K.UserKey, bound) && inTime(kv.SeqNum())
	if err := points.Close(); found || err != nil {
		return found && err == nil, err
	}
	deletions, err := file.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || deletions == nil {
		return false, err
	}
	defer deletions.Close()
	span, err := deletions.SeekGE(bound)
	return err == nil && span != nil && span.Contains(comparer.Compare, bound) && inTime(span.LargestSeqNum()), err
}
