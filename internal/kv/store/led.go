package store

import (
	"bytes"

	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// LedKey returns a key of some range that the store leads and serves. That is the last one if it will do, unless the
// caller would move on. Otherwise it is the start of the next such range, going round.
func (s *Store) LedKey(last []byte, moveOn bool) (key []byte, ok bool) {
	serves := func(v *lifecycle.View) bool {
		return v.State.HasData() && v.Leader == s.env.Store && v.Serving && v.Halted == ""
	}
	if r := s.index.holder(last); r != nil && serves(r.View()) && !moveOn {
		return last, true
	}
	// sooner orders the keys after the last one before the rest.
	sooner := func(a, b []byte) bool {
		if after := bytes.Compare(a, last) > 0; after != (bytes.Compare(b, last) > 0) {
			return after
		}
		return bytes.Compare(a, b) < 0
	}
	for _, r := range s.index.unordered() {
		if v := r.View(); serves(v) && (!ok || sooner(v.Span.Start, key)) {
			key, ok = v.Span.Start, true
		}
	}
	return key, ok
}
