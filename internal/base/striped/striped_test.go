package striped

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestNothingIsUsedOnceItIsNotPinned(t *testing.T) {
	for range 300 {
		var p Pins
		var freed atomic.Bool
		var uses Counter
		var users sync.WaitGroup
		p.Own()
		for user := range Stripe(4) {
			pin, unpin := func() bool { return p.PinBriefly(user / 2) }, func() { p.UnpinBriefly(user / 2) }
			if user == 0 {
				pin, unpin = p.Pin, p.Unpin
			}
			users.Go(func() {
				for ; pin(); unpin() {
					uses.Add(user, 1)
					if runtime.Gosched(); freed.Load() {
						t.Error("it was freed under a user")
					}
				}
			})
		}
		for uses.Load() < 8 {
			runtime.Gosched()
		}
		for p.Unpin(); p.Pinned(); {
			runtime.Gosched()
		}
		freed.Store(true)
		users.Wait()
	}
}
