package logparity

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
)

const suffix, temporary = ".parity", "new"

// Folder keeps the records of some files, whose names differ. It is safe for concurrent use. A nil one keeps none.
type Folder struct {
	disk vfs.FS
	dir  string

	saving sync.Mutex
	// mu is never held across I/O.
	mu sync.Mutex
	// files are by the name of their record.
	files map[string]*File
}

// NewFolder does not touch the disk.
func NewFolder(disk vfs.FS, dir string) *Folder {
	return &Folder{disk: disk, dir: dir, files: map[string]*File{}}
}

// File is one that is being followed. It has one writer, and may be nil.
type File struct {
	folder  *Folder
	path    string
	written Record
	// The folder's mu guards synced, and its saving guards saved, which is a size.
	synced Record
	saved  int64
}

func (d *Folder) nameOf(path string) string { return d.disk.PathBase(path) + suffix }

// Follow begins a record for a file that exists. It lasts until the file is renamed or removed.
func (d *Folder) Follow(path string) *File {
	if d == nil {
		return nil
	}
	f := &File{folder: d, path: path}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[d.nameOf(path)] = f
	return f
}

// Add takes the file's next bytes.
func (f *File) Add(b []byte) {
	if f != nil {
		f.written.add(b)
	}
}

// Synced says that no crash can take back what was added.
func (f *File) Synced() {
	if f != nil {
		f.folder.mu.Lock()
		defer f.folder.mu.Unlock()
		f.synced = f.written
	}
}

// Load returns the saved record of a file, or nil if none can be read.
func (d *Folder) Load(path string) *Record {
	if d == nil {
		return nil
	}
	file, err := d.disk.Open(d.disk.PathJoin(d.dir, d.nameOf(path)))
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(file) // its hash judges it
	return decode(content, d.nameOf(path))
}

func (d *Folder) followed() map[string]*File {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.files)
}

func (f *File) record() Record {
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	return f.synced
}

// Prune durably removes the saved records that cover more than is followed. It must come before
// a file is written over from an earlier place, or a name is used again.
func (d *Folder) Prune() error {
	if d == nil {
		return nil
	}
	names, err := d.disk.List(d.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	slices.Sort(names)
	files := d.followed()
	for _, name := range names {
		if f := files[name]; f != nil {
			if saved := d.Load(f.path); saved != nil && saved.size <= f.record().size {
				f.saved = saved.size
				continue
			}
		}
		err = errors.Join(err, d.disk.Remove(d.disk.PathJoin(d.dir, name)))
	}
	return errors.Join(err, diskfile.SyncDir(d.disk, d.dir))
}

// Save removes the records of the files that are gone, and writes those that have grown.
func (d *Folder) Save() (err error) {
	d.saving.Lock()
	defer d.saving.Unlock()
	files := d.followed()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if _, err := d.disk.Stat(files[name].path); errors.Is(err, fs.ErrNotExist) {
			delete(files, name)
			d.mu.Lock()
			delete(d.files, name)
			d.mu.Unlock()
		}
	}
	names, _ := d.disk.List(d.dir) // there may be no folder yet
	for _, name := range names {
		if files[name] == nil {
			err = errors.Join(err, d.disk.Remove(d.disk.PathJoin(d.dir, name)))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		err = errors.Join(err, files[name].save(name))
	}
	return err
}

func (f *File) save(name string) error {
	r, disk, dir := f.record(), f.folder.disk, f.folder.dir
	if r.size == f.saved {
		return nil
	} else if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := disk.Create(disk.PathJoin(dir, temporary), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(r.encode(name))
	if err = errors.Join(err, file.Close()); err == nil {
		err = disk.Rename(disk.PathJoin(dir, temporary), disk.PathJoin(dir, name))
	}
	if err == nil {
		f.saved = r.size
	}
	return err
}
