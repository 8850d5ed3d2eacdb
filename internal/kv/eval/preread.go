package eval

import (
	"math"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Preread makes the reads that Write is likely to make, so that they can be fetched
// from the disk beforehand. No outcome depends on it: what it leaves out is read
// when the write is applied, while the worker waits.
func Preread(b *mvcc.Batch, tombstones mvcc.Tombstones, bounds keys.Span, w *seampb.Write) error {
	a := attempt{w: w}
	var err error
	switch {
	case !bounds.Contains(w.Key):
		return nil
	case len(w.RequestId) > 0:
		_, _, err = b.Record(w.Key, requestRecordID(w), 0)
	case w.Replay || a.deletesSpan():
		if _, _, err = b.Record(w.Key, attemptRecordID(w), 0); err == nil && !a.deletesSpan() {
			_, err = b.FindNonce(w.Key, w.Nonce, w.Born)
		}
	}
	switch {
	case err != nil:
	case a.deletesSpan():
		_, _, err = b.LiveKeys(keys.Span{Start: w.Key, End: w.Mutation.End}.Intersect(bounds), tombstones, maxPointDeletes)
	default:
		_, err = b.Get(w.Key, math.MaxInt64, tombstones)
	}
	return err
}
