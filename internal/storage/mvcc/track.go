package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/seamkv/seam/internal/storage/buffer"
)

// Progress begins the keys of the metadata that tracks keep.
const Progress = 'p'

// Fleeting begins the keys of metadata that changes with a track's data, and is soon deleted.
// If it is deleted from the buffer that it was set in, it never reaches a table.
const Fleeting = 'h'

// A Track is a series of changes that its owner can make again from a log of its own, and
// a record of how far the series has got. A range's applied entries are one.
//
// So the engine need not log them. They become durable with their buffer, and a crash before that
// takes the track back to an earlier record, with exactly the changes that came before it (R17).
//
// That goes only for plain changes: those to data and to fleeting metadata. Any other change that comes
// with a track's record, or replaces it, ends the deferral of all that the track has so far. Changes that are
// not deferred become durable in order, by the next SyncUndeferred. Two tracks may touch the same key only
// with such a change to both between them.
type Track struct {
	// The engine's lock guards all but kept.

	// last is where its last deferred link is, and size is what those changes take.
	last position
	size int
	// record is newer than the buffers' if unstored is set. It is overwritten far more often than it is needed.
	record                []byte
	mark                  uint64
	unstored, known, busy bool
	room                  [96]byte // for the record
	// fleeting has the changes that go with an unstored record. Most keys are deleted before it is stored, and so never reach a buffer.
	fleeting      []fleetingChange
	fleetingBytes int

	key  []byte // as stored
	kept atomic.Uint64
}

// NewTrack returns a track whose record is the metadata under a key, which must begin with Progress.
// It takes the place of any other with that key when it is first used.
func NewTrack(key []byte) *Track {
	t := &Track{key: appendMetaKey(nil, key)}
	t.record = t.room[:0]
	return t
}

// Key is what NewTrack was given.
func (t *Track) Key() []byte { return t.key[1:] }

// Kept is the mark of the latest record that is known to be durable.
func (t *Track) Kept() uint64 { return t.kept.Load() }

func (t *Track) itemsSize(record []byte) int {
	return 2*linkSize + buffer.ItemHeader + len(t.key) + len(record) // one link is for the fleeting changes
}

// A fleetingChange deletes its key if it has no value.
type fleetingChange struct{ key, value []byte }

func (c fleetingChange) size() int { return buffer.ItemHeader + len(c.key) + len(c.value) }

// mostFleeting keeps a track's list of them short enough to search.
const mostFleeting = 64

func (ts *tracks) addFleeting(t *Track, c fleetingChange) {
	size := c.size()
	if i := slices.IndexFunc(t.fleeting, func(o fleetingChange) bool { return c.value == nil && bytes.Equal(o.key, c.key) }); i >= 0 {
		size, t.fleeting = -t.fleeting[i].size(), slices.Delete(t.fleeting, i, i+1)
	} else {
		t.fleeting = append(t.fleeting, c)
	}
	t.fleetingBytes, ts.unstoredBytes = t.fleetingBytes+size, ts.unstoredBytes+size
}

type trackMark struct {
	track *Track
	mark  uint64
}

// A section is the changes of a batch that are one track's: those since the last section.
type section struct {
	track *Track
	end   int
	// progress is nil if it leaves the record as it is.
	progress []byte
	mark     uint64
	fleeting []fleetingChange
}

// A position is a buffer's number and an offset in it, or 0.
type position uint64

func nextPosition(b *buffer.Buffer) position { return position(b.Number<<32) | position(b.Next()) }

// A link is an item that begins some of a track's items. It has the position of the track's last, and its own size.
const linkSize = buffer.ItemHeader + 12

func readLink(it buffer.Item) (earlier position, size uint32) {
	return position(binary.LittleEndian.Uint64(it.Value())), binary.LittleEndian.Uint32(it.Value()[8:])
}

// tracks is what the buffers hold that is not yet durable.
type tracks struct {
	byKey map[string]*Track
	// busy has those that have changed in the filling buffer, since they were last all undeferred.
	busy []*Track
	// untracked has the changes of no track, which are never deferred.
	untracked Track
	// due has the last link of each series that is to be packed, and dueMarks how far that brings the tracks.
	due      []position
	dueMarks []trackMark
	// dueBytes is about what those take.
	dueBytes int
	// unstoredBytes is the room that the filling buffer keeps for the tracks' records.
	unstoredBytes int
	flushes       uint64
}

// maxDeferred bounds what one track may leave to pack at once, when a split or a merge is waiting.
func (o Options) maxDeferred() int { return int(o.MemTableBytes / 16) }

// DefersMuch reports whether packing a track's changes may take longer than a sync does by itself.
func (e *Engine) DefersMuch(t *Track) bool {
	w := &e.behind
	w.mu.Lock()
	defer w.mu.Unlock()
	return t.size > e.opts.maxDeferred()/64 || t.last != 0 && w.sealed > 0 // its size leaves out the sealed buffers
}

// Undefer has the next SyncUndeferred make durable all that a track has so far.
func (e *Engine) Undefer(t *Track) {
	w := &e.behind
	w.mu.Lock()
	defer w.mu.Unlock()
	w.undefer(w.filling(), t)
	w.publish(w.filling())
}

func (ts *tracks) addSection(b *buffer.Buffer, cs *buffer.Changes, from int, s *section, maxDeferred int) {
	t := s.track
	if !t.known {
		ts.end(b, t.key)
		ts.byKey[string(t.key)], t.known = t, true
	}
	if !t.busy {
		ts.busy, t.busy = append(ts.busy, t), true
	}
	plain := ts.addChanges(b, cs, from, s.end, t)
	if s.progress != nil {
		if t.unstored {
			ts.unstoredBytes -= t.itemsSize(t.record)
		}
		t.record, t.mark, t.unstored = append(t.record[:0], s.progress...), s.mark, true
		ts.unstoredBytes += t.itemsSize(t.record)
	}
	for _, c := range s.fleeting {
		if ts.addFleeting(t, c); len(t.fleeting) > mostFleeting {
			ts.storeFleeting(b, t)
		}
	}
	if !plain || t.size+t.fleetingBytes > maxDeferred {
		ts.undefer(b, t)
	}
}

// addChanges adds some to a track, and reports whether they are all plain.
func (ts *tracks) addChanges(b *buffer.Buffer, cs *buffer.Changes, from, to int, t *Track) (plain bool) {
	if plain = true; from == to {
		return plain
	}
	list := cs.List[from:to]
	for i := range list {
		key := cs.Key(&list[i])
		if isMeta(key, Progress) {
			ts.end(b, key)
		}
		plain = plain && !list[i].Op.Clears() && (key[0] == dataPrefix || isMeta(key, Fleeting))
	}
	link := t.beginLink(b)
	for i := range list {
		c := &list[i]
		addItem(b, c.Op, c.Hash, cs.Key(c), cs.Value(c))
	}
	t.endLink(b, link)
	return plain
}

func isMeta(stored []byte, kind byte) bool {
	return len(stored) > 1 && stored[0] == metaPrefix && stored[1] == kind
}

func (t *Track) beginLink(b *buffer.Buffer) position {
	var value [linkSize - buffer.ItemHeader]byte
	binary.LittleEndian.PutUint64(value[:], uint64(t.last))
	link := nextPosition(b)
	b.Add(buffer.Link, nil, value[:])
	return link
}

func (t *Track) endLink(b *buffer.Buffer, link position) {
	size := b.Next() - uint32(link)
	binary.LittleEndian.PutUint32(b.Item(uint32(link)).Value()[8:], size)
	t.last, t.size = link, t.size+int(size)
}

// store puts a track's record in the buffer.
func (ts *tracks) store(b *buffer.Buffer, t *Track) {
	if ts.storeFleeting(b, t); t.unstored {
		link := t.beginLink(b)
		b.Add(buffer.Set, t.key, t.record)
		t.endLink(b, link)
		t.unstored, ts.unstoredBytes = false, ts.unstoredBytes-t.itemsSize(t.record)
	}
}

func (ts *tracks) storeFleeting(b *buffer.Buffer, t *Track) {
	if len(t.fleeting) == 0 {
		return
	}
	link := t.beginLink(b)
	for _, c := range t.fleeting {
		if c.value == nil {
			b.Add(buffer.Delete, c.key, nil)
		} else {
			b.Add(buffer.Set, c.key, c.value)
		}
	}
	t.endLink(b, link)
	clear(t.fleeting)
	t.fleeting, t.fleetingBytes, ts.unstoredBytes = t.fleeting[:0], 0, ts.unstoredBytes-t.fleetingBytes
}

// undefer has all of a track's changes packed by the next sync.
func (ts *tracks) undefer(b *buffer.Buffer, t *Track) {
	if ts.store(b, t); t.last != 0 {
		ts.due, ts.dueMarks = append(ts.due, t.last), append(ts.dueMarks, trackMark{t, t.mark})
		t.last, t.size, ts.dueBytes = 0, 0, ts.dueBytes+t.size
	}
}

// end comes before any other change to a track's record.
func (ts *tracks) end(b *buffer.Buffer, key []byte) {
	if t := ts.byKey[string(key)]; t != nil {
		ts.undefer(b, t)
		delete(ts.byKey, string(key))
		t.known = false
	}
}

func (ts *tracks) storeAll(b *buffer.Buffer) {
	for _, t := range ts.busy {
		ts.store(b, t)
	}
}

func (ts *tracks) undeferAll(b *buffer.Buffer) {
	for _, t := range ts.busy {
		ts.undefer(b, t)
		t.busy = false
	}
	clear(ts.busy)
	ts.busy = ts.busy[:0]
}

// endBuffer gives a buffer the records that go with its changes, and returns how far it brings each track.
func (ts *tracks) endBuffer(b *buffer.Buffer) []trackMark {
	reached := make([]trackMark, len(ts.busy))
	for i, t := range ts.busy {
		ts.store(b, t)
		reached[i], t.busy, t.size = trackMark{t, t.mark}, false, 0
	}
	clear(ts.busy)
	ts.busy = ts.busy[:0]
	return reached
}

func (ts *tracks) keep(marks []trackMark) {
	for _, m := range marks {
		m.track.kept.Store(max(m.track.kept.Load(), m.mark))
	}
}
