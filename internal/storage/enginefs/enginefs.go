// Package enginefs is the file system that Pebble is given. It makes Pebble safe on
// a disk that fails or fills, and cheaper on one that works. From the top down:
//
//   - FS puts off deleting files until the engine is known to be whole, and gives each run names of its own.
//   - manifestFS keeps each manifest twice.
//   - maskedFS ties the bytes of logs and manifests to their places.
//   - logFS writes over one old write-ahead log, and keeps no others.
//   - failStopFS leaves the folder as a crash would have, from the first error on.
//   - bufferedFS moves tables in large pieces.
//   - sealedFS ties the pages of tables to their places, and adds their parity.
//   - spaceFS keeps compactions from taking the last of the disk.
package enginefs

import (
	"errors"
	"io/fs"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/pagecache"
)

// ErrDamaged means that the files do not hold what was written to them.
var ErrDamaged = errors.New("the engine is damaged")

// FS is the file system of one run of one engine.
type FS struct {
	vfs.FS
	// Backoff holds compactions back after one has failed.
	Backoff Backoff
	dir     string
	logs    *logFS
	// leap and shown are set while the engine opens (names.go).
	leap  uint64
	shown string

	// A table that a damaged manifest no longer names may be the last copy of some key.
	// So until AllowDeleting, files are only listed as doomed.
	mu       sync.Mutex
	deleting bool
	doomed   []string
}

// New wraps a disk for the engine in dir.
func New(disk vfs.FS, dir string, key EngineID, room Space, failure *Failure) *FS {
	fs := &FS{dir: dir}
	tables := Sealed(spaceFS{disk, dir, room, &fs.Backoff}, key, failure)
	fs.logs = &logFS{FS: newFailStopFS(tables, failure, &fs.Backoff), failure: failure}
	fs.FS = manifestFS{maskedFS{fs.logs, key}, failure}
	return fs
}

// Sealed returns a disk that stores tables as an engine does, for those that are made or read outside Pebble.
func Sealed(disk vfs.FS, key EngineID, failure *Failure) vfs.FS {
	return bufferedFS{sealedFS{disk, key, failure}}
}

func (fs *FS) Unwrap() vfs.FS { return fs.FS }

func (fs *FS) Remove(name string) error {
	if fs.PathBase(name) == fs.shown {
		return nil
	}
	fs.mu.Lock()
	deleting := fs.deleting
	if !deleting {
		fs.doomed = append(fs.doomed, name)
	}
	fs.mu.Unlock()
	if !deleting {
		return nil
	}
	return fs.FS.Remove(name)
}

// AllowDeleting removes the files that Pebble has asked to so far, and later ones at once.
func (fs *FS) AllowDeleting() {
	fs.mu.Lock()
	fs.deleting = true
	fs.mu.Unlock()
	for _, name := range fs.doomed {
		_ = fs.FS.Remove(name) // the next run tries again
	}
}

// DropSpareLog deletes the old log that is kept to be written over, and reports whether
// any has been since the last call.
func (fs *FS) DropSpareLog() (reused bool) { return fs.logs.dropSpare(fs.dir) }

// IsReplayed reports whether a file is a log or a manifest, which only Open reads.
func IsReplayed(base string) bool { return isLog(base) || strings.HasPrefix(base, manifestPrefix) }

// SyncRecoverable makes the logs and manifests read as they are on the disk. The page cache
// may hold more: what a killed process wrote, and what a failed sync left there and called
// clean. Pebble builds on what it reads, so losing that later would look like damage.
func SyncRecoverable(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if err == nil && IsReplayed(name) {
			var f vfs.File
			if f, err = disk.Open(disk.PathJoin(dir, name)); err == nil {
				err = f.Sync()
				pagecache.ForgetFile(f)
				err = errors.Join(err, f.Close())
			}
		}
	}
	return err
}
