package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/enginefs"
	"github.com/seamkv/seam/internal/storage/pointread"
	"github.com/seamkv/seam/internal/storage/valuefile"
)

// newEngine prepares an engine for openPebble. The caller must then let go of e.tuning.Cache.
func newEngine(disk vfs.FS, dir string, key enginefs.EngineID, opts Options) *Engine {
	opts = opts.withDefaults()
	salted := &enginefs.Salted{FS: disk, EngineID: key}
	disk = salted
	e := &Engine{disk: salted, dir: dir, key: key, opts: opts, failure: enginefs.NewFailure(opts.Fatal)}
	e.gathering.e, e.packs.e, e.receipts.e = e, e, e
	e.space = space{e: e, opts: &e.opts, disk: disk, dir: dir}
	e.fs, e.wedged = enginefs.New(disk, dir, key, enginefs.Space{KeepFree: e.space.keepFree, Admit: e.space.admitCompaction}, e.failure), make(chan struct{})
	e.tuning, e.behind.opts = e.pebbleOptions(), &e.opts
	e.tables = pointread.NewTables(pointread.TablesConfig{
		FS: disk, Dir: dir, EngineID: key, Options: e.tuning, TimestampOf: timestampOf, Damaged: func(err error) { _ = e.failure.Met(err) },
		SummaryBytes: opts.summaryBytes(), EachAtOnce: eachAtOnce,
	})
	e.values = valuefile.NewFiles(valuefile.Config{FS: disk, Dir: dir, EngineID: key, Failure: e.failure, FileBytes: opts.valueFileBytes()})
	return e
}

// Open opens the engine in dir, and creates it if there is none. Nothing else may be
// using dir. If the error is ErrDamaged, no file has been deleted. If Options.Damaged is set,
// a bad page of a table that opening needs is rebuilt from the table's parity, and reported.
func Open(disk vfs.FS, dir string, opts Options) (*Engine, error) {
	if err := reinstate(disk, dir, opts); err != nil {
		return nil, openError(dir, err)
	}
	key, err := enginefs.EnsureEngineID(disk, dir)
	if err != nil {
		return nil, openError(dir, err)
	}
	// Logs are replayed with the memtables that they were written for, since a batch that bypasses one must not follow an ingest.
	// Only an earlier release can have logged an ingest.
	earlier := opts
	if earlier.packTableBytes = enginefs.LoggedMemTableBytes(disk, dir); earlier.packTableBytes > opts.withDefaults().packTableBytes ||
		earlier.packTableBytes > 0 && enginefs.HasEarlierLog(disk, dir) {
		earlier.replaying = true
		e, err := openMending(disk, dir, key, earlier)
		if err != nil {
			return nil, err
		} else if err := e.Close(); err != nil {
			return nil, openError(dir, err)
		}
	}
	return openMending(disk, dir, key, opts)
}

// reinstate writes the key and the markers anew if any is lost, provided that the engine proves whole with them.
func reinstate(disk vfs.FS, dir string, opts Options) error {
	if opts.Damaged == nil || opts.Vouched == 0 { // an engine that is being made lacks them too
		return nil
	}
	key, deduced, err := enginefs.DeduceEngineID(disk, dir, comparer.Name)
	if err != nil {
		return err
	}
	names, err := disk.List(dir)
	markers := enginefs.MissingMarkers(names)
	if err != nil || !deduced && len(markers) == 0 {
		return err
	}
	opts.packTableBytes = enginefs.LoggedMemTableBytes(disk, dir)
	if _, err := prove(enginefs.Marked{FS: disk}, dir, key, opts); err != nil {
		return err
	}
	opts.Damaged(fmt.Errorf("%w: %s had lost its key or a marker, which its manifest has made up for", ErrDamaged, dir))
	return enginefs.Reinstate(disk, dir, key, markers)
}

func openMending(disk vfs.FS, dir string, key enginefs.EngineID, opts Options) (*Engine, error) {
	for mended := map[string]bool{}; ; {
		e, err := openOnce(disk, dir, key, opts)
		bad, ok := errors.AsType[*enginefs.BadTable](err)
		if !ok || opts.Damaged == nil || mended[bad.Path] {
			return e, err
		}
		switch done, refusal := enginefs.Mend(disk, bad.Path, key); {
		case refusal != nil:
			return nil, openError(dir, refusal)
		case !done:
			return nil, err
		}
		mended[bad.Path] = true
		opts.Damaged(err)
	}
}

func openOnce(disk vfs.FS, dir string, key enginefs.EngineID, opts Options) (_ *Engine, err error) {
	e := newEngine(disk, dir, key, opts)
	if opts.Damaged != nil { // already, since Pebble begins to read in the background
		e.failure.Survive(opts.Damaged)
	}
	defer e.tuning.Cache.Unref() // Pebble holds it while it is open
	e.fs.DropSpareLog()          // an earlier run's, which may hold the room that opening needs
	e.dropLeftovers()
	if !opts.earlierNames {
		e.fs.Leap(opts.Seed)
	}
	if opts.replaying {
		e.unwedger.attach(e.tuning)
	}
	e.space.recallBallast()
	// Pebble writes a new manifest as it opens, under which a log that is only mislaid would be obsolete. So the proof comes first.
	if err = enginefs.SyncRecoverable(disk, dir); err == nil && opts.Vouched > 0 {
		_, err = prove(disk, dir, key, opts)
	}
	if err == nil {
		e.db, err = e.openPebble()
	}
	if err != nil {
		return nil, openError(dir, err)
	}
	if err = e.err(); err == nil {
		err = e.checkTwins()
	}
	if err == nil {
		err = e.readOwnRecords()
	}
	var slips []uint64
	if err == nil {
		slips, err = e.receipts.check()
	}
	if err == nil {
		err = e.openValueFiles()
	}
	if err == nil && opts.CheckStamp != nil {
		err = opts.CheckStamp(e.RecoveredStamp())
	}
	if err == nil {
		err = e.receipts.withdrawSlips(slips)
	}
	if err == nil {
		err = e.noteSalts()
	}
	if err == nil {
		err = e.flusher.loadFleeting(e.db)
	}
	if err == nil {
		err = e.values.Begin(e.fs.Run())
	}
	var first *buffer.Buffer
	if err == nil {
		first, err = e.packs.replay(e.receipts.unflushed)
	}
	if err == nil {
		e.fs.AllowDeleting()
		e.fs.Backoff.Allow()
		e.cache = pointread.NewCache(e.opts.versionCacheBytes())
		e.behind.byKey = map[string]*Track{}
		e.behind.list.Store(&[]*buffer.Buffer{first})
		err = e.settleRecovered()
	}
	if err != nil {
		e.tables.Close()
		return nil, openError(dir, errors.Join(err, e.closePebble()))
	}
	e.tables.Refresh(e.db) // a store that returns is busiest in its first second
	e.janitor.start(e.db)
	return e, nil
}

// readOwnRecords meets any bad page under the metadata while it can still be mended. The caller will need it all.
func (e *Engine) readOwnRecords() error {
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{metaPrefix}, UpperBound: []byte{metaPrefix + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; {
		ok = it.Next()
	}
	return it.Close()
}

// Prove returns ErrDamaged unless the engine in dir is whole up to the step vouched, and
// otherwise what RecoveredStamp would. It writes nothing.
func Prove(disk vfs.FS, dir string, vouched uint64) (stamp uint64, err error) {
	key, err := enginefs.ReadEngineID(disk, dir)
	if err != nil {
		return 0, openError(dir, err)
	}
	if stamp, err = prove(disk, dir, key, Options{Vouched: vouched}); err != nil {
		return 0, openError(dir, err)
	}
	return stamp, nil
}

func prove(disk vfs.FS, dir string, key enginefs.EngineID, opts Options) (stamp uint64, err error) {
	e := newEngine(disk, dir, key, opts)
	if opts.Damaged != nil {
		e.failure.Survive(opts.Damaged)
	}
	defer e.tuning.Cache.Unref()
	e.tuning.ReadOnly = true
	if e.db, err = e.openPebble(); err == nil {
		if _, err = e.receipts.check(); err == nil {
			err = e.checkSalts()
		}
		if err == nil {
			err = e.openValueFiles()
		}
		err = errors.Join(cmp.Or(e.err(), err), e.closePebble())
	}
	return e.RecoveredStamp(), err
}

// openedAtOnce is how many files a start reads at a time. It reads little of each, so it waits for the disk.
const openedAtOnce = 16

// eachAtOnce calls fn for each number below n, and returns the error of the lowest that has one.
func eachAtOnce(n int, fn func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(openedAtOnce)
	errs := make([]error, n)
	for i := range n {
		group.Go(func() error { errs[i] = fn(i); return nil })
	}
	_ = group.Wait() // errs has them
	return cmp.Or(errs...)
}

// openError calls a bad table damage whoever met it, which may be one of Pebble's goroutines.
func openError(dir string, err error) error {
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return fmt.Errorf("opening %s: %w", dir, err)
}

// openPebble gives up on a Pebble that is wedged, and leaves it behind until it gets free.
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
		go func() {
			if <-opened == nil {
				_ = db.Close() // the engine has failed
			}
		}()
		return nil, fmt.Errorf("%w (%w)", e.err(), ErrWedged)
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

// settleRecovered puts all that was recovered in tables, where the direct table reader and recallRemovals look.
//
// It also has a new engine begin a second log. Pebble writes the first with short headers. If a power cut loses just
// such a header at a block's end, Pebble takes the zeros for padding and replays what follows the lost record, which looks like damage.
func (e *Engine) settleRecovered() error {
	if e.db.Metrics().MemTable.Count > 1 || e.receipts.last.Load() == 0 {
		if err := e.flushMemTables(); err != nil {
			return err
		}
	}
	e.opening = true
	err := e.flush()
	e.opening = false
	for _, level := range e.db.DebugCurrentVersion().Levels {
		for t := range level.All() {
			e.space.openedAt = max(e.space.openedAt, uint64(t.LargestSeqNum)+1)
		}
	}
	return err
}
