package apply

import (
	"time"

	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// holdRecords keeps a replica's holds and decisions in the engine, in the same batch as its
// progress (R31). A split, a merge or a snapshot makes a new table, and all else changes the old.
type holdRecords struct{ saved *holds.Table }

func (h *holdRecords) load(engine *mvcc.Engine, rangeID uint64, now time.Duration) error {
	err := readRecord(engine, holdRecord, rangeID, func(record []byte) error {
		if h.saved == nil {
			h.saved = new(holds.Table)
		}
		return h.saved.Load(record)
	})
	h.saved.Arrived(now)
	return err
}

func (m *Machine) saveHolds(w MetaWriter, s *Scratch, now *holds.Table) {
	h, prefix := &m.holdRecords, appendRecordKey(s.holds[:0], holdRecord, m.rangeID)
	if now != h.saved {
		h.saved.Erase(w, prefix)
		now.SaveAll(w, prefix)
		h.saved = now
	} else if now != nil {
		now.Save(w, prefix)
	}
}
