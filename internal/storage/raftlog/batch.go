package raftlog

import (
	"bytes"
	"fmt"
)

// Batch is changes to any number of ranges, which survive a crash together or
// not at all. Each takes effect in memory at once.
//
// A range's changes must go through one Batch until that is written, and so
// must those of a range that takes a dropped one's ID. A Batch left unwritten
// keeps old segments from being freed.
type Batch struct {
	log     *Log
	records []byte
	ranges  []*Range
	buffers buffers
}

// NewBatch returns an empty Batch.
func (l *Log) NewBatch() *Batch { return &Batch{log: l} }

// Empty reports whether there is nothing to write.
func (b *Batch) Empty() bool { return len(b.ranges) == 0 }

// enlist notes that b is about to change r, whose lock is held.
func (b *Batch) enlist(r *Range) {
	if r.phase == dropped || r.batch != nil && r.batch != b {
		panic(fmt.Sprintf("raftlog: range %d is dropped, or has changes in another batch", r.id))
	}
	if r.batch == b {
		return
	}
	r.batch, r.batchFloor = b, b.log.end.Load()
	b.ranges = append(b.ranges, r)
	if r.phase == fresh {
		r.phase, r.floor = stored, r.batchFloor
		b.log.live.Add(r.stateCost())
		b.records = appendState(b.records, kindState, r.id, r.state)
	}
}

// SetCommit is SetMeta for a range whose Commit alone may have changed. It costs a few bytes.
func (b *Batch) SetCommit(r *Range, commit uint64) {
	if commit == r.meta.Commit && r.phase == stored {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	b.enlist(r)
	r.meta.Commit = commit
	b.records = appendUvarints(b.records, kindCommit, r.id, commit)
}

// SetMeta replaces the range's Meta. It writes nothing if nothing has changed.
func (b *Batch) SetMeta(r *Range, m Meta) {
	old := &r.meta
	if bytes.Equal(m.Start, old.Start) && m.Replica == old.Replica && m.Term == old.Term && m.Vote == old.Vote && m.Generation == old.Generation {
		b.SetCommit(r, m.Commit)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	b.enlist(r)
	b.log.live.Add(int64(len(m.Start) - len(old.Start)))
	m.Start = append([]byte(nil), m.Start...)
	r.meta = m
	b.records = appendState(b.records, kindState, r.id, r.state)
}

// Append adds entries of one term from an index on, which must be from FirstIndex to
// LastIndex+1. They replace any that the log has from there. It keeps copies of them
// in memory until they are released.
func (b *Batch) Append(r *Range, first, term uint64, entries ...[]byte) {
	if first < r.FirstIndex() || first > r.LastIndex()+1 {
		panic(fmt.Sprintf("raftlog: range %d appends entry %d to %d..%d", r.id, first, r.FirstIndex(), r.LastIndex()))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	b.enlist(r)
	r.cutAfter(first - 1)
	b.records = appendUvarints(b.records, kindAppend, r.id, first, term, uint64(len(entries)))
	var cost, size int64
	for _, e := range entries {
		at := len(b.records)
		b.records = appendEntry(b.records, e)
		s := newSlot(uint64(at), b.records[at:])
		r.push(term, s)
		r.keep(b.buffers.copyOf(e))
		cost, size = cost+s.cost(), size+int64(len(e))
	}
	r.unplaced += len(entries)
	b.log.live.Add(cost)
	b.log.demand.appended.Add(cost)
	b.log.unreleased.Add(size)
}

func newSlot(position uint64, encoded []byte) slot {
	return slot{position: position, size: uint32(len(encoded)), checksum: checksum(encoded)}
}

// Reset empties the range's log, which goes on after the given entry.
func (b *Batch) Reset(r *Range, index, term uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b.enlist(r)
	r.restart(entryID{index: index, term: term})
	b.records = appendState(b.records, kindReset, r.id, r.state)
}

// Drop forgets the range, which must not be changed again. Log.Range then
// returns a fresh one for its ID.
func (b *Batch) Drop(r *Range) {
	l := b.log
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.phase == dropped {
		return
	}
	if r.phase == stored {
		b.enlist(r)
		r.restart(entryID{})
		l.live.Add(-r.stateCost())
		b.records = appendUvarints(b.records, kindDrop, r.id)
	}
	r.phase = dropped
	l.rangesMu.Lock()
	defer l.rangesMu.Unlock()
	delete(l.ranges, r.id)
	if r.batch != nil {
		l.dropping[r] = struct{}{}
	}
}

// placed tells the range that its batch has been queued at a position.
func (r *Range) placed(position uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.batch = nil
	if r.phase == dropped {
		r.log.rangesMu.Lock()
		delete(r.log.dropping, r)
		r.log.rangesMu.Unlock()
		return
	}
	slots := r.slots.all()
	for i := len(slots) - r.unplaced; i < len(slots); i++ {
		slots[i].position += position
	}
	r.unplaced = 0
	r.evict(r.released)
	r.raiseFloor()
}
