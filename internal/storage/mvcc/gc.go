package mvcc

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// GCOptions must be the same for every step of a pass, except for MaxKeys.
type GCOptions struct {
	// Closed is the time at which live bytes are counted.
	Closed int64
	// GCThreshold is the earliest time that can still be read. Unnamed records at or
	// before it have expired.
	GCThreshold int64
	// RequestThreshold and DatedThreshold are the same for named and dated records.
	RequestThreshold, DatedThreshold int64
	// MaxKeys is the most stored entries that the step looks at; 0 is no limit.
	MaxKeys int
}

// Tally is what a whole pass left behind.
type Tally struct {
	LiveBytes int64
	// GarbageBytes is what a later pass could remove, named records aside, and
	// GarbageSince the earliest GC threshold at which it could remove any, or 0.
	GarbageBytes, GarbageSince int64
	// RequestsSince is the timestamp of the oldest named or dated record, and DatedSince
	// that of the oldest dated one, or 0.
	RequestsSince, DatedSince int64
	// These are the parts of StoredBytes that those records take.
	NamedBytes, DatedBytes int64
	// StoredBytes is all that an export would carry.
	StoredBytes int64
	// DeletedBytes is the last values of the keys that have none now, and
	// DeletedSince the earliest GC threshold at which a pass could remove one, or 0.
	DeletedBytes, DeletedSince int64
	// VacantAt is a GC threshold at which everything is garbage, or 0 if there is none.
	VacantAt int64
}

// Garbage is what one step of garbage collection found, for Engine.Collect.
type Garbage struct {
	changes buffer.Changes
	// exported is what the entries would take in an export.
	exported int64
	// inPlace is what the tables have for the value that the pass is on, and apart whether that may be in a value file.
	inPlace int
	apart   bool
	extent  removal
	// values is the size of all that may be.
	values    int64
	apartFrom int
	// deleted is set if it has the last value of a key.
	deleted bool
	// collected lets its memory be used again.
	collected bool
}

var garbages = sync.Pool{New: func() any { return new(Garbage) }}

// Len returns the number of entries to delete.
func (g *Garbage) Len() int { return len(g.changes.List) }

// weigh notes where the value is that an iterator is on, and returns its size.
func (g *Garbage) weigh(it *iterator) (size int) {
	size, g.inPlace, g.apart = it.sizes(g.apartFrom)
	return size
}

// discard takes a version that a newer one hides, or a deletion.
func (g *Garbage) discard(stored []byte, valueSize int) {
	g.remove(buffer.Discard, 0, stored, valueSize)
}

func (g *Garbage) remove(op buffer.Op, hash uint64, stored []byte, valueSize int) {
	var size [binary.MaxVarintLen64]byte
	inTables := len(stored) + min(valueSize, g.inPlace)
	g.changes.Add(op, hash, stored, binary.AppendUvarint(size[:0], uint64(inTables)))
	g.extent.bytes += int64(inTables)
	g.exported += entrySize(len(stored), valueSize)
	if g.apart && valueSize > nonceSize {
		g.values += int64(valueSize)
	}
}

// gcPass is the state of a pass.
type gcPass struct {
	next  []byte // the stored key to go on from
	done  bool
	tally Tally
	found *Garbage // by the last step
	// lastToGo is the latest GC threshold at which an entry that is left will be garbage.
	lastToGo int64
	deletes  tombstoneWalk

	// The rest is about the key that the pass has reached.
	owner, key []byte
	newer      int64 // the timestamp of the version before this one, or never
	// A deletion at or before the GC threshold hides the versions after it, so it is
	// held back until they have all been listed.
	held []byte
	// valued is set once one of its versions has had a value.
	valued bool
}

// FindGarbage takes the next step of a pass over the view, and returns the versions
// that no read at or after the GC threshold can see, and the expired records. The steps must
// be collected in order, but the pass may be dropped after any. What has been collected is valid only until the next step.
func (v *View) FindGarbage(opts GCOptions) (garbage *Garbage, done bool, err error) {
	v.using.Lock()
	defer v.using.Unlock()
	s := &v.gc
	if s.found == nil || !s.found.collected {
		s.found = garbages.Get().(*Garbage)
	}
	g := s.found
	g.changes.Reset(maxIdleBatch)
	if *g = (Garbage{changes: g.changes, apartFrom: v.e.opts.ApartFrom}); s.done {
		return g, true, nil
	}
	g.extent.lower, g.extent.upper, s.deletes.set = v.lower, v.upper, v.tombstones
	defer func() { s.tally.StoredBytes -= g.exported }()
	ok := v.resume(s.next)
	for n := 0; ok && (n < opts.MaxKeys || opts.MaxKeys == 0); n++ {
		if err := s.visit(v.it, &opts, g); err != nil {
			return nil, false, err
		}
		ok = v.it.Next()
	}
	if err := v.it.Error(); err != nil {
		return nil, false, err
	}
	if ok {
		s.next = append(s.next[:0], v.it.Key()...)
	} else {
		s.release(g)
		s.done = true
	}
	return g, s.done, nil
}

// Tally is complete once FindGarbage is done.
func (v *View) Tally() Tally {
	t := v.gc.tally
	if t.GarbageBytes == t.StoredBytes {
		t.VacantAt = max(v.gc.lastToGo, 1)
	}
	return t
}

func (s *gcPass) visit(it *iterator, opts *GCOptions, g *Garbage) error {
	stored, size := it.Key(), g.weigh(it)
	e, err := parseEntry(stored)
	if err != nil {
		return err
	}
	if !bytes.Equal(e.owner, s.owner) {
		s.release(g)
		s.owner = append(s.owner[:0], e.owner...)
		s.key = appendUserKey(s.key[:0], e.owner)
		s.newer, s.valued = never, false
	}
	s.tally.StoredBytes += entrySize(len(stored), size)
	switch {
	case e.kind == kindVersion:
		if end := s.visitVersion(stored, size, opts.GCThreshold, g); e.timestamp <= opts.Closed && opts.Closed < end {
			_, valueSize, err := it.outline()
			s.tally.LiveBytes += LiveSize(s.key, nil) + int64(valueSize)
			return err
		}
	case e.kind == kindAttempt && e.timestamp > opts.GCThreshold:
		s.leave(stored, size, e.timestamp)
	case e.kind == kindRequest && e.timestamp > opts.RequestThreshold:
		s.tally.RequestsSince = Earliest(s.tally.RequestsSince, e.timestamp)
		s.tally.NamedBytes += entrySize(len(stored), size)
	case e.kind == kindDated && e.timestamp > opts.DatedThreshold:
		s.tally.RequestsSince = Earliest(s.tally.RequestsSince, e.timestamp)
		s.tally.DatedSince = Earliest(s.tally.DatedSince, e.timestamp)
		s.tally.DatedBytes += entrySize(len(stored), size)
	default:
		g.remove(buffer.Delete, entryHash(stored), stored, size)
	}
	return nil
}

// visitVersion returns the time until which the version gives its key a value.
func (s *gcPass) visitVersion(stored []byte, size int, threshold int64, g *Garbage) (end int64) {
	ts, isDeletion := timestampOf(stored), size == nonceSize
	replaced, deleted := s.newer, s.deletes.firstAfter(s.key, ts)
	s.newer, end = ts, min(replaced, deleted)
	if isDeletion {
		end = ts
	} else if !s.valued {
		s.valued = true
		s.noteLastValue(size, end, threshold, g)
	}
	switch {
	case end == never:
	case end > threshold:
		s.leave(stored, size, end)
	case isDeletion && replaced > threshold:
		s.held = append(s.held, stored...)
	case deleted != never: // the tombstone that hides it is about to be dropped
		g.remove(buffer.Delete, pointread.Hash(s.key), stored, size)
	default:
		g.discard(stored, size)
	}
	return end
}

func (s *gcPass) noteLastValue(size int, end, threshold int64, g *Garbage) {
	switch {
	case end <= threshold:
		g.deleted = true
	case end != never:
		s.tally.DeletedBytes += int64(len(s.key) + size - nonceSize)
		s.tally.DeletedSince = Earliest(s.tally.DeletedSince, end)
	}
}

// leave counts an entry that a later GC threshold will make garbage.
func (s *gcPass) leave(stored []byte, size int, threshold int64) {
	s.lastToGo = max(s.lastToGo, threshold)
	s.tally.GarbageBytes += entrySize(len(stored), size)
	s.tally.GarbageSince = Earliest(s.tally.GarbageSince, threshold)
}

func (s *gcPass) release(g *Garbage) {
	if len(s.held) > 0 {
		g.discard(s.held, nonceSize)
		s.held = s.held[:0]
	}
}

// Earliest returns the earlier of two timestamps, either of which may be 0 for none.
func Earliest(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// Collect deletes what a step of garbage collection found. Writes may have gone on since
// the view was pinned, but no Install: the sender may have kept older versions
// under a deletion that this pass takes to be the last of its key.
//
// The track is the one that has written the span, if any has. The deletions must not outlive the record that allows them.
func (e *Engine) Collect(g *Garbage, t *Track) error {
	if g.collected = true; g.Len() == 0 {
		return nil
	}
	var sections []section
	if t != nil {
		sections = []section{{track: t, end: g.Len()}}
	}
	e.gathering.noteDeleted(g.values, g.deleted)
	err := e.addToBuffer(&g.changes, sections)
	var key []byte
	for i := range g.changes.List {
		c := &g.changes.List[i]
		if stored := g.changes.Key(c); c.Op == buffer.Delete && stored[kindOffset(stored)] == kindVersion {
			key = appendUserKey(key[:0], stored[:kindOffset(stored)])
			e.cache.Forget(c.Hash, key)
		}
	}
	if g.deleted {
		e.space.deleted.add(g.extent)
	} else {
		e.space.removed.add(g.extent)
	}
	return err
}
