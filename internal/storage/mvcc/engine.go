package mvcc

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/striped"
	"github.com/seamkv/seam/internal/storage/enginefs"
	"github.com/seamkv/seam/internal/storage/pointread"
	"github.com/seamkv/seam/internal/storage/valuefile"
)

var (
	// ErrCorrupt is wrapped by errors about bytes that cannot be decoded.
	ErrCorrupt = errors.New("mvcc: corrupt data")
	// ErrDamaged means that the files do not hold what was written to them.
	ErrDamaged = enginefs.ErrDamaged
	// ErrWedged is wrapped by the error of an Open that has left Pebble behind, with its memtables and open files.
	ErrWedged = errors.New("mvcc: the engine is wedged")
)

// Options configure an Engine. The zero value is a small one.
type Options struct {
	// CacheBytes is the memory for cached data.
	CacheBytes int64
	// MemTableBytes is a quarter of the memory for what is not yet in tables. The tree's other sizes follow from it.
	MemTableBytes int64
	// KeepFree is the disk space that compactions leave to the logs and the flushes.
	KeepFree int64
	// BallastFrom is the size of the tables below which less than that is left, and less ballast held, in proportion.
	BallastFrom int64
	Logger      *slog.Logger
	// Fatal is called once, from any goroutine, if the disk fails or is found
	// corrupt. It must not block. From then on every write returns that error.
	Fatal func(error)
	// Damaged, if it is set, is called in place of Fatal for a bad table. The engine
	// then goes on, and only the reads that need the bad part fail, as Open does if it is one.
	Damaged func(error)
	// Go runs work in the background. Nobody waits for it to
	// begin. By default the caller does the work.
	Go func(work func())
	// Vouched is what Durable returned in an earlier run. An engine that has not got that
	// far is damaged, though it would look like one whose tail a crash has torn.
	Vouched uint64
	// Stamp gives a number to store with each step, by which the engine vouches in turn.
	Stamp func() uint64
	// CheckStamp, if it is set, may refuse the RecoveredStamp before Open has stored another.
	CheckStamp func(uint64) error
	// Seed, unless it is 0, must be fresh randomness at each Open. It picks the names of the files.
	Seed uint64
	// Uncached lets a simulation say, in place of the kernel, that reading a key would wait for the disk.
	Uncached func(key []byte) bool

	// ValuesInTables, while it returns true, keeps flushes from writing value files. It lets tests make tables as release 0.3 did, which stores still hold.
	ValuesInTables func() bool
	// ApartFrom, unless it is 0, is the size from which a version goes to a value file. It is for simulations, whose values are tiny.
	ApartFrom int

	// packTableBytes is the size of one of Pebble's memtables.
	packTableBytes int64
	// AfterEarlier is set if an earlier release was the last to run the engine, so that it may have named any table.
	AfterEarlier bool
	// replaying is set if the engine opens only to replay its logs.
	replaying bool
	// earlierNames lets tests number the files as earlier releases did.
	earlierNames bool
}

// Engine is one store's data. It is safe for concurrent use.
type Engine struct {
	db   *pebble.DB
	opts Options
	// Every request reads cold, so it lies among fields that nobody writes.
	cold    coldness
	tuning  *pebble.Options
	disk    *enginefs.Salted
	fs      *enginefs.FS // the disk, as Pebble sees it
	dir     string
	key     enginefs.EngineID
	failure *enginefs.Failure

	// Writing.
	behind   writeBehind
	packs    packs
	receipts receipts
	flusher  flusher
	syncs    atomic.Uint64
	pressure

	// Reading.
	cache       *pointread.Cache
	tables      *pointread.Tables
	values      *valuefile.Files
	gaps        gaps
	lookups     atomic.Int64
	directReads striped.Counter

	// Upkeep.
	janitor    janitor
	lingering  lingering
	space      space
	gathering  gathering
	prefaulted sync.Once
	// writtenAtReclaim is how much had been written at the last Reclaim.
	writtenAtReclaim atomic.Int64
}

// Close closes the engine. Every View must have been closed.
func (e *Engine) Close() error {
	e.Interrupt()
	_ = e.Sync() // an error has failed the engine
	defer e.lockFlusher()()
	e.tables.Close()
	e.janitor.stop()
	e.behind.replaceSpare(nil)
	err := e.closePebble()
	if e.err() == nil { // or the folder may be another run's by now
		e.dropLeftovers()
		e.values.Tidy()
	}
	return errors.Join(err, e.err())
}

func (e *Engine) closePebble() error {
	e.fs.Backoff.End(true)
	e.values.Close()
	return e.db.Close()
}

// syncSteps makes durable all that Pebble has been given.
func (e *Engine) syncSteps() error {
	step := e.receipts.last.Load()
	e.failure.Try(func() error { return e.db.LogData(nil, pebble.Sync) })
	if err := e.err(); err != nil {
		return err
	}
	e.syncs.Add(1)
	e.receipts.synced(step)
	return nil
}

// commit is the only way in which changes reach Pebble, but for an ingest.
func (e *Engine) commit(b *pebble.Batch) error {
	e.unflushed.Add(int64(b.Len()))
	e.janitor.committed(int64(b.Len()), e.opts.packTableBytes)
	e.receipts.mu.Lock()
	defer e.receipts.mu.Unlock()
	e.gathering.store(b, e.values.Bytes())
	e.failure.Try(func() error { return e.receipts.commitStep(b, e.opts.Stamp()) })
	return e.err()
}

// Unflushed is about how many bytes the buffers and the memtables will take on disk.
func (e *Engine) Unflushed() int64 { return e.behind.held.Load() + e.inMemTables() }

func (e *Engine) inMemTables() int64 {
	return min(e.unflushed.Load(), stallMemTables*e.opts.packTableBytes)
}

// Syncs counts the times that a caller has waited for durability. Whatever else
// has become durable did so by chance, and nobody may rely on it.
func (e *Engine) Syncs() uint64 { return e.syncs.Load() }

func (e *Engine) err() error { return e.failure.Err() }

// ScanMeta calls fn, in order, for the metadata whose keys have a prefix. The
// arguments are valid only during the call.
func (e *Engine) ScanMeta(prefix []byte, fn func(key, value []byte) error) error {
	lower := appendMetaKey(nil, prefix)
	if w := &e.behind; len(prefix) == 0 || prefix[0] == Progress || prefix[0] == Fleeting {
		w.mu.Lock()
		w.storeAll(w.filling())
		w.publish(w.filling())
		w.mu.Unlock()
	}
	it, err := e.iterate(lower, prefixEnd(lower), nil)
	if err != nil {
		return err
	}
	return it.each(func(stored, value []byte) error { return fn(stored[1:], value) })
}

// prefixEnd returns the first key after all that have a prefix, which must not
// be all 0xff.
func prefixEnd(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return append(prefix[:last:last], prefix[last]+1)
}

// HasData reports whether anything at all is stored under span.
func (e *Engine) HasData(span keys.Span) (bool, error) {
	lower, upper := storedSpan(span)
	it, err := e.iterate(lower, upper, nil)
	if err != nil {
		return false, err
	}
	found := it.First()
	return found, it.Close()
}
