package peers

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

func leadingWorld() *world {
	w := newWorld(0, 0, 0)
	for _, s := range w.stores {
		s.AvoidWhenSlower(1.5)
		s.SetLeading(true)
	}
	return w
}

func (w *world) stop(d time.Duration, stores ...*store) {
	for _, paused := range []bool{true, false} {
		for _, s := range stores {
			s.paused = paused
		}
		if paused {
			w.run(d)
		}
	}
}

func (w *world) cutOff(d time.Duration, s *store) {
	w.lost = func(b *wire.Batch) bool { return b.From == s.self || b.To == s.self }
	w.run(d)
	w.lost = func(*wire.Batch) bool { return false }
}

func (w *world) avoided() (stores []uint64) {
	for _, s := range w.stores {
		if s.Slowness() != nil {
			stores = append(stores, s.self)
		}
	}
	return stores
}

func TestStoreThatKeepsStallingIsAvoidedUntilItStops(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		length, every time.Duration
		cut           bool
		// It is still avoided as each stall begins, from this one on.
		from int
	}{
		"stopped often":   {3 * s, 15 * s, false, 4},
		"stopped briefly": {s / 2, 5 * s, false, 3},
		"stopped seldom":  {3 * s, 90 * s, false, 7},
		"cut off":         {3 * s, 15 * s, true, 4},
	} {
		w := leadingWorld()
		sick := w.stores[0]
		for i := 1; i <= 10; i++ {
			if avoided := w.avoided(); i >= c.from && !slices.Equal(avoided, []uint64{1}) || i <= 2 && avoided != nil {
				t.Errorf("%s: before stall %d, stores %v are avoided", name, i, avoided)
			}
			if sick.SetLeading(sick.Slowness() == nil); c.cut {
				w.cutOff(c.length, sick)
			} else {
				w.stop(c.length, sick)
			}
			w.run(c.every - c.length)
		}
		if shed := w.stores[1].Pace(1).Shed; shed != 1 {
			t.Errorf("%s: its peer has heard that it sheds %v", name, shed)
		}
		if w.run(min(10*c.every, longestProbation)); w.avoided() != nil {
			t.Errorf("%s: stores %v are still avoided", name, w.avoided())
		}
	}
}

func TestStallsThatAreNotHeldAgainstAStore(t *testing.T) {
	for name, stall := range map[string]func(*world){
		"all are stopped":  func(w *world) { w.stop(3*time.Second, w.stores...) },
		"it leads nothing": func(w *world) { w.stores[0].SetLeading(false); w.stop(3*time.Second, w.stores[0]) },
		"it may not be":    func(w *world) { w.stores[0].AvoidWhenSlower(0); w.stop(3*time.Second, w.stores[0]) },
		"they are rare":    func(w *world) { w.run(stallMemory); w.stop(3*time.Second, w.stores[0]) },
		"its peers are stopped": func(w *world) {
			w.stop(3*time.Second, w.stores[1:]...)
		},
	} {
		w := leadingWorld()
		for i := range 5 {
			stall(w)
			if w.run(3 * time.Second); w.avoided() != nil {
				t.Errorf("%s: after stall %d, stores %v are avoided", name, i+1, w.avoided())
			}
		}
	}
}

func TestOverworkedPeersRecallAStoreThatStalled(t *testing.T) {
	w := leadingWorld()
	for range 8 {
		w.stop(3*time.Second, w.stores[0])
		w.run(12 * time.Second)
	}
	if w.avoided() == nil {
		t.Fatal("it is not avoided")
	}
	for range (toRecall + 3) * windowTicks {
		for _, s := range w.stores[1:] {
			s.NoteRound(2 * overworkedWait)
		}
		w.run(Interval)
	}
	if avoided := w.avoided(); avoided != nil {
		t.Errorf("stores %v are avoided", avoided)
	}
}

func TestOnlyPausesThatFollowEachOtherStretchTheTimeouts(t *testing.T) {
	for gap, stretched := range map[time.Duration]bool{5 * time.Second: false, time.Second: true} {
		w := leadingWorld()
		for range 3 {
			w.run(gap)
			w.stop(3*time.Second, w.stores[0])
			for range 2 { // the loop and then a worker find that they were held up
				w.stores[0].NoteDelay(3 * time.Second)
				w.run(Interval)
			}
		}
		w.run(3 * Interval)
		if slack := w.stores[1].Slack(1); slack > 0 != stretched {
			t.Errorf("after pauses %v apart, its peer allows it %v more", gap, slack)
		}
	}
}

func TestOnlyDelaysThatBeganBeforeALossOutlastItsRush(t *testing.T) {
	for _, strained := range []bool{false, true} {
		w := leadingWorld()
		delay := func(stores ...*store) {
			for _, s := range stores {
				s.NoteDelay(maxDelay)
			}
			w.run(2 * Interval)
		}
		if strained {
			delay(w.stores...)
		}
		w.stores[0].paused = true
		for w.stores[1].Health(1) != Silent || w.stores[2].Health(1) != Silent {
			w.run(Interval)
		}
		if delay(w.stores[1:]...); w.stores[1].Slack(3) < time.Second {
			t.Errorf("amid the rush, one survivor allows the other only %v more", w.stores[1].Slack(3))
		}
		w.run(3 * time.Second)
		w.stores[0].paused = false
		w.stores[0].NoteDelay(3 * time.Second)
		w.run(5 * Interval)
		delay(w.stores...)
		w.run(3 * time.Second)
		for i, s := range w.stores {
			if slack := s.Slack(uint64(i+1)%3 + 1); strained && slack < time.Second || !strained && slack > Interval/2 {
				t.Errorf("3 s after the return's rush, store %d allows %v more; strained beforehand: %v", i+1, slack, strained)
			}
		}
	}
}
