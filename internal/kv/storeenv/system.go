package storeenv

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/system"
)

// System is a store's part in the system keyspace.
type System struct {
	// Copy is nil in a store for which nobody polls, and whose cluster therefore has no pins.
	Copy atomic.Pointer[system.Copy]
	// HorizonWanted is set by a leader that would collect history, but for the horizon.
	HorizonWanted atomic.Bool
	// PollBegan is the next copy's AskedAfter.
	PollBegan atomic.Int64
}

// GCLimit is the latest that the GC threshold of a span may be (R38).
func (e *Env) GCLimit(span keys.Span) int64 {
	c := e.System.Copy.Load()
	if c == nil {
		return math.MaxInt64
	}
	return max(min(c.GCLimit(), c.SpanLimit(span)), e.Peers.Expired(system.Unpinnable))
}

// SystemStale reports whether the settings or the pins may have changed some time ago, unknown to the store.
func (e *Env) SystemStale() bool {
	c := e.System.Copy.Load()
	return c != nil && !c.Fresh(e.Peers.Time())
}

// MayBePinned reports whether a read that is older than history.keep must be served all the same.
func (e *Env) MayBePinned(span keys.Span, at int64) bool {
	c := e.System.Copy.Load()
	return c != nil && (c.Spares(at, c.Fresh(e.Peers.Time())) || at >= c.Cursors.Limit(span)) && at >= e.Peers.Ago(system.Unpinnable)
}

// Cursors returns those that the store last heard of.
func (e *Env) Cursors() system.Cursors {
	if c := e.System.Copy.Load(); c != nil {
		return c.Cursors
	}
	return nil
}

// Policies returns those that the store last heard of.
func (e *Env) Policies() system.Policies {
	if c := e.System.Copy.Load(); c != nil {
		return c.Policies
	}
	return nil
}

// PolicyFor returns what the descriptor of a range with that span should say. It returns nil unless the
// store's copy is fresh, and has every change that was made before a time of the monotonic clock.
func (e *Env) PolicyFor(span keys.Span, since time.Duration) *seampb.Policy {
	switch c := e.System.Copy.Load(); {
	case c == nil:
		return system.Policies(nil).For(span, int(e.Settings().Replicas))
	case c.Fresh(e.Peers.Time()) && c.AskedAfter >= since:
		return c.Policies.For(span, c.Replicas)
	}
	return nil
}
