package raftlog

import (
	"errors"
	"slices"
)

// fetchedEntries is how many entries one fetch reads. The kernel reads ahead as well.
const fetchedEntries = 32

var errWouldWait = errors.New("the entry is not in memory")

// TryEntries is Entries, but for those that the kernel would have to read from the disk.
// If the first is one, it returns a fetch for another goroutine to run, which brings
// the next few into the kernel's cache.
func (r *Range) TryEntries(dst [][]byte, lo, hi, maxSize uint64) (entries [][]byte, fetch func(), err error) {
	if uncached := r.log.opts.Uncached; uncached == nil || !uncached() {
		if entries, err = r.entries(dst, lo, hi, maxSize, false); !errors.Is(err, errWouldWait) {
			return entries, nil, err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	slots := r.placedSlots()[lo-r.FirstIndex():]
	slots = slices.Clone(slots[:min(len(slots), fetchedEntries)])
	// By the time it runs, the entries may have moved, and their files may be gone.
	return dst, func() { _, _ = r.log.readSlots(nil, slots, true) }, nil
}
