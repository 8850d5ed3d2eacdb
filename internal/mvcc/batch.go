package mvcc

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/keys"
)

// maxPointClear is the most entries that Clear deletes one by one. A range
// deletion slows every read until it is flushed, so small spans do without.
const maxPointClear = 2048

// maxIdleArena is the most memory that a batch keeps for its next use.
const maxIdleArena = 1 << 20

// Batch is a set of changes that commit atomically. Its reads see its own
// writes. It is used by one goroutine; batches that are open at the same time
// must change different keys.
type Batch struct {
	e *Engine
	// Pebble's batches in memory cannot fail, so their errors are ignored.
	writes  *pebble.Batch
	cleared []clearing
	finder
	key []byte // scratch

	// The versions that were put, for the batch's own reads and then the cache.
	puts   []put
	latest map[uint64]int // by the hash of the key
	arena  []byte
	// The hashes of the records that were put, and how many keys are new.
	records []uint64
	added   int64
}

type put struct {
	hash         uint64
	timestamp    int64
	key, version []byte
}

type clearing struct {
	span keys.Span
	removal
}

// NewBatch returns an empty batch, which holds nothing that must be released.
func (e *Engine) NewBatch() *Batch {
	return &Batch{e: e, writes: e.db.NewIndexedBatch(), latest: map[uint64]int{}}
}

// Empty reports whether Commit would do nothing.
func (b *Batch) Empty() bool { return b.writes.Empty() }

// Commit makes the changes visible, though not yet durable, and empties b.
func (b *Batch) Commit() error { return b.commit(pebble.NoSync) }

func (b *Batch) commit(durability *pebble.WriteOptions) error {
	if b.Empty() {
		return nil
	}
	if err := b.e.commit(b.writes, durability); err != nil {
		return err
	}
	b.announce()
	b.reset()
	return nil
}

// announce tells the cache and the census what was committed.
func (b *Batch) announce() {
	for _, p := range b.puts {
		b.e.census.add(p.hash)
		b.e.cache.committed(p.hash, p.key, p.timestamp, p.version)
	}
	for _, hash := range b.records {
		b.e.census.add(hash)
	}
	b.e.census.count.Add(b.added)
	for _, c := range b.cleared {
		b.e.cache.void(c.span)
		b.e.removed.add(c.removal)
	}
}

func (b *Batch) reset() {
	b.writes.Reset()
	b.records, b.added = b.records[:0], 0
	clear(b.latest)
	clear(b.puts)
	b.puts, b.arena, b.cleared = b.puts[:0], b.arena[:0], nil
	if cap(b.arena) > maxIdleArena {
		b.arena = nil
	}
}

// SetMeta stores a value in a small keyspace apart from the versioned one.
func (b *Batch) SetMeta(key, value []byte) {
	b.key = appendMetaKey(b.key[:0], key)
	_ = b.writes.Set(b.key, value, nil)
}

// DeleteMeta undoes SetMeta.
func (b *Batch) DeleteMeta(key []byte) {
	b.key = appendMetaKey(b.key[:0], key)
	_ = b.writes.Delete(b.key, nil)
}

// Put adds a version, which must be the key's newest.
func (b *Batch) Put(key []byte, v Version) {
	start := len(b.arena)
	b.arena = appendVersion(append(b.arena, key...), v)
	p := put{b.e.cache.hash(key), v.Timestamp, b.arena[start:][:len(key)], b.arena[start+len(key):]}
	b.latest[p.hash] = len(b.puts)
	b.puts = append(b.puts, p)
	if v.Count == 1 {
		b.added++
	}

	b.key = appendVersionKey(b.key[:0], p.key, v.Timestamp)
	_ = b.writes.Set(b.key, p.version, nil)
}

// Get returns what key held at a timestamp, or the zero Version. Its Value is
// valid until the next read from b.
func (b *Batch) Get(key []byte, at int64, tombstones Tombstones) (Version, error) {
	v, err := b.newest(key, at)
	return tombstones.visible(key, v, at), err
}

func (b *Batch) newest(key []byte, at int64) (Version, error) {
	if len(b.cleared) == 0 {
		hash := b.e.cache.hash(key)
		i, written := b.latest[hash]
		if !written {
			return b.committed(b.e, hash, key, at)
		}
		if p := b.puts[i]; p.timestamp <= at && bytes.Equal(p.key, key) {
			return decodeVersion(p.timestamp, p.version)
		}
	}
	return b.version(b.writes, key, at)
}

// LiveKey is a key that has a value.
type LiveKey struct {
	Key  []byte
	Size int64 // as LiveSize counts it
}

// LiveKeys lists the keys in span that have a value now. It gives up, and ok is
// false, if anything is stored under more than limit keys, live or not.
func (b *Batch) LiveKeys(span keys.Span, tombstones Tombstones, limit int) (live []LiveKey, ok bool, err error) {
	it, err := iterate(b.writes, span)
	if err != nil {
		return nil, false, err
	}
	c := cursor{it: it}
	err = c.eachKey(never, func(key []byte, v Version) bool {
		if tombstones.visible(key, v, never).Live() {
			live = append(live, LiveKey{bytes.Clone(key), LiveSize(key, v.Value)})
		}
		limit--
		return limit >= 0
	})
	return live, limit >= 0, errors.Join(err, it.Close())
}

// Clear deletes everything that is stored under span by now.
func (b *Batch) Clear(span keys.Span) error {
	it, err := iterate(b.writes, span)
	if err != nil {
		return err
	}
	var stored [][]byte
	var size int64
	for ok := it.First(); ok && len(stored) <= maxPointClear; ok = it.Next() {
		stored = append(stored, bytes.Clone(it.Key()))
		size += int64(len(it.Key()) + len(it.Value()))
	}
	if err := it.Close(); err != nil {
		return err
	}
	if len(stored) == 0 {
		b.e.cache.void(span) // it may still hold what a sweep removed
		return nil
	}
	lower, upper := storedSpan(span)
	if len(stored) > maxPointClear {
		onDisk, err := b.e.db.EstimateDiskUsage(lower, upper)
		if err != nil {
			return err
		}
		size = max(size, int64(onDisk))
		_ = b.writes.DeleteRange(lower, upper, nil)
	} else {
		for _, key := range stored {
			_ = b.writes.Delete(key, nil)
		}
	}
	b.cleared = append(b.cleared, clearing{cloneSpan(span), removal{lower, upper, size}})
	return nil
}
