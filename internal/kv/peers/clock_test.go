package peers

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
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
		stood := int64(noon + w.now + min(skew, 0))
		w.run(2 * doubtLasts)
		for _, s := range w.stores {
			if now, sure := s.Time(); sure || now < stood || now > stood+int64(Overrun) {
				t.Errorf("alone, store %d has moved by %v, and is sure: %v", s.self, time.Duration(now-stood), sure)
			}
		}
		w.lost = func(*wire.Batch) bool { return false }
		w.run(time.Second)
		w.expectClocks(t, min(skew, 0))
	}
}

func TestWallTimeIsUnsureWhileNoClockIsOutvoted(t *testing.T) {
	for _, w := range []*world{newWorld(0, -month), newWorld(0, -month, 0)} {
		for _, s := range w.stores {
			if latest, sure := s.LatestWallTime(); !sure || (time.Duration(latest)-noon-w.now).Abs() > time.Second {
				t.Errorf("store %d of %d bounds the time by %d, and is sure: %v", s.self, len(w.stores), latest, sure)
			}
			walls, sure := s.WallTime()
			if off := time.Duration(walls) - noon - w.now; sure != (len(w.stores) == 3) || sure && off.Abs() > time.Second {
				t.Errorf("store %d of %d is off by %v, and is sure: %v", s.self, len(w.stores), off, sure)
			}
		}
	}
}

// Two machines start, and the one that is behind sets the time until the third is back. Then what they stamped looks old by the wall clocks alone.
func TestNothingExpiresWhenASlowClockIsOutvoted(t *testing.T) {
	w := newWorld(0, -month, 0)
	w.stores[2].paused = true
	w.boot(1, 101, 0)
	w.boot(2, 101, -month)
	w.run(doubtLasts + time.Minute)
	stamped := w.stores[0].Now()
	w.boot(3, 101, 0)
	w.run(time.Minute)
	for _, s := range w.stores {
		if walls, sure := s.WallTime(); !sure || walls-stamped < int64(month) {
			t.Errorf("by store %d's wall time it is %v old, and that is sure: %v", s.self, time.Duration(walls-stamped), sure)
		} else if s.Expired(time.Hour) >= stamped {
			t.Errorf("store %d takes a minute for an hour", s.self)
		}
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
							now, sure := s.Time()
							ahead, alone := time.Duration(now)-noon-w.now, w.now <= fault.cutOff+time.Second && (s == bad || stores == 2)
							if ahead > wordLasts+Interval || ahead < -wordLasts-Interval && (sure || !alone && s.Health(2) != Silent) {
								t.Fatalf("after %v, store %d is %v ahead", w.now, s.self, ahead)
							}
							if expired := s.Expired(time.Minute); expired > int64(noon+w.now-time.Minute+2*wordLasts) {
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
	newWorld(0, time.Minute, month).expectClocks(t, 0)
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

// Its clock is wrong anew at each start, so the two stores do not even agree.
func TestMachineThatReplacesItsStoreHasOneVote(t *testing.T) {
	w := newWorld(0, 0, 2*month)
	w.stores[1].paused = true
	w.run(2 * time.Second)
	w.stores[2].paused, w.stores = true, append(w.stores, nil)
	w.boot(4, 100, month)
	for range 100 {
		w.run(Interval)
		expectClock(t, w.stores[0], 0)
	}
}

func TestStoresOfOneMachineHaveOneVote(t *testing.T) {
	w := newWorld(0, 0, 0, 0, 0)
	w.machines = map[uint64]string{3: "wrong", 4: "wrong", 5: "wrong"}
	w.lost = func(b *wire.Batch) bool { return w.machines[b.From] != w.machines[b.To] }
	for id := range w.machines {
		w.boot(id, 101, month)
	}
	w.run(3 * time.Second)
	if now, sure := w.stores[2].Time(); sure || now > int64(noon+w.now) {
		t.Errorf("among themselves they take the time to be %d, and are sure: %v", now, sure)
	}
	w.lost = func(*wire.Batch) bool { return false }
	w.run(time.Second)
	w.expectClocks(t, 0)
}

// The batches that waited for it are as old as the pause.
func TestStoreThatWakesCallsNoTrueTimeTheFuture(t *testing.T) {
	for _, c := range []struct {
		pause time.Duration
		// A store that was delayed beforehand bears with old echoes, and so believes the words that have waited.
		delayed bool
	}{{1500 * time.Millisecond, false}, {3 * time.Second, false}, {time.Minute, false}, {1500 * time.Millisecond, true}, {3 * time.Second, true}} {
		w := newWorld(0, 0, 0)
		sleeper, pause := w.stores[0], c.pause
		if c.delayed {
			sleeper.NoteDelay(maxDelay)
		}
		waiting := []*wire.Batch{nil, w.stores[1].Address(&wire.Batch{To: 1}), w.stores[2].Address(&wire.Batch{To: 1})}
		sleeper.paused = true
		w.run(pause)
		sleeper.NoteDelay(pause)
		if _, sure := sleeper.Time(); sure {
			t.Errorf("after %v it is sure of the time", pause)
		}
		for _, b := range waiting {
			if b != nil {
				sleeper.Admit(b)
				sleeper.Vote()
			}
			if sleeper.Future(int64(noon + w.now)) {
				t.Errorf("after %v the present is in its future", pause)
			}
		}
		if c.delayed && sleeper.peers[2].word.heardAt != sleeper.Mono() {
			t.Errorf("after %v it has not taken the words that waited", pause)
		} else if _, sure := sleeper.Time(); sure {
			t.Errorf("after %v those words have made it sure", pause)
		}
		sleeper.paused = false
		w.run(time.Second)
		if !sleeper.Future(int64(noon + w.now + time.Second)) {
			t.Errorf("after %v nothing is in its future", pause)
		}
	}
}

// Not even if ranges were left in the future, where the wall clocks have no say.
func TestNoMonotonicClockAddsToTheTimeWitnessed(t *testing.T) {
	for stores := 1; stores <= 3; stores++ {
		for _, ahead := range []time.Duration{0, month}[:min(stores, 2)] {
			w := newWorld(make([]time.Duration, stores)...)
			fast := w.stores[0]
			fast.Committed(fast.Now() + int64(ahead))
			w.run(time.Second)
			began, before, time0 := w.now, fast.Witnessed(), fast.Now()
			for ; w.now < began+time.Minute; w.run(Interval) {
				fast.gained += Interval
				fast.Committed(fast.Limit())
			}
			witnessed, moved := fast.Witnessed()-before, time.Duration(fast.Now()-time0)
			if max(witnessed, moved) > time.Minute+Overrun || min(witnessed, moved) < 45*time.Second {
				t.Errorf("%d stores, %v ahead: in a minute it witnessed %v, and its clock moved %v", stores, ahead, witnessed, moved)
			}
		}
	}
}

// It is the earlier of two, so it sets the time, and then makes that run three times too fast.
func TestClockThatCatchesUpAgesNothing(t *testing.T) {
	w := newWorld(-month, 0)
	bad := w.stores[0]
	began, witnessed, now := w.now, bad.Witnessed(), bad.Now()
	for ; w.now < began+time.Minute; w.run(Interval) {
		bad.gained, bad.skew = bad.gained+2*Interval, bad.skew+2*Interval
	}
	if d := bad.Witnessed() - witnessed; d > time.Minute+Overrun {
		t.Errorf("in a minute it witnessed %v", d)
	}
	for _, s := range w.stores {
		if late := time.Duration(s.Ago(time.Minute) - now); late > Overrun {
			t.Errorf("store %d has a minute ago %v too late", s.self, late)
		}
	}
}

// So a founder whose clock was set right after it started begins at the right time.
func TestStoreThatHasNeverVotedGuessesByItsWallClock(t *testing.T) {
	w := newWorld(0, 0)
	w.lost = func(*wire.Batch) bool { return true }
	s := w.boot(1, 101, month)
	w.run(time.Second)
	if w.skew(0); s.Guess() != s.Wall() {
		t.Errorf("it is off by %v", time.Duration(s.Guess()-s.Wall()))
	}
}

// Beside a clock that is behind, the time lags by as long as that was away, or by its error.
func TestTimeThatLagsCallsNoTrueTimeTheFuture(t *testing.T) {
	for _, skew := range []time.Duration{-5 * time.Second, -month} {
		for away := 100 * time.Millisecond; away < 10*time.Second; away += 300 * time.Millisecond {
			w := newWorld(0, 0)
			w.stores[1].paused = true
			w.run(away)
			w.boot(2, 101, skew)
			w.run(time.Second)
			for _, s := range w.stores {
				if present := int64(noon + w.now); s.Future(present) || s.Latest() < present-jump {
					t.Errorf("off by %v and away for %v: store %d has the present in its future", skew, away, s.self)
				}
			}
		}
	}
}

// Or the request IDs that are recorded meanwhile would be kept for as much longer.
func TestClockThatIsAheadOfASettledOneIsNotTheLatest(t *testing.T) {
	w := newWorld(0, 0)
	w.boot(2, 101, month)
	w.run(time.Second)
	for _, s := range w.stores {
		if s.Latest() != s.Now() {
			t.Errorf("store %d thinks that the time may be off by %v", s.self, time.Duration(s.Latest()-s.Now()))
		}
	}
}

// A read may come to one store at a timestamp that another has just given out, ahead of any word of it.
func TestNoStoreCallsTheFutureWhatAnotherMayHaveReached(t *testing.T) {
	w := newWorld(-150*time.Millisecond, 0, 150*time.Millisecond)
	for _, s := range w.stores {
		for _, other := range w.stores {
			if s.Future(other.Limit()) {
				t.Errorf("store %d has the limit of store %d in its future", s.self, other.self)
			}
		}
	}
}

// Once the wall clocks are behind the cluster's time, they say nothing of how far another store has got.
func TestClocksThatWereSetBackCallNoCommittedTimeTheFuture(t *testing.T) {
	for _, skew := range []time.Duration{-3 * time.Second, -5 * time.Second, -10 * time.Second, -month} {
		for seed := range uint64(25) {
			w, random := newWorld(0, 0, 0), rand.New(rand.NewPCG(seed, 1))
			committed := w.stores[0].Now()
			w.stores[0].Committed(committed)
			w.skew(skew, skew, skew)
			for range 300 {
				for _, s := range w.stores {
					s.paused = s.paused != (random.IntN(15) == 0)
				}
				w.run(Interval)
				leader := w.stores[random.IntN(len(w.stores))]
				if now, sure := leader.Time(); sure && !leader.paused {
					at := now + random.Int64N(2)*seampb.ClockMargin
					committed = max(committed, at)
					leader.Committed(at)
				}
				for _, s := range w.stores {
					if !s.paused && s.Future(committed) {
						t.Fatalf("off by %v, seed %d: store %d calls a commit the future, by %v", skew, seed, s.self, time.Duration(committed-s.Now()))
					}
					if now, sure := s.Time(); sure && !s.Future(now+int64(time.Minute)) {
						t.Fatalf("off by %v, seed %d: nothing is in the future of store %d", skew, seed, s.self)
					}
				}
			}
		}
	}
}
