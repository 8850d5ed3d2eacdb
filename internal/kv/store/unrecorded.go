package store

import (
	"sync"

	"github.com/seamkv/seam/internal/base/keys"
)

// unrecordedKeys are the keys whose ranges are not yet known, since the store started, to have
// recorded its incarnation or to have no use for it (R19). At first that is all of them.
//
// Its replicas alone cannot tell. A snapshot may have carried one past a split, in this boot or
// an earlier one, and the store is then a voter of a right half that it has no replica of.
type unrecordedKeys struct {
	mu sync.Mutex
	// They are all from one key on, if any remain.
	remain bool
	from   []byte
}

// count first drops what it can from the front, and returns 1 if any keys remain. settled
// returns the end of a run of keys, from the given one, that need not be waited for.
func (u *unrecordedKeys) count(settled func(key []byte) (end []byte, ok bool)) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	for u.remain {
		end, ok := settled(u.from)
		if !ok {
			return 1
		}
		u.from, u.remain = end, len(end) > 0
	}
	return 0
}

// recordedAt reports whether the range of a key has recorded the store's incarnation or has
// no use for the store, and where that range ends.
func (s *Store) recordedAt(key []byte) (end []byte, ok bool) {
	if r := s.index.holder(key); r != nil {
		if v := r.View(); v.State.HasData() && v.Span.Contains(key) {
			return v.Span.End, !v.Unrecorded
		}
	}
	desc := s.env.Directory.Lookup(key).GetRange()
	return desc.GetEnd(), desc != nil && desc.OnStore(s.env.Store) == nil
}

// UnrecordedAsFarAsKnown is Unrecorded, but for the keys of which the directory knows no range. It is for
// readiness alone, since it rises again if such a range turns out to have a voter here.
func (s *Store) UnrecordedAsFarAsKnown() int {
	s.unrecorded.mu.Lock()
	rest := unrecordedKeys{remain: s.unrecorded.remain, from: s.unrecorded.from}
	s.unrecorded.mu.Unlock()
	if n := s.env.Unrecorded(); n > 0 {
		return n
	}
	gaps := gapsAhead(s.env.Directory.Gaps(keys.Span{Start: rest.from}))
	return rest.count(func(key []byte) (end []byte, ok bool) {
		if gaps.advanceTo(key) {
			return gaps[0].End, true
		}
		return s.recordedAt(key)
	})
}

// gapsAhead are in order. The keys that are asked about only rise, so each gap is passed once.
type gapsAhead []keys.Span

// advanceTo drops those before a key, and reports whether the first that is left has it.
func (g *gapsAhead) advanceTo(key []byte) bool {
	for len(*g) > 0 && !keys.Before(key, (*g)[0].End) {
		*g = (*g)[1:]
	}
	return len(*g) > 0 && (*g)[0].Contains(key)
}
