package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// This file keeps the cache and the direct table reader true.

// position returns one that is later than all that Pebble has been given.
func (e *Engine) position() (int64, error) {
	b := e.db.NewBatch()
	defer b.Close()
	_ = b.LogData(nil, nil)
	if err := e.commit(b, pebble.NoSync); err != nil {
		return pointread.LastPosition, err
	}
	return int64(b.SeqNum()), nil
}

// spanChanged tells the direct table reader and the cache of a change that Pebble has been
// given. The cache comes second, or a fill could bring back what was there.
func (e *Engine) spanChanged(span keys.Span) error {
	position, err := e.position()
	e.tables.SpanChanged(span, position)
	e.cache.Void(span)
	e.gaps.forget(storedSpan(span))
	return err
}

// keysChanged tells the direct table reader of changes that Pebble has been given.
// hashes is scratch space, which it returns for the next call.
func (e *Engine) keysChanged(cs *changes, position int64, hashes []uint64) []uint64 {
	hashes = hashes[:0]
	for i := range cs.list {
		if c := &cs.list[i]; cs.keys[c.key] == dataPrefix {
			hashes = append(hashes, c.hash)
		}
	}
	e.tables.KeysChanged(position, hashes...)
	return hashes
}

// entryHash returns the hash by which the buffers and the direct table reader know a stored entry.
func entryHash(stored []byte) uint64 {
	at := kindOffset(stored)
	if stored[at] != kindVersion {
		return pointread.Hash(stored[:len(stored)-timestampSize])
	}
	var key [128]byte
	return pointread.Hash(appendUserKey(key[:0], stored[:at]))
}

// prepareMemory faults in memory ahead of the workers. It waits until there is data, so
// that a node with little to do stays small.
func (e *Engine) prepareMemory() {
	if e.cache.InUse() {
		e.prefaulted.Do(func() {
			e.cache.PrefaultIndex()
			e.tables.Prefault()
		})
	}
	e.cache.PrefaultRings()
}
