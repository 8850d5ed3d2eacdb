package disk

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var _ vfs.FS = (*Disk)(nil)

func clean(name string) string { return path.Clean("/" + name)[1:] }

func pathError(op, name string, err error) error {
	return &fs.PathError{Op: op, Path: name, Err: err}
}

func (d *Disk) find(name string) *inode {
	n := d.root
	for part := range strings.SplitSeq(clean(name), "/") {
		if part != "" && n != nil {
			n = n.entries[part]
		}
	}
	return n
}

// edit runs one change to the folder that holds name.
func (d *Disk) edit(op, name string, fn func(dir *inode, base string) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	name = clean(name)
	dir := d.find(path.Dir(name))
	if dir == nil || !dir.isDir() {
		return pathError(op, name, fs.ErrNotExist)
	}
	err := d.step(name)
	if err == nil {
		err = fn(dir, path.Base(name))
	}
	if err != nil {
		return pathError(op, name, err)
	}
	return nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	n := &inode{}
	err := d.edit("create", name, func(dir *inode, base string) error {
		dir.change(change{add: base, inode: n})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &file{disk: d, inode: n, path: clean(name)}, nil
}

// Link implements vfs.FS.
func (d *Disk) Link(from, to string) error {
	return d.edit("link", to, func(dir *inode, base string) error {
		n := d.find(from)
		switch {
		case n == nil:
			return fs.ErrNotExist
		case dir.entries[base] != nil:
			return fs.ErrExist
		}
		dir.change(change{add: base, inode: n})
		return nil
	})
}

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	return d.edit("rename", to, func(dir *inode, base string) error {
		c := change{add: base, inode: d.find(from)}
		if c.inode == nil {
			return fs.ErrNotExist
		}
		if source := d.find(path.Dir(from)); source == dir {
			c.remove = path.Base(from)
		} else {
			source.change(change{remove: path.Base(from)})
		}
		dir.change(c)
		return nil
	})
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	return d.edit("remove", name, func(dir *inode, base string) error {
		switch n := dir.entries[base]; {
		case n == nil:
			return fs.ErrNotExist
		case len(n.entries) > 0:
			return syscall.ENOTEMPTY
		}
		d.noteDeleted(name)
		dir.change(change{remove: base})
		return nil
	})
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error {
	if _, err := d.Stat(name); err != nil {
		return nil
	}
	return d.edit("remove", name, func(dir *inode, base string) error {
		dir.change(change{remove: base})
		return nil
	})
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, perm fs.FileMode) error {
	if _, err := d.Stat(name); err == nil {
		return nil
	}
	if err := d.MkdirAll(path.Dir(clean(name)), perm); err != nil {
		return err
	}
	return d.edit("mkdir", name, func(dir *inode, base string) error {
		dir.change(change{add: base, inode: newDir()})
		return nil
	})
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.find(name)
	if n == nil {
		return nil, pathError("open", name, fs.ErrNotExist)
	}
	return &file{disk: d, inode: n, path: clean(name)}, nil
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f, err := d.Open(name); err == nil {
		return f, nil
	}
	return d.Create(name, c)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(from, to string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, to); err != nil {
		return nil, err
	}
	return d.Open(to)
}

// Lock implements vfs.FS. It excludes nobody: a disk has one user.
func (d *Disk) Lock(name string) (io.Closer, error) {
	return d.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

// List implements vfs.FS.
func (d *Disk) List(dir string) ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.find(dir)
	if n == nil {
		return nil, pathError("list", dir, fs.ErrNotExist)
	}
	return slices.Sorted(maps.Keys(n.entries)), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	f, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return f.Stat()
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(p string) string { return path.Base(p) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elem ...string) string { return path.Join(elem...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(p string) string { return path.Dir(p) }

// GetDiskUsage implements vfs.FS.
func (*Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
