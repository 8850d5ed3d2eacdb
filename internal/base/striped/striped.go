// Package striped has counts that many processors change at once. Each changes a cache line of its own, where a
// single number would make it wait for the line each time.
package striped

import (
	"sync/atomic"
	"unsafe"
)

const stripeBits = 5

// A Stripe is a part of every count. Any may be used from anywhere: only the time that it takes depends on which.
type Stripe uint8

// Of returns the stripe for an object that one goroutine uses again and again.
func Of[T any](p *T) Stripe {
	return Stripe(uint64(uintptr(unsafe.Pointer(p))) * 0x9e3779b97f4a7c15 >> (64 - stripeBits))
}

// A Counter is quick to add to, and slow to read.
type Counter struct {
	_       [56]byte
	stripes [1 << stripeBits]struct {
		atomic.Int64
		_ [56]byte
	}
}

// Add adds to one stripe.
func (c *Counter) Add(s Stripe, n int64) { c.stripes[s].Add(n) }

// Load returns the sum of the stripes, each as of some moment of the call.
func (c *Counter) Load() (sum int64) {
	for i := range c.stripes {
		sum += c.stripes[i].Load()
	}
	return sum
}

// Pins counts the users of something that must stay while it has any. Its owner's pin comes first, and once that and
// all that Pin has given are gone, no more are given. The zero Pins gives none.
type Pins struct {
	lasting atomic.Int64
	brief   Counter
}

// Own takes the owner's pin, before the thing is shared. Unpin gives it up.
func (p *Pins) Own() { p.lasting.Store(1) }

// Pin reports false if it is too late.
func (p *Pins) Pin() bool {
	for {
		if n := p.lasting.Load(); n == 0 || p.lasting.CompareAndSwap(n, n+1) {
			return n > 0
		}
	}
}

// Unpin undoes Pin or Own.
func (p *Pins) Unpin() { p.lasting.Add(-1) }

// PinBriefly is Pin for what is done very often. It counts itself before it looks, so Pinned cannot miss it.
func (p *Pins) PinBriefly(s Stripe) bool {
	if p.brief.Add(s, 1); p.lasting.Load() > 0 {
		return true
	}
	p.UnpinBriefly(s)
	return false
}

// UnpinBriefly undoes PinBriefly, and must be given the same stripe.
func (p *Pins) UnpinBriefly(s Stripe) { p.brief.Add(s, -1) }

// Pinned reports whether anybody may still use the thing. If not, nobody ever will.
func (p *Pins) Pinned() bool { return p.lasting.Load() > 0 || p.brief.Load() > 0 }
