package mvcc

// The Raft log's syncs wait behind whatever else goes to the disk, and replicas flush and compact at the same moments. So
// background writers call Options.Rest between their pieces, for as long as nothing is behind (journal/decisions/steady-disk.md).

const (
	// A flush may rest so many times, but not between pieces of under leastRested bytes.
	restsPerFlush, leastRested = 2048, 128 << 10
	// Level 0 is compacted from about ten sublevels, and compactions stop resting at this many.
	hurriedSublevels = 12
)

// pace is told of each item's size. The flush is to end when the next buffer is half full, or at once if anybody waits for it.
func (f *flushJob) pace(size int) {
	e := f.e
	if f.passed += size; f.passed < f.rested+max(e.opts.bufferBytes()/restsPerFlush, leastRested) {
		return
	}
	f.rested = f.passed
	if later := e.behind.held.Load() - int64(f.cursor.Size()); later < int64(f.passed)/2 && e.flusher.awaited.Load() == 0 {
		e.opts.Rest()
	}
}

// paceCompaction follows each piece of a table.
func (s *space) paceCompaction() {
	if s.e.lastSublevels.Load() < hurriedSublevels && !s.e.interrupted.Load() && !s.lacks(pressedBelow) {
		s.opts.Rest()
	}
}
