package disk

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File.
type file struct {
	disk   *Disk
	inode  *inode
	path   string
	offset int64
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	if f.offset += int64(n); n > 0 {
		err = nil
	}
	return n, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.inode.unreadable(int(offset), len(p)) {
		return 0, pathError("read", f.path, syscall.EIO)
	}
	data := f.inode.data
	n := copy(p, data[min(int(offset), len(data)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.inode.write(int(offset), p)
	f.disk.noteWrite(f.path, int(offset))
	return len(p), nil
}

func (f *file) Sync() error {
	d, n := f.disk, f.inode
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.step(f.path); err != nil {
		return pathError("sync", f.path, err)
	}
	if d.watcher != nil && !d.isUntimed(f.path) && d.Wreck() == nil {
		for _, w := range n.writes {
			d.watcher(w.data)
		}
	}
	steps := len(n.writes) + len(n.changes) - n.promised
	n.promised += steps
	d.persist(f.path, func() {
		n.promised -= steps
		n.sync(steps)
	})
	return d.step(f.path)
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Stat() (vfs.FileInfo, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return fileInfo{path.Base(f.path), int64(len(f.inode.data)), f.inode.isDir()}, nil
}

func (*file) Close() error                 { return nil }
func (*file) Preallocate(_, _ int64) error { return nil }
func (*file) Prefetch(_, _ int64) error    { return nil }
func (*file) SyncTo(int64) (bool, error)   { return false, nil }
func (*file) Fd() uintptr                  { return vfs.InvalidFd }

type fileInfo struct {
	name string
	size int64
	dir  bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.dir }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.dir {
		return fs.ModeDir | 0o755
	}
	return 0o644
}
