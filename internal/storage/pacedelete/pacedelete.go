// Package pacedelete deletes large files a little at a time.
//
// A file system that is mounted with "discard", as many in clouds are, tells the
// disk of all the blocks that a deletion frees, and every sync waits behind that.
// A node deletes as much as it writes, so this was most of its write p99.
package pacedelete

import (
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// stepBytes are freed at a time, with a rest between.
	stepBytes = 1 << 20
	rest      = 2 * time.Millisecond
	// closeTimeout is how long the file's last reader is given to close it.
	closeTimeout = 3 * time.Second
	// maxBacklog is the most space that may be waiting. Beyond it, or with the
	// disk as full as that, files go at once.
	maxBacklog = 1 << 30
)

// FS is the operating system's file system. A file that it removes loses its name
// at once, so only its space is returned late.
type FS struct {
	vfs.FS

	mu      sync.Mutex
	queue   []doomed
	backlog int64
}

type doomed struct {
	*os.File
	size  int64
	since time.Time
}

// New needs no closing.
func New() *FS { return &FS{FS: vfs.Default} }

// Unwrap is for Pebble.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

// Remove keeps a large file open, which keeps its blocks.
func (fs *FS) Remove(name string) error {
	info, err := os.Lstat(name)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= stepBytes || !onlyName(info) {
		return fs.FS.Remove(name)
	}
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return fs.FS.Remove(name)
	}
	if err = fs.FS.Remove(name); err != nil || !fs.hasRoom(name) || !fs.enqueue(doomed{file, info.Size(), time.Now()}) {
		file.Close()
	}
	return err
}

func (fs *FS) hasRoom(name string) bool {
	usage, err := fs.GetDiskUsage(fs.PathDir(name))
	return err == nil && usage.AvailBytes > 2*maxBacklog
}

func (fs *FS) enqueue(d doomed) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.backlog+d.size > maxBacklog {
		return false
	}
	if fs.backlog == 0 {
		go fs.work()
	}
	fs.queue, fs.backlog = append(fs.queue, d), fs.backlog+d.size
	return true
}

func (fs *FS) work() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for len(fs.queue) > 0 {
		d := fs.queue[0]
		fs.queue = fs.queue[1:]
		fs.mu.Unlock()
		fs.shrink(d)
		d.Close()
		fs.mu.Lock()
		fs.backlog -= d.size
	}
}

// shrink leaves alone a file that anyone could still read. Each step is synced, or
// the file system would gather them up again. It stops once the room is needed, so that all the rest goes at once.
func (fs *FS) shrink(d doomed) {
	for !alone(d.File) {
		if time.Since(d.since) > closeTimeout || !fs.hasRoom(d.Name()) {
			return
		}
		time.Sleep(closeTimeout / 100)
	}
	for size := d.size - stepBytes; size > 0 && fs.hasRoom(d.Name()) && d.Truncate(size) == nil && d.Sync() == nil; size -= stepBytes {
		time.Sleep(rest)
	}
}
