package logparity

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Cover returns a disk on which the folder follows each file named *.log, and mends it as it is read. Such a file must
// be written once and read in order, and its name never be used again. mended is told of each page. No file changes.
func (d *Folder) Cover(disk vfs.FS, mended func(path string, offset int64)) vfs.FS {
	return coveredFS{disk, d, mended}
}

type coveredFS struct {
	vfs.FS
	folder *Folder
	mended func(string, int64)
}

func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

func (c coveredFS) Unwrap() vfs.FS { return c.FS }

func (c coveredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := c.FS.Create(name, category)
	return c.follow(name, f, err)
}

func (c coveredFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.OpenReadWrite(name, category, opts...)
	return c.follow(name, f, err)
}

func (c coveredFS) follow(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || !isLog(name) {
		return f, err
	}
	return &writer{f, c.folder.Follow(name)}, nil
}

func (c coveredFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, opts...)
	if err != nil || !isLog(name) {
		return f, err
	}
	return &reader{File: f, disk: c, path: name}, nil
}

// writer's record stops growing at the first error.
type writer struct {
	vfs.File
	record *File
}

func (w *writer) Write(p []byte) (int, error) {
	w.record.Add(p) // first, since Write may change p
	n, err := w.File.Write(p)
	if err != nil {
		w.record = nil
	}
	return n, err
}

func (w *writer) Sync() error     { return w.synced(w.File.Sync()) }
func (w *writer) SyncData() error { return w.synced(w.File.SyncData()) }

func (w *writer) synced(err error) error {
	if err != nil {
		w.record = nil
	}
	w.record.Synced()
	return err
}

type reader struct {
	vfs.File
	disk   coveredFS
	path   string
	offset int64
	patch  *Patch
}

func (r *reader) Read(p []byte) (int, error) {
	if r.offset == 0 {
		if err := r.check(); err != nil {
			return 0, err
		}
	}
	n, err := r.File.Read(p)
	if patch := r.patch; patch != nil && patch.Offset < r.offset+int64(n) && r.offset < patch.Offset+int64(len(patch.Bytes)) {
		copy(p[max(patch.Offset-r.offset, 0):n], patch.Bytes[max(r.offset-patch.Offset, 0):])
	}
	r.offset += int64(n)
	return n, err
}

func (r *reader) check() error {
	record := r.disk.folder.Load(r.path)
	if record == nil {
		return nil
	}
	f, err := r.disk.FS.Open(r.path)
	if err != nil {
		return err
	}
	defer f.Close()
	if r.patch, err = record.Check(f); r.patch != nil {
		r.disk.mended(r.path, r.patch.Offset)
	}
	return err
}
