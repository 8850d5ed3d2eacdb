package mvcc

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/storage/offheap"
)

const (
	// A buffer's order is caught up, and its memory made ready, each time that it has grown by this share.
	tendsPerBuffer = 1024
	// So much memory is made ready at a time. A buffer that stays smaller takes only what it uses.
	readyBytes = 4 << 20
)

// writeBehind holds what is committed and not yet in the tables.
//
// Commits fill a buffer. When that is full it is sealed, and flushed to tables in one atomic
// step (flush.go). It is let go only once every reader can find those, so one that looks at
// the buffers first and at the tables second misses nothing.
type writeBehind struct {
	// list is newest first, and is replaced under mu. All but the first are sealed.
	list atomic.Pointer[[]*buffer]
	_    [64]byte

	mu sync.Mutex
	tracks
	// sealed is the size of those, and written that of all that this run has buffered.
	sealed, written int
	// spare is the next buffer, which has its memory already. preparing is set while one is being given that.
	spare     *buffer
	preparing bool
	// retired buffers are in the tables, but may still be read.
	retired []*buffer
	// tended is the size at which the filling buffer was last tended.
	tended  int
	tending bool
	// held is sealed plus the size of the filling buffer.
	held atomic.Int64
	// anyRetired spares readers the lock.
	anyRetired atomic.Bool
}

func (w *writeBehind) filling() *buffer { return (*w.list.Load())[0] }

// bufferBytes is the size of a buffer. Commits wait once the buffers hold maxBuffered.
func (o Options) bufferBytes() int { return int(2 * o.MemTableBytes) }
func (o Options) maxBuffered() int { return o.bufferBytes() * 7 / 4 }

// readyAhead is how far beyond a busy buffer's end its memory is ready.
func (o Options) readyAhead() int { return max(readyBytes/2, o.bufferBytes()/16) }

// buffer commits changes. The sections are in order, and may leave some at the end.
func (e *Engine) buffer(cs *changes, sections []section) error {
	if err := e.err(); err != nil {
		return err
	}
	w, size := &e.behind, cs.size()+len(cs.list)*itemHeader+linkSize
	b := w.filling()
	for i := range cs.list {
		prefetch.Value(&b.slots[b.home(cs.list[i].hash)])
	}
	for i := range sections {
		size += linkSize + sections[i].track.itemsSize(sections[i].progress)
	}

	w.mu.Lock()
	full := !w.filling().fits(size+w.unstoredBytes, len(cs.list))
	if full {
		e.seal(size, len(cs.list))
	}
	b = w.filling()
	from := 0
	for i := range sections {
		w.addSection(b, cs, from, &sections[i], e.opts.maxDeferred())
		from = sections[i].end
	}
	w.addChanges(b, cs, from, len(cs.list), &w.untracked)
	w.publish(b)
	tend := b.size() >= w.tended+max(e.opts.bufferBytes()/tendsPerBuffer, 32<<10) && !w.tending
	w.tending = w.tending || tend
	w.mu.Unlock()

	if full {
		e.flushSoon()
	}
	if tend {
		e.opts.Go(e.tend)
	}
	if w.held.Load() > int64(e.opts.maxBuffered()) {
		return e.flushSealed()
	}
	return nil
}

func (w *writeBehind) publish(b *buffer) {
	w.written += int(b.next - b.end.Load())
	b.publish()
	w.held.Store(int64(w.sealed + b.size()))
}

// seal begins a buffer that has room for so many bytes and items at least. The caller holds the lock.
func (e *Engine) seal(size, items int) {
	w := &e.behind
	full, next := w.filling(), w.spare
	w.endBuffer(full)
	w.publish(full)
	if next != nil && next.fits(size, items) {
		w.spare = nil
	} else {
		next = newBuffer(max(size, e.opts.bufferBytes()), items)
	}
	next.number, w.tended, w.sealed = full.number+1, 0, w.sealed+full.size()
	list := *w.list.Load()
	if full.size() == 0 {
		list = list[1:]
	}
	w.list.Store(new(append([]*buffer{next}, list...)))
}

// tend does ahead of time what readers and writers of the filling buffer would have to.
func (e *Engine) tend() {
	w := &e.behind
	w.mu.Lock()
	b := w.filling()
	b.pin()
	defer b.unpin()
	size, from := b.size(), max(b.ready, b.size())
	needsSlots := b.ready == 0
	if size > readyBytes/2 && b.ready < size+e.opts.readyAhead() {
		b.ready = min((from+readyBytes*3/2)/readyBytes*readyBytes, len(b.memory))
	}
	to := b.ready
	needsSpare := from < to && w.spare == nil && !w.preparing
	w.preparing = w.preparing || needsSpare
	w.mu.Unlock()

	if needsSpare {
		e.opts.Go(e.prepareSpare)
	}
	b.lockOrder(b.end.Load())
	b.order.mu.Unlock()
	if from < to {
		if offheap.PrefaultHuge(b.memory[from:to]); needsSlots {
			offheap.MakeHuge(b.slots)
		}
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	w.tending = false
	if b == w.filling() {
		w.tended = size
	}
}

// prepareSpare makes the next buffer ready to begin. Its first commits would otherwise fault in its hash table, under the lock.
func (e *Engine) prepareSpare() {
	w, b := &e.behind, newBuffer(e.opts.bufferBytes(), 0)
	b.ready = min(max(readyBytes, e.opts.readyAhead()), len(b.memory))
	offheap.PrefaultHuge(b.slots)
	offheap.PrefaultHuge(b.memory[:b.ready])
	w.mu.Lock()
	wanted := w.spare == nil
	if w.preparing = false; wanted {
		w.spare = b
	}
	w.mu.Unlock()
	if !wanted {
		b.release()
	}
}

// pinAll returns a cursor on each buffer as it is now, or nil if the list has been replaced.
func (w *writeBehind) pinAll(list *[]*buffer, upper []byte) []bufferCursor {
	layers := make([]bufferCursor, len(*list))
	w.mu.Lock()
	defer w.mu.Unlock()
	if list != w.list.Load() {
		return nil
	}
	w.pinEach(layers, upper)
	return layers
}

func (w *writeBehind) pinEach(layers []bufferCursor, upper []byte) {
	for i, b := range *w.list.Load() {
		b.pin()
		layers[i] = b.cursor(upper)
	}
}

// retire lets go of the oldest buffer, which the tables have.
func (w *writeBehind) retire(b *buffer) {
	w.mu.Lock()
	list := *w.list.Load()
	w.list.Store(new(slices.Clone(list[:len(list)-1])))
	w.sealed, w.retired = w.sealed-b.size(), append(w.retired, b)
	w.held.Add(-int64(b.size()))
	w.keep(b.reached)
	w.flushes++
	w.mu.Unlock()
	b.unpin()
	w.free()
}

// free makes a spare of the retired buffers that nobody reads, and gives back the rest. That is too slow for a reader to do.
func (w *writeBehind) free() {
	var over []*buffer
	w.mu.Lock()
	w.retired = slices.DeleteFunc(w.retired, func(b *buffer) bool {
		if b.pins.Load() > 0 {
			return false
		}
		over = append(over, b)
		return true
	})
	w.anyRetired.Store(len(w.retired) > 0)
	w.mu.Unlock()
	for _, b := range over {
		if b.size() < len(b.memory)/2 { // writes are slow
			b.release()
			continue
		}
		clear(b.slots)
		spare := bufferIn(b.arena)
		spare.ready = b.size()
		w.replaceSpare(spare)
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
		if b.pins.Load() > 0 {
			kept++
		}
	}
	return kept
}

func (w *writeBehind) replaceSpare(b *buffer) {
	w.mu.Lock()
	w.spare, b = b, w.spare
	w.mu.Unlock()
	if b != nil {
		b.release()
	}
}

func (b *buffer) release() {
	offheap.Release(b.memory)
	offheap.Release(b.slots)
	runtime.KeepAlive(b)
}

// bytesWritten counts all that this run has buffered.
func (w *writeBehind) bytesWritten() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int64(w.written)
}
