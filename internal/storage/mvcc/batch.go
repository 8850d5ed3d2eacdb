package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// maxPointClear is the most entries that Clear deletes one by one. A range
// deletion slows every read of its span until it is compacted away, so small spans do without.
const maxPointClear = 2048

// surveyBytes is as far as a worker reads into any table for a clearing or a span delete. An iterator steps over
// collected entries without a word, and a range may begin with millions of those.
const surveyBytes = 512 << 10

// maxIdleBatch is the most memory that a batch keeps for its next use.
const maxIdleBatch = 2 << 20

// Batch is a set of changes that commit atomically. Its reads see its own
// writes. It is used by one goroutine; batches that are open at the same time
// must change different keys.
type Batch struct {
	e        *Engine
	changes  buffer.Changes
	sections []section
	records  []byte // the sections' progress
	// The first claimed of fleeting are the sections'.
	fleeting []fleetingChange
	claimed  int
	cleared  []clearing
	grown    int64
	nonces   map[string]*nonceIndex
	last     lastSeen
	// These are for a salvage (holes.go).
	holes, lossy []keys.Span
	missed       map[string]bool
	finder
	stored, encoded []byte // scratch
}

// lastSeen is the key whose newest version was last looked up, so that Put seldom has to.
type lastSeen struct {
	valid bool
	key   []byte
	// newest is 0 if it has none, and vacant is set if the committed data said so.
	newest int64
	vacant bool
}

type clearing struct {
	span keys.Span
	removal
}

// NewBatch returns an empty batch, which holds nothing that must be released.
func (e *Engine) NewBatch() *Batch { return &Batch{e: e} }

// Empty reports whether Commit would do nothing.
func (b *Batch) Empty() bool { return len(b.changes.List)+len(b.sections) == 0 }

// Large reports whether the batch had better be committed before it takes more.
func (b *Batch) Large() bool { return b.changes.Size() > maxIdleBatch/2 }

// Grown is the size, as an export would carry them, of all the versions and
// records that the batch has ever been given.
func (b *Batch) Grown() int64 { return b.grown }

// Commit makes the changes visible, though not yet durable, and empties b. It is
// cheap, unless the engine has fallen behind.
func (b *Batch) Commit() error {
	b.nonces, b.last.valid = nil, false
	if b.Empty() {
		return nil
	}
	if err := b.e.addToBuffer(&b.changes, b.sections); err != nil {
		return err
	}
	b.announce()
	b.noteRemovals()
	b.changes.Reset(maxIdleBatch)
	clear(b.sections)
	clear(b.fleeting)
	b.fleeting, b.claimed = b.fleeting[:0], 0
	b.sections, b.records, b.cleared = b.sections[:0], b.records[:0], nil
	return nil
}

// SetProgress gives a track a new record, and all the changes since the last call. Track.Kept returns marks.
func (b *Batch) SetProgress(t *Track, record []byte, mark uint64) {
	prefetch.Value(t)
	b.records = append(append(b.records, record...), 0) // so that an empty record is not nil
	b.sections = append(b.sections, section{t, len(b.changes.List), b.records[len(b.records)-1-len(record) : len(b.records)-1], mark, b.fleeting[b.claimed:]})
	b.claimed = len(b.fleeting)
}

// SetFleeting stores a value that is not empty under a new key, which begins with Fleeting. With nil it deletes one. It keeps the value.
// SetProgress must follow. Any other change to that key must come with one to that track's record.
func (b *Batch) SetFleeting(key, value []byte) {
	b.fleeting = append(b.fleeting, fleetingChange{appendMetaKey(make([]byte, 0, 1+len(key)), key), value})
}

func (b *Batch) noteRemovals() {
	for _, c := range b.cleared {
		b.e.space.deleted.add(c.removal)
	}
}

// announce tells the cache what was committed.
func (b *Batch) announce() {
	for i := range b.changes.List {
		if i%prefetch.Group == 0 {
			for _, c := range b.changes.List[i:min(i+prefetch.Group, len(b.changes.List))] {
				b.e.cache.PrefetchRoom(c.Hash)
			}
		}
		c := &b.changes.List[i]
		stored := b.changes.Key(c)
		if at := kindOffset(stored); c.Op == buffer.Set && at >= 0 && stored[at] == kindVersion {
			b.e.gaps.written(stored, at)
			b.stored = appendUserKey(b.stored[:0], stored[:at])
			b.e.cache.Committed(c.Hash, b.stored, timestampOf(stored), b.changes.Value(c), c.First)
		}
	}
	for _, c := range b.cleared {
		b.e.cache.Void(c.span)
		b.e.gaps.forget(c.lower, c.upper)
	}
}

// SetMeta stores a value in a small keyspace apart from the versioned one.
func (b *Batch) SetMeta(key, value []byte) { b.changeMeta(buffer.Set, key, value) }

// DeleteMeta undoes SetMeta.
func (b *Batch) DeleteMeta(key []byte) { b.changeMeta(buffer.Delete, key, nil) }

func (b *Batch) changeMeta(op buffer.Op, key, value []byte) {
	b.stored = appendMetaKey(b.stored[:0], key)
	b.changes.Add(op, pointread.Hash(b.stored), b.stored, value)
}

// ErrOutOfOrder refuses a version that is no later than its key's newest. The cache takes
// the last version that was written for the newest, so it would differ from the disk.
var ErrOutOfOrder = errors.New("a key's versions must be written in order")

// Put adds a version that is later than all of its key's. If it fails it has changed nothing.
func (b *Batch) Put(key []byte, v Version) error {
	b.encoded = appendVersion(b.encoded[:0], v) // first, as the value may be from the last read
	if !b.last.valid || !bytes.Equal(key, b.last.key) {
		if _, err := b.newest(key, never); err != nil {
			return err
		}
	}
	if v.Timestamp <= b.last.newest {
		return fmt.Errorf("%w: one at %d follows one at %d", ErrOutOfOrder, v.Timestamp, b.last.newest)
	}
	if x := b.nonces[string(key)]; x != nil {
		x.latest[v.Nonce] = v.Timestamp
	}
	b.addEncoded(key, v.Timestamp)
	b.changes.List[len(b.changes.List)-1].First = b.last.vacant
	b.last.newest, b.last.vacant = v.Timestamp, false
	return nil
}

// Damage is Put without its check. A salvage stands in for a lost value with it, and tests overwrite a version or put one out of order.
func (b *Batch) Damage(key []byte, v Version) {
	b.encoded, b.last.valid = appendVersion(b.encoded[:0], v), false
	b.addEncoded(key, v.Timestamp)
}

func (b *Batch) addEncoded(key []byte, ts int64) {
	b.stored = appendVersionKey(b.stored[:0], key, ts)
	b.changes.Add(buffer.Set, pointread.Hash(key), b.stored, b.encoded)
	b.grown += entrySize(len(b.stored), len(b.encoded))
}

// Present is Get, for what key holds now.
func (b *Batch) Present(key []byte, tombstones Tombstones) (Version, error) {
	return b.Get(key, never, tombstones)
}

// Get returns what key held at a timestamp, or the zero Version. Its Value is
// valid until the next read from b.
func (b *Batch) Get(key []byte, at int64, tombstones Tombstones) (Version, error) {
	v, err := b.newest(key, at)
	return tombstones.visible(key, v, at), err
}

func (b *Batch) newest(key []byte, at int64) (Version, error) {
	hash := pointread.Hash(key)
	b.Target = appendVersionKey(b.Target[:0], key, at)
	ts, own, err := b.seekOwn(hash)
	var v Version
	if own {
		v, err = b.decode(ts, err)
	} else {
		v, err = b.committed(b.e, hash, key, at)
	}
	if err != nil && b.goesRound(key, err) {
		v, err = Version{}, nil
	}
	if err == nil && at == never {
		b.last = lastSeen{true, append(b.last.key[:0], key...), v.Timestamp, !own && v.Timestamp == 0}
	}
	return v, err
}

// seekOwn is seek, if the batch's own changes have a say in the answer.
func (b *Batch) seekOwn(hash uint64) (ts int64, settled bool, err error) {
	if len(b.cleared) == 0 {
		ts = b.seekChanges(&b.changes, hash)
		return ts, ts != 0, nil
	}
	it, err := b.e.iterate(b.Target, prefixEnd(b.Target[:prefixLen(b.Target)]), &b.changes)
	if err != nil {
		return 0, true, err
	}
	return b.take(it, it.First()), true, it.Close()
}

func (b *Batch) iterate(lower, upper []byte) (*iterator, error) {
	if b.NoWait {
		return nil, ErrWouldWait
	}
	return b.e.iterate(lower, upper, &b.changes)
}

// LiveKey is a key that has a value.
type LiveKey struct {
	Key  []byte
	Size int64 // as LiveSize counts it
}

// LiveKeys lists the keys in span that have a value now. It gives up, and ok is
// false, if anything is stored under more than limit keys, live or not. It does not
// even look where a span was deleted before, or the tables have much: Pebble would step over all that was collected there.
func (b *Batch) LiveKeys(span keys.Span, tombstones Tombstones, limit int) (live []LiveKey, ok bool, err error) {
	if tombstones.covers(span.Start) || slices.ContainsFunc(b.holes, span.Overlaps) || slices.ContainsFunc(b.lossy, span.Overlaps) {
		return nil, false, nil
	}
	lower, upper := storedSpan(span)
	if _, wide := b.surveyEnd(lower, upper); wide {
		return nil, false, nil
	}
	it, err := b.iterate(lower, upper)
	if err != nil {
		return nil, false, err
	}
	c := cursor{it: it, outlines: true}
	err = c.eachKey(lower, never, func(key []byte, v Version) bool {
		if tombstones.visible(key, v, never).Live() {
			live = append(live, LiveKey{bytes.Clone(key), LiveSize(key, nil) + int64(c.valueSize)})
		}
		limit--
		return limit >= 0
	})
	return live, limit >= 0, errors.Join(err, it.Close())
}

// FindsLive reports whether a key of span had a value at a timestamp. It begins at the first that no span delete of
// that very timestamp covers. Each key, live or not, takes one from budget. If that runs out, the search must go on at resume.
func (b *Batch) FindsLive(span keys.Span, tombstones Tombstones, at int64, budget *int) (found bool, resume []byte, err error) {
	for t := tombstones.latestOver(span.Start, at); t != nil && t.newest == at; t = tombstones.latestOver(span.Start, at) {
		if span.Start = t.cover[0].last.End; keys.CompareEnds(span.Start, span.End) >= 0 {
			return false, nil, nil
		}
	}
	lower, upper := storedSpan(span)
	it, err := b.iterate(lower, upper)
	if err != nil {
		return false, nil, err
	}
	c := cursor{it: it, outlines: true}
	err = c.eachKey(lower, at, func(key []byte, v Version) bool {
		if *budget == 0 {
			resume = append([]byte{}, key...)
			return false
		}
		*budget--
		found = tombstones.visible(key, v, at).Live()
		return !found
	})
	return found, resume, errors.Join(err, it.Close())
}

// Scan calls fn, in order, for the keys in span that have a value now, until it returns
// false. What it is given is valid only during the call.
func (b *Batch) Scan(span keys.Span, tombstones Tombstones, fn func(key []byte, v Version) (more bool)) error {
	lower, upper := storedSpan(span)
	it, err := b.iterate(lower, upper)
	if err != nil {
		return err
	}
	c := cursor{it: it, hiding: tombstones}
	err = c.eachKey(lower, never, func(key []byte, v Version) bool {
		return !tombstones.visible(key, v, never).Live() || fn(key, v)
	})
	return errors.Join(err, it.Close())
}

// Clear deletes everything that is stored under span by now.
func (b *Batch) Clear(span keys.Span) error {
	b.nonces, b.last.valid = nil, false
	lower, upper := storedSpan(span)
	found, err := b.survey(lower, upper)
	unread := pebble.IsCorruptionError(err) // a bad page need not be read to be got rid of
	if err != nil && !unread {
		return err
	}
	inPart := found.inPart || unread
	if b.e.gathering.noteCleared(found.values, inPart); inPart {
		b.changes.Add(buffer.DeleteRange, 0, lower, upper)
	} else {
		b.changes.Add(buffer.Cleared, 0, lower, upper) // even if there is nothing, as lookups may still find what was discarded
		for _, key := range found.stored {
			b.changes.Add(buffer.Discard, 0, key, nil)
		}
	}
	b.cleared = append(b.cleared, clearing{cloneSpan(span), removal{lower, upper, found.size}})
	return nil
}

// A survey lists the entries of a span, or only the first if inPart is set. It estimates
// the size of them all: in the tables, and of the values that may be in value files.
type survey struct {
	stored       [][]byte
	inPart       bool
	size, values int64
}

// surveyEnd returns how far to read between two stored keys, and whether that is short of the end.
func (b *Batch) surveyEnd(lower, upper []byte) (end []byte, short bool) {
	if far := b.e.tables.Beyond(lower, surveyBytes); far != nil && bytes.Compare(far, upper) < 0 {
		return greater(far, lower), true
	}
	return upper, false
}

func (b *Batch) survey(lower, upper []byte) (s survey, err error) {
	end, short := b.surveyEnd(lower, upper)
	it, err := b.e.iterate(lower, end, &b.changes)
	if err != nil {
		return s, err
	}
	var inPlaces int64
	for ok := it.First(); ok && len(s.stored) <= maxPointClear; ok = it.Next() {
		s.stored = append(s.stored, bytes.Clone(it.Key()))
		value, inPlace := it.sizes()
		inPlaces += int64(inPlace)
		if s.size += int64(len(it.Key()) + inPlace); it.mayBeApart(value, b.e.opts.ApartFrom) {
			s.values += int64(value)
		}
	}
	s.inPart = short || len(s.stored) > maxPointClear
	if err := it.Close(); err != nil || !s.inPart {
		return s, err
	}
	onDisk, err := b.e.db.EstimateDiskUsage(lower, upper)
	// An entry takes at least leastEntryBytes of a table, however well its key is compressed, and seldom under half of its value.
	const leastEntryBytes = 8
	seen := int64(max(len(s.stored), 1))
	entries := int64(onDisk) / max(leastEntryBytes, inPlaces/seen/2)
	s.size, s.values = max(s.size, int64(onDisk)), s.values+s.values/seen*entries
	return s, err
}
