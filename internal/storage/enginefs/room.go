package enginefs

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// roomEvery is how many bytes a compaction writes between looks at the disk.
const roomEvery = 1 << 20

// These are what Pebble says that it creates a table for.
const (
	forFlush      vfs.DiskWriteCategory = "pebble-memtable-flush"
	forCompaction vfs.DiskWriteCategory = "pebble-compaction"
)

// roomFS fails a compaction, which Pebble tries again, once the disk is nearly full.
// One that went on to the last block would fail whichever log wrote next, and the
// store would have no room to reopen.
type roomFS struct {
	vfs.FS
	dir      string
	keepFree int64
	backoff  *Backoff
}

func (fs roomFS) Unwrap() vfs.FS { return fs.FS }

// HasRoom reports whether that many bytes are free on the disk of dir, or it cannot tell.
func HasRoom(disk vfs.FS, dir string, bytes int64) bool {
	usage, err := disk.GetDiskUsage(dir)
	return err != nil || int64(usage.AvailBytes) >= bytes
}

func (fs roomFS) check() error {
	if fs.keepFree > 0 && !HasRoom(fs.FS, fs.dir, fs.keepFree) {
		return syscall.ENOSPC
	}
	return nil
}

func (fs roomFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != forCompaction {
		return fs.FS.Create(name, category)
	}
	fs.backoff.wait() // Pebble holds no lock here
	if err := fs.check(); err != nil {
		return nil, err
	}
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &compactionOutput{File: f, fs: fs}, nil
}

type compactionOutput struct {
	vfs.File
	fs        roomFS
	unchecked int
}

func (f *compactionOutput) Write(p []byte) (int, error) {
	if f.unchecked += len(p); f.unchecked >= roomEvery {
		if err := f.fs.check(); err != nil {
			return 0, err
		}
		f.unchecked = 0
	}
	return f.File.Write(p)
}
