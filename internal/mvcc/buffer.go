package mvcc

import (
	"bytes"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A buffer is drained at this share of a memtable.
	buffersPerMemTable = 256
	// At this many times that size, whoever commits must drain it.
	maxBacklog = 16
	// An iterator that had to look through more changes has them drained, since
	// the next one would have to as well.
	maxOverlooked = 512
)

// writeBehind holds what is committed and not yet in Pebble, so that a commit
// costs a copy and not a walk through the memtable.
//
// A drain gives Pebble a whole buffer as one batch, and drains go one at a time.
// So Pebble always holds a prefix of the commits, and a crash loses only a suffix.
// A buffer is let go only once Pebble has it, so a reader that looks at the
// buffers first and at Pebble second misses nothing.
//
// A buffer never deletes data. Whatever does (a clearing, a sweep, an install)
// drains what came before it, and then goes straight to Pebble.
type writeBehind struct {
	mu sync.Mutex
	// filling takes the commits. draining is older, and mostly nil.
	filling, draining *buffer
	// asked is set while a drain is on its way that has not yet taken filling.
	asked bool

	drainMu sync.Mutex
	spare   *buffer
	batch   *pebble.Batch
	order   []int32
}

type buffer struct {
	changes
	// readers are looking through it without the lock.
	readers sync.WaitGroup
}

func (o Options) bufferBytes() int { return int(o.MemTableBytes / buffersPerMemTable) }

// buffer commits changes that delete no data.
func (e *Engine) buffer(cs *changes) error {
	if err := e.err(); err != nil {
		return err
	}
	w := &e.behind
	w.mu.Lock()
	w.filling.addAll(cs)
	size, asked := w.filling.size(), w.asked
	w.mu.Unlock()
	switch full := e.opts.bufferBytes(); {
	case size >= maxBacklog*full:
		return e.drain()
	case size >= full && !asked:
		e.drainSoon()
	}
	return nil
}

func (e *Engine) drainSoon() {
	w := &e.behind
	w.mu.Lock()
	asked := w.asked
	w.asked = true
	w.mu.Unlock()
	if !asked {
		e.opts.Go(func() { _ = e.drain() }) // an error has failed the engine
	}
}

// drain gives Pebble everything that was committed before the call.
func (e *Engine) drain() error {
	w := &e.behind
	w.drainMu.Lock()
	defer w.drainMu.Unlock()
	if err := e.err(); err != nil {
		return err
	}
	w.mu.Lock()
	full := w.filling
	if w.asked = false; len(full.list) == 0 {
		w.mu.Unlock()
		return nil
	}
	w.filling, w.draining = w.spare, full
	w.mu.Unlock()

	w.order = full.writeSorted(w.batch, w.order)
	if err := e.commit(w.batch, pebble.NoSync); err != nil {
		return err
	}
	w.batch.Reset()
	at, err := e.position()
	if err != nil {
		return err
	}
	e.shortcut.changed.noteKeys(&full.changes, at)

	w.mu.Lock()
	w.draining = nil
	w.mu.Unlock()
	full.readers.Wait()
	full.reset(2 * maxBacklog * e.opts.bufferBytes())
	w.spare = full
	return nil
}

// seekBuffers is seek for what is not yet in Pebble.
func (f *finder) seekBuffers(w *writeBehind, hash uint64) (ts int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if ts = f.seekChanges(&w.filling.changes, hash); ts == 0 && w.draining != nil {
		ts = f.seekChanges(&w.draining.changes, hash)
	}
	return ts
}

// iterator is Pebble's, with what Pebble lacks laid over it.
type iterator struct {
	*pebble.Iterator
	overlay *pebble.Batch // nil if it lacks nothing
}

func (it iterator) Close() error {
	err := it.Iterator.Close()
	if it.overlay != nil {
		err = errors.Join(err, it.overlay.Close())
	}
	return err
}

// iterate opens an iterator over all that is committed between two stored keys,
// and over some further changes, which may be nil.
func (e *Engine) iterate(lower, upper []byte, further *changes) (it iterator, err error) {
	w := &e.behind
	layers := make([]changes, 0, 3)
	w.mu.Lock()
	for _, b := range []*buffer{w.draining, w.filling} {
		if b != nil {
			// Its drain cannot end meanwhile, so nothing in it can be deleted from Pebble.
			b.readers.Add(1)
			defer b.readers.Done()
			layers = append(layers, b.changes)
		}
	}
	w.mu.Unlock()
	if further != nil {
		layers = append(layers, *further)
	}
	for i := range layers {
		it.overlay = e.overlay(it.overlay, &layers[i], lower, upper)
	}
	var r pebble.Reader = e.db
	if it.overlay != nil {
		r = it.overlay
	}
	it.Iterator, err = r.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, UseL6Filters: true})
	return it, err
}

// overlay adds the changes between two stored keys to a batch, which it makes if need be.
func (e *Engine) overlay(b *pebble.Batch, cs *changes, lower, upper []byte) *pebble.Batch {
	for i := range cs.list {
		c := &cs.list[i]
		if key := cs.key(c); c.op == opDeleteRange || bytes.Compare(key, lower) >= 0 && bytes.Compare(key, upper) < 0 {
			if b == nil {
				b = e.db.NewIndexedBatch()
			}
			cs.write(b, c)
		}
	}
	return b
}

// iterateOften is iterate for what requests may ask for at any rate.
func (e *Engine) iterateOften(lower, upper []byte, further *changes) (iterator, error) {
	w := &e.behind
	w.mu.Lock()
	long := len(w.filling.list) > maxOverlooked
	w.mu.Unlock()
	if long {
		e.drainSoon()
	}
	return e.iterate(lower, upper, further)
}
