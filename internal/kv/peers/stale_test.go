package peers

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// hold keeps what is sent to a store, as a socket or a link does, until the result is called.
func (w *world) hold(to *store) (release func() []*wire.Batch) {
	var held []*wire.Batch
	w.lost = func(b *wire.Batch) bool {
		if b.To == to.self {
			held = append(held, b)
		}
		return b.To == to.self
	}
	return func() []*wire.Batch {
		w.lost = func(*wire.Batch) bool { return false }
		return held
	}
}

// One store is down. The first hears nothing for a while, twice, and then gets what the second said long ago.
func TestWordsThatWaitedSetNoClockBack(t *testing.T) {
	for _, paused := range []bool{true, false} {
		for wait := 4 * Interval; wait <= 3*time.Second; wait += Interval {
			w := newWorld(0, 0, 0)
			s, other := w.stores[0], w.stores[1]
			w.stores[2].paused = true
			w.run(2 * time.Second)
			for round := range 2 {
				if !paused && round > 0 { // a link that stays slow is believed
					break
				}
				s.NoteDelay(maxDelay) // which stretches the timeouts
				other.Admit(s.Address(&wire.Batch{To: 2}))
				release := w.hold(s)
				s.paused = paused
				w.run(wait)
				s.paused = false
				s.Admit(release()[0])
				voted := s.Vote()
				now, sure := s.Time()
				if behind := time.Duration(s.Wall() - now); (voted || sure) && int64(behind) > tolerance {
					t.Errorf("after wait %d of %v, paused: %v, it is sure of a time that is %v ago", round, wait, paused, behind)
				}
			}
			w.run(time.Second)
			if now, sure := s.Time(); !sure || now != s.Wall() {
				t.Errorf("a second after a wait of %v it is %v behind, and sure: %v", wait, time.Duration(s.Wall()-now), sure)
			}
		}
	}
}

func TestLinkThatStaysSlowLeavesAStoreSure(t *testing.T) {
	w := newWorld(0, 0)
	s := w.stores[0]
	var link [][]*wire.Batch
	for tick := range 100 {
		for _, each := range w.stores {
			each.NoteDelay(maxDelay)
		}
		release := w.hold(s)
		w.run(Interval)
		link = append(link, release())
		if len(link) > 15 {
			for _, b := range link[0] {
				s.Admit(b)
			}
			link = link[1:]
		}
		if _, sure := s.Time(); tick > 50 && !sure {
			t.Fatalf("at tick %d it is unsure", tick)
		} else if s.Future(s.Wall() + seampb.ClockMargin) {
			t.Fatalf("at tick %d what the other may commit is in its future", tick)
		}
	}
}

// The clocks were set back, and the third store goes on by the time that it has kept. The others restart, and forget that.
func TestWhatASilentStoreCommittedIsNotTheFutureAfterRestarts(t *testing.T) {
	const back = -3 * time.Second
	w := newWorld(0, 0, 0)
	w.skew(back, back, 0)
	committed := w.stores[2].Now()
	w.stores[2].paused = true
	w.boot(1, 101, back)
	w.boot(2, 101, back)
	w.run(time.Second)
	for _, s := range w.stores[:2] {
		if _, sure := s.Time(); !sure || s.Future(committed) || !s.Future(committed+int64(time.Minute)) {
			t.Errorf("store %d is sure: %v, and calls the commit the future: %v", s.self, sure, s.Future(committed))
		}
	}
}
