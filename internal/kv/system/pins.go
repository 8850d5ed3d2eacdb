package system

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// No GC threshold passes the GC limit, which is the earliest of the horizon and the pins. A pin is created only at or after
// the GC limit, so the GC limit never falls, and a copy of any age is safe to collect by (R38).
// A pin covers every key (journal/decisions/pins.md). A cursor lowers the limit of one span.
const (
	// MaxPinAge is how long after its timestamp a pin may last.
	MaxPinAge = 24 * time.Hour
	// Unpinnable is the age at which history goes whatever a copy says, as no pin or cursor can need it.
	Unpinnable = MaxCursorAge + time.Hour
	// MaxPins keeps the record small, since every poll brings it.
	MaxPins = 64
	// PinDelay is how long after its timestamp a pin may commit unannounced. The creator of
	// a later one waits until every copy that lacks it has ceased to be fresh.
	PinDelay = 500 * time.Millisecond
)

// The reasons for which pins are not created or dropped.
var (
	ErrPinExists   = errors.New("a pin has that name already")
	ErrNoPin       = errors.New("no pin has that name; it may have expired")
	ErrTooManyPins = fmt.Errorf("there are %d pins already, which is the most", MaxPins)
	ErrCollected   = errors.New("the history at that time is no longer kept")
)

func (c *Copy) oldestPin() int64 {
	if len(c.Pins) == 0 {
		return math.MaxInt64
	}
	return c.Pins[0].Timestamp
}

// GCLimit is the latest that a GC threshold may be.
func (c *Copy) GCLimit() int64 { return min(c.Horizon, c.oldestPin()) }

// Spares reports whether a read that is older than history.keep must be served all the
// same, since a pin covers it, or one may that the copy does not show yet.
func (c *Copy) Spares(at int64, fresh bool) bool {
	return at >= c.oldestPin() || at >= c.Horizon && (!fresh || at >= c.AskedAt-int64(PinDelay))
}

func (c *Copy) withPins(pins []*seampb.Pin, horizon int64) *seampb.SystemUpdate_Put {
	return c.Records.Replace(PinsKey, wire.Encode(&seampb.Pins{Pins: pins, Horizon: horizon, Cursors: c.Cursors, CursorLog: c.CursorLog}))
}

// Pin returns nil if no pin has the name.
func (c *Copy) Pin(name string) *seampb.Pin {
	if i := slices.IndexFunc(c.Pins, func(p *seampb.Pin) bool { return p.Name == name }); i >= 0 {
		return c.Pins[i]
	}
	return nil
}

// AddPin returns the put that creates a pin.
func (c *Copy) AddPin(p *seampb.Pin) (*seampb.SystemUpdate_Put, error) {
	switch {
	case c.Pin(p.Name) != nil:
		return nil, ErrPinExists
	case len(c.Pins) >= MaxPins:
		return nil, ErrTooManyPins
	case p.Timestamp < c.GCLimit():
		return nil, ErrCollected
	}
	pins := append(slices.Clone(c.Pins), p)
	slices.SortStableFunc(pins, func(a, b *seampb.Pin) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return c.withPins(pins, c.Horizon), nil
}

// DropPin returns the put that ends a pin.
func (c *Copy) DropPin(name string) (*seampb.SystemUpdate_Put, error) {
	if c.Pin(name) == nil {
		return nil, ErrNoPin
	}
	return c.withPins(slices.DeleteFunc(slices.Clone(c.Pins), func(p *seampb.Pin) bool { return p.Name == name }), c.Horizon), nil
}

// Upkeep returns the update that raises the horizon and ends the pins and cursors whose time is up, or nil if it would do neither.
// expired returns a time that is at least so long ago.
func (c *Copy) Upkeep(horizon int64, expired func(time.Duration) int64) *seampb.SystemUpdate {
	left := slices.DeleteFunc(slices.Clone(c.Pins), func(p *seampb.Pin) bool { return expired(time.Duration(p.Expires-p.Created)) >= p.Created })
	next := c
	for _, cursor := range c.Cursors {
		if expired(time.Duration(cursor.Ttl)) >= cursor.Timestamp {
			next = next.ending(cursor, true)
		}
	}
	if len(left) == len(c.Pins) && len(next.Cursors) == len(c.Cursors) && horizon <= c.Horizon {
		return nil
	}
	return &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{next.withPins(left, max(horizon, c.Horizon))}}
}

// AnnounceAfter is how long the creator of a pin that has committed by now must wait, before every node will serve it.
func AnnounceAfter(p *seampb.Pin, now int64, nodes int) time.Duration {
	if now-p.Timestamp <= int64(PinDelay/2) { // the rest allows for clocks that differ
		return 0
	}
	return FreshFor(nodes) + PinDelay
}
