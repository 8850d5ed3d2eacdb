package raftlog

import "slices"

// moveBytes is how much compaction adds to one sync, which writers share.
const moveBytes = 128 << 10

// compact makes the oldest segments unnecessary, and returns them.
//
// Segments go strictly oldest first, so a record can never outlive a later one
// that cancels it, and Drop and Reset need no tombstones.
func (l *Log) compact() ([]*segment, error) {
	cut, due := l.chooseCut()
	if !due {
		return nil, nil
	}
	m := mover{log: l, cut: cut}
	ranges := l.allRanges()
	for _, r := range ranges {
		if err := m.evacuate(r); err != nil {
			return nil, err
		}
	}
	// Ranges that were made since have floors beyond the cut.
	for _, r := range ranges {
		r.mu.Lock()
		if r.phase == stored || r.batch != nil {
			cut = min(cut, r.floor)
		}
		r.mu.Unlock()
	}

	l.mu.Lock()
	n := 0
	for n+1 < len(l.segments) && l.segments[n+1].start <= cut {
		n++
	}
	l.enqueueLocked(appendUvarints(nil, kindStart, l.segments[n].start))
	l.mu.Unlock()
	// Whatever raised a floor was queued before this.
	if err := l.flushOnce(); err != nil {
		return nil, err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	freed := slices.Clone(l.segments[:n])
	l.segments = slices.Delete(l.segments, 0, n)
	return freed, nil
}

// chooseCut returns the position before which segments should be freed.
//
// The files may hold twice what is live. Most entries are then truncated before
// their segment's turn comes, and in the long run no more is copied than was
// written in the first place. Near Options.MaxBytes they hold less, and more is copied.
func (l *Log) chooseCut() (cut uint64, due bool) {
	reserve := l.reserve()
	l.mu.Lock()
	defer l.mu.Unlock()
	last := len(l.segments) - 1
	// A file that grew in a burst can be freed only once it is no longer the last.
	l.retire = len(l.spares) > 0 && l.segments[last].size > maxSpareFactor*reserve
	live := l.live.Load()
	// The last file, the spares and what is written until the next call need room too.
	limit := l.opts.MaxBytes - l.segments[last].size - maxSpareFactor*reserve - l.demand.peak
	excess := totalSize(l.segments[:last]) - min(2*live, max(limit-reserve, live+live/8)) - reserve
	// Leave time to top up the spares.
	excess = min(excess, 2*l.demand.peak+4*l.opts.SegmentBytes)
	n := 0
	for ; n < last && excess > 0; n++ {
		excess -= l.segments[n].size
	}
	return l.segments[n].start, n > 0 || l.retire
}

// mover copies what ranges need from before the cut to the end of the stream.
type mover struct {
	log *Log
	cut uint64
	// unsynced is how much it has queued since it last waited for a sync.
	unsynced int
	slots    []slot
	record   []byte
}

// evacuate raises r's floor to the cut, now or when its Batch is written. It
// holds r's lock only briefly, and never across I/O.
func (m *mover) evacuate(r *Range) error {
	r.mu.Lock()
	needed := r.phase == stored && r.floor < m.cut
	r.mu.Unlock()
	if !needed {
		return nil
	}
	for from := uint64(0); ; {
		first, ok := m.collect(r, from)
		if !ok {
			break
		}
		var err error
		if from, err = m.move(r, first); err != nil {
			return err
		}
	}

	r.mu.Lock()
	r.nextFloor = m.log.end.Load()
	if r.batch != nil {
		r.nextFloor = r.batchFloor
	}
	for _, s := range r.placedSlots() {
		r.nextFloor = min(r.nextFloor, s.position)
	}
	r.raiseFloor()
	cost := r.stateCost()
	r.mu.Unlock()
	return m.pace(int(cost))
}

func (r *Range) placedSlots() []slot { return r.slots.all()[:r.slots.len()-r.unplaced] }

// collect puts in m.slots the next run of consecutive entries of one term that
// lie before the cut, looking from the given index on.
func (m *mover) collect(r *Range, from uint64) (first entryID, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m.slots = m.slots[:0]
	slots, size := r.placedSlots(), 0
	for index := max(from, r.FirstIndex()); index-r.FirstIndex() < uint64(len(slots)) && size < moveBytes; index++ {
		s := slots[index-r.FirstIndex()]
		if ok && (s.position >= m.cut || r.term(index) != first.term) {
			break
		}
		if s.position < m.cut {
			if !ok {
				first, ok = entryID{index: index, term: r.term(index)}, true
			}
			m.slots = append(m.slots, s)
			size += int(s.size)
		}
	}
	return first, ok
}

// move copies the collected entries, and returns the index to go on from. It
// does nothing if the owner dropped any of them during the read.
//
// An entry that is still in the index is also live in the queued stream, so
// the copy is right whether or not the range has changes in a Batch.
func (m *mover) move(r *Range, first entryID) (next uint64, err error) {
	n := uint64(len(m.slots))
	m.record = appendUvarints(m.record[:0], kindMove, r.id, first.index, first.term, n)
	offset := uint64(len(m.record))
	if m.record, err = m.log.readSlots(m.record, m.slots, true); err != nil {
		return 0, err
	}

	r.mu.Lock()
	slots, i := r.placedSlots(), first.index-r.FirstIndex()
	if first.index < r.FirstIndex() || i+n > uint64(len(slots)) || !slices.Equal(slots[i:i+n], m.slots) {
		r.mu.Unlock()
		return first.index, nil
	}
	position := m.log.enqueue(m.record) + offset
	for j := i; j < i+n; j++ {
		slots[j].position = position
		position += uint64(slots[j].size)
	}
	r.mu.Unlock()
	return first.index + n, m.pace(len(m.record))
}

func (m *mover) pace(queued int) error {
	if m.unsynced += queued; m.unsynced < moveBytes {
		return nil
	}
	m.unsynced = 0
	return m.log.flushOnce()
}

// raiseFloor queues the state record that lets the floor rise, under r.mu.
// While a Batch has changes to r, memory is ahead of the stream, and recording
// it would break that Batch's atomicity; writing the Batch calls this again.
func (r *Range) raiseFloor() {
	if r.nextFloor > r.floor && r.batch == nil && r.phase == stored {
		var buf [rangeOverhead]byte
		r.log.enqueue(appendState(buf[:0], kindState, r.id, r.state))
		r.floor = r.nextFloor
	}
}
