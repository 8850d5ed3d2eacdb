package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/store/remains"
	"github.com/seamkv/seam/internal/storage/enginefs"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// A store's folder holds its two halves, and the snapshots that it is receiving.
const (
	stagingFolder = "staged"
	// OldStagingFolder is made by every opening of release 0.4 or before, and removed by every other.
	OldStagingFolder = "staging"
	// LogFolder may be a link to another disk.
	LogFolder = "log"
	// StateFolder is the engine's.
	StateFolder = "state"
	// markFile says how far the log was synced.
	markFile = "SYNCED"
)

// The log and the engine can each find a hole in themselves, but neither can tell a lost
// tail from one that a crash tore. So each keeps a note of how far the other had been
// synced (R21). A note is taken only after that sync, so no crash can falsify it, and it is
// stored no later than anything that relies on the sync.

// stamp is the log's note. The engine's is the log's Sequence.
func (s *Store) stamp() raftlog.Stamp {
	return raftlog.Stamp{Store: s.env.Store, Step: s.env.Engine.Durable()}
}

// checkHalves finishes the proof. The engine has checked both notes as it opened, before it could store a
// lower one. A store that was refused is opened again at each start, and must be refused again.
func (s *opening) checkHalves(id uint64) error {
	if owner := s.env.Log.RecoveredStamp().Store; owner != 0 && owner != id {
		return fmt.Errorf("%w: its log is store %d's, and its state is store %d's", ErrCorrupt, owner, id)
	}
	return nil
}

func checkLogEnd(sequence, synced uint64) error {
	if sequence < synced {
		return fmt.Errorf("%w: its log ends at sync %d, though it had reached %d", ErrCorrupt, sequence, synced)
	}
	return nil
}

// Prove returns ErrCorrupt unless both halves of the store in dir are whole, and reach as
// far as the other vouches, and the log as far as counted says that the store had synced it.
// It writes nothing. If a read fails, it returns that ReadError.
func Prove(disk vfs.FS, dir string, counted func(store uint64) (syncs uint64)) error {
	var unread atomic.Pointer[error]
	watch := func(disk vfs.FS) vfs.FS {
		return watchedFS{FS: disk, fail: func(err error) { unread.CompareAndSwap(nil, &err) }}
	}
	err := prove(layDisks(disk, dir, watch, nil), dir, counted)
	if first := unread.Load(); first != nil { // err is then only its consequence
		return *first
	}
	return err
}

func prove(d disks, dir string, counted func(uint64) uint64) error {
	disk := d.guarded
	sequence, stamp, err := raftlog.Prove(disk, disk.PathJoin(dir, LogFolder), disk.PathJoin(dir, markFile), d.logParity, counted)
	if err != nil {
		return classify(err)
	}
	synced, err := mvcc.Prove(d.engine, disk.PathJoin(dir, StateFolder), stamp.Step)
	if err != nil {
		return classify(err)
	}
	return checkLogEnd(sequence, max(synced, counted(stamp.Store)))
}

// Replayed returns the paths of the files that Open reads from end to end: the logs, the
// mark and the manifests. Only these can end in a write that failed.
func Replayed(disk vfs.FS, dir string) (paths []string, err error) {
	for _, folder := range []string{"", LogFolder, StateFolder} {
		names, err := disk.List(disk.PathJoin(dir, folder))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, &ReadError{Path: disk.PathJoin(dir, folder), Err: err}
		}
		for _, name := range names {
			if isReplayed(name) {
				paths = append(paths, disk.PathJoin(dir, folder, name))
			}
		}
	}
	return paths, nil
}

func isReplayed(name string) bool { return name == markFile || enginefs.IsReplayed(name) }

// ReadError is a disk's failure to read. It may pass, or the place may be lost for good.
type ReadError struct {
	Path string
	// Length is 0 if the file could not even be opened, or is a folder.
	Offset, Length int64
	// Replaying is set if the store was reading on to find where a file ends. Any
	// other read is of something that it knows to have been synced.
	Replaying bool
	Err       error
}

func (e *ReadError) Error() string {
	return fmt.Sprintf("reading %d bytes at %d of %s: %v", e.Length, e.Offset, e.Path, e.Err)
}

func (e *ReadError) Unwrap() error { return e.Err }

// InTable reports whether the read was of a table's bytes, which the store may be able to do without.
func (e *ReadError) InTable() bool { return e.Length > 0 && enginefs.IsTable(e.Path) }

// asDamage is for a disk that is known to have lost sectors. It is no ReadError, as there is nothing left to diagnose.
func (e *ReadError) asDamage() error { return fmt.Errorf("%v (%w)", e, pebble.ErrCorruption) }

// watchedFS fails the store at the first read that fails, whoever made it. Pebble would
// hide where that was, or try again for ever.
type watchedFS struct {
	vfs.FS
	fail func(error)
	// scarred has a failed read of a table taken for a bad page instead.
	scarred bool
}

func (w watchedFS) Unwrap() vfs.FS { return w.FS }

func (w watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := w.FS.Open(name, opts...)
	return w.watch(name, f, err)
}

func (w watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := w.FS.OpenReadWrite(name, category, opts...)
	return w.watch(name, f, err)
}

func (w watchedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := w.FS.Stat(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.fail(&ReadError{Path: name, Err: err})
	}
	return info, err
}

func (w watchedFS) List(dir string) ([]string, error) {
	names, err := w.FS.List(dir)
	w.check(dir, err)
	return names, err
}

func (w watchedFS) check(name string, err error) {
	if remains.OfTheMedium(err) {
		w.fail(&ReadError{Path: name, Err: err})
	}
}

func (w watchedFS) watch(name string, f vfs.File, err error) (vfs.File, error) {
	if w.check(name, err); err != nil {
		return nil, err
	}
	return &watchedFile{File: f, path: name, disk: w}, nil
}

type watchedFile struct {
	vfs.File
	path   string
	offset int64
	disk   watchedFS
}

func (f *watchedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	err = f.check(f.offset, len(p), true, err)
	f.offset += int64(n)
	return n, err
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.check(offset, len(p), false, err)
}

// check returns the error that the reader is to see.
func (f *watchedFile) check(offset int64, length int, replaying bool, err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrClosed) {
		return err
	}
	read := &ReadError{Path: f.path, Offset: offset, Length: int64(length), Replaying: replaying && isReplayed(filepath.Base(f.path)), Err: err}
	if f.disk.scarred && read.InTable() {
		return read.asDamage()
	}
	f.disk.fail(read)
	return err
}
