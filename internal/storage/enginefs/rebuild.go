package enginefs

// A store that serves reports a bad page, and is replaced. One that is salvaged may be the last, so it rebuilds the page.
// It does that in memory, since its disk may be full, and the file is open.

import (
	"bytes"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A patch is what one page of a file should hold. It is empty if parity cannot tell.
type patch struct {
	at   int64
	page []byte
}

// patches has one for each table in which a read has met damage.
type patches struct {
	mu     sync.Mutex
	byPath map[string]patch
}

// Rebuild has the reads of a table go round one bad page from now on, and report no damage for it.
func (f *Failure) Rebuild() { f.patches.Store(&patches{byPath: map[string]patch{}}) }

// OpenTable opens a table that heeds Rebuild.
func (f *Failure) OpenTable(disk vfs.FS, path string, key EngineID, bulk bool) (*Table, error) {
	t, err := OpenTable(disk, path, key, bulk)
	if err != nil {
		return f.openPatched(disk, path, key, err)
	}
	t.instead = func(damage error) (*Table, error) { return f.openPatched(disk, path, key, damage) }
	return t, nil
}

// openPatched returns the table that damage was met in with its patch, or else the damage.
func (f *Failure) openPatched(disk vfs.FS, path string, key EngineID, damage error) (*Table, error) {
	if f == nil || f.patches.Load() == nil || !pebble.IsCorruptionError(damage) {
		return nil, damage
	}
	p, err := f.patches.Load().of(disk, path, key)
	if err != nil {
		return nil, err
	} else if p.page == nil {
		return nil, damage
	}
	file, err := disk.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	t := &Table{File: patchedFile{file, p}, name: path}
	if err := t.readFooter(key, disk.PathBase(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return t, nil
}

func (all *patches) of(disk vfs.FS, path string, key EngineID) (patch, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p, known := all.byPath[path]
	if !known {
		content, lost, err := salvage(disk, path)
		if err != nil {
			return p, err
		} else if at, ok := rebuild(content, lost, disk.PathBase(path), key); ok {
			p = patch{at, bytes.Clone(content[at:min(at+pageBytes, int64(len(content)))])}
		}
		all.byPath[path] = p
	}
	return p, nil
}

// A patchedFile never asks the disk for the bad page.
type patchedFile struct {
	vfs.File
	patch
}

func (f patchedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < f.at {
		if n, err = f.File.ReadAt(p[:min(int64(len(p)), f.at-offset)], offset); err != nil || n == len(p) {
			return n, err
		}
	}
	if n += copy(p[n:], f.page[min(offset+int64(n)-f.at, int64(len(f.page))):]); n == len(p) {
		return n, nil
	}
	rest, err := f.File.ReadAt(p[n:], offset+int64(n))
	return n + rest, err
}
