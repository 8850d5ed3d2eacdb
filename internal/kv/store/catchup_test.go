package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
)

const missedRanges, missedEntries = 24, 400

func (c *stepped) writeToEachRange() {
	for i := range missedRanges {
		for _, s := range c.stores {
			if !s.paused {
				s.Submit([]*seampb.Request{c.plainPut(fmt.Sprint("k", i), "v")}, responder(func(*seampb.Response) {}))
			}
		}
	}
}

// returnToOverworkedStores has a store miss many entries, and returns how long it then takes to have logged them all.
func returnToOverworkedStores(t *testing.T, before func(*stepped)) time.Duration {
	t.Parallel()
	c := newStepped(t, func(s *settings.Settings) { s.NodeMemory, s.LogMaxBytes, s.LogMaxEntries = 64<<20, 64<<20, 1<<20 })
	for i := range missedRanges {
		if !c.runUntil(time.Minute, func() bool { return c.ask(split(fmt.Sprint("k", i))) }) {
			t.Fatal("a split failed")
		}
	}
	c.run(time.Second)
	away := c.stores[2]
	away.paused = true
	c.run(5 * time.Second)
	for range missedEntries {
		c.writeToEachRange()
		c.run(5 * time.Millisecond)
	}
	before(c)
	began := c.now
	away.paused = false
	c.runUntil(time.Minute, func() bool {
		for _, s := range c.stores[:2] {
			s.control.pressure.mean.Store(int64(time.Second))
		}
		for _, r := range c.stores[0].index.all() {
			if _, last := away.index.get(r.RangeID()).Raft().Log().End(); last < r.View().Applied() {
				return false
			}
		}
		return true
	})
	t.Log(c.now - began)
	return c.now - began
}

// pacedReplay is how long one store's workers take over all those entries, if they rest as long as they may.
var pacedReplay = missedRanges * missedEntries / 3 * replayCost * replayPace.parts

func TestOverworkedLeadersSendOldEntriesSlowly(t *testing.T) {
	if took := returnToOverworkedStores(t, func(*stepped) {}); took < pacedReplay/2 || took > 10*time.Second {
		t.Errorf("catching up took %v", took)
	}
}

func TestOverworkedLeaderHurriesForAFollowerThatItNeeds(t *testing.T) {
	took := returnToOverworkedStores(t, func(c *stepped) {
		c.stores[1].paused = true
		c.writeToEachRange()
		c.run(5 * time.Second)
	})
	if took > pacedReplay {
		t.Errorf("catching up took %v", took)
	}
}

func TestOnlyABusyWorkerWithShortWaitsRestsLongerAfterOldEntries(t *testing.T) {
	const worked = maxReplayed * replayCost
	rest := func(pressure time.Duration, busy, hurried bool) time.Duration {
		var r replays
		if r.resume(0, pressure, busy); hurried {
			r.hurryUntil = hurryFor
		}
		r.allowance = 0
		r.resume(worked, pressure, busy)
		return r.restUntil
	}
	if idle, busy, hurried := rest(2*time.Millisecond, false, false), rest(2*time.Millisecond, true, false), rest(2*time.Millisecond, true, true); idle != 0 || busy != 7*worked || hurried != 0 {
		t.Errorf("after %v of work, an idle worker rests for %v, a busy one for %v, and a hurried one for %v", worked, idle, busy, hurried)
	}
	if idle, busy := rest(time.Second, false, false), rest(time.Second, true, false); idle != busy {
		t.Errorf("under an overload, a worker rests for %v, or for %v if it is busy", idle, busy)
	}
}
