// Package mvcc stores the versions of keys on Pebble. It knows nothing of
// ranges: callers name spans, and keep each span's Tombstones themselves.
//
// A Batch writes, Engine.Get reads one key, and a View pins a span to scan,
// export or sweep it. An Import receives an export, and Engine.Install puts it
// in place of whatever was there.
//
// Commits are not synced, since the Raft log can repeat them, and reach Pebble
// only later, many at a time. But they become durable in order: a crash loses
// only a suffix.
package mvcc

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/keys"
)

// ErrCorrupt is wrapped by errors about bytes that cannot be decoded.
var ErrCorrupt = errors.New("mvcc: corrupt data")

// Options configure an Engine. The zero value is a small one.
type Options struct {
	// CacheBytes is the memory for cached data.
	CacheBytes int64
	// MemTableBytes is the size of one of Pebble's memtables. A few exist at a time.
	MemTableBytes int64
	// KeepFree is the disk space that compactions leave to the logs and the flushes.
	KeepFree int64
	Logger   *slog.Logger
	// Fatal is called once, from any goroutine, if the disk fails or is found
	// corrupt. It must not block. From then on every write returns that error.
	Fatal func(error)
	// Go runs some milliseconds of work in the background. Nobody waits for it to
	// begin. By default the caller does the work.
	Go func(work func())
}

// Engine is one store's data. It is safe for concurrent use.
type Engine struct {
	db                 *pebble.DB
	behind             writeBehind
	cache              *cache
	census             *census
	shortcut           *shortcut
	fs                 vfs.FS
	dir                string
	opts               Options
	tuning             *pebble.Options
	failure            atomic.Pointer[error]
	syncs              atomic.Uint64
	lookups, shortcuts atomic.Int64
	removed            removals
	prefaulted         sync.Once
	janitor            janitor
	backoff            backoff
	wal                *walFS
	// writtenAtReclaim is how much had been logged at the last Reclaim.
	writtenAtReclaim atomic.Int64
	unflushed        atomic.Int64
	// syncing counts the callers that are waiting for durability.
	syncing atomic.Int32
	// reshaped is set when the tree has changed since overloaded was.
	reshaped, overloaded atomic.Bool
}

// Open opens the engine in dir, and creates it if there is none.
func Open(fs vfs.FS, dir string, opts Options) (*Engine, error) {
	e := &Engine{fs: fs, dir: dir, opts: opts.withDefaults()}
	e.shortcut, e.tuning = newShortcut(e.opts.MemTableBytes/4), e.pebbleOptions()
	defer e.tuning.Cache.Unref() // Pebble holds it while it is open
	db, err := pebble.Open(dir, e.tuning)
	if err == nil && e.err() != nil {
		err = errors.Join(e.err(), e.closePebble(db))
	}
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", dir, err)
	}
	e.db, e.cache, e.census = db, newCache(e.opts.versionCacheBytes()), newCensus(e.opts.censusBytes())
	e.behind.buffers = []*buffer{e.newBuffer()}
	if err := errors.Join(e.settleRecovered(), e.recount(recountAtOpen)); err != nil {
		return nil, errors.Join(err, e.closePebble(db))
	}
	e.refreshShortcut() // a store that returns is busiest in its first second
	e.janitor.start(db)
	return e, nil
}

// settleRecovered deals with what Pebble has recovered and left in memtables. The
// shortcut cannot tell which keys those are, and is of no use until they are flushed.
func (e *Engine) settleRecovered() error {
	if e.db.Metrics().MemTable.Count <= 1 {
		return nil
	}
	if (roomFS{FS: e.fs, dir: e.dir, keepFree: e.opts.KeepFree + e.opts.MemTableBytes}).check() != nil {
		return e.spanChanged(keys.Span{})
	}
	return errors.Join(e.db.Flush(), e.err())
}

// Close closes the engine. Every View must have been closed.
func (e *Engine) Close() error {
	_ = e.drain() // an error has failed the engine
	e.shortcut.replace(listing{}, nil)
	e.janitor.stop()
	err := e.closePebble(e.db)
	return errors.Join(err, e.err())
}

func (e *Engine) closePebble(db *pebble.DB) error {
	e.backoff.end(true)
	defer e.wal.settle()
	return db.Close()
}

// Sync makes durable everything that was committed before the call.
func (e *Engine) Sync() error {
	if err := e.drain(); err != nil {
		return err
	}
	b := e.db.NewBatch()
	defer b.Close()
	if err := b.LogData(nil, nil); err != nil {
		return err
	}
	return e.commit(b, pebble.Sync)
}

func (e *Engine) commit(b *pebble.Batch, durability *pebble.WriteOptions) error {
	if err := e.err(); err != nil {
		return err
	}
	if durability.Sync {
		e.syncing.Add(1)
		defer e.syncing.Add(-1)
	}
	e.unflushed.Add(int64(b.Len()))
	e.janitor.committed(int64(b.Len()), e.opts.MemTableBytes)
	if err := b.Commit(durability); err != nil {
		e.fail(err)
	} else if durability.Sync {
		e.syncs.Add(1)
	}
	return e.err()
}

// Unflushed is about how many bytes the memtables will take on disk.
func (e *Engine) Unflushed() int64 {
	return min(e.unflushed.Load(), stallMemTables*e.opts.MemTableBytes)
}

// Syncs counts the times that a caller has waited for durability. Whatever else
// has become durable did so by chance, and nobody may rely on it.
func (e *Engine) Syncs() uint64 { return e.syncs.Load() }

func (e *Engine) fail(err error) {
	if e.failure.CompareAndSwap(nil, &err) {
		e.opts.Fatal(err)
	}
}

func (e *Engine) err() error {
	if err := e.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// ScanMeta calls fn, in order, for the metadata whose keys have a prefix. The
// arguments are valid only during the call.
func (e *Engine) ScanMeta(prefix []byte, fn func(key, value []byte) error) error {
	lower := appendMetaKey(nil, prefix)
	it, err := e.iterateOften(lower, prefixEnd(lower), nil)
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		err = fn(it.Key()[1:], it.Value())
	}
	return errors.Join(err, it.Close())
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
