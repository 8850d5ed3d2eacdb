package admission

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestRestIsInProportionToCommits(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ commit, waited, rest time.Duration }{
		{1 * ms, 3 * ms, 3 * ms},
		{1 * ms, 10 * ms, 250 * ms},
		{4 * ms, 30 * ms, maxRest},
		{20 * ms, 60 * ms, 60 * ms},
		{100 * ms, 400 * ms, 400 * ms},
	} {
		var f fences
		var commits commitTime
		commits.note(time.Minute) // an election, long ago
		for range 1000 {
			commits.note(c.commit)
		}
		now := time.Hour
		f.put(1, false, now, maxHold, now)
		f.holdUntil(now, commits)
		now += c.waited
		if f.lift(1); f.holdUntil(now, commits) != 0 || f.rest(now) != c.rest {
			t.Errorf("with commits of %v, a wait of %v costs a rest of %v; want %v", c.commit, c.waited, f.rest(now), c.rest)
		}
	}
}

func TestFencesThatNeverRestAreBarredHalfTheTime(t *testing.T) {
	for _, hold := range []time.Duration{3 * time.Millisecond, 90 * time.Millisecond, time.Hour} {
		var f fences
		blocked := time.Duration(0)
		for now := time.Hour; now < time.Hour+time.Minute; now += time.Millisecond {
			if now >= f.barredUntil && len(f.list) == 0 {
				f.put(1, false, now, hold, now)
			}
			if f.holdUntil(now, 0) != 0 {
				blocked += time.Millisecond
			}
		}
		if blocked > time.Minute/2+maxHold {
			t.Errorf("fences of %v kept writers waiting for %v of a minute", hold, blocked)
		}
	}
}

func TestFencesThatNeverRestAreSeldomLong(t *testing.T) {
	var f fences
	var long, waited time.Duration
	for now := time.Hour; now < time.Hour+time.Minute; now += time.Millisecond {
		if now >= f.barredUntil {
			f.put(1, false, now, maxHold, now)
		}
		if f.holdUntil(now, 0) != 0 {
			waited += time.Millisecond
		} else if waited > longWait {
			long, waited = long+waited, 0
		} else {
			waited = 0
		}
	}
	if long == 0 || long > time.Minute/5+maxHold {
		t.Errorf("long waits took %v of a minute", long)
	}
}

// Whatever a reader asks for, and whether or not it pauses to let the range save.
func TestSavedTimeBuysAReaderNoLargerShare(t *testing.T) {
	const ms, span = time.Millisecond, 10 * time.Minute
	for _, hold := range []time.Duration{3 * ms, 90 * ms, longWait, 400 * ms, maxHold} {
		for _, pause := range []time.Duration{0, 3 * time.Second, maxSaved} {
			f := fences{savedFrom: time.Hour}
			var blocked, long, waited time.Duration
			for now := time.Hour; now < time.Hour+span; now += ms {
				if now%(pause+10*time.Second) >= pause && now >= f.allowedAt(false) && len(f.list) == 0 {
					f.put(1, false, now, hold, now)
				}
				if f.holdUntil(now, 0) != 0 {
					blocked, waited = blocked+ms, waited+ms
					continue
				}
				if waited > longWait {
					long += waited - longWait
				}
				if waited = 0; f.evenAt-now > unlimitedOwed+maxHold {
					t.Fatalf("fences of %v, pauses of %v: the writers are owed %v", hold, pause, f.evenAt-now)
				}
			}
			if blocked > span/2+unlimitedOwed || long > span/5*3/4+maxHold {
				t.Errorf("fences of %v, pauses of %v: writers waited for %v, and for %v beyond what is brief", hold, pause, blocked, long)
			}
		}
	}
}

func TestUnlimitedCallerTooLeavesWritersHalfTheTime(t *testing.T) {
	var f fences
	var blocked time.Duration
	for now := time.Hour; now < time.Hour+time.Minute; now += time.Millisecond {
		if now >= f.allowedAt(true) {
			f.put(1, true, now, maxHold, now)
		}
		if f.holdUntil(now, 0) != 0 {
			blocked += time.Millisecond
		}
	}
	if blocked > time.Minute/2+unlimitedOwed {
		t.Errorf("writers waited for %v of a minute", blocked)
	}
}

func TestOnlyALimitedCallersFenceIsBriefAfterALongWait(t *testing.T) {
	for unlimited, want := range map[bool]time.Duration{false: longWait, true: maxHold} {
		var f fences
		now := time.Hour
		f.put(1, unlimited, now, maxHold, now)
		f.holdUntil(f.holdUntil(now, 0), 0)
		now = f.evenAt
		if f.put(2, unlimited, now, maxHold, now); f.holdUntil(now, 0) != now+want {
			t.Errorf("unlimited %v: the fence holds for %v; want %v", unlimited, f.holdUntil(now, 0)-now, want)
		}
	}
}

type unlimitedCaller struct{ nobody }

func (unlimitedCaller) Unlimited() bool { return true }

func TestNodeLendsNoFreedomToALimitedCallersScan(t *testing.T) {
	for _, limited := range []bool{false, true} {
		c := Call{Request: &seampb.Request{Read: &seampb.Read{Fix: &seampb.Fix{Limited: limited}}}, To: unlimitedCaller{}}
		if c.unlimited() == limited {
			t.Errorf("limited is %v, and so is unlimited", limited)
		}
	}
}

type caller struct {
	nobody
	unlimited bool
}

func (c caller) Unlimited() bool { return c.unlimited }

func TestScanIsUnlimitedOnlyForACallerThatMayWriteEveryKey(t *testing.T) {
	for _, test := range []struct {
		to               Responder
		forAnother, want bool
	}{{caller{unlimited: true}, false, true}, {caller{unlimited: true}, true, false}, {caller{}, false, false}, {nobody{}, false, false}} {
		c := Call{To: test.to, Request: &seampb.Request{Read: &seampb.Read{Fix: &seampb.Fix{Limited: test.forAnother}}}}
		if c.unlimited() != test.want {
			t.Errorf("%+v", test)
		}
	}
}

type nobody struct{}

func (nobody) Respond(*seampb.Response) {}

func TestFenceThatKeptOutOnlyLocksCostsAShortRest(t *testing.T) {
	const began, waited = time.Minute, 20 * time.Millisecond
	f := fences{onlyLocks: true}
	f.put(1, true, began, waited, began)
	f.holdUntil(f.holdUntil(began, 0), 0)
	if rest := f.rest(began + waited); rest != 3*waited {
		t.Errorf("a wait of %v cost a rest of %v", waited, rest)
	}
}

func TestWritersAreOwedALongWaitThoughTheDisksWereIdle(t *testing.T) {
	var f fences
	const sync, waited = time.Second, syncsPerSlowHold * time.Second
	now, pace := time.Hour, commitPace{took: [2]time.Duration{sync, sync}}
	f.allowFor(sync, pace)
	f.put(1, false, now, time.Hour, now)
	if until := f.holdUntil(now, 0); until != now+waited {
		t.Fatalf("the fence holds for %v", until-now)
	}
	now += waited
	f.allowFor(0, pace)
	if f.holdUntil(now, 0) != 0 || f.allowedAt(false) < now+waited {
		t.Errorf("after a wait of %v, the next fence may come in %v", waited, f.allowedAt(false)-now)
	}
}
