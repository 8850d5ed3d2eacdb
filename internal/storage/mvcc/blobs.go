package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/storage/pointread"
)

// A flush writes values to blob files, and the tables only point at them. So most
// compactions move keys alone. See journal/value-separation.md.
const (
	// minBlobValue is the size from which a value is kept apart, with its header.
	minBlobValue = 64
	// maxBlobDepth is how many blob files the values of neighboring keys may be scattered
	// over. Beyond it a compaction gathers them again, which keeps scans cheap.
	maxBlobDepth = 48
	// Blob files are rewritten while more than these shares of them are garbage: as a
	// rule, and while the room of deleted data is owed.
	usualGarbage, leastGarbage = 0.25, 1.0 / deletedWorthCompacting
)

// blobs decides when Pebble reads and rewrites blob files.
type blobs struct {
	// checked is set once all the files are known to be there. Pebble panics if it reads one that is not.
	checked atomic.Bool
	// owed is the room that compactions by Reclaim have left in blob files.
	owed atomic.Int64
	// Pebble takes the values of a span that an install has cut out of a table for garbage,
	// but cannot drop them, and would try for ever. So rewrites that free nothing are paid
	// for with credit, which writes and deletions earn.
	credit atomic.Int64
	// rewritten counts the bytes of all rewrites, and flushes the flushes at the last Reclaim.
	rewritten, flushes atomic.Int64
}

func (b *blobs) policy() pebble.ValueSeparationPolicy {
	p := pebble.ValueSeparationPolicy{
		Enabled: true, MinimumSize: minBlobValue, MaxBlobReferenceDepth: maxBlobDepth,
		RewriteMinimumAge: time.Second, TargetGarbageRatio: usualGarbage,
	}
	switch {
	case !b.checked.Load():
		p.MaxBlobReferenceDepth, p.TargetGarbageRatio = math.MaxInt32, 1
	case b.credit.Load() < 0:
		p.TargetGarbageRatio = 1
	case b.owed.Load() > 0:
		p.TargetGarbageRatio = leastGarbage
	}
	return p
}

// dataOnly keeps the metadata and the receipts out of blob files. They are overwritten all
// the time, and are read before the files are checked.
func dataOnly(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	if len(start) > 0 && start[0] >= metaPrefix {
		return pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, nil, nil
	}
	return pebble.SpanPolicy{}, []byte{metaPrefix}, nil
}

func (b *blobs) rewriteEnded(info pebble.BlobFileRewriteInfo) {
	if info.Err != nil {
		return
	}
	b.rewritten.Add(int64(info.Output.Size))
	freed := int64(info.Input.ValueSize - info.Output.ValueSize)
	if b.owed.Add(-freed); freed == 0 {
		b.credit.Add(-int64(info.Output.Size))
	}
}

// checkBlobs returns ErrDamaged unless every blob file is there at its full size (R21).
// Pebble checks only the tables.
func (e *Engine) checkBlobs() error {
	list, err := pointread.ListBlobs(e.db)
	if err != nil {
		return err
	}
	for _, b := range list { // none is deleted until the engine is known to be whole
		info, err := e.disk.Stat(e.disk.PathJoin(e.dir, b.Name))
		if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() != b.Size {
			// An engine that has failed meanwhile flushes to memory.
			return cmp.Or(e.err(), fmt.Errorf("%w: %s is missing, or does not have %d bytes", ErrDamaged, b.Name, b.Size))
		} else if err != nil {
			return err
		}
	}
	e.blobs.checked.Store(true)
	return nil
}

// reclaimBlobs has blob files rewritten until they have given back the bytes that were
// just compacted away. It is also told how many were written since the last call.
func (e *Engine) reclaimBlobs(compacted, written int64) error {
	b, m := &e.blobs, e.db.Metrics()
	size := int64(m.BlobFiles.LiveSize)
	if compacted > 0 {
		written = 2 * size
	}
	b.credit.Store(min(b.credit.Load()+written, size))
	garbage := float64(m.BlobFiles.ValueSize) - float64(m.BlobFiles.ReferencedValueSize)
	b.owed.Store(min(max(b.owed.Load(), 0)+compacted, int64(garbage)))
	idle := b.flushes.Swap(m.Flush.Count) == m.Flush.Count && m.Compact.NumInProgress == 0
	if idle && garbage > b.policy().TargetGarbageRatio*float64(m.BlobFiles.ValueSize) {
		return e.flush() // Pebble looks for work only when some has ended
	}
	return nil
}
