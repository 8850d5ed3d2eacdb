package mvcc

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/keys"
)

// Open opens the engine in dir, and creates it if there is none. Nothing else may be
// using dir. If the error is ErrDamaged, no file has been deleted.
func Open(fs vfs.FS, dir string, opts Options) (*Engine, error) {
	e := &Engine{fs: fs, dir: dir, opts: opts.withDefaults(), failed: make(chan struct{}), wedged: make(chan struct{})}
	e.shortcut, e.tuning = newShortcut(e.opts.MemTableBytes/4), e.pebbleOptions()
	defer e.tuning.Cache.Unref() // Pebble holds it while it is open
	trial := &trialFS{FS: e.tuning.FS}
	e.tuning.FS = trial
	err := syncRecoverable(fs, dir)
	if err == nil {
		e.db, err = e.openPebble()
	}
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", dir, err)
	}
	if err = e.err(); err == nil {
		err = e.checkReceipts()
	}
	if err == nil {
		trial.end()
		e.backoff.allow()
		e.cache, e.census = newCache(e.opts.versionCacheBytes()), newCensus(e.opts.censusBytes())
		e.behind.buffers = []*buffer{e.newBuffer()}
		err = errors.Join(e.settleRecovered(), e.recount(recountAtOpen))
	}
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", dir, errors.Join(err, e.closePebble()))
	}
	e.refreshShortcut() // a store that returns is busiest in its first second
	e.janitor.start(e.db)
	return e, nil
}

// syncRecoverable syncs the logs and manifests that a killed process may have left in
// the page cache. Pebble builds on what it reads there, so a power cut that took it
// away later would look like damage.
func syncRecoverable(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if err == nil && (isLog(name) || strings.HasPrefix(name, "MANIFEST-")) {
			var f vfs.File
			if f, err = disk.Open(disk.PathJoin(dir, name)); err == nil {
				err = errors.Join(f.Sync(), f.Close())
			}
		}
	}
	return err
}

// openPebble gives up on a Pebble that is wedged, and leaves it behind.
func (e *Engine) openPebble() (*pebble.DB, error) {
	var db *pebble.DB
	opened := make(chan error, 1)
	go func() {
		var err error
		db, err = pebble.Open(e.dir, e.tuning)
		opened <- err
	}()
	select {
	case <-e.wedged:
		return nil, e.err()
	case err := <-opened:
		switch errno := syscall.Errno(0); {
		case err == nil:
			return db, nil
		case e.err() != nil:
			return nil, e.err()
		case errors.As(err, &errno) && errno != syscall.ENOENT:
			return nil, err
		default: // the disk refused nothing, so the fault is in what it holds or lacks
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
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
	return e.flush()
}

// trialFS puts off deleting until the engine is known to be whole. A table that a
// damaged manifest no longer names may be the last copy of some key.
type trialFS struct {
	vfs.FS

	mu     sync.Mutex
	over   bool
	doomed []string
}

func (t *trialFS) Unwrap() vfs.FS { return t.FS }

func (t *trialFS) Remove(name string) error {
	t.mu.Lock()
	over := t.over
	if !over {
		t.doomed = append(t.doomed, name)
	}
	t.mu.Unlock()
	if !over {
		return nil
	}
	return t.FS.Remove(name)
}

func (t *trialFS) end() {
	t.mu.Lock()
	t.over = true
	t.mu.Unlock()
	for _, name := range t.doomed {
		_ = t.FS.Remove(name) // the next Open tries again
	}
}
