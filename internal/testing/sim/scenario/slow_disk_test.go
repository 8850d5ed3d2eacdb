package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/sim"
)

// A voter whose vote is waiting for its disk must not begin a campaign of its own, nor a candidate
// throw away its ballot, or two slow voters depose each other for ever.
func TestSlowDisksElectALeader(t *testing.T) {
	for _, c := range []struct {
		slow string
		sync time.Duration
	}{{"AB", 600 * time.Millisecond}, {"AB", time.Second}, {"AB", 2500 * time.Millisecond}, {"B", 2500 * time.Millisecond}} {
		t.Run(fmt.Sprint(c.slow, "-", c.sync), func(t *testing.T) {
			t.Parallel()
			const limit = 30 * time.Second // the simulator's for a request under a lasting fault
			var took []string
			late := 0
			for seed := range uint64(20) {
				config := Config()
				config.Seed = seed + 1
				s := open(config)
				do(t, s, "transfer a C", "put a 1", "run 200ms")
				for _, name := range c.slow {
					s.SlowDisk(s.Nodes[name-'A'], c.sync)
				}
				do(t, s, "crash C kill")
				began := s.Now()
				for s.Now() < began+4*limit && do(t, s, "status leader") == "" {
					s.RunFor(100 * time.Millisecond)
				}
				if took = append(took, (s.Now() - began).Round(time.Second).String()); s.Now() > began+limit {
					late++
				}
				s.Close()
			}
			if t.Log(took); late > 0 {
				t.Errorf("in %d of %d runs, two voters that reach each other had elected nobody after %v", late, len(took), limit)
			}
		})
	}
}

// A disk that hung once, in the middle of an election, must not be taken for one that is always so slow.
// Here only its replica can win.
func TestOneHangDoesNotPutOffAnElection(t *testing.T) {
	s := start(t, Config())
	do(t, s, `
		transfer a C
		put a 1
		run 200ms
		drop behind ^C>B r1
		on C put a 2
		hold answer ^B>A r1 MsgPreVoteResp
		crash C kill
		until-held answer 1
		stall log A log
		pass answer
		drop votes ^B>A r1 MsgVoteResp
		release answer
		run 1m
		release log
		run 10ms
		release votes`)
	began := s.Now()
	for s.Now() < began+5*time.Minute && do(t, s, "status leader") == "" {
		s.RunFor(100 * time.Millisecond)
	}
	if took := s.Now() - began; took > 10*time.Second {
		t.Fatalf("the disk answers again, and there is no leader for %v", took)
	}
}

// slowSyncs has each of a node's syncs take so long, and nothing else.
func slowSyncs(s *Script, n *sim.Node, takes time.Duration) {
	for _, task := range []string{"log", "sync"} {
		syncs := n.Hold(func(w sim.Work) bool { return w.Task == task })
		var poll func()
		poll = func() {
			if syncs.Held() == 0 {
				s.After(time.Millisecond, poll)
			} else {
				s.After(takes, func() { syncs.Step(); poll() })
			}
		}
		poll()
	}
}

// Nobody else can lead, so giving up on a write would only have it sent again, and given up on again.
func TestSlowLeaderThatIsNeededAnswersAWriteItself(t *testing.T) {
	s := start(t, Config())
	do(t, s, "transfer a A", "crash C kill", "run 2s")
	slowSyncs(s, s.Nodes[0], 3*time.Second)
	if got := do(t, s, "on A put a 1", "on A put a 2", "get a"); got != "a=2\n" {
		t.Error(got)
	}
}

// A write that waits behind another commits after two syncs, which is longer than a leader waits for a log that stands still.
func TestWriteIsNotGivenUpOnWhileTheLogGetsOn(t *testing.T) {
	s := start(t, Config())
	do(t, s, "transfer a A", "crash C kill", "run 2s", "stall log B log", "begin first on A put a 1", "run 100ms")
	do(t, s, "hold second ^A>B r1 MsgApp", "begin last on A put b 1", "run 3s", "release log", "run 3s", "release second")
	if got := do(t, s, "wait first", "wait last"); got != "" {
		t.Error(got)
	}
}

func TestSlowDisksFinishAMerge(t *testing.T) {
	for _, takes := range []time.Duration{1400 * time.Millisecond, 3 * time.Second} {
		s := start(t, Config())
		do(t, s, "split m", "transfer a A", "transfer m A", "settle", "crash C kill", "run 2s")
		slowSyncs(s, s.Nodes[0], takes)
		slowSyncs(s, s.Nodes[1], takes)
		if do(t, s, "begin merging merge m", "run 50s"); s.Nodes[0].Store().Stats().Merges != 1 {
			t.Errorf("with syncs of %v there is no merge:\n%s", takes, s.Status())
		}
	}
}
