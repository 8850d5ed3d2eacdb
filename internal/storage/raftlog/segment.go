package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/storage/logparity"
	"github.com/seamkv/seam/internal/storage/pagecache"
)

const (
	segmentSuffix = ".log"
	writeCategory = vfs.DiskWriteCategory("raft-log")
)

// segment is one file. It holds the stream from start to the next segment's
// start, after any shelves (shelves.go), and then zeros or frames from the file's earlier use.
type segment struct {
	number uint64
	file   vfs.File
	// start, size and grown change under Log.mu.
	start uint64
	size  int64
	grown bool
	// cold is set once a read has missed the kernel's cache. Later ones ask first, which is a second system call.
	cold atomic.Bool
	// parity changes under Log.flushMu.
	parity *logparity.File
}

// offset is where in the file a position lies.
func (s *segment) offset(position uint64) int64 { return s.base() + int64(position-s.start) }

// nearlyFull reports whether little of the file is left after a position.
func (s *segment) nearlyFull(position uint64) bool { return s.offset(position) >= s.size/4*3 }

func totalSize(segments []*segment) (size int64) {
	for _, s := range segments {
		size += s.size
	}
	return size
}

func (l *Log) segmentPath(number uint64) string {
	return l.fs.PathJoin(l.path, fmt.Sprintf("%016x%s", number, segmentSuffix))
}

// listSegments returns the numbers of the segment files, in order.
func (l *Log) listSegments() ([]uint64, error) {
	names, err := l.fs.List(l.path)
	var numbers []uint64
	for _, name := range names {
		if hex, ok := strings.CutSuffix(name, segmentSuffix); ok && len(hex) == 16 {
			if n, err := strconv.ParseUint(hex, 16, 64); err == nil {
				numbers = append(numbers, n)
			}
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (s *segment) write(b []byte, offset int64) error {
	if _, err := s.file.WriteAt(b, offset); err != nil {
		return err
	}
	return s.file.SyncData()
}

// read fills b. If it may wait, it is safe while the file is being closed.
func (s *segment) read(b []byte, offset int64, wait bool) error {
	if wait {
		if n, err := s.file.ReadAt(b, offset); n < len(b) {
			return err
		}
		return nil
	}
	if !s.cold.Load() && pagecache.ReadOrBegin(s.file, b, offset) {
		return nil
	}
	s.cold.Store(true)
	if cached, err := pagecache.Read(s.file, b, offset, false); err != nil || !cached {
		return cmp.Or(err, errWouldWait)
	}
	return nil
}

func (l *Log) remove(s *segment) error {
	return errors.Join(s.file.Close(), l.fs.Remove(l.segmentPath(s.number)))
}

// openDir opens a directory for syncing, after making sure that it exists and
// that a power cut cannot take it or the parents made for it away.
func openDir(fs vfs.FS, path string) (vfs.File, error) {
	parents := []string{fs.PathDir(path)}
	for p := parents[0]; p != fs.PathDir(p); p = fs.PathDir(p) {
		if _, err := fs.Stat(p); err == nil {
			break
		}
		parents = append(parents, fs.PathDir(p))
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	for _, p := range parents {
		if err := diskfile.SyncDir(fs, p); err != nil {
			return nil, err
		}
	}
	return fs.OpenDir(path)
}

// readSlots appends the encoded entries to buf, and verifies them. Entries that
// were written together are read together. After an error it returns those before it.
func (l *Log) readSlots(buf []byte, slots []slot, wait bool) ([]byte, error) {
	total := 0
	for _, s := range slots {
		total += int(s.size)
	}
	buf = slices.Grow(buf, total)
	for len(slots) > 0 {
		n, size := 0, uint64(0)
		for n < len(slots) && slots[n].position == slots[0].position+size {
			size += uint64(slots[n].size)
			n++
		}
		part := buf[len(buf) : len(buf)+int(size)]
		if err := l.readAt(part, slots[0].position, wait); err != nil {
			return buf, err
		}
		for _, s := range slots[:n] {
			if checksum(part[:s.size]) != s.checksum {
				return buf, corrupt("the entry at position %d has a wrong checksum", s.position)
			}
			part = part[s.size:]
		}
		buf, slots = buf[:len(buf)+int(size)], slots[n:]
	}
	return buf, nil
}

// readAt fills b from within one frame, which may still be in memory.
func (l *Log) readAt(b []byte, position uint64, wait bool) error {
	l.mu.Lock()
	for _, f := range [...]*frame{&l.queued, &l.flushing} {
		if len(f.bytes) > 0 && position >= f.position {
			copy(b, f.bytes[position-f.position:])
			l.mu.Unlock()
			return nil
		}
	}
	after := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start > position })
	if after == 0 { // only a fetch can come so late
		l.mu.Unlock()
		return corrupt("position %d has been freed", position)
	}
	s := l.segments[after-1]
	offset := s.offset(position)
	l.mu.Unlock()

	switch err := s.read(b, offset, wait); {
	case err == nil, errors.Is(err, errWouldWait):
		return err
	case errors.Is(err, io.EOF):
		return corrupt("segment %016x has been cut short", s.number)
	default:
		return fmt.Errorf("reading raft log: %w", err)
	}
}
