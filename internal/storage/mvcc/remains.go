package mvcc

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/enginefs"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// OpenRemains opens a damaged engine for batches that are never committed. It has some earlier state of the engine, and perhaps later Installs.
// The reads that need a lost table fail. No file changes. End it with CloseRemains.
func OpenRemains(disk vfs.FS, dir string, opts Options) (*Engine, error) {
	key, _, err := enginefs.DeduceEngineID(disk, dir, comparer.Name)
	if err != nil {
		return nil, openError(dir, err)
	}
	opts.Damaged, opts.packTableBytes = func(error) {}, enginefs.LoggedMemTableBytes(disk, dir)
	for view := (&enginefs.Remains{FS: disk, EngineID: key}); ; {
		lost := len(view.Lost)
		switch e, err := openView(view, dir, opts); {
		case len(view.Lost) > lost:
		case errors.Is(err, fs.ErrNotExist): // a table that it cannot do without
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		default:
			return e, err
		}
	}
}

// RebuildPages is for an engine that is to be salvaged. From then on, as in remains, one bad page of a table costs nothing.
func (e *Engine) RebuildPages() error {
	e.failure.Rebuild()
	// Pebble may just be failing to open a table in the background, and gives that error to whoever comes next.
	_, _ = e.db.SSTables(pebble.WithProperties())
	return errors.Join(e.checkSalts(), e.checkTwins()) // a table that nobody could open has passed unchecked
}

// EmptyRemains returns those of an engine that holds nothing, and is on no disk.
func EmptyRemains() (*Engine, error) {
	disk, small := vfs.NewMem(), Options{CacheBytes: 1 << 20, MemTableBytes: 1 << 20}
	e, err := Open(disk, "empty", small)
	if err == nil {
		err = e.Close()
	}
	if err != nil {
		return nil, err
	}
	return OpenRemains(disk, "empty", small)
}

// openView fails if it finds more tables that are lost, and adds them to the view's.
func openView(view *enginefs.Remains, dir string, opts Options) (_ *Engine, err error) {
	e := newEngine(new(*view), dir, view.EngineID, opts)
	defer e.tuning.Cache.Unref()
	e.failure.Survive(opts.Damaged)
	e.failure.Rebuild()
	e.tuning.ReadOnly, e.tuning.DisableConsistencyCheck = true, true
	if e.db, err = e.openPebble(); err != nil {
		return nil, openError(dir, err)
	}
	for _, level := range e.db.DebugCurrentVersion().Levels {
		for t := range level.All() {
			name := t.TableBacking.DiskFileNum.String() + ".sst"
			if _, err := view.Stat(view.PathJoin(dir, name)); err != nil && !slices.Contains(view.Lost, name) {
				view.Lost = append(view.Lost, name)
			}
		}
	}
	swapped, _ := e.swappedTables() // the notes may be lost with the receipts
	levels, err := e.db.SSTables()  // which fails if any is missing
	for _, t := range slices.Concat(levels...) {
		if name := view.PathBase(e.pathOf(t)); !slices.Contains(view.Lost, name) && (e.isLost(t) || slices.Contains(swapped, name)) {
			view.Lost, err = append(view.Lost, name), ErrDamaged
		}
	}
	if err == nil {
		err = e.readOwnRecords()
	}
	if err == nil {
		err = e.receipts.checkIngests(nil)
	}
	if err != nil {
		return nil, openError(dir, errors.Join(err, e.CloseRemains()))
	}
	var first *buffer.Buffer
	if _, err = e.receipts.check(); err == nil {
		first, err = e.packs.replay(e.receipts.unflushed)
	}
	if err != nil && e.receipts.ingests == 0 { // nothing vouches for the tables
		return nil, openError(dir, errors.Join(err, e.CloseRemains()))
	} else if err != nil { // without the packs, the tables are as a crash just after their flush would have left them
		first = buffer.New(e.opts.bufferBytes(), 0)
		first.Publish()
	}
	if err := e.addRemainingValueFiles(); err != nil {
		return nil, openError(dir, errors.Join(err, e.CloseRemains()))
	}
	e.cache = pointread.NewCache(e.opts.versionCacheBytes())
	e.behind.byKey = map[string]*Track{}
	e.behind.list.Store(&[]*buffer.Buffer{first})
	e.tables.Refresh(e.db)
	return e, nil
}

// isLost reports whether a table's file is cut short, or may be a twin.
func (e *Engine) isLost(t pebble.SSTableInfo) bool {
	own, _ := e.isOwn(t)
	info, err := e.fs.Stat(e.pathOf(t))
	return !own || err != nil || !t.Virtual && uint64(info.Size()) != t.Size
}

// CloseRemains closes what OpenRemains returned.
func (e *Engine) CloseRemains() error {
	e.tables.Close()
	return e.closePebble()
}
