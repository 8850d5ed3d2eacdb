package gcpace

import (
	"runtime"
	"sync"
)

// A Brake is for work that makes garbage as fast as memory can be copied. The runtime's limit does not hold
// that back: a collection whose threads wait for a processor lets the heap grow for as long as it lasts.
type Brake struct {
	mu        sync.Mutex
	allocated uint64 // as of its last collection
}

// Wait returns after a collection if the heap is over the process's limit. Between two of those it allows
// a quarter of the limit, so that a heap which is really that large does not stop the work.
func (b *Brake) Wait() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if heap := readHeap(); heap.live+heap.garbage > heap.limit && heap.allocated-b.allocated > heap.limit/4 {
		runtime.GC()
		b.allocated = readHeap().allocated
	}
}
