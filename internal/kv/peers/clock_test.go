package peers

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

const month = 720 * time.Hour

func expectClock(t *testing.T, s *store, skew time.Duration) {
	t.Helper()
	if got := time.Duration(s.Now()) - noon - s.w.now; got != skew {
		t.Errorf("store %d is off by %v; want %v", s.self, got, skew)
	}
}

func TestOneBadClockIsOutvoted(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for _, s := range newWorld(0, skew, 0).stores {
			expectClock(t, s, 0)
		}
	}
}

func TestClockWithinToleranceIsKept(t *testing.T) {
	w := newWorld(0, 50*time.Millisecond, 0)
	expectClock(t, w.stores[1], 50*time.Millisecond)
}

func TestJumpOfOneClockInTwoIsNotFollowed(t *testing.T) {
	w := newWorld(0, 0)
	w.stores[1].skew = time.Hour
	expectClock(t, w.stores[1], 0)
	w.run(time.Second)
	expectClock(t, w.stores[0], 0)
	expectClock(t, w.stores[1], 0)
}

// skew sets the clocks, and lets the stores see it.
func (w *world) skew(skews ...time.Duration) {
	for i, skew := range skews {
		w.stores[i].skew = skew
	}
	w.run(time.Second)
}

func (w *world) expectClocks(t *testing.T, skew time.Duration) {
	t.Helper()
	for _, s := range w.stores {
		expectClock(t, s, skew)
	}
}

func TestJumpOfMostClocksIsFollowedOnlyIfItLasts(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		w := newWorld(0, 0, 0)
		w.skew(skew, skew, 0)
		w.expectClocks(t, 0)
		w.run(doubtLasts)
		w.expectClocks(t, skew)
		w.skew(0, 0, 0) // all agree, so there is nothing to doubt
		w.expectClocks(t, 0)
	}
}

func TestBadClockDoesNotRuleThoseThatAreDoubted(t *testing.T) {
	w := newWorld(time.Minute, time.Minute, time.Minute)
	w.skew(0, 0, 0)
	w.boot(3, 101, time.Hour)
	w.run(time.Second)
	w.expectClocks(t, 0)
}

func TestNothingAgesByAJump(t *testing.T) {
	w := newWorld(0, 0, 0)
	s := w.stores[0]
	before := s.Now()
	w.skew(time.Hour, time.Hour, time.Hour)
	w.expectClocks(t, time.Hour)
	if ago := s.Ago(time.Second); ago != before {
		t.Errorf("a second ago is off by %v", time.Duration(ago-before))
	}
	w.run(time.Minute)
	if ago := s.Now() - s.Ago(time.Minute); ago != int64(time.Minute) {
		t.Errorf("later, a minute ago is %v ago", time.Duration(ago))
	}
}

func TestEarlierOfTwoNewClocksIsTaken(t *testing.T) {
	for _, skew := range []time.Duration{month, -month} {
		w := newWorld(0, skew)
		w.expectClocks(t, min(skew, 0))
		for _, s := range w.stores {
			if got := time.Duration(s.Latest()) - noon - w.now; got != max(skew, 0) {
				t.Errorf("store %d thinks that the time may be off by %v", s.self, got)
			}
		}
		w.lost = func(*wire.Batch) bool { return true }
		w.run(2 * doubtLasts)
		w.expectClocks(t, min(skew, 0))
	}
}

func TestFastClockGivesWayAsSoonAsItHearsAnother(t *testing.T) {
	w := newWorld(0, month)
	fast := w.boot(2, 101, month)
	w.now += Interval
	w.send(fast.Address(&wire.Batch{To: 1}))
	w.send(w.stores[0].Address(&wire.Batch{To: 2}))
	w.send(fast.Address(&wire.Batch{To: 1}))
	w.now += Interval
	w.send(fast.Address(&wire.Batch{To: 1}))
	expectHealth(t, fast, 1, Healthy)
	expectClock(t, fast, 0)
}

func TestRestartedClockFollowsOneThatIsSettled(t *testing.T) {
	for _, skew := range []time.Duration{month, -month} {
		w := newWorld(0, 0)
		w.boot(2, 101, skew)
		w.run(time.Second)
		w.expectClocks(t, 0)
	}
}

func TestJumpOfTheOnlyClockIsFollowedOnlyIfItLasts(t *testing.T) {
	w := newWorld(0)
	w.skew(month)
	w.expectClocks(t, 0)
	if s := w.stores[0]; s.Limit() < s.Wall() {
		t.Error("a reader who has the same time as the machine is refused")
	}
	w.skew(0)
	w.expectClocks(t, 0)
	w.skew(month)
	w.run(doubtLasts)
	w.expectClocks(t, month)
}

func TestClockKeepsUpWithWhatIsCommitted(t *testing.T) {
	w := newWorld(0, 0, 0)
	before := w.stores[0].Now()
	committed := before + int64(time.Minute)
	w.stores[0].Committed(committed)
	w.run(time.Second)
	for _, s := range w.stores {
		if s.Limit() < committed || s.Floor() == 0 || s.Ago(time.Second) > before {
			t.Errorf("store %d: limit %d, floor %d and a second ago %d, after %d", s.self, s.Limit(), s.Floor(), s.Ago(time.Second), committed)
		}
	}
	w.run(9 * time.Minute)
	w.expectClocks(t, 0)
}

func TestRaisingRangesToTheLimitNeverMovesTheClock(t *testing.T) {
	w := newWorld(0, 0, 0)
	for range 100 {
		for _, s := range w.stores {
			s.Committed(s.Limit())
		}
		w.run(Interval)
	}
	w.expectClocks(t, 0)
}

func TestNothingExpiresByAStart(t *testing.T) {
	w := newWorld(0)
	s := w.boot(1, 101, month)
	if w.run(time.Minute - time.Second); s.Expired(time.Minute) != 0 {
		t.Error("history expires before the store has been up for as long as it is kept")
	}
	if w.run(time.Second); s.Expired(time.Minute) != s.Now()-int64(time.Minute) {
		t.Error("history does not expire")
	}
}

// A broken oscillator moves the wall clock too. Something else may keep setting that right.
func TestNoMonotonicClockMovesTheClustersTime(t *testing.T) {
	for name, fault := range map[string]struct{ leap, gain, cutOff time.Duration }{
		"leap":             {leap: month},
		"a quarter fast":   {gain: Interval / 4},
		"twice as fast":    {gain: Interval},
		"fast and cut off": {gain: Interval / 4, cutOff: time.Minute},
	} {
		for _, stores := range []int{2, 3} {
			for _, wallToo := range []time.Duration{0, 1} {
				t.Run(fmt.Sprint(name, stores, wallToo != 0), func(t *testing.T) {
					w := newWorld(make([]time.Duration, stores)...)
					bad := w.stores[0]
					gain := func(d time.Duration) { bad.gained, bad.skew = bad.gained+d, bad.skew+d*wallToo }
					bad.Committed(bad.Now())
					gain(fault.leap)
					w.lost = func(b *wire.Batch) bool { return w.now < fault.cutOff && (b.From == 1 || b.To == 1) }
					for ; w.now < 2*doubtLasts; w.run(Interval) {
						for _, s := range w.stores {
							if s == bad && s.Health(2) == Silent {
								continue // it can commit nothing
							}
							if ahead := time.Duration(s.Now()) - noon - w.now; ahead.Abs() > longestGap+Interval {
								t.Fatalf("after %v, store %d is %v ahead", w.now, s.self, ahead)
							}
							if expired := s.Expired(time.Minute); expired > int64(noon+w.now-time.Minute+2*longestGap) {
								t.Fatalf("after %v, store %d expires history that is %v old", w.now, s.self, noon+w.now-time.Duration(expired))
							}
							s.Committed(s.Limit())
						}
						gain(fault.gain)
					}
				})
			}
		}
	}
}

// The wrong clock is the earlier of two, so it wins the vote, and both go by the floor.
func TestLeapsDoNotCarryTheFloorForwards(t *testing.T) {
	w := newWorld(-month, 0)
	bad := w.stores[0]
	bad.Committed(int64(noon + w.now))
	for range 10 {
		bad.gained += time.Hour
		bad.Committed(bad.Now())
		w.run(3 * Interval)
	}
	for _, s := range w.stores {
		if ahead := time.Duration(s.Now()) - noon - w.now; ahead > 0 || ahead < -3*time.Second {
			t.Errorf("store %d is %v ahead", s.self, ahead)
		}
	}
}

func TestPauseCountsOnceItIsVotedOn(t *testing.T) {
	for stores := 1; stores <= 3; stores++ {
		w := newWorld(make([]time.Duration, stores)...)
		w.now += time.Hour
		w.run(3 * Interval)
		w.expectClocks(t, 0)
	}
}

func TestEarliestOfThreeNewClocksThatDisagreeWins(t *testing.T) {
	if offset, settled := firstMedian([]vote{{wall: int64(time.Minute)}, {wall: int64(month)}, {wall: 1}}); offset != 1 || settled {
		t.Errorf("got %v, settled: %v", time.Duration(offset), settled)
	}
}

// A machine's new store may speak before its old one is missed.
func TestWipedMachineHasOneVote(t *testing.T) {
	for _, settled := range []bool{false, true} {
		w := newWorld(0, month)
		if settled {
			w = newWorld(0, month, 0)
			w.stores[2].paused = true
			w.run(time.Second)
		}
		w.stores[1].paused, w.stores = true, append(w.stores, nil)
		w.boot(uint64(len(w.stores)), 100, month)
		for range 20 {
			w.run(Interval)
			expectClock(t, w.stores[0], 0)
		}
	}
}
