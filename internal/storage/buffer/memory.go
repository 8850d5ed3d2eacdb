package buffer

import (
	"runtime"

	"github.com/seamkv/seam/internal/storage/offheap"
)

// readyBytes is how much memory is faulted in at a time. A buffer that stays smaller takes only what it uses.
const readyBytes = 4 << 20

// ReadyAhead has the writer claim the next piece of memory, unless the buffer is small or has so many bytes ready beyond its end.
// It returns the work of faulting that in, which may run beside the writer, or nil.
func (b *Buffer) ReadyAhead(bytes int) (prefault func()) {
	size, needsSlots := b.Size(), b.ready == 0
	from := max(b.ready, size)
	if size > readyBytes/2 && b.ready < size+max(bytes, readyBytes/2) {
		b.ready = min((from+readyBytes*3/2)/readyBytes*readyBytes, len(b.memory))
	}
	to := b.ready
	if from >= to {
		return nil
	}
	return func() {
		if offheap.PrefaultHuge(b.memory[from:to]); needsSlots {
			offheap.MakeHuge(b.slots)
		}
	}
}

// Prefault faults in the hash table and the first bytes of a buffer that nobody uses yet.
func (b *Buffer) Prefault(bytes int) {
	b.ready = min(max(readyBytes, bytes), len(b.memory))
	offheap.PrefaultHuge(b.slots)
	offheap.PrefaultHuge(b.memory[:b.ready])
}

// Recycle ends a buffer that nobody reads, and returns an empty one in its memory.
// If it has used too little of that to be worth keeping, it is released instead, and the result is nil.
func (b *Buffer) Recycle() *Buffer {
	if b.Size() < len(b.memory)/2 {
		b.Release()
		return nil
	}
	clear(b.slots)
	next := bufferIn(b.arena)
	next.ready = b.Size()
	return next
}

// Release gives back the memory of a buffer that nobody reads.
func (b *Buffer) Release() {
	offheap.Release(b.memory)
	offheap.Release(b.slots)
	runtime.KeepAlive(b)
}
