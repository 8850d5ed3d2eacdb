package raftlog

import (
	"bytes"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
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

// SetMeta replaces the range's Meta. It costs a few bytes if only Commit has
// changed, and none if nothing has.
func (b *Batch) SetMeta(r *Range, m Meta) {
	old := &r.meta
	sameStart := bytes.Equal(m.Start, old.Start)
	onlyCommit := sameStart && m.Replica == old.Replica && m.Term == old.Term && m.Vote == old.Vote && m.Generation == old.Generation
	if onlyCommit && m.Commit == old.Commit && r.phase == stored {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	b.enlist(r)
	if onlyCommit {
		r.meta.Commit = m.Commit
		b.records = appendUvarints(b.records, kindCommit, r.id, m.Commit)
		return
	}
	b.log.live.Add(int64(len(m.Start) - len(old.Start)))
	m.Start = append([]byte(nil), m.Start...)
	r.meta = m
	b.records = appendState(b.records, kindState, r.id, r.state)
}

// Append adds consecutive entries, replacing any that the log has from their
// first index on. Those before FirstIndex are ignored. It keeps the entries,
// but not the slice, until they are released.
func (b *Batch) Append(r *Range, entries []*raftpb.Entry) {
	for len(entries) > 0 && entries[0].GetIndex() < r.FirstIndex() {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return
	}
	first := entries[0].GetIndex()
	if first > r.LastIndex()+1 {
		panic(fmt.Sprintf("raftlog: range %d appends entry %d after %d", r.id, first, r.LastIndex()))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	b.enlist(r)
	r.cutAfter(first - 1)
	for len(entries) > 0 {
		n := 1
		for n < len(entries) && entries[n].GetTerm() == entries[0].GetTerm() {
			n++
		}
		b.appendRun(r, entries[:n])
		entries = entries[n:]
	}
}

// appendRun adds entries of one term to the end of the log.
func (b *Batch) appendRun(r *Range, entries []*raftpb.Entry) {
	term := entries[0].GetTerm()
	b.records = appendUvarints(b.records, kindAppend, r.id, r.LastIndex()+1, term, uint64(len(entries)))
	var cost, size int64
	for _, e := range entries {
		at := len(b.records)
		b.records = appendEntry(b.records, e)
		s := newSlot(uint64(at), b.records[at:])
		r.push(term, s)
		r.cache.push(e)
		cost, size = cost+s.cost(), size+int64(len(e.Data))
	}
	r.unplaced += len(entries)
	b.log.live.Add(cost)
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
