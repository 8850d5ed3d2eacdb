package mvcc

import (
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// A Lookahead gathers a few keys that are about to be read, so that the processor can load their versions together.
type Lookahead struct {
	n      int
	sought [LookaheadKeys]pointread.Sought
}

// LookaheadKeys is how many it holds.
const LookaheadKeys = prefetch.Group

// Add notes that a key will be read at a timestamp.
func (l *Lookahead) Add(key []byte, at int64) {
	l.sought[l.n] = pointread.Sought{Hash: pointread.Hash(key), At: at}
	l.n++
}

// AddWrite notes that a key will be read, and given a new version.
func (l *Lookahead) AddWrite(key []byte) {
	l.Add(key, never)
	l.sought[l.n-1].Replaced = true
}

// Prefetch is the engine's.
func (b *Batch) Prefetch(l *Lookahead) { b.e.Prefetch(l) }

// PrefetchRecord is a hint that Record will soon be asked for one.
func (b *Batch) PrefetchRecord(key []byte, id RecordID) {
	b.stored = appendRecordKey(b.stored[:0], key, id, never)
	hash := entryHash(b.stored)
	for _, held := range *b.e.behind.list.Load() {
		held.Prefetch(hash)
	}
}

// Full reports whether it has LookaheadKeys.
func (l *Lookahead) Full() bool { return l.n == LookaheadKeys }

// Prefetch empties a lookahead. It is only a hint, and changes nothing.
func (e *Engine) Prefetch(l *Lookahead) {
	for _, b := range *e.behind.list.Load() { // in case the cache lacks them
		for _, x := range l.sought[:l.n] {
			b.Prefetch(x.Hash)
		}
	}
	e.cache.Prefetch(l.sought[:l.n])
	l.n = 0
}
