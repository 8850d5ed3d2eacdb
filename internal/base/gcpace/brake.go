package gcpace

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// A Brake is for work that makes garbage as fast as memory can be copied. The runtime's limit does not hold
// that back: a collection whose threads wait for a processor lets the heap grow for as long as it lasts.
type Brake struct {
	mu        sync.Mutex
	allocated uint64 // as of its last collection
	// noted counts bytes since the heap was last looked at.
	noted atomic.Int64
}

// Garbage is the process's brake. Several would each allow their own bytes between collections.
var Garbage Brake

const (
	// lookEvery is how many bytes may be noted between two looks at the heap.
	lookEvery = 1 << 20
	// Between two collections it allows one part in allowedParts of the limit, and at least leastAllowed.
	allowedParts, leastAllowed = 16, 12 << 20
)

// Note is Wait for frequent work, of which this piece copies some bytes.
func (b *Brake) Note(bytes int) {
	if b.noted.Add(int64(bytes)) >= lookEvery { // as it stays for all others during a collection
		b.Wait()
	}
}

// Wait returns after a collection if the heap is over the process's limit. Between two of those it allows
// some more, so that a heap which is really that large does not stop the work.
func (b *Brake) Wait() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.noted.Store(lookEvery)
	defer b.noted.Store(0)
	if heap := readHeap(); heap.live+heap.garbage > heap.limit && heap.allocated-b.allocated > max(heap.limit/allowedParts, leastAllowed) {
		runtime.GC()
		b.allocated = readHeap().allocated
	}
}
