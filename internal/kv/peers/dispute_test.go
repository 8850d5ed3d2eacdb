package peers

import (
	"testing"
	"time"
)

// The third store is down, and the second has a wrong clock. The first either has the true time, or knows that it may not.
func TestOneWrongClockOfTwoHidesNoTime(t *testing.T) {
	const away = 70 * time.Second
	for name, c := range map[string]struct {
		fault func(w *world, wrong *store)
		right bool
	}{
		"it jumps ahead, and pauses": {right: true, fault: func(w *world, wrong *store) {
			w.skew(0, time.Hour)
			wrong.paused = true
			w.run(away)
			wrong.paused = false
		}},
		"it is ahead as it restarts": {right: true, fault: func(w *world, _ *store) { w.run(away); w.boot(2, 101, time.Hour) }},
		"it is behind as it restarts": {fault: func(w *world, wrong *store) {
			wrong.paused = true
			w.run(away)
			w.boot(2, 101, -time.Hour)
		}},
		"both restart": {fault: func(w *world, _ *store) { w.now += away; w.boot(1, 101, 0); w.boot(2, 101, -time.Hour) }},
		"it is set back in small steps": {fault: func(w *world, wrong *store) {
			for range away / Interval {
				wrong.skew -= Interval * 4 / 5
				w.run(Interval)
			}
		}},
	} {
		w := newWorld(0, 0, 0)
		w.stores[2].paused = true
		w.run(2 * time.Second)
		committed := w.stores[0].Now()
		c.fault(w, w.stores[1])
		for _, s := range w.stores[:2] {
			s.Committed(committed)
		}
		w.run(time.Second)
		for _, s := range w.stores[:2] {
			truth := int64(noon + w.now)
			now, latest := s.Bounds()
			if now > truth+jump || latest < truth-jump || c.right && (latest != now || s.RecentFrom() != 0) {
				t.Errorf("%s: store %d is off by %v to %v", name, s.self, time.Duration(now-truth), time.Duration(latest-truth))
			} else if apart(now, committed) <= 2*jump && committed >= s.RecentFrom() || now+jump < s.RecentFrom() {
				t.Errorf("%s: store %d calls recent what is from %v after the last commit", name, s.self, time.Duration(s.RecentFrom()-committed))
			}
		}
	}
}
