package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/storage/buffer"
)

// A run is a stretch of a flush that has many keys where the tables have next to none, as in a load or at a journal's tail.
// It gets tables of its own that lie over nothing, so Pebble takes them in at its lowest level and need not write them again.
// Small values stay in those: a read then takes one block, and deleting the span frees whole files (journal/decisions/runs.md).
type run struct {
	// end is nil outside a run.
	end []byte
	// head is the last key that the tables have among the run's, until that is passed. Keys seldom arrive in exact order.
	head []byte
	// unlooked is how many bytes of the flush may pass before the next look for a run.
	unlooked int
}

// A run has at least a leap's bytes, where the tables have one part in runDensity of that.
const runDensity = 8

// followRun is called for each key in turn, and reports whether a table must begin with it.
func (f *flushJob) followRun(key []byte, leaps bool) (cut bool, err error) {
	r := &f.run
	if r.end != nil && bytes.Compare(key, r.end) >= 0 {
		*r, cut = run{}, true
	}
	if r.end == nil && (leaps || r.unlooked <= 0) && key[0] == dataPrefix && !f.enclosing {
		if err = f.lookForRun(key); r.end != nil && r.head == nil {
			cut = true
		}
	}
	if r.head != nil && bytes.Compare(key, r.head) > 0 {
		r.head, cut = nil, true
	}
	return cut, err
}

func (f *flushJob) lookForRun(key []byte) error {
	least := max(f.leapBytes(), leastRunBytes)
	end := f.e.tables.Beyond(key, least/runDensity)
	if end == nil || end[0] != dataPrefix {
		end = []byte{dataPrefix + 1}
	}
	ahead, size := f.cursor, 0
	for last := []byte(nil); size < least; last = ahead.Key {
		if ahead.Step(); ahead.Key == nil || bytes.Compare(ahead.Key, end) >= 0 {
			f.run.unlooked = max(size, least/runDensity)
			return nil
		}
		if it := ahead.Current(); it.Op() == buffer.Set && !sameOwner(ahead.Key, last) { // a busy key's versions are no run
			size += len(ahead.Key) + len(it.Value())
		}
	}
	it, err := f.e.db.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: ahead.Key})
	if err != nil {
		return err
	}
	if f.run.end = end; it.Last() {
		f.run.head = bytes.Clone(it.Key())
	}
	return it.Close()
}

// leastRunBytes is well above what the tables' indexes can tell apart.
const leastRunBytes = 256 << 10

// outgrowsMemory reports whether the store, with so many more bytes, is so large that its filters must yield to its indexes.
func (e *Engine) outgrowsMemory(more int) bool {
	all, _ := e.space.weighTables()
	return all+int64(more) > 16*e.opts.CacheBytes
}

// sameOwner reports whether two stored keys differ only in their timestamps.
func sameOwner(stored, other []byte) bool {
	prefix := len(stored) - timestampSize
	return len(other) == len(stored) && prefix > 0 && string(other[:prefix]) == string(stored[:prefix])
}
