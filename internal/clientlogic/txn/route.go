package txn

import (
	"github.com/seamkv/seam/api/seampb"
)

// Homes guesses where the homes of a client's transactions will be, as a coordinator picks them. It is safe for concurrent use.
type Homes struct{ heat heat }

// Of counts a transaction, and returns the key of its likely home, and the first key that it writes. That is nil if it writes none.
func (h *Homes) Of(t *seampb.Txn) (home, firstWritten []byte) {
	best, index := -1, 0
	for part := range t.Parts {
		score := 0
		if part.Writes && firstWritten == nil {
			firstWritten = append([]byte{}, part.Key...)
		}
		if part.Writes && part.End == nil {
			score, index = h.heat.scoreWrite(part.Key, index), index+1
		}
		if score > best {
			best, home = score, part.Key
		}
	}
	return home, firstWritten
}

// SilentKey returns a key of a transaction whose range is known not to answer, or nil.
func (co *Coordinator) SilentKey(t *seampb.Txn) []byte {
	w := &co.window
	w.mu.Lock()
	defer w.mu.Unlock()
	if co.advance(co.cluster.Mono()); len(w.probes) == 0 {
		return nil
	}
	for part := range t.Parts {
		if p := w.probes[co.cluster.Range(part.Key).GetId()]; p != nil && p.silent && len(part.Key) > 0 {
			return part.Key
		}
	}
	return nil
}

// CheckIfLarge returns the error that a coordinator would, for a transaction so large that a node might not decode it.
func CheckIfLarge(t *seampb.Txn) error {
	if t.SizeVT() <= maxParts { // each part, and each level, takes some bytes
		return nil
	}
	return new(plan).make(t)
}
