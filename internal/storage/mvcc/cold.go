package mvcc

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// Whoever serves many requests must not wait for the disk. It makes a read that may not wait,
// and if that ends in ErrWouldWait, has another goroutine make the same read and throw
// the answer away. That leaves the data in the caches, for a second try (R24).
//
// Asking costs something, so callers ask only while the engine is Cold.

// ErrWouldWait is the outcome of a read that was told not to wait for the disk.
var ErrWouldWait = errors.New("mvcc: the read would wait for the disk")

// coldTidies is how many calls of Tidy, a second apart, the engine stays cold for.
const coldTidies = 30

// coldness counts down from the last lookup that needed the disk.
type coldness struct{ left atomic.Int32 }

func (c *coldness) note() {
	if c.left.Load() != coldTidies { // every request reads this, so it is seldom written
		c.left.Store(coldTidies)
	}
}

func (c *coldness) tidy() {
	if left := c.left.Load(); left > 0 {
		c.left.CompareAndSwap(left, left-1)
	}
}

// Cold reports whether lookups have lately needed the disk.
func (e *Engine) Cold() bool { return e.cold.left.Load() > 0 || e.opts.Uncached != nil }

// TryGet is Get, unless that would wait for the disk. It fills in room, as [Version.ItemIn] does.
func (e *Engine) TryGet(key []byte, at int64, tombstones Tombstones, room *seampb.Item) (*seampb.Item, error) {
	f := finders.Get().(*finder)
	defer finders.Put(f)
	if err := f.hurry(e, key); err != nil {
		return nil, err
	}
	v, err := f.committed(e, pointread.Hash(key), key, at)
	f.NoWait = false
	return tombstones.visible(key, v, at).ItemIn(room), err
}

// hurry tells the finder not to wait, in reading what is under a key.
func (f *finder) hurry(e *Engine, key []byte) error {
	if e.opts.Uncached == nil {
		f.NoWait = e.Cold()
	} else if e.opts.Uncached(key) {
		return ErrWouldWait
	}
	return nil
}

var prereaders = sync.Pool{New: func() any { return new(Batch) }}

// Fetch brings into the caches what read reads from an empty batch, to which it must
// not write. It needs no right to the keys, so nothing that it finds may be believed.
func (e *Engine) Fetch(read func(*Batch) error) error { return e.preread(nil, read) }

// Probe is Fetch for what is in memory, and returns ErrWouldWait if that is not all.
// The key is the first that is read.
func (e *Engine) Probe(key []byte, read func(*Batch) error) error {
	return e.preread(func(f *finder) error { return f.hurry(e, key) }, read)
}

func (e *Engine) preread(prepare func(*finder) error, read func(*Batch) error) error {
	b := prereaders.Get().(*Batch)
	defer func() {
		b.e, b.nonces, b.NoWait = nil, nil, false
		prereaders.Put(b)
	}()
	if b.e = e; prepare != nil {
		if err := prepare(&b.finder); err != nil {
			return err
		}
	}
	return read(b)
}

// FetchClear brings into the caches what Clear reads of a span.
func (e *Engine) FetchClear(span keys.Span) error {
	_, err := e.NewBatch().survey(storedSpan(span))
	return err
}
