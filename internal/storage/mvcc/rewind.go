package mvcc

import (
	"errors"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// Rewind deletes a span's versions that are later than a timestamp, and those of its named records with later stamps
// that undone chooses. It reads only the blocks that have such entries, and returns how many went.
//
// The span must have no tombstones, and the timestamp must not be behind its GC threshold.
func (b *Batch) Rewind(span keys.Span, to int64, undone func(Record) bool) (int, error) {
	b.nonces, b.last.valid = nil, false
	lower, upper := storedSpan(span)
	it, err := b.e.iterate(lower, upper, &b.changes, pointread.Since(to))
	if err != nil {
		return 0, err
	}
	g := &Garbage{apartFrom: b.e.opts.ApartFrom, extent: removal{lower: lower, upper: upper}}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		err = g.rewind(it, to, undone)
	}
	if err = errors.Join(err, it.Close()); err != nil || g.Len() == 0 {
		return 0, err
	}
	for i := range g.changes.List {
		c := &g.changes.List[i]
		b.changes.Add(c.Op, c.Hash, g.changes.Key(c), g.changes.Value(c))
	}
	b.e.gathering.noteDeleted(g.values, false)
	b.cleared = append(b.cleared, clearing{cloneSpan(span), g.extent}) // the cache has those versions as the newest
	return g.Len(), nil
}

// rewind takes the entry that an iterator is on, if it must go.
func (g *Garbage) rewind(it *iterator, to int64, undone func(Record) bool) error {
	e, err := parseEntry(it.Key())
	if err != nil || e.timestamp <= to || e.kind != kindVersion && e.kind != kindRequest {
		return err
	}
	if e.kind == kindRequest {
		r := Record{ID: RecordID{NamedRecord, [recordIDSize]byte(it.Key()[len(e.owner)+1:])}, Timestamp: e.timestamp}
		if r.Data, err = it.ValueAndErr(); err != nil || !undone(r) {
			return err
		}
	}
	g.remove(buffer.Delete, entryHash(it.Key()), it.Key(), g.weigh(it))
	return nil
}
