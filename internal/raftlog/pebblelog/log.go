// Package pebblelog is raftlog's interface on a Pebble database of its own,
// built to measure against the segment files.
package pebblelog

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/raftlog"
)

// A key is a range's ID, one of these, and an index.
const (
	metaKey = iota
	commitKey
	baseKey
	entryKey
)

func key(buf *[17]byte, id uint64, kind byte, index uint64) []byte {
	binary.BigEndian.PutUint64(buf[:], id)
	buf[8] = kind
	binary.BigEndian.PutUint64(buf[9:], index)
	return buf[:]
}

func encode(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func decode(b []byte, into ...*uint64) []byte {
	for _, v := range into {
		var n int
		*v, n = binary.Uvarint(b)
		b = b[n:]
	}
	return b
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// Log is all of a store's Raft logs.
type Log struct {
	db        *pebble.DB
	mu        sync.Mutex
	ranges    map[uint64]*Range
	callbacks []func()
	scheduled bool
}

// Range is one of them. Its entries up to stored have been deleted.
type Range struct {
	log              *Log
	id, base, stored uint64
	meta             raftlog.Meta
	// terms begins with the base's.
	terms []uint64
	cache []*raftpb.Entry
}

// Open recovers or creates a log.
func Open(fs vfs.FS, dir string) (*Log, error) {
	options := &pebble.Options{FS: fs, MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4, FormatMajorVersion: pebble.FormatNewest, Logger: quiet{pebble.DefaultLogger}}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	l := &Log{db: db, ranges: map[uint64]*Range{}}
	it, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for it.First(); it.Valid(); it.Next() {
		r := l.Range(binary.BigEndian.Uint64(it.Key()))
		switch m := &r.meta; it.Key()[8] {
		case metaKey:
			m.Start = slices.Clone(decode(it.Value(), &m.Replica, &m.Term, &m.Vote, &m.Life, &m.FloorTerm, &m.FloorIndex, &m.Generation))
		case commitKey:
			decode(it.Value(), &m.Commit)
		case baseKey:
			decode(it.Value(), &r.base, &r.terms[0])
			r.stored = r.base
		case entryKey:
			r.terms = append(r.terms, 0)
			decode(it.Value(), &r.terms[len(r.terms)-1])
		}
	}
	return l, it.Close()
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (l *Log) Close() error    { return l.db.Close() }
func (l *Log) Maintain() error { return nil }
func (l *Log) Bytes() int64    { return int64(l.db.Metrics().DiskSpaceUsage()) }

func (l *Log) Range(id uint64) *Range {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ranges[id] == nil {
		l.ranges[id] = &Range{log: l, id: id, terms: []uint64{0}}
	}
	return l.ranges[id]
}

func (l *Log) Ranges() (all []*Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(l.ranges)) {
		all = append(all, l.ranges[id])
	}
	return all
}

func (r *Range) ID() uint64         { return r.id }
func (r *Range) Meta() raftlog.Meta { return r.meta }
func (r *Range) FirstIndex() uint64 { return r.base + 1 }
func (r *Range) LastIndex() uint64  { return r.base + uint64(len(r.terms)) - 1 }

func (r *Range) Term(index uint64) (uint64, error) {
	if index < r.base {
		return 0, raft.ErrCompacted
	} else if index > r.LastIndex() {
		return 0, raft.ErrUnavailable
	}
	return r.terms[index-r.base], nil
}

func (r *Range) Entries(lo, hi, maxSize uint64) (entries []*raftpb.Entry, err error) {
	if lo <= r.base {
		return nil, raft.ErrCompacted
	} else if hi > r.LastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	cached := r.LastIndex() + 1 - uint64(len(r.cache))
	var size uint64
	add := func(e *raftpb.Entry) bool {
		if size += uint64(len(e.Data)); size > maxSize && len(entries) > 0 {
			return false
		}
		entries = append(entries, e)
		lo++
		return true
	}
	if lo < min(hi, cached) {
		it, err := r.log.db.NewIter(&pebble.IterOptions{
			LowerBound: key(new([17]byte), r.id, entryKey, lo), UpperBound: key(new([17]byte), r.id, entryKey, min(hi, cached)),
		})
		if err != nil {
			return nil, err
		}
		for it.First(); it.Valid(); it.Next() {
			var term, kind uint64
			data := slices.Clone(decode(it.Value(), &term, &kind))
			if !add(&raftpb.Entry{Index: new(lo), Term: &term, Type: new(raftpb.EntryType(kind)), Data: data}) {
				break
			}
		}
		if err := it.Close(); err != nil {
			return nil, err
		}
	}
	for lo >= cached && lo < hi && add(r.cache[lo-cached]) {
	}
	return entries, nil
}

// Release must follow the Write of the entries.
func (r *Range) Release(index uint64) {
	keep := min(len(r.cache), int(r.LastIndex()-min(index, r.LastIndex())))
	r.cache = slices.Delete(r.cache, 0, len(r.cache)-keep)
}

// Truncate leaves the deletes to the range's next Append.
func (r *Range) Truncate(index uint64) {
	if index = min(index, r.LastIndex()); index > r.base {
		r.Release(index)
		r.terms, r.base = r.terms[index-r.base:], index
	}
}

// Batch is changes that survive a crash together.
type Batch struct {
	log      *Log
	batch    *pebble.Batch
	key, end [17]byte
	value    []byte
}

func (l *Log) NewBatch() *Batch { return &Batch{log: l, batch: l.db.NewBatch()} }
func (b *Batch) Empty() bool    { return b.batch.Empty() }

func (b *Batch) set(r *Range, kind byte, index uint64, tail []byte, values ...uint64) {
	b.value = append(encode(b.value[:0], values...), tail...)
	check(b.batch.Set(key(&b.key, r.id, kind, index), b.value, nil))
}

// erase deletes the entries in (after, through].
func (b *Batch) erase(r *Range, after, through uint64) {
	if through > after+64 {
		check(b.batch.DeleteRange(key(&b.key, r.id, entryKey, after+1), key(&b.end, r.id, entryKey, through+1), nil))
		return
	}
	for i := after + 1; i <= through; i++ {
		check(b.batch.Delete(key(&b.key, r.id, entryKey, i), nil))
	}
}

func (b *Batch) SetMeta(r *Range, m raftlog.Meta) {
	fields := func(m *raftlog.Meta) [7]uint64 {
		return [...]uint64{m.Replica, m.Term, m.Vote, m.Life, m.FloorTerm, m.FloorIndex, m.Generation}
	}
	if now := fields(&m); now != fields(&r.meta) || !slices.Equal(m.Start, r.meta.Start) {
		b.set(r, metaKey, 0, m.Start, now[:]...)
	}
	b.set(r, commitKey, 0, nil, m.Commit)
	r.meta = m
}

func (b *Batch) Append(r *Range, entries []*raftpb.Entry) {
	if r.stored < r.base {
		b.erase(r, r.stored, r.base)
		b.set(r, baseKey, 0, nil, r.base, r.terms[0])
		r.stored = r.base
	}
	keep := entries[0].GetIndex() - 1
	b.erase(r, keep, r.LastIndex())
	r.cache = r.cache[:max(0, len(r.cache)-int(r.LastIndex()-keep))]
	r.terms = r.terms[:keep-r.base+1]
	for _, e := range entries {
		b.set(r, entryKey, e.GetIndex(), e.Data, e.GetTerm(), uint64(e.GetType()))
		r.terms, r.cache = append(r.terms, e.GetTerm()), append(r.cache, e)
	}
}

func (b *Batch) Reset(r *Range, index, term uint64) {
	b.erase(r, r.stored, r.LastIndex())
	b.set(r, baseKey, 0, nil, index, term)
	r.base, r.stored, r.terms, r.cache = index, index, []uint64{term}, nil
}

func (b *Batch) Drop(r *Range) {
	check(b.batch.DeleteRange(key(&b.key, r.id, 0, 0), key(&b.end, r.id+1, 0, 0), nil))
	b.log.mu.Lock()
	defer b.log.mu.Unlock()
	delete(b.log.ranges, r.id)
}

// Write commits b unsynced, on the caller's goroutine.
func (l *Log) Write(b *Batch, done func()) (start bool) {
	check(b.batch.Commit(pebble.NoSync))
	b.batch.Reset()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callbacks = append(l.callbacks, done)
	start, l.scheduled = !l.scheduled, true
	return start
}

// Flush syncs Pebble's WAL and runs callbacks until there are none.
func (l *Log) Flush() error {
	for {
		l.mu.Lock()
		callbacks := l.callbacks
		l.callbacks, l.scheduled = nil, len(callbacks) > 0
		l.mu.Unlock()
		if len(callbacks) == 0 {
			return nil
		}
		if err := l.db.LogData(nil, pebble.Sync); err != nil {
			return err
		}
		for _, done := range callbacks {
			done()
		}
	}
}
