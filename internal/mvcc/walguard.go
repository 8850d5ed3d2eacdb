package mvcc

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// guardedFS keeps failures of the write-ahead log from Pebble, which would panic
// in whichever goroutine commits next. They fail the Engine instead, and nothing
// more is written to the log, so it stays a prefix of what was committed. No
// caller is misled: a commit checks the Engine after Pebble returns.
type guardedFS struct {
	vfs.FS
	e *Engine
}

func (fs guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs guardedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, category) })
}

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }

func (fs guardedFS) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if !strings.HasSuffix(name, ".log") {
		return open()
	}
	log := &guardedLog{e: fs.e}
	log.try(func() (err error) {
		log.File, err = open()
		return err
	})
	if fs.e.err() == nil {
		return log, nil
	}
	if log.File != nil {
		_ = log.File.Close()
	}
	// A new log on the disk would make the torn end of the last look like damage.
	var err error
	log.File, err = vfs.NewMem().Create("void", vfs.WriteCategoryUnspecified)
	return log, err
}

type guardedLog struct {
	vfs.File
	e *Engine
}

func (f *guardedLog) try(op func() error) {
	if f.e.err() == nil {
		if err := op(); err != nil {
			f.e.fail(err)
		}
	}
}

func (f *guardedLog) Write(p []byte) (int, error) {
	f.try(func() error {
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f *guardedLog) Sync() error {
	f.try(f.File.Sync)
	return nil
}

func (f *guardedLog) SyncTo(length int64) (fullSync bool, _ error) {
	f.try(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, nil
}

func (f *guardedLog) SyncData() error {
	f.try(f.File.SyncData)
	return nil
}
