package peers

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

func TestMachineThatServesAloneAgesNoRequestID(t *testing.T) {
	w := newWorld(0, 0)
	fast := w.stores[0]
	fast.servesAlone, w.lost = true, func(*wire.Batch) bool { return true }
	before, history := fast.Witnessed(), fast.clock.last.Load().witnessed
	for range time.Minute / Interval {
		fast.gained, fast.skew = fast.gained+Interval, fast.skew+Interval
		w.run(Interval)
	}
	if aged, passed := fast.Witnessed()-before, fast.clock.last.Load().witnessed-history; aged > Overrun || passed < time.Minute {
		t.Errorf("in a minute alone, request IDs have aged by %v, and history by %v", aged, passed)
	}
	w.lost, before = func(*wire.Batch) bool { return false }, fast.Witnessed()
	if w.run(time.Minute); fast.Witnessed()-before < time.Minute-Overrun {
		t.Errorf("in a minute beside another machine, they have aged by %v", fast.Witnessed()-before)
	}
}

func TestOnlyMachineAgesRequestIDs(t *testing.T) {
	w := newWorld(0)
	before := w.stores[0].Witnessed()
	if w.run(time.Minute); w.stores[0].Witnessed()-before != time.Minute {
		t.Errorf("in a minute they have aged by %v", w.stores[0].Witnessed()-before)
	}
}

// A suspend stops the monotonic clock, and leaves old batches in the sockets.
func TestMachineThatWasSuspendedIsUnsureUntilItHearsNews(t *testing.T) {
	w := newWorld(0, 0, 0)
	s := w.stores[0]
	waiting := []*wire.Batch{w.stores[1].Address(&wire.Batch{To: 1}), w.stores[2].Address(&wire.Batch{To: 1})}
	s.paused = true
	w.run(time.Hour)
	s.paused, s.gained = false, time.Millisecond-time.Hour
	check := func(when string) {
		if now, sure := s.Time(); sure && apart(now, s.Wall()) > jump || s.Future(s.Wall()) {
			t.Errorf("%s, it is sure of a time that is %v ago", when, time.Duration(s.Wall()-now))
		}
	}
	check("on waking")
	for _, b := range waiting {
		s.Admit(b)
	}
	s.Vote()
	check("after the old batches")
	for range 2 * time.Second / Interval {
		w.run(Interval)
		check("later")
	}
	if _, sure := s.Time(); !sure {
		t.Error("it has not become sure")
	}
}

func TestSlowClockBesideOnePeerMakesNothingOldSeemRecent(t *testing.T) {
	for _, slower := range []time.Duration{1, 2, 100} {
		w := newWorld(0, -month)
		bad, shown := w.stores[1], map[time.Duration]int64{}
		for end := w.now + 3*time.Minute; w.now < end; w.run(Interval) {
			lost := Interval - Interval/slower
			bad.gained, bad.skew = bad.gained-lost, bad.skew-lost
			shown[w.now] = w.stores[0].Now()
			for _, s := range w.stores {
				switch now, sure := s.RecentTime(); {
				case sure && now-shown[w.now-time.Minute] <= int64(time.Second):
					t.Fatalf("beside a clock that is %d times too slow, store %d takes a minute ago for recent", slower, s.self)
				case !sure && slower <= 2:
					t.Fatalf("beside a clock that is %d times too slow, store %d serves no recent read", slower, s.self)
				}
			}
		}
	}
}
