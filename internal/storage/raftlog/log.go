// Package raftlog stores all of a store's Raft logs in one stream of records,
// so that one fdatasync serves every range.
//
// The stream is cut into frames, one for each sync (frame.go), which fill
// segment files (segment.go). A position is a byte offset in the stream, and
// says nothing of files. Each Range indexes its entries by position in memory
// (range.go); Open rebuilds the indexes by replaying the stream (recover.go).
//
// Writers only copy bytes to a queue (flush.go). Everything slow happens in
// Maintain: it copies what is still live out of the oldest segments
// (compact.go), and keeps spare files whose blocks are already written, because
// syncing those needs no update of the file system's journal (spare.go).
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/logparity"
)

var (
	// ErrCorrupt means that something which was once synced is damaged or missing.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrOtherFormat means that an earlier or a later version of Seam wrote the log.
	ErrOtherFormat = errors.New("raft log is in another format")
)

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// Options configure a Log. The zero value is usable.
type Options struct {
	// SegmentBytes is the size of a busy log's files; a quiet log uses smaller
	// ones. The default is 16 MiB.
	SegmentBytes int64
	// MaxBytes is what the files may take, provided that no more than half of it is live. The rest
	// is for spares, and for what is truncated but shares a file with what is not. 0 is no limit.
	MaxBytes int64
	// KeepFree is the disk space that spare files leave alone.
	KeepFree int64
	// Seed should be random. It picks a new log's first segment number, which
	// keeps users from storing a value that looks like one of its frames.
	Seed uint64
	// Expected, if it is set, reports whether a folder with no log has lost one.
	Expected func() bool
	// Synced runs after each sync, before that sync's callbacks.
	Synced func(seq uint64)
	// CalledBack runs after the callbacks of each flush that had any.
	CalledBack func()
	// Stamp is called as each frame is closed, after all its records were written. It
	// must be quick, and not use the log.
	Stamp func() Stamp
	// Alone is called like Stamp, and reports whether this log may be the only one that an
	// acknowledgement waits for. The frame then has its last page to itself.
	Alone func() bool
	// MarkPath, if it is set, is the file in which each frame is marked as durable (mark.go).
	MarkPath string
	// Counted, if it is set, returns the last sequence that Synced was given for a store since the machine started, or 0.
	Counted func(store uint64) uint64
	Logger  *slog.Logger
	// Parity, if it is set, follows the segments, and makes up for one bad page in each (mend.go).
	// Mended is told of each such page, which is written anew, and whether the next frame would have been
	// written to it too. Open needs both or neither.
	Parity *logparity.Folder
	Mended func(damage error, atEnd bool)
	// Uncached lets a simulation say, in place of the kernel, that a read would wait for the disk.
	Uncached func() bool
}

// Stamp says what the records before it rely on. The log only stores it.
type Stamp struct {
	// Store is whose log it is, and Step how far that store's engine was durable.
	Store, Step uint64
}

// Log is all of a store's Raft logs. It is safe for concurrent use.
//
// Locks are taken in the order maintainMu, flushMu, Range.mu, mu. Neither mu
// nor rangesMu is ever held across I/O.
type Log struct {
	fs   vfs.FS
	path string
	dir  vfs.File
	opts Options

	sequence  atomic.Uint64
	recovered Stamp
	unmarked  bool
	// proving is set if nothing may be written.
	proving bool
	// end is the position after the last queued byte. It changes under mu.
	end atomic.Uint64
	// live is roughly how many bytes it would take to write all ranges afresh.
	live       atomic.Int64
	unreleased atomic.Int64

	rangesMu sync.Mutex
	ranges   map[uint64]*Range
	// dropping ranges have a Drop that is not yet queued, and still need their records.
	dropping map[*Range]struct{}

	mu sync.Mutex
	// queued is the next frame, and flushing the one being written.
	queued, flushing frame
	// scheduled is true from when Write asks for a Flush until that Flush ends.
	scheduled bool
	// segments are in use, oldest first. Frames go to the last.
	segments []*segment
	spares   []*segment
	// retire asks for the next frame to go to a spare.
	retire bool

	flushMu sync.Mutex
	failure error
	mark    mark

	maintainMu sync.Mutex
	nextNumber uint64
	demand     demand
}

func newLog(fs vfs.FS, dir string, opts Options) *Log {
	opts.SegmentBytes = cmp.Or(opts.SegmentBytes, 16<<20)
	opts.MaxBytes = cmp.Or(opts.MaxBytes, math.MaxInt64)
	opts.Logger = cmp.Or(opts.Logger, slog.New(slog.DiscardHandler))
	return &Log{
		fs: fs, path: dir, opts: opts,
		ranges:   map[uint64]*Range{},
		dropping: map[*Range]struct{}{},
	}
}

// Open recovers the log in dir, or creates one. Everything that it recovers is
// durable when it returns.
func Open(fs vfs.FS, dir string, opts Options) (*Log, error) {
	l := newLog(fs, dir, opts)
	var err error
	if l.dir, err = openDir(fs, dir); err != nil {
		return nil, fmt.Errorf("opening raft log: %w", err)
	}
	if err := l.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("opening raft log in %s: %w", dir, err), l.Close())
	}
	return l, nil
}

// Close closes the files, and abandons whatever has not been flushed. Nothing
// else may be using the log.
func (l *Log) Close() error {
	err := errors.Join(l.dir.Close(), l.closeSegments())
	if l.mark.file != nil {
		err = errors.Join(err, l.mark.file.Close())
	}
	return err
}

func (l *Log) closeSegments() (err error) {
	for _, s := range slices.Concat(l.segments, l.spares) {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// Sequence counts the syncs over the log's whole life.
func (l *Log) Sequence() uint64 { return l.sequence.Load() }

// RecoveredStamp is that of the last frame that Open found.
func (l *Log) RecoveredStamp() Stamp { return l.recovered }

// Unmarked reports whether the last frame that Open found is from a release that did not mark them all.
func (l *Log) Unmarked() bool { return l.unmarked }

// Bytes is the size of the log's files, spares included.
func (l *Log) Bytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return totalSize(l.segments) + totalSize(l.spares)
}

// LiveBytes is roughly the size of what has not been truncated. It follows
// Truncate at once, while Bytes settles at about twice as much.
func (l *Log) LiveBytes() int64 { return l.live.Load() }

// Range returns a range's log. If there is none it makes an empty one, which
// is not stored until a Batch changes it.
func (l *Log) Range(id uint64) *Range {
	l.rangesMu.Lock()
	defer l.rangesMu.Unlock()
	r := l.ranges[id]
	if r == nil {
		r = newRange(l, id)
		l.ranges[id] = r
	}
	return r
}

// Ranges returns the ranges that a Batch has changed and none has dropped, by ID.
func (l *Log) Ranges() []*Range {
	return slices.DeleteFunc(l.allRanges(), func(r *Range) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.phase != stored
	})
}

// allRanges returns every range that may need records, by ID.
func (l *Log) allRanges() []*Range {
	l.rangesMu.Lock()
	all := make([]*Range, 0, len(l.ranges)+len(l.dropping))
	for _, r := range l.ranges {
		all = append(all, r)
	}
	for r := range l.dropping {
		all = append(all, r)
	}
	l.rangesMu.Unlock()
	slices.SortFunc(all, func(a, b *Range) int { return cmp.Compare(a.id, b.id) })
	return all
}

// Maintain frees old segments and prepares spare ones. Call it about once a
// second, away from the writers. It syncs the queue itself when it must, so
// callbacks may run on its goroutine; it never waits for a Flush to be started.
func (l *Log) Maintain() error {
	l.maintainMu.Lock()
	defer l.maintainMu.Unlock()
	l.demand.observe(l.end.Load())
	l.noteNeed()
	freed, err := l.compact()
	if err != nil {
		return fmt.Errorf("compacting raft log: %w", err)
	}
	if err := l.provide(freed); err != nil {
		return fmt.Errorf("preparing raft log segments: %w", err)
	}
	return nil
}

// Unreleased is the size of the entries appended since Open that are not yet released.
func (l *Log) Unreleased() int64 { return l.unreleased.Load() }
