package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/logparity"
)

// recovery is the state of reading the segment files in order.
type recovery struct {
	log    *Log
	replay *replay
	// chain is the latest run of segments with no frame missing between them.
	chain []*segment
	// end and sequence follow the last sound frame, which is kept in last.
	end, sequence uint64
	last          []byte
	tail          tail
	// shelves are those of that frame's segment, and copied is the highest sequence on any.
	shelves []*shelf
	copied  uint64
	// damaged is a segment, since that frame, in which a bad frame is followed
	// by a sound header.
	damaged *segment
	buf     []byte
}

func (l *Log) recover() error {
	numbers, err := l.listSegments()
	if err == nil && len(numbers) == 0 {
		if l.opts.Expected != nil && l.opts.Expected() { // files that were put back would lose to a new log
			return corrupt("it has no segments")
		}
		// The high bit is clear so that numbers never wrap around.
		numbers = []uint64{l.opts.Seed>>2 | 1<<62}
		err = l.create(numbers[0])
	}
	if err != nil {
		return err
	}
	rec, err := l.readSegments(numbers)
	if err != nil {
		return err
	}
	l.end.Store(rec.end)
	l.demand.seen = rec.end
	l.nextNumber = numbers[len(numbers)-1] + 1
	l.mark.tail, l.unmarked = rec.tail, rec.sequence > 0 && !rec.replay.marked
	if err := l.settle(rec); err != nil {
		return err
	}
	return l.openMark()
}

// Prove returns ErrCorrupt unless the log in dir is whole, and otherwise what Sequence and
// RecoveredStamp would. It writes nothing.
func Prove(fs vfs.FS, dir, markPath string, parity *logparity.Folder, counted func(store uint64) uint64) (sequence uint64, stamp Stamp, err error) {
	l := newLog(fs, dir, Options{MarkPath: markPath, Parity: parity, Counted: counted})
	l.proving = true
	numbers, err := l.listSegments()
	if err == nil {
		_, err = l.readSegments(numbers)
	}
	return l.Sequence(), l.recovered, errors.Join(err, l.closeSegments())
}

// readSegments fills the log's memory from its files, and leaves them open and unchanged.
func (l *Log) readSegments(numbers []uint64) (*recovery, error) {
	if err := l.readMark(); err != nil {
		return nil, err
	}
	rec := &recovery{log: l}
	for _, number := range numbers {
		file, err := l.fs.OpenReadWrite(l.segmentPath(number), writeCategory)
		if err != nil {
			return nil, err
		}
		s := &segment{number: number, file: file}
		l.segments = append(l.segments, s)
		if err := rec.read(s); err != nil {
			return nil, fmt.Errorf("segment %016x: %w", number, err)
		}
	}
	switch {
	case rec.damaged != nil:
		return nil, corrupt("segment %016x is damaged before its tail", rec.damaged.number)
	case len(rec.chain) == 0:
		return nil, corrupt("no segment has a sound frame")
	case rec.chain[0].start > rec.replay.start:
		return nil, corrupt("frames before segment %016x are damaged or missing", rec.chain[0].number)
	case rec.replay.marked && l.opts.MarkPath != "" && !l.mark.found:
		return nil, corrupt("nothing shows where it should end, as %s is damaged or missing", l.opts.MarkPath)
	case rec.sequence < l.mark.reached():
		return nil, corrupt("it ends at sync %d, though %s shows that it had reached %d", rec.sequence, l.opts.MarkPath, l.mark.reached())
	case rec.sequence+1 < rec.copied:
		return nil, corrupt("it ends at sync %d, though it has a copy from sync %d", rec.sequence, rec.copied)
	case rec.replay.announced && !rec.nextIsTorn():
		return nil, corrupt("it ends at sync %d, and the place for the next one's copy is damaged", rec.sequence)
	}
	l.sequence.Store(rec.sequence)
	return rec, rec.replay.install(l)
}

// nextIsTorn reports whether the copy of the frame after the last was never synced. A write that fails may spoil
// every sector that it touches, but leaves the machine running, and so the count of the syncs that ended.
func (rec *recovery) nextIsTorn() bool {
	counted := rec.log.opts.Counted
	return len(rec.shelves) > 0 && rec.shelves[(rec.sequence+1)%2].torn(rec.sequence+1) ||
		counted != nil && counted(rec.replay.stamp.Store) == rec.sequence
}

// create makes the first segment, with an empty frame. The file gets its name
// only when whole, so that a log without a sound frame is always a damaged one.
func (l *Log) create(number uint64) error {
	temporary := l.fs.PathJoin(l.path, "first.tmp")
	file, err := l.fs.OpenReadWrite(temporary, writeCategory)
	if err != nil {
		return err
	}
	s := segment{file: file, size: l.smallestSegment()}
	first := make([]byte, headerBytes)
	seal(first, number, 0, 0)
	if err = s.fill(); err == nil {
		err = s.write(first, 0)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return l.fs.Rename(temporary, l.segmentPath(number))
}

// read replays a segment's frames, up to the first that is not sound.
func (rec *recovery) read(s *segment) error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	s.size = info.Size()
	rec.buf = slices.Grow(rec.buf[:0], int(s.size))[:s.size]
	if _, err := io.ReadFull(s.file, rec.buf); err != nil {
		return err
	}
	front, content := rec.buf[:min(s.base(), s.size)], rec.buf[min(s.base(), s.size):]
	if h, ok := parseHeader(front, s.number); ok && h.version != shelvedVersion {
		return otherFormat(h)
	}
	shelves := s.readShelves(front)
	for _, h := range shelves {
		rec.copied = max(rec.copied, h.latest.sequence)
	}
	rest, last := content, []byte(nil)
	for {
		h, ok := parseHeader(rest, s.number)
		if ok && h.version != formatVersion {
			return otherFormat(h)
		}
		var records []byte
		if ok {
			records, ok = h.payload(rest)
		}
		if !ok {
			if mended, err := rec.log.mend(s, shelves, content, len(content)-len(rest)); err != nil {
				return err
			} else if mended {
				continue
			}
			break
		}
		if last == nil {
			rec.begin(s, h.position)
		}
		if h.position != rec.end {
			return corrupt("the frame at position %d claims to be at %d", rec.end, h.position)
		}
		if err := rec.replay.apply(records, h.position+headerBytes); err != nil {
			return err
		}
		n := headerBytes + len(records)
		last, rest = rest[:n], rest[n:]
		rec.end, rec.sequence = h.position+uint64(n), h.sequence
	}
	if last != nil {
		rec.last, rec.shelves = append(rec.last[:0], last...), shelves
		s.parity = rec.log.follow(s)
		frames := content[:len(content)-len(rest)]
		s.parity.Add(frames)
		rec.tail.add(s.number, frames)
	}
	if laterHeader(rest, s.number) != nil {
		rec.damaged = s
	}
	return nil
}

func otherFormat(h header) error {
	return fmt.Errorf("%w: it has version %d, and this Seam reads only %d and %d", ErrOtherFormat, h.version, formatVersion, shelvedVersion)
}

// begin notes a segment's first frame. A gap before it is no error yet: a crash
// may bring back any of the segments that had been freed.
func (rec *recovery) begin(s *segment, position uint64) {
	if len(rec.chain) == 0 || position != rec.end {
		rec.replay, rec.chain = newReplay(), nil
	}
	s.start, rec.end, rec.damaged = position, position, nil
	rec.chain = append(rec.chain, s)
}

// settle makes what was recovered durable, and renames or deletes the other files.
func (l *Log) settle(rec *recovery) error {
	others := slices.DeleteFunc(l.segments, func(s *segment) bool { return slices.Contains(rec.chain, s) })
	l.segments = rec.chain
	if err := l.inherit(others); err != nil {
		return err
	}
	// Only the last frame can have missed its sync. It is written again because
	// a sync that failed leaves pages in the cache that look clean. A torn frame
	// after it loses its header, or the next torn write could complete it.
	s := rec.chain[len(rec.chain)-1]
	if l.mark.sequence > 0 && rec.sequence == l.mark.sequence { // it is known to be synced, so is not put at risk
		rec.last = nil
	}
	end := s.offset(rec.end)
	blank := make([]byte, min(headerBytes, s.size-end)) // a full disk would not let the file grow
	if b := append(rec.last, blank...); len(b) > 0 {
		if err := s.write(b, end-int64(len(rec.last))); err != nil {
			return err
		}
	}
	if err := l.dir.Sync(); err != nil {
		return err
	}
	for _, s := range rec.chain {
		s.parity.Synced()
	}
	return l.opts.Parity.Prune()
}
