package peers

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

const window = windowTicks * Interval

// judged is a verdict whose peers' disks take a millisecond.
type judged struct {
	verdict
	now time.Duration
}

// run has the disk take so many milliseconds in each window, and returns the part of its leaders that the store sheds.
func (j *judged) run(millis ...time.Duration) float64 {
	j.factor = 2
	for _, wait := range millis {
		j.now += window
		j.judge(j.now, Waits{Disk: wait * time.Millisecond, CPU: time.Second}, Waits{Disk: time.Millisecond}, busyMargin)
	}
	return j.Shed
}

// probationLeft runs it well until it is no longer avoided.
func (j *judged) probationLeft() time.Duration {
	began := j.now
	for j.run(1) > 0 {
	}
	return j.now - began
}

func TestShedding(t *testing.T) {
	for name, c := range map[string]struct {
		millis []time.Duration
		want   float64
	}{
		"a hiccup":                          {[]time.Duration{1, 900, 900, 900, 1, 1, 900}, 0},
		"a little slower":                   {[]time.Duration{3, 3, 3, 3, 3, 3, 3, 3}, 0},
		"slow":                              {[]time.Duration{9, 9, 9, 9, 9, 9, 9}, 1},
		"mostly slow":                       {[]time.Duration{9, 9, 1, 9, 9, 1, 9, 1, 9, 9}, 1},
		"well with fewer leaders":           {[]time.Duration{9, 9, 9, 9, 9, 2, 2, 2}, 0.25},
		"a hiccup on probation":             {slices.Concat([]time.Duration{9, 9, 9, 9}, make([]time.Duration, stayWithin), []time.Duration{9}), firstShed},
		"slow now and then with no leaders": {slices.Concat([]time.Duration{9, 9, 9, 9, 9, 9}, slices.Repeat([]time.Duration{1, 1, 1, 1, 1, 1, 1, 9}, 20)), 0.5},
	} {
		if got := new(judged).run(c.millis...); got != c.want {
			t.Errorf("%s: it sheds %v, want %v", name, got, c.want)
		}
	}
}

func TestAQueueIsNoSlownessWhenThePeersHaveOneToo(t *testing.T) {
	for usual, want := range map[time.Duration]float64{2500 * time.Microsecond: 1, 10 * time.Millisecond: 0} {
		v := verdict{factor: 2}
		for now := range time.Duration(20) {
			v.judge(now*window, Waits{CPU: 5 * usual}, Waits{CPU: usual}, busyMargin)
		}
		if v.Shed != want {
			t.Errorf("with five times its peers' %v it sheds %v", usual, v.Shed)
		}
	}
}

func TestSmallWaitIsSlownessOnlyBesideIdlePeers(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		own, usual time.Duration
		want       float64
	}{{5 * ms, ms / 5, 1}, {5 * ms, ms, 0}, {9 * ms, 2 * ms, 0}, {11 * ms, 2 * ms, 1}} {
		for _, cause := range []Cause{Network, Disk, CPU} {
			v, own, usual := verdict{factor: 1.5}, Waits{c.usual, c.usual, c.usual}, Waits{c.usual, c.usual, c.usual}
			own[cause] = c.own
			for now := range time.Duration(20) {
				v.judge(now*window, own, usual, busyMargin)
			}
			if v.Shed != c.want {
				t.Errorf("with a %v wait of %v against %v, it sheds %v", cause, c.own, c.usual, v.Shed)
			}
		}
	}
}

func TestStoreThatLeadsNothingIsNotJudgedWhileItCatchesUp(t *testing.T) {
	for _, c := range []struct{ leading, lagging, avoided bool }{{false, true, false}, {true, true, true}, {false, false, true}} {
		w := newWorld(0, 0, 0)
		slow := w.stores[0]
		slow.AvoidWhenSlower(2)
		slow.SetLeading(c.leading)
		for range 50 {
			for _, s := range w.stores {
				s.NoteSync(time.Millisecond)
			}
			if slow.NoteSync(time.Second); c.lagging {
				slow.NoteLag()
			}
			w.run(Interval)
		}
		if why := slow.Slowness(); why != nil != c.avoided {
			t.Errorf("%+v: its slowness is {%v}", c, why)
		}
	}
}

func TestProbationGrowsWithEachRelapse(t *testing.T) {
	var j judged
	for _, want := range []time.Duration{10, 20, 40, 80, 160, 160, 10} {
		if want *= time.Second; want == firstProbation {
			j.now += 2 * relapseWithin
		}
		if j.run(9, 9, 9, 9, 1); j.Waits[Disk] != 9*time.Millisecond {
			t.Errorf("on probation it reports %v", j.Waits)
		}
		if got := window + j.probationLeft(); got < want || got > want+window {
			t.Errorf("the probation was %v, want %v", got, want)
		}
	}
}

func TestOnlyTheSlowestOfThreeIsAvoided(t *testing.T) {
	for _, c := range []struct {
		syncs [3]time.Duration
		want  int
	}{
		{[3]time.Duration{1, 1, 50}, 3},
		{[3]time.Duration{1, 50, 200}, 3},
		{[3]time.Duration{1, 50, 50}, 0},
		{[3]time.Duration{50, 50, 50}, 0},
		{[3]time.Duration{0, 1, 50}, 0}, // it may be the quick one that is odd
		{[3]time.Duration{1, 1, 10}, 0}, // an idle store's few syncs prove little
	} {
		w := newWorld(0, 0, 0)
		for range 50 {
			for i, s := range w.stores {
				if s.AvoidWhenSlower(2); c.syncs[i] > 0 {
					s.NoteSync(c.syncs[i] * time.Millisecond)
				}
			}
			w.run(Interval)
		}
		for i, s := range w.stores {
			if why := s.Slowness(); why != nil != (i+1 == c.want) || w.stores[0].Pace(s.self).Shed != why.GetShed() {
				t.Errorf("with syncs of %d ms, store %d has the slowness {%v}", c.syncs, i+1, why)
			}
		}
	}
}

func TestRoundTripsLeaveOutTheWaitForABatchToRideOn(t *testing.T) {
	w := newWorld(0, 0)
	a, b := w.stores[0], w.stores[1]
	w.run(Interval)
	w.send(b.Address(&wire.Batch{To: 1}))
	w.now += timeEvery
	a.peer(2).trips.take()
	there := a.Address(&wire.Batch{To: 2})
	w.now += 3 * time.Millisecond
	w.send(there)
	w.now += 50 * time.Millisecond
	back := b.Address(&wire.Batch{To: 1})
	w.now += 4 * time.Millisecond
	w.send(back)
	if got := a.peer(2).trips.take(); got != 7*time.Millisecond {
		t.Errorf("the round trip took %v", got)
	}
}

func TestProbationEndsWhenThePeersAreOverworked(t *testing.T) {
	for name, c := range map[string]struct {
		was, peers time.Duration
		ends       bool
	}{
		"they have room":        {9 * time.Millisecond, 4 * time.Millisecond, false},
		"they are overworked":   {9 * time.Millisecond, 8 * time.Millisecond, true},
		"it was far slower yet": {900 * time.Millisecond, 8 * time.Millisecond, false},
	} {
		v := verdict{factor: 2}
		for range avoidWithin {
			v.judge(0, Waits{CPU: c.was}, Waits{CPU: time.Millisecond}, busyMargin)
		}
		for i := range time.Duration(toRecall) {
			if v.Shed == 0 {
				t.Fatalf("%s: it ended after %d windows", name, i)
			}
			v.judge(i*window, Waits{CPU: time.Millisecond}, Waits{CPU: c.peers}, busyMargin)
		}
		if ended := v.Shed == 0; ended != c.ends {
			t.Errorf("%s: ended is %t", name, ended)
		}
	}
}
