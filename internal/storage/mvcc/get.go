package mvcc

import (
	"cmp"
	"errors"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/striped"
	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/pointread"
	"github.com/seamkv/seam/internal/storage/valuefile"
)

// Get returns what key held at a timestamp, or nil. The item has no Key, and is
// the caller's to keep.
func (e *Engine) Get(key []byte, at int64, tombstones Tombstones) (*seampb.Item, error) {
	f := finders.Get().(*finder)
	defer finders.Put(f)
	v, err := f.committed(e, pointread.Hash(key), key, at)
	return tombstones.visible(key, v, at).Item(), err
}

// finder holds the buffers for looking up one entry. What it returns is valid
// until it is used again.
type finder struct {
	pointread.Lookup
	values valuefile.Lookup
	found  []byte // the stored key, if its value is in a file
}

var finders = sync.Pool{New: func() any { return new(finder) }}

// committed returns the newest committed version at a timestamp, which may be a
// deletion, or the zero Version.
func (f *finder) committed(e *Engine, hash uint64, key []byte, at int64) (Version, error) {
	ts, found, ticket := e.cache.Get(hash, key, at, f.Found[:0])
	f.Found = found
	if ts == pointread.Absent {
		return Version{}, nil
	} else if ts != 0 {
		return decodeVersion(ts, f.Found)
	}
	if ticket.Missed {
		newest, err := f.version(e, hash, key, never)
		if err != nil || newest.Timestamp == 0 {
			return Version{}, err
		}
		if e.cache.Fill(hash, key, ticket, newest.Timestamp, f.Found); newest.Timestamp <= at {
			return newest, nil
		}
	}
	return f.version(e, hash, key, at)
}

// version is committed without the cache.
func (f *finder) version(e *Engine, hash uint64, key []byte, at int64) (Version, error) {
	f.Target = appendVersionKey(f.Target[:0], key, at)
	return f.decode(f.lookUp(e, hash))
}

// lookUp is seek, among all that is committed and by the cheapest way.
func (f *finder) lookUp(e *Engine, hash uint64) (int64, error) {
	switch ts, found := f.seekBuffers(*e.behind.list.Load(), hash); found {
	case buffer.Certain:
		return ts, nil
	case buffer.Collected:
		return f.seek(e)
	}
	ts, ok := e.tables.Seek(&f.Lookup)
	if f.Cold {
		f.Cold = false
		e.cold.note()
	}
	var err error
	if ok && ts != 0 {
		err = f.follow(e, ts)
	}
	if !ok || errors.Is(err, valuefile.ErrRetired) {
		return f.seek(e)
	}
	e.directReads.Add(striped.Of(f), 1)
	return ts, cmp.Or(err, e.failure.Incomplete())
}

// decode takes the outcome of a seek for a version.
func (f *finder) decode(ts int64, err error) (Version, error) {
	if err != nil || ts == 0 {
		return Version{}, err
	}
	return decodeVersion(ts, f.Found)
}

// seek finds the first entry at or after the target that differs from it only
// in its timestamp, and returns that, or 0.
func (f *finder) seek(e *Engine) (ts int64, err error) {
	if f.NoWait { // Pebble cannot be asked whether it would
		return 0, ErrWouldWait
	}
	e.lookups.Add(1)
	having := e.tables.Having(f.Target)
	defer having.Close()
	it, err := e.iterate(f.Target, prefixEnd(f.Target[:prefixLen(f.Target)]), nil, having)
	if err != nil {
		return 0, err
	}
	return f.take(it, it.First()), it.Close()
}

// take keeps the entry that an iterator has found, if any, and returns its timestamp.
func (f *finder) take(it *iterator, found bool) int64 {
	if !found {
		return 0
	}
	f.Found = append(f.Found[:0], it.Value()...)
	return timestampOf(it.Key())
}

// seekBuffers is seek for what the tables may lack.
func (f *finder) seekBuffers(buffers []*buffer.Buffer, hash uint64) (ts int64, found buffer.Finding) {
	prefix, stripe := prefixLen(f.Target), striped.Of(f)
	for i := 0; i < len(buffers) && found == buffer.Unknown && buffers[i].PinBriefly(stripe); i++ {
		var it buffer.Item
		if it, found = buffers[i].Find(hash, f.Target, prefix); it != nil {
			ts, f.Found = timestampOf(it.Key()), append(f.Found[:0], it.Value()...)
		}
		buffers[i].UnpinBriefly(stripe)
	}
	return ts, found
}

// seekChanges is seek within some changes.
func (f *finder) seekChanges(cs *buffer.Changes, hash uint64) int64 {
	c := cs.Find(hash, f.Target, prefixLen(f.Target))
	if c == nil {
		return 0
	}
	f.Found = append(f.Found[:0], cs.Value(c)...)
	return timestampOf(cs.Key(c))
}

// entryHash returns the hash by which the buffers know a stored entry.
func entryHash(stored []byte) uint64 {
	at := kindOffset(stored)
	if stored[at] != kindVersion {
		return pointread.Hash(stored[:len(stored)-timestampSize])
	}
	var key [128]byte
	return pointread.Hash(appendUserKey(key[:0], stored[:at]))
}
