package eval

import (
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
	case !bounds.Contains(w.Key), w.Load != nil:
		return nil
	case w.Txn != nil:
		return prereadLegs(b, tombstones, bounds, w.Txn)
	case len(w.RequestId) > 0, w.Asks:
		_, _, err = b.Record(w.Key, requestRecordID(w.RequestId), 0)
	case w.Replay || a.deletesSpan():
		if _, _, err = b.Record(w.Key, attemptRecord(w.Born, w.Nonce), 0); err == nil && !a.deletesSpan() {
			_, err = b.FindNonce(w.Key, w.Nonce, w.Born)
		}
	}
	switch {
	case err != nil:
	case a.deletesSpan():
		_, _, err = b.LiveKeys(keys.Span{Start: w.Key, End: w.Mutation.End}.Intersect(bounds), tombstones, maxPointDeletes)
	default:
		_, err = b.Present(w.Key, tombstones)
	}
	return err
}

// prereadLegs also reads for the Resolve that will follow a Prepare.
func prereadLegs(b *mvcc.Batch, tombstones mvcc.Tombstones, bounds keys.Span, c *seampb.TxnCommand) (err error) {
	legs := c.Legs
	for i := 0; i < len(legs) && err == nil; i++ {
		switch l := legs[i]; {
		case l.IsSpan():
			err = prereadSpan(b, tombstones, l.Clip(bounds))
		case bounds.Contains(l.Key):
			if l.Name != nil {
				_, _, err = b.Record(l.Key, nameRecordID(l.Name), 0)
			}
			if err == nil && (len(l.Writes) > 0 || looksAtKey(l)) {
				_, err = b.Present(l.Key, tombstones)
			}
		}
	}
	return err
}

// prereadSpan reads the first megabyte of a leg that is checked or listed. The leg may be nil.
func prereadSpan(b *mvcc.Batch, tombstones mvcc.Tombstones, l *seampb.Leg) (err error) {
	span, room := keys.Span{Start: l.GetKey(), End: l.GetEnd()}, maxScanBytes
	switch {
	case l != nil && readsSpan(l):
		err = b.Scan(span, tombstones, func(key []byte, v mvcc.Version) bool {
			room -= len(key) + len(v.Value) + itemOverhead
			return room > 0
		})
	case len(l.GetWrites()) > 0:
		_, _, err = b.LiveKeys(span, tombstones, maxPointDeletes)
	}
	return err
}
