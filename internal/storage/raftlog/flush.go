package raftlog

import (
	"fmt"
	"slices"
)

const (
	pageBytes = 4096
	// maxIdleBuffer is the largest buffer that is kept for reuse.
	maxIdleBuffer = 2 << 20
)

// frame is a frame in memory, and those who wait for it. Its bytes are empty
// until it has a record, and then begin with room for the header.
type frame struct {
	position  uint64
	bytes     []byte
	callbacks []func()
}

func (f *frame) empty() bool { return len(f.bytes) == 0 && len(f.callbacks) == 0 }

func reuse(b []byte) []byte {
	if cap(b) > maxIdleBuffer {
		return nil
	}
	return b[:0]
}

// Write queues b and empties it for reuse. done, unless nil, runs once b and
// all earlier writes are durable, in the order of the writes; it may call Write.
// If start is true no Flush is under way, and the caller must arrange for one.
func (l *Log) Write(b *Batch, done func()) (start bool) {
	if b.Empty() && done == nil {
		return false
	}
	var position uint64
	l.mu.Lock()
	if !b.Empty() {
		position = l.enqueueLocked(b.records)
	}
	if done != nil {
		l.queued.callbacks = append(l.queued.callbacks, done)
	}
	start, l.scheduled = !l.scheduled, true
	l.mu.Unlock()

	for _, r := range b.ranges {
		r.placed(position)
	}
	clear(b.ranges)
	b.ranges, b.records = b.ranges[:0], reuse(b.records)
	return start
}

// enqueue adds records to the next frame and returns their position.
func (l *Log) enqueue(records []byte) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.enqueueLocked(records)
}

func (l *Log) enqueueLocked(records []byte) uint64 {
	q := &l.queued
	if len(q.bytes) == 0 {
		q.position = l.end.Load()
		q.bytes = append(q.bytes, make([]byte, headerBytes)...)
	}
	position := q.position + uint64(len(q.bytes))
	q.bytes = append(q.bytes, records...)
	l.end.Store(position + uint64(len(records)))
	return position
}

// Flush writes, syncs and runs callbacks until the queue is empty. A failure is
// final: the kernel may have dropped the data, so nothing is tried again and no
// callback ever runs again.
func (l *Log) Flush() error {
	for {
		if err := l.flushOnce(); err != nil {
			return err
		}
		l.mu.Lock()
		idle := l.queued.empty()
		l.scheduled = !idle
		l.mu.Unlock()
		if idle {
			return nil
		}
	}
}

// flushOnce makes everything queued so far durable.
func (l *Log) flushOnce() error {
	l.flushMu.Lock()
	defer l.flushMu.Unlock()
	if l.failure != nil {
		return l.failure
	}
	l.mu.Lock()
	if len(l.queued.bytes) > 0 && l.opts.Stamp != nil {
		stamp, buf := l.opts.Stamp(), [32]byte{}
		l.enqueueLocked(appendUvarints(buf[:0], kindStamp, stamp.Store, stamp.Step))
	}
	var s *segment
	if len(l.queued.bytes) > 0 {
		s = l.closeFrameLocked()
	}
	l.queued, l.flushing = l.flushing, l.queued
	f := l.flushing
	unpadded := f.bytes
	l.mu.Unlock()

	if s != nil {
		sequence := l.sequence.Load() + 1
		seal(f.bytes, s.number, f.position, sequence)
		l.mark.tail.add(s.number, unpadded)
		offset := s.offset(f.position)
		f.bytes = padToPage(f.bytes, offset)
		err := s.write(f.bytes, offset)
		if err == nil {
			err = l.writeMark(sequence)
		}
		if err != nil {
			l.failure = fmt.Errorf("writing raft log: %w", err)
			return l.failure
		}
		l.sequence.Store(sequence)
		if l.opts.Synced != nil {
			l.opts.Synced(sequence)
		}
	}
	for _, done := range f.callbacks {
		done()
	}
	if len(f.callbacks) > 0 && l.opts.CalledBack != nil {
		l.opts.CalledBack()
	}
	if s != nil { // after the callbacks, so that nobody waits for it
		l.cover(s, unpadded, int64(f.position-s.start))
	}
	clear(f.callbacks)
	l.mu.Lock()
	l.flushing = frame{bytes: reuse(f.bytes), callbacks: f.callbacks[:0]}
	l.mu.Unlock()
	return nil
}

// closeFrameLocked ends the queued frame, and returns its segment.
func (l *Log) closeFrameLocked() *segment {
	if l.mark.file != nil {
		l.enqueueLocked(markedFiller)
	}
	s := l.segmentFor(l.queued)
	if l.opts.Alone != nil && l.opts.Alone() {
		l.fillPageLocked(s)
	}
	return s
}

// padToPage extends b with zeros to the end of its last page. Writing only a
// part of a page that is not cached would make the kernel read it first.
func padToPage(b []byte, offset int64) []byte {
	return append(b, make([]byte, pageEnd(offset+int64(len(b)))-offset-int64(len(b)))...)
}

func pageEnd(offset int64) int64 { return (offset + pageBytes - 1) / pageBytes * pageBytes }

// segmentFor picks the segment for the next frame, under mu. When there is no
// spare, or much of the current file would go to waste, that file grows
// instead: a slower sync, but far quicker than creating a file.
func (l *Log) segmentFor(f frame) *segment {
	s := l.segments[len(l.segments)-1]
	used, n := s.offset(f.position), int64(len(f.bytes))
	full := used+n > s.size && s.nearlyFull(f.position)
	if len(l.spares) > 0 && (full || l.retire) {
		s, used = l.spares[0], 0
		s.start, s.grown = f.position, false
		l.segments = append(l.segments, s)
		l.spares = slices.Delete(l.spares, 0, 1)
		l.retire = false
	}
	if end := pageEnd(used + n); end > s.size {
		s.size, s.grown = end, true
	}
	return s
}
