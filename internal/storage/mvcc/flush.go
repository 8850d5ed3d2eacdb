package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/valuefile"
)

// newTablePrefix begins the names of the tables that the engine writes for an ingest, until Pebble has taken them in.
const newTablePrefix = "NEW-"

// newTablePath is for whoever holds the flusher's lock.
func (e *Engine) newTablePath(n int) string {
	return e.disk.PathJoin(e.dir, fmt.Sprint(newTablePrefix, n, ".sst"))
}

// flusher turns sealed buffers into tables, oldest first. Pebble takes in a buffer's tables in one step.
type flusher struct {
	// mu is held across each ingest, so they come one at a time.
	mu sync.Mutex
	// cuts is where the last flush began its tables. Level 0 is cheaper to compact if the next does the same.
	cuts [][]byte
	// fleeting has the fleeting keys that the tables hold.
	fleeting map[string]bool
	count    atomic.Int64
}

func (e *Engine) flushSoon() {
	e.opts.Go(func() {
		e.flusher.mu.Lock()
		defer e.flusher.mu.Unlock()
		_ = e.flushThrough(e.behind.filling().Number - 1) // an error has failed the engine
	})
}

// flushSealed returns once the buffers that were sealed before the call are in tables. Nobody waits for a task to begin.
func (e *Engine) flushSealed() error {
	list := *e.behind.list.Load()
	if len(list) == 1 {
		return e.err()
	}
	defer e.lockFlusher()()
	return e.flushThrough(list[1].Number)
}

func (e *Engine) lockFlusher() (unlock func()) {
	e.flusher.mu.Lock()
	return e.flusher.mu.Unlock
}

// flush puts all that is committed in tables.
func (e *Engine) flush() error {
	e.sealAny()
	return e.flushSealed()
}

func (e *Engine) sealAny() {
	w := &e.behind
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.filling().Size()+w.unstoredBytes > 0 {
		w.seal(0, 0)
	}
}

// flushThrough needs the flusher's lock.
func (e *Engine) flushThrough(number uint64) error {
	for e.err() == nil {
		list := *e.behind.list.Load()
		oldest := list[len(list)-1]
		if len(list) == 1 || oldest.Number > number {
			break
		}
		e.awaitCompactions()
		err := e.flushBuffer(oldest, false)
		if pebble.IsCorruptionError(err) && e.err() == nil {
			err = e.flushBuffer(oldest, true)
		}
		if e.failure.Set(err) == nil {
			e.flusher.count.Add(1)
			e.janitor.committed(int64(oldest.Size()), e.opts.packTableBytes)
			e.behind.retire(oldest)
		}
		if !e.opening && e.opts.KeepFree > 0 && e.recentSublevels() >= behindSublevels { // a backlog may not wait for Tidy
			e.space.tendBallast()
		}
	}
	return e.err()
}

// flushBuffer may be told to write one table that encloses all others. To place any other, Pebble
// may read the table around it. So that is how a store with a bad page goes on.
func (e *Engine) flushBuffer(b *buffer.Buffer, enclosing bool) (err error) {
	f := &flushJob{e: e, cursor: b.Cursor(nil), enclosing: enclosing, fleeting: map[string]bool{}, apart: e.newSeparator()}
	defer func() {
		if err != nil {
			f.discard()
		}
	}()
	if err := f.write(); err != nil {
		return err
	}
	f.apart = nil
	e.values.Add(f.values)
	if err := e.ingest(f.paths, keys.Span{}, b.Number+1); err != nil {
		return e.gathering.noteUnused(f.values, err)
	}
	for key, set := range f.fleeting {
		e.flusher.noteFleeting(key, set)
	}
	if len(f.cuts) > 0 {
		e.flusher.cuts = f.cuts
	}
	return nil
}

func (f *flusher) noteFleeting(key string, set bool) {
	if set {
		f.fleeting[key] = true
	} else {
		delete(f.fleeting, key)
	}
}

func (f *flusher) loadFleeting(db *pebble.DB) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{metaPrefix, Fleeting}, UpperBound: []byte{metaPrefix, Fleeting + 1}})
	if err != nil {
		return err
	}
	f.fleeting = map[string]bool{}
	for ok := it.First(); ok; ok = it.Next() {
		f.fleeting[string(it.Key())] = true
	}
	return it.Close()
}

// flushJob writes the tables of one buffer.
type flushJob struct {
	e         *Engine
	cursor    buffer.Cursor
	enclosing bool

	apart  *separator
	values []valuefile.Info

	paths []string
	cuts  [][]byte
	// The open table begins at from, has size bytes, and is to end at cutAt if that is not nil.
	table       *sstable.Writer
	from, cutAt []byte
	size        int
	fleeting    map[string]bool
	// last is the key that was last added. A table that went on from there to far would lie over much that it has nothing for.
	last, far []byte
	run       run
}

func (f *flushJob) write() error {
	err := f.begin(nil)
	if f.enclosing && err == nil {
		err = f.table.Delete([]byte{dataPrefix - 1}) // before every key
	}
	c, receipted := &f.cursor, false
	for c.Seek(nil); err == nil && (c.Key != nil || !receipted); {
		if receipted || c.Key != nil && c.Key[0] == dataPrefix {
			err = f.add(c.Current())
			c.Step()
		} else if receipted, err = true, f.cutBefore([]byte{valuesPrefix}); err == nil {
			f.values, err = f.apart.finish()
			err = errors.Join(err, listValueFiles(f.table, f.values, nil), f.e.receipts.writeForIngest(f.table, c.Number+1))
		}
	}
	if err != nil {
		return err
	}
	return f.end(nil)
}

func (f *flushJob) add(it buffer.Item) error {
	key, kind := it.Key(), pebble.InternalKeyKindSet
	switch {
	case it.Op() == buffer.Set && !f.cursor.Sets():
		return nil
	case it.Op() == buffer.Set:
	case len(it.Value()) > 0:
		kind = pebble.InternalKeyKindDeleteSized
	default:
		kind = pebble.InternalKeyKindDelete
	}
	if isMeta(key, Fleeting) {
		if it.Op() != buffer.Set && !f.e.flusher.fleeting[string(key)] {
			return nil
		}
		f.fleeting[string(key)] = it.Op() == buffer.Set
	}
	if err := f.cutBefore(key); err != nil {
		return err
	}
	value := it.Value()
	f.run.unlooked -= len(key) + len(value)
	if it.Op() == buffer.Set && (f.run.end == nil || len(value) >= apartInRunsFrom || sameOwner(key, f.last)) {
		var err error
		if value, err = f.apart.place(key, value, f.last); err != nil {
			return err
		}
	}
	f.size, f.last = f.size+buffer.ItemHeader+len(key)+len(value), key
	return f.table.Raw().Add(pebble.MakeInternalKey(key, 0, kind), value, false)
}

// cutBefore begins another table if that is due: at a leap, or where the last flush did, unless that makes one far too small or large.
func (f *flushJob) cutBefore(key []byte) error {
	target, atCut := int(f.e.tuning.TargetFileSizes[0]), f.cutAt != nil && bytes.Compare(key, f.cutAt) >= 0
	leaps := f.size >= f.leapBytes() && f.leapsTo(key, f.leapBytes())
	apart, err := f.followRun(key, leaps)
	if err != nil {
		return err
	}
	apart = leaps || apart && f.size > 0
	if atCut {
		key = f.aimBeyond(key)
	}
	if f.enclosing || !apart && (f.size < target/4 || f.size < target && !atCut) {
		return nil
	}
	key = bytes.Clone(key)
	f.cuts = append(f.cuts, key)
	// Deletions in a leap get a table of their own, which can be compacted without the keys before them.
	for span := range f.cursor.RangeDeleted().Spans {
		if apart && bytes.Compare(f.last, span.Start) < 0 && bytes.Compare(f.from, span.Start) < 0 && bytes.Compare(span.Start, key) < 0 {
			if err := f.cut(span.Start); err != nil {
				return err
			}
			break
		}
	}
	return f.cut(key)
}

func (f *flushJob) cut(key []byte) error {
	if err := f.end(key); err != nil {
		return err
	}
	return f.begin(key)
}

// leapsInTable is a whole table's size over the least that is cut off, and the least that is worth a cut.
const leapsInTable = 16

func (f *flushJob) leapBytes() int { return int(f.e.tuning.TargetFileSizes[0]) / leapsInTable }

// leapsTo reports whether the tables have so many bytes between the last key and the next. Keys that are written in order,
// as by a load or at a journal's tail, thus get tables that lie over nothing, and which Pebble takes in at a low level.
func (f *flushJob) leapsTo(key []byte, size int) bool {
	if bytes.Compare(key, f.far) < 0 {
		return false
	}
	if f.far = f.e.tables.Beyond(f.last, size); f.far == nil {
		f.far = []byte{0xff}
	}
	return bytes.Compare(key, f.far) >= 0
}

// aimBeyond aims at the last flush's first cut after a key, and returns the one before that.
func (f *flushJob) aimBeyond(key []byte) (passed []byte) {
	cuts := f.e.flusher.cuts
	i := sort.Search(len(cuts), func(i int) bool { return bytes.Compare(cuts[i], key) > 0 })
	if f.cutAt = nil; i < len(cuts) {
		f.cutAt = cuts[i]
	}
	if i > 0 {
		passed = cuts[i-1]
	}
	return passed
}

func (f *flushJob) begin(from []byte) (err error) {
	if len(f.paths) == 0 {
		f.aimBeyond(nil)
	}
	path := f.e.newTablePath(len(f.paths))
	f.paths, f.from, f.size = append(f.paths, path), from, 0
	blockBytes := f.e.tuning.Levels[0].BlockSize
	if f.run.end != nil && f.e.outgrowsMemory(f.cursor.Size()) {
		blockBytes *= 2 // a run's blocks have few keys, and each takes memory in the index
	}
	f.table, err = f.e.createTableOf(path, blockBytes)
	return err
}

// end gives the table its part of the range deletions, which spare the entries beside them.
func (f *flushJob) end(before []byte) (err error) {
	table := f.table
	for span := range f.cursor.RangeDeleted().Spans {
		if span = span.Intersect(keys.Span{Start: f.from, End: before}); !span.Empty() {
			err = errors.Join(err, table.DeleteRange(span.Start, span.End))
		}
	}
	f.table = nil
	if err = errors.Join(err, table.Close()); err != nil || f.enclosing {
		return err
	}
	written, err := table.Metadata()
	if err != nil {
		return err
	}
	first := written.SmallestPoint.UserKey
	if !written.HasPointKeys || written.HasRangeDelKeys && bytes.Compare(written.SmallestRangeDel.UserKey, first) < 0 {
		first = written.SmallestRangeDel.UserKey
	}
	return readBefore(f.e.db, first)
}

// readBefore reads the blocks just before a new table's first key. Pebble reads one of them if it cuts a table
// around the new one, and a bad page that is first met there must stop the engine.
func readBefore(db *pebble.DB, first []byte) error {
	it, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	it.SeekLTWithLimit(first, first) // which steps over nothing
	return it.Close()
}

func (f *flushJob) discard() {
	f.apart.discard()
	if f.table != nil {
		_ = f.table.Close() // it is not wanted
	}
	for _, path := range f.paths {
		_ = f.e.disk.Remove(path) // the next Open tries again
	}
}

// spareTablePrefix begins the names under which earlier builds kept removed tables, to write over them.
const spareTablePrefix = "SPARE-TABLE-"

// dropLeftovers removes what an ingest has left that was cut short, and the spare tables.
func (e *Engine) dropLeftovers() {
	names, _ := e.disk.List(e.dir) // Pebble will meet the same error
	for _, name := range names {
		if strings.HasPrefix(name, newTablePrefix) || strings.HasPrefix(name, spareTablePrefix) {
			_ = e.disk.Remove(e.disk.PathJoin(e.dir, name)) // it costs only room
		}
	}
}
