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

// Space says how much of the disk compactions may take.
type Space struct {
	// KeepFree returns how much they must leave, or 0 if the disk is not to be looked at.
	KeepFree func() int64
	// Admit is asked before each table that one writes, while Pebble holds no lock. Its error fails the compaction.
	Admit func() error
}

// spaceFS fails a compaction, which Pebble tries again, once the disk is nearly full.
// One that went on to the last block would fail whichever log wrote next, and the
// store would have no room to reopen.
type spaceFS struct {
	vfs.FS
	dir     string
	room    Space
	backoff *Backoff
}

func (fs spaceFS) Unwrap() vfs.FS { return fs.FS }

// HasRoom reports whether that many bytes are free on the disk of dir, or it cannot tell.
func HasRoom(disk vfs.FS, dir string, bytes int64) bool {
	usage, err := disk.GetDiskUsage(dir)
	return err != nil || int64(usage.AvailBytes) >= bytes
}

// GetDiskUsage tells Pebble only of the room that it may use, by which it sizes its compactions.
func (fs spaceFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	usage.AvailBytes -= min(usage.AvailBytes, uint64(fs.room.KeepFree()))
	return usage, err
}

func (fs spaceFS) check() error {
	if keepFree := fs.room.KeepFree(); keepFree > 0 && !HasRoom(fs.FS, fs.dir, keepFree) {
		return syscall.ENOSPC
	}
	return nil
}

func (fs spaceFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != forCompaction {
		return fs.FS.Create(name, category)
	}
	fs.backoff.wait() // Pebble holds no lock here
	if err := fs.room.Admit(); err != nil {
		return nil, err
	}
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
	fs        spaceFS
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
