package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/klauspost/compress/s2"

	"github.com/seamkv/seam/internal/storage/valuefile"
)

// A flush puts the larger versions in value files, and gives the tables pointers in their place. Only the tables have
// pointers: the buffers, the cache and exports have whole versions. The tables also list the files, and the ingest that
// brings the first pointers to a file lists it. So a crash leaves both or neither (R64). gather.go frees the room.

// apartFrom is the size from which a version is worth a pointer, which takes 12 bytes.
const apartFrom = 64

// apartInRunsFrom takes its place where keys come in order (runs.go).
const apartInRunsFrom = 512

// valueFileBytes is so small that a nearly full disk has room to copy one.
func (o Options) valueFileBytes() int64 {
	size := o.MemTableBytes / 2
	if o.KeepFree > 0 {
		size = min(size, o.KeepFree/4)
	}
	return min(max(size, 64<<10), 1<<30)
}

// pointerIn returns the pointer that a table has in place of a version, if it has. A version has no zero where
// a pointer does, since that would be its count. The pointer's note is the size of what precedes the user's value.
func pointerIn(stored, value []byte) (valuefile.Pointer, bool) {
	p, ok := valuefile.Decode(value)
	return p, ok && isVersion(stored)
}

func isVersion(stored []byte) bool {
	at := len(stored) - timestampSize - 1
	return at > 0 && stored[at] == kindVersion && kindOffset(stored) == at
}

// A separator chooses the versions of a flush or an import that go to value files, and writes those.
type separator struct {
	// A version that a later one has replaced will be collected soon, and then its whole file is garbage.
	newest, replaced *valuefile.Writer
	from             int
	pointer          []byte

	// Small values are compressed only in a table's blocks. So they stay there while samples of them shrink well.
	shrinks            bool
	sample, compressed []byte
	unsampled          int
}

// A sample has sampleBytes, and the next begins sampleGap later.
const sampleBytes, sampleGap = 4 << 10, 256 << 10

// newSeparator returns nil if all values must stay in the tables.
func (e *Engine) newSeparator() *separator {
	return e.separatorOf(e.values.NewWriter(), e.values.NewWriter())
}

func (e *Engine) separatorOf(newest, replaced *valuefile.Writer) *separator {
	if e.opts.ValuesInTables() {
		return nil
	}
	return &separator{newest: newest, replaced: replaced, from: e.opts.ApartFrom}
}

// place returns what the table is to have for an entry that is set. previous is the last key that it was given.
func (s *separator) place(stored, value, previous []byte) ([]byte, error) {
	if s == nil || len(value) < s.from || !isVersion(stored) {
		return value, nil
	}
	v, err := decodeVersion(timestampOf(stored), value)
	if err != nil || len(value) < valuefile.CompressedFrom && s.sampleShrinks(value) {
		return value, nil
	}
	w := s.newest
	if sameOwner(stored, previous) {
		w = s.replaced
	}
	p, err := w.Add(stored, value, byte(len(value)-len(v.Value)))
	s.pointer = p.Append(s.pointer[:0])
	return s.pointer, err
}

func (s *separator) sampleShrinks(value []byte) bool {
	if s.unsampled > 0 {
		s.unsampled -= len(value)
	} else if s.sample = append(s.sample, value...); len(s.sample) >= sampleBytes {
		s.compressed = s2.EncodeSnappy(s.compressed[:cap(s.compressed)], s.sample)
		s.shrinks, s.sample, s.unsampled = len(s.compressed) < len(s.sample)*2/3, s.sample[:0], sampleGap
	}
	return s.shrinks
}

func (s *separator) finish() ([]valuefile.Info, error) {
	if s == nil {
		return nil, nil
	}
	newest, err := s.newest.Finish()
	replaced, other := s.replaced.Finish()
	return append(newest[:len(newest):len(newest)], replaced...), errors.Join(err, other)
}

func (s *separator) discard() {
	if s != nil {
		_, _ = s.newest.Discard(), s.replaced.Discard() // they cost only room
	}
}

func valueFileKey(number uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{valuesPrefix}, number)
}

// listValueFiles writes the changes to the list, which come just before an ingest's receipt.
func listValueFiles(table *sstable.Writer, added, dropped []valuefile.Info) (err error) {
	le, changes := binary.LittleEndian, map[uint32][]byte{}
	for _, info := range added {
		changes[info.Number] = binary.AppendUvarint(le.AppendUint64(le.AppendUint64(nil, info.Run), info.Salt), uint64(info.Size))
	}
	for _, info := range dropped {
		changes[info.Number] = nil
	}
	for _, number := range slices.Sorted(maps.Keys(changes)) {
		if changes[number] == nil {
			err = errors.Join(err, table.Delete(valueFileKey(number)))
		} else {
			err = errors.Join(err, table.Set(valueFileKey(number), changes[number]))
		}
	}
	return err
}

func (e *Engine) listedValueFiles() (listed []valuefile.Info, _ error) {
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{valuesPrefix}, UpperBound: []byte{valuesPrefix + 1}})
	if err != nil {
		return nil, err
	}
	for ok := it.First(); ok; ok = it.Next() {
		d := decoder{rest: it.Value()}
		info := valuefile.Info{Run: d.fixed64(), Salt: d.fixed64(), Size: d.number()}
		if d.failed || len(it.Key()) != len(valueFileKey(0)) {
			return nil, errors.Join(fmt.Errorf("%w: the record of value file %x", ErrCorrupt, it.Key()), it.Close())
		}
		info.Number = binary.BigEndian.Uint32(it.Key()[1:])
		listed = append(listed, info)
	}
	return listed, it.Close()
}

// addRemainingValueFiles does without the list where that is lost, since a record vouches for itself.
func (e *Engine) addRemainingValueFiles() error {
	listed, _ := e.listedValueFiles()
	found, err := e.values.InFolder()
	e.values.Add(append(found, listed...))
	return err
}

// openValueFiles returns ErrDamaged unless the folder has all that are listed.
func (e *Engine) openValueFiles() error {
	listed, err := e.listedValueFiles()
	if err != nil {
		return err
	}
	e.values.Add(listed)
	return eachAtOnce(len(listed), func(i int) error { return e.values.Check(listed[i].Number) })
}

// follow replaces a pointer that a lookup has found by its version.
func (f *finder) follow(e *Engine, ts int64) error {
	p, ok := pointerIn(f.Target, f.Found)
	if !ok {
		return nil
	}
	var cold bool
	var err error
	f.found = appendTimestamp(append(f.found[:0], f.Target[:len(f.Target)-timestampSize]...), ts)
	if f.Found, cold, err = f.values.Read(e.values, f.Found[:0], f.found, p, !f.NoWait); cold {
		e.cold.note()
	}
	if errors.Is(err, valuefile.ErrWouldWait) {
		return ErrWouldWait
	}
	return err
}
