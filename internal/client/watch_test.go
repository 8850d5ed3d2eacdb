package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsGoStraightToADrainingNodeOnlyWhileItLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		f.nodes[0].draining.Store(true)
		c := f.warm(Config{})
		write := func(d time.Duration) []uint64 {
			for range d / time.Millisecond {
				mustPut(t, c)
				time.Sleep(time.Millisecond)
			}
			return storesOf(f.sightings())
		}
		write(2 * checkEvery)
		if asked := write(time.Second); len(asked) != 1000 {
			t.Errorf("1000 writes took %d attempts", len(asked))
		}
		time.Sleep(2 * checkEvery)
		f.locked(func() { f.elect("k", 2) })
		if asked := write(time.Millisecond); slices.Contains(asked, 1) {
			t.Errorf("once it had stopped leading, a write went to %v", asked)
		}
	})
}
