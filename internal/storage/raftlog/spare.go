package raftlog

import (
	"errors"
	"math"
	"syscall"
)

const (
	// quietSegmentBytes is the size of a quiet log's files.
	quietSegmentBytes = 1 << 20
	// maxSpareFactor is how far the spares may exceed the reserve, so that an
	// uneven load does not make and delete files by turns.
	maxSpareFactor = 3
	// reservesInMax keeps the spares to a small part of Options.MaxBytes.
	reservesInMax = 16
	// fillBytes is how much of a new file is written for each sync. More would
	// queue up in the device, ahead of the writers' syncs.
	fillBytes = 256 << 10
	// The reserve is at most maxReserved segments, and one Maintain fills at most
	// maxFilled. Demand is measured from one Maintain to the next, so without these a
	// slow one would ask for more spares, and filling them would make it slower still.
	maxReserved, maxFilled = 16, 2
)

// demand tracks how much is written from one Maintain to the next.
type demand struct {
	seen uint64
	// peak follows a rise at once, and a fall slowly.
	peak int64
	// needed follows the size of the segments in use likewise, up to half of Options.MaxBytes, and is 0 while the log is quiet.
	needed int64
	allowance
}

func (d *demand) observe(end uint64) {
	d.peak = max(int64(end-d.seen), d.peak-d.peak/8)
	d.seen = end
}

// neededFades is how many calls of Maintain it takes for demand.needed to fall by about two thirds.
const neededFades = 256

// noteNeed comes before segments are freed. A busy log is truncated in bursts, whenever the engine
// has flushed. It keeps the files that a burst frees, or it would only have to fill new ones.
func (l *Log) noteNeed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	d := &l.demand
	if d.needed = max(min(totalSize(l.segments), l.opts.MaxBytes/2), d.needed-d.needed/neededFades); d.peak < l.opts.SegmentBytes/4 {
		d.needed = 0
	}
}

// reserve is how many bytes of spares should be ready.
func (l *Log) reserve() int64 {
	return max(min(2*l.demand.peak, maxReserved*l.opts.SegmentBytes, l.opts.MaxBytes/reservesInMax), l.smallestSegment())
}

func (l *Log) smallestSegment() int64 {
	return pageEnd(min(quietSegmentBytes, l.opts.SegmentBytes))
}

// roomForSpares keeps spares from taking the last blocks of a disk, which would fail
// whichever file grew next. But the last file can be freed only once a spare has followed it,
// so one is allowed if that file is about to grow, which would take the same room for good.
func (l *Log) roomForSpares() int64 {
	if l.opts.KeepFree == 0 {
		return math.MaxInt64
	}
	usage, err := l.fs.GetDiskUsage(l.path)
	if err != nil {
		return math.MaxInt64
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	free, last := int64(usage.AvailBytes)+totalSize(l.spares), l.segments[len(l.segments)-1]
	room := max(free-l.opts.KeepFree, 0) / maxSpareFactor
	if last.nearlyFull(l.end.Load()) && free >= 2*l.smallestSegment() {
		return max(room, l.smallestSegment())
	}
	return room
}

// provide brings the spares to the size that the load calls for, reusing freed
// segments where it can, and deletes the rest of them.
func (l *Log) provide(freed []*segment) error {
	if room := l.room(); room > l.part(leastAllowed) {
		l.allow(room)
	}
	reserve, size, have, err := l.reuse(freed)
	for enough := min(reserve, have+maxFilled*l.opts.SegmentBytes); err == nil && have < enough; have += size {
		err = l.addSpare(size)
	}
	if errors.Is(err, syscall.ENOSPC) {
		// The log works without spares, and compaction may yet make room.
		l.opts.Logger.Warn("no disk space for a spare raft log segment", "error", err)
		return nil
	}
	return err
}

// inherit keeps the spares of the last run, and with them its demand. A store that has been away is about to write more than ever.
func (l *Log) inherit(found []*segment) error {
	l.demand.peak = min(totalSize(found), maxReserved*l.opts.SegmentBytes) / 2
	l.demand.needed = min(totalSize(l.segments)+totalSize(found), l.opts.MaxBytes/2)
	_, _, _, err := l.reuse(found)
	return err
}

// reuse makes spares of the freed segments that are wanted, and deletes what is not. It returns
// how many bytes of spares there should be, the size for a new one, and how many there are.
func (l *Log) reuse(freed []*segment) (reserve, size, have int64, err error) {
	room := l.roomForSpares()
	reserve = min(l.reserve(), room)
	size = max(pageEnd(min(reserve/4, l.opts.SegmentBytes)), l.smallestSegment())

	l.mu.Lock()
	var surplus, recycled []*segment
	have, used := totalSize(l.spares), totalSize(l.segments)
	most := max(reserve, min(maxSpareFactor*reserve+max(min(l.demand.needed-used, room-maxSpareFactor*reserve), 0), l.opts.MaxBytes-used))
	for have > most {
		s := l.spares[len(l.spares)-1]
		l.spares, surplus = l.spares[:len(l.spares)-1], append(surplus, s)
		have -= s.size
	}
	l.mu.Unlock()
	for _, s := range freed {
		if s.size >= size/4 && have+s.size <= most {
			recycled, have = append(recycled, s), have+s.size
		} else {
			surplus = append(surplus, s)
		}
	}

	err = l.recycle(recycled)
	for _, s := range surplus {
		err = errors.Join(err, l.remove(s))
	}
	return reserve, size, have, err
}

// recycle renames freed segments to new numbers, which makes their frames stale.
func (l *Log) recycle(segments []*segment) (err error) {
	if len(segments) == 0 {
		return nil
	}
	for _, s := range segments {
		old := s.number
		s.number = l.takeNumber()
		s.cold.Store(false)
		err = errors.Join(err, l.fs.Rename(l.segmentPath(old), l.segmentPath(s.number)))
	}
	return l.offer(err, segments...)
}

func (l *Log) addSpare(size int64) error {
	s := &segment{number: l.takeNumber(), size: size}
	var err error
	if s.file, err = l.fs.OpenReadWrite(l.segmentPath(s.number), writeCategory); err != nil {
		return err
	}
	if err := s.fill(); err != nil {
		return errors.Join(err, l.remove(s))
	}
	return l.offer(nil, s)
}

// fill writes a new file's blocks. Merely allocating them would leave the file
// system to record, at each sync, that some now hold data.
func (s *segment) fill() error {
	zeros := make([]byte, min(fillBytes, s.size))
	for left := s.size; left > 0; left -= fillBytes {
		clear(zeros) // Write may change its argument.
		if _, err := s.file.Write(zeros[:min(fillBytes, left)]); err != nil {
			return err
		}
		if err := s.file.SyncData(); err != nil {
			return err
		}
	}
	return nil
}

// offer makes segments spares once their names are durable. If preparing them
// failed, it closes them instead, and the next Open deletes them.
func (l *Log) offer(err error, segments ...*segment) error {
	if err == nil {
		err = l.dir.Sync()
	}
	if err != nil {
		for _, s := range segments {
			err = errors.Join(err, s.file.Close())
		}
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spares = append(l.spares, segments...)
	return nil
}
