package mvcc

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS leaves the folder of a failed Engine as a crash would have.
//
// Pebble does not survive an error from a log, a manifest or a sync of its folder:
// it panics, or goes on to delete tables that the manifest may name. So it is told
// of none. The Engine fails instead, and from then on nothing that recovery reads
// is written, renamed or removed. No caller is misled, since a commit checks the
// Engine after Pebble returns.
type failStopFS struct {
	vfs.FS
	e *Engine

	mu sync.Mutex
	// unlisted holds the tables created since the last write to a manifest. They
	// may always be removed, and on a full disk the next start needs their room.
	unlisted map[string]bool
}

func newFailStopFS(e *Engine) *failStopFS {
	return &failStopFS{FS: tableFS{roomFS{e.fs, e.dir, e.opts.KeepFree}}, e: e, unlisted: map[string]bool{}}
}

// try runs op unless the Engine has failed, and fails it if op does.
func (e *Engine) try(op func() error) {
	if e.err() == nil {
		if err := op(); err != nil {
			e.fail(err)
		}
	}
}

// standIn returns a file that is on no disk.
func standIn() (vfs.File, error) {
	return vfs.NewMem().Create("stand-in", vfs.WriteCategoryUnspecified)
}

func (fs *failStopFS) Unwrap() vfs.FS { return fs.FS }

func (fs *failStopFS) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	if isTable(name) {
		if f, err = fs.FS.Create(name, category); err == nil {
			fs.mu.Lock()
			fs.unlisted[name] = true
			fs.mu.Unlock()
		}
		return f, err
	}
	if base := fs.PathBase(name); !strings.HasPrefix(base, "MANIFEST-") && !strings.HasPrefix(base, "marker.") {
		return fs.FS.Create(name, category)
	}
	fs.e.try(func() error {
		f, err = fs.FS.Create(name, category)
		return err
	})
	if f == nil || err != nil {
		return standIn()
	}
	return vitalFile{f, fs}, nil
}

func (fs *failStopFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return vitalFile{dir, fs}, nil
}

func (fs *failStopFS) Rename(from, to string) error {
	if fs.e.err() != nil {
		return nil
	}
	return fs.FS.Rename(from, to)
}

func (fs *failStopFS) Remove(name string) error {
	fs.mu.Lock()
	unlisted := fs.unlisted[name]
	delete(fs.unlisted, name)
	fs.mu.Unlock()
	if fs.e.err() != nil && !unlisted {
		return nil
	}
	return fs.FS.Remove(name)
}

// vitalFile is a folder, a manifest, or a marker that names one.
type vitalFile struct {
	vfs.File
	fs *failStopFS
}

func (f vitalFile) Write(p []byte) (int, error) {
	f.fs.e.try(func() error {
		f.fs.mu.Lock()
		clear(f.fs.unlisted)
		f.fs.mu.Unlock()
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f vitalFile) Sync() error {
	f.fs.e.try(f.File.Sync)
	return nil
}
