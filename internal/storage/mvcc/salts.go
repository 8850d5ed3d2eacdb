package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/storage/enginefs"
)

// Copies of a folder gave their tables the same names under earlier releases, but never the same salts.
// So the engine notes the salt of each such table when it first opens with it, and holds the file to that from then on.

// notedSalts returns them by the file's number.
func (e *Engine) notedSalts() (map[uint64]uint64, error) {
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{receiptPrefix, kindSalt}, UpperBound: []byte{receiptPrefix, kindSalt + 1}})
	if err != nil {
		return nil, err
	}
	salts := map[uint64]uint64{}
	for ok := it.First(); ok; ok = it.Next() {
		salts[binary.BigEndian.Uint64(it.Key()[2:])] = binary.BigEndian.Uint64(it.Value())
	}
	return salts, it.Close()
}

func tableName(number uint64) string { return fmt.Sprintf("%06d.sst", number) }

// saltOf reports false for a file that nobody can open.
func (e *Engine) saltOf(number uint64) (salt uint64, ok bool, _ error) {
	t, err := e.failure.OpenTable(e.disk, e.disk.PathJoin(e.dir, tableName(number)), e.key, false)
	if errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	return t.Salt(), true, t.Close()
}

// swappedTables returns the names of the files that have other salts than were noted.
func (e *Engine) swappedTables() (names []string, _ error) {
	noted, err := e.notedSalts()
	for _, number := range slices.Sorted(maps.Keys(noted)) {
		if salt, ok, err := e.saltOf(number); err != nil {
			return nil, err
		} else if ok && salt != noted[number] {
			names = append(names, tableName(number))
		}
	}
	return names, err
}

// checkSalts must come before any compaction could read such a file.
func (e *Engine) checkSalts() error {
	names, err := e.swappedTables()
	if len(names) > 0 {
		return fmt.Errorf("%w: %v are the tables of another copy of its folder", ErrDamaged, names)
	}
	return err
}

// noteSalts takes no step unless an earlier release's table is new to the notes, or has gone.
func (e *Engine) noteSalts() error {
	noted, err := e.notedSalts()
	if err != nil {
		return err
	}
	b, live := e.db.NewBatch(), map[uint64]bool{}
	defer b.Close()
	for _, level := range e.db.DebugCurrentVersion().Levels {
		for t := range level.All() {
			number := uint64(t.TableBacking.DiskFileNum)
			live[number] = true
			if _, known := noted[number]; known || !enginefs.IsEarlier(number) && !e.opts.AfterEarlier {
				continue
			}
			if salt, ok, err := e.saltOf(number); err != nil {
				return err
			} else if ok {
				noted[number] = salt
				_ = b.Set(appendReceiptKey(nil, kindSalt, number), binary.BigEndian.AppendUint64(nil, salt), nil)
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(noted)) {
		if live[number] {
			e.disk.Expect(e.disk.PathJoin(e.dir, tableName(number)), noted[number])
		} else {
			_ = b.Delete(appendReceiptKey(nil, kindSalt, number), nil)
		}
	}
	if b.Empty() {
		return nil
	}
	return errors.Join(e.receipts.commitStep(b, e.receipts.recoveredStamp), e.err())
}
