package store

import (
	"sync"

	"github.com/seamkv/seam/internal/base/keys"
)

// unrecordedSpans are the keys that the store held when it started, and whose ranges are not
// yet known to have recorded its incarnation (R19).
//
// Its replicas alone cannot tell. A snapshot may carry one past a split, and the store is
// then a voter of a right half that it has no replica of.
type unrecordedSpans struct {
	mu    sync.Mutex
	spans []keys.Span
}

// count first drops what it can from the front of each span. settled returns the end of a
// run of keys, from the given one, that need not be waited for.
func (u *unrecordedSpans) count(settled func(key []byte) (end []byte, ok bool)) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	left := u.spans[:0]
	for _, span := range u.spans {
		end, ok := settled(span.Start)
		for ; ok && keys.CompareEnds(end, span.End) < 0; end, ok = settled(span.Start) {
			span.Start = end
		}
		if !ok {
			left = append(left, span)
		}
	}
	u.spans = left
	return len(left)
}

// recordedAt reports whether the range of a key has recorded the store's incarnation or has
// no use for the store, and where that range ends.
func (s *Store) recordedAt(key []byte) (end []byte, ok bool) {
	if r := s.index.holder(key); r != nil {
		if v := r.View(); v.State.HasData() && v.Span().Contains(key) {
			return v.Span().End, !v.Unrecorded
		}
	}
	desc := s.env.Directory.Lookup(key).GetRange()
	return desc.GetEnd(), desc.OnStore(s.env.Store) == nil
}
