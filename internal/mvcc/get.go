package mvcc

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/api/seampb"
)

// Get returns what key held at a timestamp, or nil. The item has no Key, and is
// the caller's to keep.
func (e *Engine) Get(key []byte, at int64, tombstones Tombstones) (*seampb.Item, error) {
	f := finders.Get().(*finder)
	defer finders.Put(f)
	v, err := f.committed(e, e.cache.hash(key), key, at)
	return tombstones.visible(key, v, at).Item(), err
}

// finder holds the buffers for looking up one entry. What it returns is valid
// until it is used again.
type finder struct {
	target, found []byte
}

var finders = sync.Pool{New: func() any { return new(finder) }}

// committed returns the newest committed version at a timestamp, which may be a
// deletion, or the zero Version.
func (f *finder) committed(e *Engine, hash uint64, key []byte, at int64) (Version, error) {
	ts, found, ticket := e.cache.get(hash, key, at, f.found[:0])
	f.found = found
	if ts != 0 {
		return decodeVersion(ts, f.found)
	}
	if ticket.missed {
		if !e.census.mayHave(hash) {
			return Version{}, nil
		}
		newest, err := f.version(e.db, key, never)
		if err != nil || newest.Timestamp == 0 {
			return Version{}, err
		}
		if e.cache.fill(hash, key, ticket, newest.Timestamp, f.found); newest.Timestamp <= at {
			return newest, nil
		}
	}
	return f.version(e.db, key, at)
}

// version is committed without the cache, on any reader.
func (f *finder) version(r pebble.Reader, key []byte, at int64) (Version, error) {
	f.target = appendVersionKey(f.target[:0], key, at)
	ts, err := f.seek(r)
	if err != nil || ts == 0 {
		return Version{}, err
	}
	return decodeVersion(ts, f.found)
}

// seek finds the first entry at or after the target that differs from it only in
// its timestamp, and returns that, or 0.
func (f *finder) seek(r pebble.Reader) (ts int64, err error) {
	it, err := r.NewIter(&pointLookup)
	if err != nil {
		return 0, err
	}
	if it.SeekPrefixGE(f.target) {
		ts, f.found = timestampOf(it.Key()), append(f.found[:0], it.Value()...)
	}
	return ts, it.Close()
}

// pointLookup uses the bottom level's filters too, since every insert looks for
// a key that is not there.
var pointLookup = pebble.IterOptions{UseL6Filters: true}
