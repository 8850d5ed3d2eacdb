package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/storage/buffer"
)

// A buffer's order is caught up, and its memory made ready, each time that it has grown by this share.
const tendsPerBuffer = 1024

// writeBehind holds what is committed and not yet in the tables.
//
// Commits fill a buffer. When that is full it is sealed, and flushed to tables in one atomic
// step (flush.go). It is let go only once every reader can find those, so one that looks at
// the buffers first and at the tables second misses nothing.
type writeBehind struct {
	// list is newest first, and is replaced under mu. All but the first are sealed.
	list atomic.Pointer[[]*buffer.Buffer]
	opts *Options
	_    [64]byte

	mu sync.Mutex
	tracks
	// sealed is the size of those, and written that of all that this run has buffered.
	sealed, written int
	// reached is how far each of those brings the tracks, oldest first.
	reached [][]trackMark
	// spare is the next buffer, which has its memory already. preparing is set while one is being given that.
	spare     *buffer.Buffer
	preparing bool
	// retired buffers are in the tables, but may still be read.
	retired []*buffer.Buffer
	// tended is the size at which the filling buffer was last tended.
	tended  int
	tending bool
	// held is sealed plus the size of the filling buffer.
	held atomic.Int64
	// anyRetired spares readers the lock.
	anyRetired atomic.Bool
}

func (w *writeBehind) filling() *buffer.Buffer { return (*w.list.Load())[0] }

// bufferBytes is the size of a buffer. Commits wait once the buffers hold maxBuffered.
func (o Options) bufferBytes() int { return int(2 * o.MemTableBytes) }
func (o Options) maxBuffered() int { return o.bufferBytes() * 7 / 4 }

// readyAhead is how far beyond a busy buffer's end its memory is ready.
func (o Options) readyAhead() int { return o.bufferBytes() / 16 }

// addToBuffer commits changes. The sections are in order, and may leave some at the end.
func (e *Engine) addToBuffer(cs *buffer.Changes, sections []section) error {
	if err := e.err(); err != nil {
		return err
	}
	w, size := &e.behind, cs.Size()+len(cs.List)*buffer.ItemHeader+linkSize
	b := w.filling()
	for i := range cs.List {
		b.Prefetch(cs.List[i].Hash)
	}
	for i := range sections {
		size += linkSize + sections[i].track.itemsSize(sections[i].progress) + linkSize*(1+len(sections[i].fleeting)/mostFleeting)
		for _, c := range sections[i].fleeting {
			size += c.size()
		}
	}

	w.mu.Lock()
	full := !w.filling().Fits(size+w.unstoredBytes, len(cs.List))
	if full {
		w.seal(size, len(cs.List))
	}
	b = w.filling()
	from := 0
	for i := range sections {
		w.addSection(b, cs, from, &sections[i], e.opts.maxDeferred())
		from = sections[i].end
	}
	w.addChanges(b, cs, from, len(cs.List), &w.untracked)
	w.publish(b)
	tend := b.Size() >= w.tended+max(e.opts.bufferBytes()/tendsPerBuffer, 32<<10) && !w.tending
	w.tending = w.tending || tend
	w.mu.Unlock()

	if full {
		e.flushSoon()
	}
	if tend {
		e.opts.Go(w.tend)
	}
	if w.held.Load() > int64(e.opts.maxBuffered()) {
		return e.flushSealed()
	}
	return nil
}

func (w *writeBehind) publish(b *buffer.Buffer) {
	w.written += b.Publish()
	w.held.Store(int64(w.sealed + b.Size()))
}

// seal begins a buffer that has room for so many bytes and items at least. The caller holds the lock.
func (w *writeBehind) seal(size, items int) {
	full, next := w.filling(), w.spare
	reached := w.endBuffer(full)
	w.publish(full)
	if next != nil && next.Fits(size, items) {
		w.spare = nil
	} else {
		next = buffer.New(max(size, w.opts.bufferBytes()), items)
	}
	next.Number, w.tended, w.sealed = full.Number+1, 0, w.sealed+full.Size()
	list := *w.list.Load()
	if full.Size() == 0 {
		list = list[1:]
	} else {
		w.reached = append(w.reached, reached)
	}
	w.list.Store(new(append([]*buffer.Buffer{next}, list...)))
}

// tend does ahead of time what readers and writers of the filling buffer would have to.
func (w *writeBehind) tend() {
	w.mu.Lock()
	b := w.filling()
	b.Pin()
	defer b.Unpin()
	size, prefault := b.Size(), b.ReadyAhead(w.opts.readyAhead())
	needsSpare := prefault != nil && w.spare == nil && !w.preparing
	w.preparing = w.preparing || needsSpare
	w.mu.Unlock()

	if needsSpare {
		w.opts.Go(w.prepareSpare)
	}
	if b.Sort(); prefault != nil {
		prefault()
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	w.tending = false
	if b == w.filling() {
		w.tended = size
	}
}

// prepareSpare makes the next buffer ready to begin. Its first commits would otherwise fault in its hash table, under the lock.
func (w *writeBehind) prepareSpare() {
	b := buffer.New(w.opts.bufferBytes(), 0)
	b.Prefault(w.opts.readyAhead())
	w.mu.Lock()
	wanted := w.spare == nil
	if w.preparing = false; wanted {
		w.spare = b
	}
	w.mu.Unlock()
	if !wanted {
		b.Release()
	}
}

// pinAll returns a cursor on each buffer as it is now, or nil if the list has been replaced.
func (w *writeBehind) pinAll(list *[]*buffer.Buffer, upper []byte) []buffer.Cursor {
	layers := make([]buffer.Cursor, len(*list))
	w.mu.Lock()
	defer w.mu.Unlock()
	if list != w.list.Load() {
		return nil
	}
	w.pinEach(layers, upper)
	return layers
}

func (w *writeBehind) pinEach(layers []buffer.Cursor, upper []byte) {
	for i, b := range *w.list.Load() {
		b.Pin()
		layers[i] = b.Cursor(upper)
	}
}

// retire lets go of the oldest buffer, which the tables have.
func (w *writeBehind) retire(b *buffer.Buffer) {
	w.mu.Lock()
	list := *w.list.Load()
	w.list.Store(new(slices.Clone(list[:len(list)-1])))
	w.sealed, w.retired = w.sealed-b.Size(), append(w.retired, b)
	w.held.Add(-int64(b.Size()))
	w.keep(w.reached[0])
	w.reached = slices.Delete(w.reached, 0, 1)
	w.flushes++
	w.mu.Unlock()
	b.Unpin()
	w.free()
}

// free makes a spare of the retired buffers that nobody reads, and gives back the rest. That is too slow for a reader to do.
func (w *writeBehind) free() {
	var over []*buffer.Buffer
	w.mu.Lock()
	w.retired = slices.DeleteFunc(w.retired, func(b *buffer.Buffer) bool {
		if b.Pinned() {
			return false
		}
		over = append(over, b)
		return true
	})
	w.anyRetired.Store(len(w.retired) > 0)
	w.mu.Unlock()
	for _, b := range over {
		if spare := b.Recycle(); spare != nil {
			w.replaceSpare(spare)
		}
	}
}

// KeptBuffers counts the write buffers that are in the tables, and that open views keep in memory.
func (e *Engine) KeptBuffers() (kept int) {
	w := &e.behind
	if !w.anyRetired.Load() {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, b := range w.retired {
		if b.Pinned() {
			kept++
		}
	}
	return kept
}

func (w *writeBehind) replaceSpare(b *buffer.Buffer) {
	w.mu.Lock()
	w.spare, b = b, w.spare
	w.mu.Unlock()
	if b != nil {
		b.Release()
	}
}

// bytesWritten counts all that this run has buffered.
func (w *writeBehind) bytesWritten() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int64(w.written)
}

// isHashed reports whether a lookup must know of a change.
func isHashed(op buffer.Op, key []byte) bool {
	return (op == buffer.Set || op == buffer.Delete) && key[0] == dataPrefix
}

func addItem(b *buffer.Buffer, op buffer.Op, hash uint64, key, value []byte) {
	if isHashed(op, key) {
		b.AddHashed(op, hash, key, value)
	} else {
		b.Add(op, key, value)
	}
}
