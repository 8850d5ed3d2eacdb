package apply

import (
	"math"

	"github.com/seamkv/seam/internal/storage/mvcc"
)

// spanDeleteRecords keeps a replica's span deletes in the engine. Each has a record
// of its own, so that one more costs the same however many there are.
type spanDeleteRecords struct{ saved mvcc.Tombstones }

func (t *spanDeleteRecords) load(engine *mvcc.Engine, rangeID uint64) error {
	return readRecord(engine, spanDeleteRecord, rangeID, func(value []byte) error {
		one, err := mvcc.DecodeTombstones(value)
		t.saved = t.saved.Join(one)
		return err
	})
}

// update takes a set that differs from the saved one only in having newer
// tombstones, or in lacking the oldest.
func (t *spanDeleteRecords) update(w MetaWriter, rangeID uint64, now mvcc.Tombstones) {
	dropped := int64(math.MaxInt64)
	if now.Len() > 0 {
		dropped = now.Oldest() - 1
	}
	t.saved.EncodeEach(0, dropped, func(name, _ []byte) { w.DeleteMeta(spanDeleteKey(rangeID, name)) })
	t.saveAfter(w, rangeID, now, t.saved.Newest())
}

// add takes a set that has all the saved tombstones, and more. An Unlock may have put one
// beneath the newest, so it goes back in time until it has passed all that are new.
func (t *spanDeleteRecords) add(w MetaWriter, rangeID uint64, now mvcc.Tombstones) {
	after, added := t.saved.Newest(), now.Len()-t.saved.Len()
	for back := int64(1); after > 0 && now.LenAfter(after)-t.saved.LenAfter(after) < added; back *= 2 {
		after = max(after-back, 0)
	}
	t.saveAfter(w, rangeID, now, after)
}

func (t *spanDeleteRecords) saveAfter(w MetaWriter, rangeID uint64, now mvcc.Tombstones, after int64) {
	now.EncodeEach(after, math.MaxInt64, func(name, data []byte) { w.SetMeta(spanDeleteKey(rangeID, name), data) })
	t.saved = now
}

func spanDeleteKey(rangeID uint64, name []byte) []byte {
	return append(recordKey(spanDeleteRecord, rangeID), name...)
}

// replace takes any set.
func (t *spanDeleteRecords) replace(w MetaWriter, rangeID uint64, now mvcc.Tombstones) {
	t.update(w, rangeID, mvcc.Tombstones{})
	t.update(w, rangeID, now)
}
