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

func TestWritesLeaveAStalledNodeAsSoonAtTheFifthStallAsAtTheFirst(t *testing.T) {
	for name, c := range map[string]struct{ stall, gap time.Duration }{
		"short and often": {1500 * time.Millisecond, 2 * time.Second},
		"long and often":  {12 * time.Second, 2 * time.Second},
		"long and seldom": {3300 * time.Millisecond, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake(t, 3)
				client := f.warm(Config{})
				for i := range 5 {
					began := time.Now()
					end := began.Add(c.stall)
					f.nodes[0].stalledUntil.Store(&end)
					f.locked(func() { f.elect("k", 2) })
					mustPut(t, client)
					if took := time.Since(began); took > minSilence+lateAfter {
						t.Errorf("at stall %d a write took %v", i+1, took)
					}
					for time.Now().Before(end.Add(c.gap)) {
						client.nodes.at(f.nodes[0].addr).usable() // as any call that ranks the replicas does
						time.Sleep(redialAfter)
					}
					// The client learns that it leads again, and has yet to send it anything.
					f.locked(func() { f.elect("k", 1); client.routes.Learn(f.ranges[0].route) })
				}
			})
		})
	}
}

func TestRoundTripIsTheQuickestOfAllAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		end := time.Now().Add(minSilence / 2)
		f.nodes[0].stalledUntil.Store(&end)
		c := f.warm(Config{})
		mustPut(t, c)
		cn := c.nodes.at(f.nodes[0].addr).connection()
		cn.mu.Lock()
		defer cn.mu.Unlock()
		if cn.watch.roundTrip > time.Millisecond {
			t.Errorf("the round trip is taken to be %v", cn.watch.roundTrip)
		}
	})
}
