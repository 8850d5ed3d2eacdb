package pacedelete

import (
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/seamkv/seam/internal/base/trial"
)

var gate sync.Mutex

func (d doomed) cut(size int64) error {
	for trial.On("x") {
		time.Sleep(5 * time.Millisecond)
	}
	if trial.On("g") {
		gate.Lock()
		defer gate.Unlock()
	}
	began := time.Now()
	defer func() { trial.Note(trial.Freed, time.Since(began)) }()
	return d.Truncate(size)
}

func (fs *FS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, c)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	return &paced{File: f}, nil
}

type paced struct {
	vfs.File
	size, back int64
}

func (f *paced) SyncTo(n int64) (bool, error) {
	if n <= f.back {
		return false, nil
	}
	f.back = n
	return f.File.SyncTo(n)
}

func (f *paced) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.size += int64(n)
	piece := int64(128 << 10)
	if trial.On("s") {
		piece = 32 << 10
	}
	for g := trial.On("g"); (g || trial.On("e")) && f.back+piece <= f.size; f.back += piece {
		if g {
			gate.Lock()
			syscall.SyncFileRange(int(f.Fd()), f.back, piece, 6)
			gate.Unlock()
			if trial.On("p") {
				time.Sleep(500 * time.Microsecond)
			}
		} else {
			syscall.SyncFileRange(int(f.Fd()), 0, f.back+piece, 3)
		}
	}
	return n, err
}
