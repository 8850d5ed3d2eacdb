package mvcc

import (
	"bytes"
	"errors"
	"slices"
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
// A drain gives Pebble a whole buffer as one batch, and drains do so in turn.
// So Pebble always holds a prefix of the commits, and a crash loses only a suffix.
// A buffer is let go only once Pebble has it, so a reader that looks at the
// buffers first and at Pebble second misses nothing.
//
// A buffer never deletes data. Whatever does (a clearing, garbage collection, an install)
// drains what came before it, and then goes straight to Pebble.
type writeBehind struct {
	mu sync.Mutex
	// buffers is oldest first. The last takes the commits; others are being drained.
	buffers []*buffer
	spares  []*buffer
	// asked is set while a drain is on its way that has not yet taken the last buffer.
	asked bool

	// A drain takes the second before it lets go of the first. So one can sort while
	// another is in Pebble, and none overtakes.
	sorting, committing sync.Mutex
}

type buffer struct {
	changes
	// readers are looking through it without the lock.
	readers sync.WaitGroup
	// The rest is the drain's, which must not write to changes until the readers are done.
	batch  *pebble.Batch
	order  []int32
	hashes []uint64
}

func (w *writeBehind) filling() *buffer { return w.buffers[len(w.buffers)-1] }

func (o Options) bufferBytes() int { return int(o.MemTableBytes / buffersPerMemTable) }

func (o Options) keptBufferBytes() int { return 2 * maxBacklog * o.bufferBytes() }

// buffer commits changes that delete no data.
func (e *Engine) buffer(cs *changes) error {
	if err := e.err(); err != nil {
		return err
	}
	w := &e.behind
	w.mu.Lock()
	w.filling().addAll(cs)
	size, fleeting, asked := w.filling().size(), w.filling().fleeting, w.asked
	w.mu.Unlock()
	switch full := e.opts.bufferBytes(); {
	case size >= maxBacklog*full:
		return e.drain()
	case size-fleeting*7/8 >= full && !asked: // the longer a fleeting key waits here, the likelier that it is deleted here too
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
		e.opts.Go(func() {
			_ = e.drain() // an error has failed the engine
			e.tables.CatchUp(e.db)
		})
	}
}

// drain gives Pebble everything that was committed before the call.
func (e *Engine) drain() error {
	w := &e.behind
	w.sorting.Lock()
	full := e.takeBuffer()
	if full != nil {
		full.order = full.writeSorted(full.batch, full.order, func(c *change) bool { return isRestless(full.key(c)) })
	}
	w.committing.Lock()
	defer w.committing.Unlock()
	w.sorting.Unlock()
	if full == nil {
		return e.err()
	}
	e.packs.pack(full.batch, &full.changes)
	if err := e.commit(full.batch, pebble.NoSync); err != nil {
		return err
	}
	position, err := e.position()
	if err != nil {
		return err
	}
	full.hashes = e.keysChanged(&full.changes, position, full.hashes)

	w.mu.Lock()
	w.buffers = slices.Delete(w.buffers, 0, 1)
	w.mu.Unlock()
	full.readers.Wait()
	full.reset(e.opts.keptBufferBytes())
	full.batch.Reset()
	w.mu.Lock()
	w.spares = append(w.spares, full)
	w.mu.Unlock()
	return e.unpackBeyond(e.opts.packBytes())
}

// takeBuffer starts a new buffer and returns the last, unless that is empty.
func (e *Engine) takeBuffer() *buffer {
	w := &e.behind
	w.mu.Lock()
	defer w.mu.Unlock()
	full := w.filling()
	if w.asked = false; len(full.list) == 0 {
		return nil
	}
	if last := len(w.spares) - 1; last >= 0 {
		w.buffers, w.spares = append(w.buffers, w.spares[last]), w.spares[:last]
	} else {
		w.buffers = append(w.buffers, e.newBuffer())
	}
	return full
}

func (e *Engine) newBuffer() *buffer {
	return &buffer{batch: e.db.NewBatch(pebble.WithMaxRetainedSizeBytes(e.opts.keptBufferBytes()))}
}

// seekBuffers is seek for what is not yet in Pebble.
func (f *finder) seekBuffers(w *writeBehind, hash uint64) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, b := range slices.Backward(w.buffers) {
		if ts := f.seekChanges(&b.changes, hash); ts != 0 {
			return ts
		}
	}
	return 0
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
func (e *Engine) iterate(lower, upper []byte, further *changes, filters ...pebble.BlockPropertyFilter) (it iterator, err error) {
	w := &e.behind
	layers := make([]changes, 0, 4)
	w.mu.Lock()
	for _, b := range w.buffers {
		// Its drain cannot end meanwhile, so nothing in it can be deleted from Pebble.
		b.readers.Add(1)
		defer b.readers.Done()
		layers = append(layers, b.changes)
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
	it.Iterator, err = r.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, PointKeyFilters: filters})
	if err == nil {
		if err = e.failure.Incomplete(); err != nil {
			_ = it.Close()
		}
	}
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
func (e *Engine) iterateOften(lower, upper []byte, further *changes, filters ...pebble.BlockPropertyFilter) (iterator, error) {
	w := &e.behind
	w.mu.Lock()
	long := len(w.filling().list) > maxOverlooked
	w.mu.Unlock()
	if long {
		e.drainSoon()
	}
	return e.iterate(lower, upper, further, filters...)
}
