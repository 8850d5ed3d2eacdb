package peers

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

// cut loses what crosses the links, each of which is a sender and a receiver.
func (w *world) cut(links ...[2]uint64) {
	w.lost = func(b *wire.Batch) bool {
		from, to := b.Hop()
		return slices.Contains(links, [2]uint64{from, to}) || slices.Contains(links, [2]uint64{b.Via, b.To})
	}
}

func expectVia(t *testing.T, s *store, to, via uint64) {
	t.Helper()
	if b := (&wire.Batch{To: to, Bulk: true}); s.Address(b) != b || b.Via != via || !s.w.send(b) {
		t.Errorf("a batch from %d to %d went by %d or did not arrive; want it to go by %d", s.self, to, b.Via, via)
	}
}

func TestCutLinkIsBypassedUntilItHeals(t *testing.T) {
	for _, back := range []uint64{0, 3} {
		w := newWorld(0, 0, 0)
		a, b := w.stores[0], w.stores[1]
		a.changes, b.changes = nil, nil
		if w.cut([2]uint64{1, 2}); back != 0 {
			w.cut([2]uint64{1, 2}, [2]uint64{2, 1})
		}
		w.run(time.Minute)
		expectVia(t, a, 2, 3)
		expectVia(t, b, 1, back)
		if changes := append(a.changes, b.changes...); len(changes) > 0 || a.Relayed() != 1 {
			t.Errorf("%d peers are relayed, after the changes %v", a.Relayed(), changes)
		}
		w.cut()
		w.run(3 * Interval)
		expectVia(t, a, 2, 0)
		expectVia(t, b, 1, 0)
	}
}

func TestEachDirectionFindsItsRelay(t *testing.T) {
	w := newWorld(0, 0, 0, 0, 0)
	w.cut([2]uint64{1, 2}, [2]uint64{2, 1}, [2]uint64{3, 2}, [2]uint64{4, 2}, [2]uint64{4, 1}, [2]uint64{5, 1})
	w.run(5 * time.Second)
	expectVia(t, w.stores[0], 2, 5)
	expectVia(t, w.stores[1], 1, 3)
}

func TestFewOfManyRelaysAreMadeToDialASilentPeer(t *testing.T) {
	for most, met := range map[int]bool{fewRelays: true, 2: false} {
		w := newWorld(make([]time.Duration, 30)...)
		tried := map[uint64]bool{}
		w.lost = func(b *wire.Batch) bool {
			if b.From == 1 && b.To == 2 && b.Via != 0 {
				tried[b.Via] = true
			}
			return b.From == 2 || b.To == 2
		}
		if !met {
			w.boot(1, 7, 0)
		}
		if w.run(2500 * time.Millisecond); len(tried) > most {
			t.Errorf("%d relays were tried in 2.5 s, and %d may be", len(tried), most)
		}
		if w.run(2 * time.Minute); len(tried) != 28 {
			t.Errorf("only %d relays were ever tried", len(tried))
		}
	}
}

func TestRelayIsReplaced(t *testing.T) {
	w := newWorld(0, 0, 0, 0)
	a := w.stores[0]
	w.cut([2]uint64{1, 2})
	w.run(time.Second)
	first := a.Via(2)
	w.cut([2]uint64{1, 2}, [2]uint64{first, 2})
	w.run(time.Second)
	expectVia(t, a, 2, 3+4-first)
}

func TestNewBootIsMetAcrossACutLink(t *testing.T) {
	w := newWorld(0, 0, 0)
	w.cut([2]uint64{1, 2}, [2]uint64{2, 1})
	b := w.boot(2, 7, 0)
	w.run(2 * time.Second)
	expectVia(t, w.stores[0], 2, 3)
	expectVia(t, b, 1, 3)
}

func TestRingOfOneWayCuts(t *testing.T) {
	w := newWorld(0, 0, 0)
	w.cut([2]uint64{1, 2}, [2]uint64{2, 3}, [2]uint64{3, 1})
	for boot := range uint64(3) {
		w.boot(boot+1, 7, 0)
		w.run(3 * time.Second)
		expectVia(t, w.stores[0], 2, 3)
		expectVia(t, w.stores[1], 3, 1)
		expectVia(t, w.stores[2], 1, 2)
	}
}

// A firewall that rejects looks like a dead process, each time that it is tried.
func TestRefusalsDoNotSilenceARelayedPeer(t *testing.T) {
	w := newWorld(0, 0, 0)
	w.cut([2]uint64{1, 2})
	silenced := 0
	for range 50 {
		w.now++
		if w.stores[0].Refused(2) != nil {
			silenced++
		}
		w.run(Interval)
	}
	if expectVia(t, w.stores[0], 2, 3); silenced != 1 {
		t.Errorf("it fell silent %d times", silenced)
	}
}

func TestUselessPeerIsMissedForAsLongAsItLasts(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"cut off": func(w *world) { w.cut([2]uint64{1, 3}, [2]uint64{2, 3}) },
		"stalled": func(w *world) { w.stores[2].sick = true },
		"never met": func(w *world) {
			w.cut([2]uint64{1, 3}, [2]uint64{2, 3})
			w.boot(1, 7, 0)
		},
	} {
		w := newWorld(0, 0, 0)
		fault(w)
		for _, wait := range []time.Duration{4 * time.Second, 5 * time.Minute} {
			if w.run(wait); !slices.Equal(w.stores[0].Missed(), []uint64{3}) {
				t.Errorf("%s: after %v, it misses %v", name, wait, w.stores[0].Missed())
			}
		}
		w.cut()
		w.stores[2].sick = false
		if w.run(3 * Interval); len(w.stores[0].Missed()) > 0 {
			t.Errorf("%s: it is still missed", name)
		}
	}
}

func TestOnlyTheStoreBehindSlowLinksIsRemote(t *testing.T) {
	w := newWorld(0, 0, 0)
	var late [3][]*wire.Batch
	hold := func(b *wire.Batch) bool {
		slow := b.From == 1 || b.To == 1 || b.Via == 1
		if slow {
			late[len(late)-1] = append(late[len(late)-1], b)
		}
		return slow
	}
	for range 50 {
		due := late[0]
		late = [3][]*wire.Batch{late[1], late[2]}
		w.cut()
		for _, b := range due {
			w.send(b)
		}
		w.lost = hold
		w.run(Interval)
	}
	for i, s := range w.stores {
		if remote := s.Pace(s.self).Waits[Network]; remote > Interval != (i == 0) {
			t.Errorf("store %d is remote by %v", i+1, remote)
		}
	}
}
