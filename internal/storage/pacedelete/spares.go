package pacedelete

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/enginefs"
)

// A busy engine removes tables as fast as it writes them. So one that is removed stays for a
// while as a spare, for the next to be written over, and frees nothing (journal/reusing-tables.md).

const (
	// One compaction may remove nearly this much.
	maxSpareBytes = 1 << 30
	spareLife     = 20 * time.Second
)

type spare struct {
	path  string
	size  int64
	since time.Time
}

// keepSpare reports whether it has taken a table's name away.
func (fs *FS) keepSpare(name string, size int64) bool {
	s := spare{fs.PathJoin(fs.PathDir(name), fmt.Sprint(enginefs.SpareTablePrefix, rand.Uint64())), size, time.Now()}
	if fs.spareBytes()+size > maxSpareBytes || !fs.hasRoom(name) || fs.Rename(name, s.path) != nil {
		return false
	}
	fs.sparesMu.Lock()
	defer fs.sparesMu.Unlock()
	at := sort.Search(len(fs.spares), func(i int) bool { return fs.spares[i].size/stepBytes < size/stepBytes })
	if fs.spares = slices.Insert(fs.spares, at, s); !fs.expiring {
		fs.expiring = true
		go func() {
			for fs.expire(time.Now()) {
				time.Sleep(time.Second / 2)
			}
		}()
	}
	return true
}

func (fs *FS) spareBytes() (size int64) {
	fs.sparesMu.Lock()
	defer fs.sparesMu.Unlock()
	for _, s := range fs.spares {
		size += s.size
	}
	return size
}

// expire removes the spares that are old, or whose room is needed, and reports whether any are left.
func (fs *FS) expire(now time.Time) bool {
	due := func(s spare) bool { return now.Sub(s.since) >= spareLife || !fs.hasRoom(s.path) }
	for s, ok := fs.takeSpare(due); ok; s, ok = fs.takeSpare(due) {
		_ = fs.Remove(s.path) // it costs only room, until the next run
	}
	fs.sparesMu.Lock()
	defer fs.sparesMu.Unlock()
	fs.expiring = len(fs.spares) > 0
	return fs.expiring
}

// takeSpare returns the first that suits.
func (fs *FS) takeSpare(suits func(spare) bool) (s spare, ok bool) {
	fs.sparesMu.Lock()
	defer fs.sparesMu.Unlock()
	i := slices.IndexFunc(fs.spares, suits)
	if i >= 0 {
		s = fs.spares[i]
		fs.spares = slices.Delete(fs.spares, i, i+1)
	}
	return s, i >= 0
}

// Create returns a table that can only be written from its start to its end.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !enginefs.IsTable(name) {
		return f, err
	}
	return &table{File: f, fs: fs, name: name, kind: category, placed: fs.spareBytes() == 0}, nil
}

// table moves to a spare once it has shown that it is not a small one.
type table struct {
	vfs.File
	fs   *FS
	name string
	kind vfs.DiskWriteCategory
	// head is what has been written, until it is placed.
	head   []byte
	placed bool
	// stale is where the spare's bytes end.
	size, stale int64
}

func (t *table) Write(p []byte) (int, error) {
	if t.size += int64(len(p)); !t.placed && t.size <= stepBytes {
		t.head = append(slices.Grow(t.head, stepBytes-len(t.head)), p...)
		return len(p), nil
	}
	if err := t.place(); err != nil {
		return 0, err
	}
	return t.File.Write(p)
}

func (t *table) place() (err error) {
	if t.placed {
		return nil
	}
	if t.placed = true; t.size > stepBytes {
		err = t.moveToSpare()
	}
	if err == nil {
		_, err = t.File.Write(t.head)
	}
	t.head = nil
	return err
}

func (t *table) moveToSpare() error {
	fs, dir := t.fs, t.fs.PathDir(t.name)
	s, ok := fs.takeSpare(func(s spare) bool { // what is left over must be freed after all
		return s.size <= fs.usual[t.kind]*3/2 && fs.PathDir(s.path) == dir && unread(s.path)
	})
	if !ok {
		return nil
	}
	if err := fs.Rename(s.path, t.name); err != nil {
		return err
	}
	f, err := fs.OpenReadWrite(t.name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	empty := t.File
	t.File, t.stale = f, s.size
	// Pebble does not sync the folder again, if it has since the table was created.
	folder, err := fs.OpenDir(dir)
	if err == nil {
		err = errors.Join(folder.Sync(), folder.Close())
	}
	return errors.Join(err, empty.Close())
}

// unread reports whether a file has no other name, and is open nowhere.
func unread(path string) bool {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	return alone(f, 1)
}

// settle leaves the file with just what has been written.
func (t *table) settle() error {
	err := t.place()
	for err == nil && t.stale > t.size {
		t.stale = max(t.stale-stepBytes, t.size)
		// Not by its name, which may be a later run's by now.
		if err = t.File.(interface{ Truncate(int64) error }).Truncate(t.stale); err == nil && t.stale > t.size {
			err = t.File.Sync()
		}
	}
	return err
}

func (t *table) SyncTo(length int64) (fullSync bool, err error) {
	if !t.placed {
		return false, nil
	}
	return t.File.SyncTo(length)
}

func (t *table) Sync() error     { return errors.Join(t.settle(), t.File.Sync()) }
func (t *table) SyncData() error { return errors.Join(t.settle(), t.File.SyncData()) }

func (t *table) Close() error {
	t.fs.sparesMu.Lock()
	if t.size > stepBytes {
		t.fs.usual[t.kind] = max(t.size, t.fs.usual[t.kind]*7/8)
	}
	t.fs.sparesMu.Unlock()
	return errors.Join(t.settle(), t.File.Close())
}
