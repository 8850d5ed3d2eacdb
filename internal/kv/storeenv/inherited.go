package storeenv

import (
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/keys"
)

// Inherited is the keys that a store has from an earlier release, and has not yet compared with a peer's.
// The zero value has none.
type Inherited struct {
	mu    sync.Mutex
	spans atomic.Pointer[keys.Map[bool]]
}

// Set adds a span, or takes it out.
func (h *Inherited) Set(span keys.Span, inherited bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	spans := h.spans.Load()
	if spans == nil {
		spans = keys.NewMap[bool]()
	}
	h.spans.Store(spans.Assign(span, inherited))
}

// Clear takes them all out.
func (h *Inherited) Clear() { h.spans.Store(nil) }

// Overlaps reports whether any is in a span.
func (h *Inherited) Overlaps(span keys.Span) bool {
	if spans := h.spans.Load(); spans != nil {
		for piece := range spans.Overlapping(span) {
			if piece.Value {
				return true
			}
		}
	}
	return false
}
