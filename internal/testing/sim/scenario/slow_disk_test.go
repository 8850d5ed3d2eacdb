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

// A replica that is waiting for its first snapshot has no descriptor, so cannot tell that the others can do without a leader
// whose disk has hung. It must not put off the pre-votes of the third voter, which has all the data and could fill it.
//
// B and C are healthy and connected throughout.
func TestHungLeaderIsReplacedThoughAVoterIsEmpty(t *testing.T) {
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := start(t, config)
	do(t, s, `
		transfer a A
		crash C kill
		split m
		transfer m A
		put m 1
		fill a c 10
		run 5s`)
	s.Nodes[0].Hold(func(w sim.Work) bool { return w.Task != "" }) // as the storms' "hung disk" does
	do(t, s, `
		start C
		run 30s
		put a 1`) // the left half, of which C has an old replica, has a new leader
	s.RunFor(time.Minute)
	if status := do(t, s, "status ^[BC] r2 .* leader"); status == "" {
		t.Fatalf("90 s after A's disk hung, B and C have elected nobody:\n%s", do(t, s, "status"))
	}
	if got := do(t, s, "put m 2", "get m"); got != "m=2\n" {
		t.Fatal(got)
	}
}

// The same when only writes hang, as on a frozen file system. The leader could then send the snapshot,
// but it has just been elected in a right half, and waits for ever to apply the entry that settles the split (R12).
func TestLeaderWithAFrozenLogIsReplacedAfterASplit(t *testing.T) {
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := start(t, config)
	do(t, s, `
		transfer a A
		crash C kill
		fill a c 10
		run 2s
		begin halves split m
		until ^A r2 .* leader
		stall frozen A log
		run 3s
		start C
		run 30s
		put a 1`)
	s.RunFor(time.Minute)
	if status := do(t, s, "status ^[BC] r2 .* leader"); status == "" {
		t.Fatalf("90 s after A's log froze, B and C have elected nobody:\n%s", do(t, s, "status"))
	}
	if got := do(t, s, "put m 2", "get m"); got != "m=2\n" {
		t.Fatal(got)
	}
}
