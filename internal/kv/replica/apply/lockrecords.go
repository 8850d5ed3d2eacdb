package apply

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/locks"
)

// lockRecords keeps a replica's locks and sessions in the engine, in the same batch as its progress (R31).
// A record's name is this replica's own affair: a serial number, or whatever it was loaded from.
type lockRecords struct {
	saved *locks.Table
	// names has one for each of saved's records.
	names  []lockName
	serial uint64
}

type lockName struct {
	serial uint64
	// old is set instead for a record of store format 13.
	old []byte
}

func (n lockName) key(s *Scratch, rangeID uint64) []byte {
	key := appendRecordKey(s.name[:0], lockRecord, rangeID)
	if n.old != nil {
		return append(key, n.old...)
	}
	return binary.BigEndian.AppendUint64(key, n.serial)
}

func (l *lockRecords) load(engine *mvcc.Engine, rangeID uint64, now time.Duration) error {
	var records []*locks.Record
	err := engine.ScanMeta(recordKey(lockRecord, rangeID), func(key, value []byte) error {
		r, err := locks.DecodeRecord(value, now)
		if err != nil {
			return fmt.Errorf("%w: range %d: %w", ErrUndecodable, rangeID, err)
		}
		name := lockName{old: bytes.Clone(key[recordKeySize:])}
		if len(name.old) == 8 {
			name = lockName{serial: binary.BigEndian.Uint64(name.old)}
		}
		records, l.names, l.serial = append(records, r), append(l.names, name), max(l.serial, name.serial)
		return nil
	})
	l.saved = locks.NewTable(records...)
	return err
}

// erase comes with the deletion of the replica's progress.
func (l *lockRecords) erase(w MetaWriter, s *Scratch, rangeID uint64) {
	for _, name := range l.names {
		w.DeleteMeta(name.key(s, rangeID))
	}
	l.saved, l.names = nil, nil
}

// save takes any table, and the replica's progress must follow. It does least for one that has dropped some records, and added others at its end.
func (l *lockRecords) save(w MetaWriter, s *Scratch, rangeID uint64, now *locks.Table) {
	if now == l.saved {
		return
	}
	unsaved, names := now.Records(), l.names[:0]
	for i, r := range l.saved.Records() {
		if len(unsaved) > 0 && unsaved[0] == r {
			unsaved, names = unsaved[1:], append(names, l.names[i])
		} else {
			w.SetFleeting(l.names[i].key(s, rangeID), nil)
		}
	}
	for _, r := range unsaved {
		l.serial++
		names = append(names, lockName{serial: l.serial})
		w.SetFleeting(names[len(names)-1].key(s, rangeID), r.Encoded())
	}
	l.saved, l.names = now, names
}
