package eval

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Preread makes the reads that Write is likely to make, so that they can be fetched
// from the disk beforehand. No outcome depends on it: what it leaves out is read
// when the write is applied, while the worker waits.
func Preread(b *mvcc.Batch, tombstones mvcc.Tombstones, bounds keys.Span, w *seampb.Write) error {
	a := attempt{w: w}
	var err error
	switch kind := w.Kind(); {
	case !bounds.Contains(w.Key), kind == seampb.LoadWrite, kind == seampb.MixedWrite:
		return nil
	case kind == seampb.StepWrite:
		return prereadLocks(b, tombstones, bounds, w.Step.Locks)
	case w.AsksAboutEffect():
		for e := range steps.Effects(w.Subject.Effects) {
			if err == nil && !e.IsSpan() && bounds.Contains(e.Key) {
				_, err = b.Present(e.Key, tombstones)
			}
		}
		return err
	case len(w.RequestId) > 0, kind == seampb.QuestionWrite:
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

// prereadLocks also reads for the Unlocks that will follow.
func prereadLocks(b *mvcc.Batch, tombstones mvcc.Tombstones, bounds keys.Span, list []byte) (err error) {
	for l := range steps.Locks(list) {
		switch {
		case !bounds.Contains(l.Key):
		case !l.IsSpan():
			if l.Flags&steps.WantsRecord != 0 {
				_, _, err = b.Record(l.Key, TransactionRecordID, 0)
			}
			if l.Flags&steps.WantsGenerated != 0 && err == nil {
				_, _, err = b.Record(l.Key, generatedRecordID, 0)
			}
			if err == nil {
				_, err = b.Present(l.Key, tombstones)
			}
		case l.Flags&steps.Clears != 0:
			_, _, err = b.LiveKeys(l.Span().Intersect(bounds), tombstones, maxPointDeletes)
		}
		if err != nil {
			break
		}
	}
	return err
}

// Examines returns about how much w would add to s.Handled, if it came next. What cannot be read counts for nothing.
func Examines(b *mvcc.Batch, s *State, w *seampb.Write) int {
	a, kind := attempt{w: w}, w.Kind()
	if kind == seampb.LoadWrite || kind == seampb.MixedWrite || kind == seampb.StepWrite {
		return 0
	}
	id, named := attemptRecord(w.Born, w.Nonce), len(w.RequestId) > 0 || kind == seampb.QuestionWrite
	if named {
		id = requestRecordID(w.RequestId)
	}
	size := 0
	if named || w.Replay || w.Born <= s.RecordsUntil {
		if record, found, _ := b.Record(w.Key, id, 0); found {
			size = len(record)
		}
	}
	if kind == seampb.QuestionWrite || a.deletesSpan() {
		return size
	}
	if w.Replay && !named {
		if ts, _ := b.FindNonce(w.Key, w.Nonce, w.Born); ts != 0 {
			previous, _ := b.Get(w.Key, ts-1, s.Tombstones)
			return max(size, len(previous.Value))
		}
	}
	if a.replacesUnseen() {
		return size
	}
	present, _ := b.Present(w.Key, s.Tombstones)
	return max(size, len(present.Value))
}
