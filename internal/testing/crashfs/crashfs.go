// Package crashfs is Pebble's in-memory file system, for tests that cut its power while other goroutines use it.
package crashfs

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An FS keeps CrashClone out of the calls in which MemFS read-locks one mutex twice, since that deadlocks.
type FS struct {
	*vfs.MemFS
	cloning sync.Mutex
}

// New returns an empty FS.
func New() *FS { return &FS{MemFS: vfs.NewCrashableMem()} }

// CrashClone returns what a power cut would leave.
func (f *FS) CrashClone(cfg vfs.CrashCloneCfg) *FS {
	f.cloning.Lock()
	defer f.cloning.Unlock()
	return &FS{MemFS: f.MemFS.CrashClone(cfg)}
}

// Lock implements vfs.FS.
func (f *FS) Lock(name string) (io.Closer, error) {
	f.cloning.Lock()
	defer f.cloning.Unlock()
	return f.MemFS.Lock(name)
}

// Link implements vfs.FS.
func (f *FS) Link(from, to string) error {
	f.cloning.Lock()
	defer f.cloning.Unlock()
	return f.MemFS.Link(from, to)
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.cloning.Lock()
	defer f.cloning.Unlock()
	return f.MemFS.ReuseForWrite(from, to, category)
}
