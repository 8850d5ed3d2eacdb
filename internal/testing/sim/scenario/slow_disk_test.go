package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

// A voter whose vote is waiting for its disk must not begin a campaign of its own, nor a candidate
// throw away its ballot, or two slow voters depose each other for ever.
func TestSlowDisksElectALeader(t *testing.T) {
	t.Parallel()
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

// A voter that has granted a pre-vote must leave the candidate time, though it has yet to see a second slow sync of its own.
func TestTwoSlowVotersDoNotSplitTheirVote(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		config := Config()
		config.Seed = seed + 1
		s := start(t, config)
		do(t, s, "transfer a C", "put a 1", "run 200ms")
		s.SlowDisk(s.Nodes[0], 2500*time.Millisecond)
		s.SlowDisk(s.Nodes[1], 2500*time.Millisecond)
		if got := do(t, s, "watch candidates ^(.)>[AB] r1 MsgVote term", "crash C kill", "until ^[AB] .* leader", "count candidates"); got != "candidates: 1\n" {
			t.Errorf("seed %d: %s", config.Seed, got)
		}
	}
}

// A disk that hung once, in the middle of an election, must not be taken for one that is always so slow.
// Here only its replica can win.
func TestOneHangDoesNotPutOffAnElection(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A", "crash C kill", "run 2s")
	slowSyncs(s, s.Nodes[0], 3*time.Second)
	if got := do(t, s, "on A put a 1", "on A put a 2", "get a"); got != "a=2\n" {
		t.Error(got)
	}
}

// The leader must not give up on an attempt before its disk has answered, when nobody else could answer sooner.
func TestWriteIsAcknowledgedThoughSyncsTakeSixSeconds(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A", "crash C kill", "run 2s")
	slowSyncs(s, s.Nodes[0], 6*time.Second)
	if got := do(t, s, "on A put a 1"); got != "" {
		t.Errorf("%s%s", got, do(t, s, "run 10s", "stored A a"))
	}
}

// The first syncs cannot be told from a disk that hangs. Once two have ended, a leader waits for as long as they take.
func TestWritesAreAcknowledgedHoweverSlowTheDisks(t *testing.T) {
	t.Parallel()
	for _, slow := range []string{"A", "B", "AB"} {
		s := start(t, Config())
		do(t, s, "transfer a A", "crash C kill", "run 2s")
		for _, name := range slow {
			slowSyncs(s, s.Nodes[name-'A'], 25*time.Second)
		}
		do(t, s, "on A put a 1", "run 20s", "on A put a 2", "run 20s")
		if got := do(t, s, "on A put a 3", "on A put a 4"); got != "" {
			t.Errorf("with %s slow: %s", slow, got)
		}
	}
}

// A leader whose majority hangs must still let go of its callers, and of the memory that they hold.
func TestWriteIsGivenUpOnWhileTheMajorityHangs(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A", "stall b B log", "stall c C log")
	for range 3 {
		if got := do(t, s, "begin write on A put a 1", "run 10s", "answered write", "run 1m"); !strings.Contains(got, "UNKNOWN_OUTCOME") {
			t.Fatal(got)
		}
	}
}

func elections(s *Script) (count uint64) {
	for _, n := range s.Nodes {
		count += n.Store().Stats().Elections
	}
	return count
}

// Each store is sick in the middle of a sync and well between two, out of step with the others. None is any better to lead.
func TestEquallySlowDisksKeepTheirLeader(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{1600 * time.Millisecond, 2 * time.Second, 3500 * time.Millisecond} {
		s := start(t, Config())
		do(t, s, "transfer a A", "run 1s")
		for i, n := range s.Nodes {
			slowSyncs(s, n, takes-time.Duration(i)*takes/8)
		}
		before := elections(s)
		for range 20 {
			if got := do(t, s, "on A add a 1"); strings.Contains(got, ":") {
				t.Fatalf("with syncs of %v: %s", takes, got)
			}
		}
		if held := elections(s) - before; held > 0 {
			t.Errorf("with syncs of %v there were %d elections", takes, held)
		}
	}
}

// A transfer would pause its range for several syncs, which balance is not worth.
func TestLeadersAreNotBalancedAmongSlowDisks(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Still = false
	s := start(t, config)
	do(t, s, "drain B", "drain C")
	for key := 'b'; key < 'm'; key++ {
		do(t, s, fmt.Sprintf("split %c", key))
	}
	do(t, s, "until-no ^[BC] .* leader")
	for _, n := range s.Nodes {
		slowSyncs(s, n, time.Second)
	}
	do(t, s, "on A put a 1")
	s.Nodes[1].Draining, s.Nodes[2].Draining = false, false
	before := elections(s)
	for range 60 {
		do(t, s, "put a 1")
	}
	if held := elections(s) - before; held > 0 {
		t.Errorf("there were %d elections", held)
	}
}

// If the leader took writes again while its successor's votes waited for the disks, the successor would lose, and nobody would lead.
func TestTransferAmongSlowDisksOutlastsItsSyncs(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A")
	for _, n := range s.Nodes {
		slowSyncs(s, n, time.Second)
	}
	do(t, s, "on A put a 1", "crash C kill", "run 2s", "watch asked r1 MsgTimeoutNow", `watch terms r1 MsgVote (term=\d+)`, "drain A", "until-held asked")
	for i := range 10 {
		do(t, s, "run 450ms", fmt.Sprintf("begin write%d on A put a 2", i))
	}
	if terms := do(t, s, "count terms"); terms != "terms: 1\n" || do(t, s, "status ^B .* leader") == "" {
		t.Errorf("B was not elected at once; %s%s", terms, s.Status())
	}
}

// Slow disks are better than one that does not answer at all.
func TestHungLeaderIsReplacedBySlowDisks(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A")
	for _, n := range s.Nodes[1:] {
		slowSyncs(s, n, 2*time.Second)
	}
	do(t, s, "put a 1", "stall hung A log", "put a 2")
	if got := do(t, s, "get a"); got != "a=2\n" {
		t.Error(got)
	}
}

// A write that waits behind another commits after two syncs, which is longer than a leader waits for a log that stands still.
func TestWriteIsNotGivenUpOnWhileTheLogGetsOn(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A", "crash C kill", "run 2s", "stall log B log", "begin first on A put a 1", "run 100ms")
	do(t, s, "hold second ^A>B r1 MsgApp", "begin last on A put b 1", "run 3s", "release log", "run 3s", "release second")
	if got := do(t, s, "wait first", "wait last"); got != "" {
		t.Error(got)
	}
}

func TestSlowDisksFinishAMerge(t *testing.T) {
	t.Parallel()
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

// A scan's other ranges may need two syncs for the writes that they have under way, and its fence here must last so long.
func TestFenceOutlastsTheSyncsOfSlowDisks(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{time.Second, 2 * time.Second} {
		s := start(t, Config())
		do(t, s, "transfer a A")
		for _, n := range s.Nodes {
			slowSyncs(s, n, takes)
		}
		do(t, s, "on A put a 1", "on A put a 2", "on A put a 3", "on A fence - - 1 25ms", "mark fenced", "begin w on A put a 4")
		s.RunFor(2 * takes)
		if got := do(t, s, "on A seal - - 1 fenced fenced", "wait w"); got != "-: sealed\n" {
			t.Errorf("with syncs of %v: %s", takes, got)
		}
		// One that is left behind still lifts by itself.
		do(t, s, "on A fence - - 2 1h", "begin last on A put a 5")
		s.RunFor(15 * takes)
		if got := do(t, s, "on A get a"); got != "a=5\n" {
			t.Errorf("with syncs of %v: %s", takes, got)
		}
	}
}

// A scan with a short deadline gives up before its seal, and so leaves its fence behind.
func TestYoungScanGetsNoLongFence(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A")
	for _, n := range s.Nodes {
		slowSyncs(s, n, time.Second)
	}
	do(t, s, "on A put a 1", "on A put a 2", "on A put a 3")
	fix := &seampb.Fix{Step: seampb.Fix_FENCE, Fence: 1, Hold: int64(time.Hour), Began: s.last}
	if err := s.Nodes[0].Ask(&seampb.Request{Read: &seampb.Read{Shape: seampb.Read_BOUNDS, Fix: fix}}).Wait().Error; err != nil {
		t.Fatal(err)
	}
	if got := do(t, s, "begin w on A put a 4", "run 3s", "on A get a"); got != "a=4\n" {
		t.Error(got)
	}
}

// A long fence leaves the disks idle for so long that they forget how slow they are. The reader lies about its scan's age.
func TestFencesLeaveWritersHalfTheTimeOnSlowDisks(t *testing.T) {
	t.Parallel()
	const takes, span = time.Second, 90 * time.Second
	s := start(t, Config())
	do(t, s, "transfer a A")
	for _, n := range s.Nodes {
		slowSyncs(s, n, takes)
	}
	do(t, s, "on A put a 1", "on A put a 2", "on A put a 3")
	end, puts := s.Now()+span, 0
	var fence func()
	fence = func() {
		fix := &seampb.Fix{Step: seampb.Fix_FENCE, Fence: uint64(s.Now()), Hold: int64(time.Hour), Began: 1}
		if s.Nodes[0].Ask(&seampb.Request{Read: &seampb.Read{Shape: seampb.Read_BOUNDS, Fix: fix}}); s.Now() < end {
			s.After(300*time.Millisecond, fence)
		}
	}
	for fence(); s.Now() < end; {
		put := &seampb.Write{Key: []byte("a"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte("4")}}
		if s.Do(&seampb.Request{Write: put}, 30*time.Second, nil).Wait().Error == nil {
			puts++
		}
	}
	if puts < int(span/takes/3) {
		t.Errorf("%d puts in %v, with syncs of %v", puts, span, takes)
	}
}

// The fence comes just as the hang ends, from a caller that has given up meanwhile.
func TestOneHangDoesNotLengthenAFence(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "transfer a A", "crash C kill", "run 2s", "stall hung B log", "begin first on A put a 1", "run 100ms", "begin second on A put a 2")
	do(t, s, "run 1s", "release hung", "wait first", "wait second")
	if got := do(t, s, "fence - - 1 1h", "begin w on A put a 3", "run 1200ms", "get a"); got != "a=3\n" {
		t.Error(got)
	}
}

// The range cannot commit without C, and each chunk of C's snapshot waits for both disks in turn.
func TestNeededSnapshotTakesFewStepsOfASlowDisk(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.SnapshotBudget = 4, 8<<10
	s := start(t, config)
	do(t, s, "transfer a A", "crash C kill", "fill a c 100", "run 2s", "crash B kill", "run 2s")
	got := do(t, s, `watch chunks ^A>C snapshot CHUNK id=\d+(?: sequence=\d+)?`, "start C", "put a 1", "count chunks")
	if got != "chunks: 1\n" {
		t.Error(got)
	}
}

// A replica that is waiting for its first snapshot has no descriptor, so cannot tell that the others can do without a leader
// whose disk has hung. It must not put off the pre-votes of the third voter, which has all the data and could fill it.
//
// B and C are healthy and connected throughout.
func TestHungLeaderIsReplacedThoughAVoterIsEmpty(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

// A transaction's Locks are answered a sync or two apart. Its coordinator is new, and knows nothing of the disks.
func TestSlowDisksDoNotHaveALiveTransactionEnded(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "split h", "split p", "transfer a A", "transfer h B", "transfer p C", "settle")
	for i, n := range s.Nodes {
		slowSyncs(s, n, 200*time.Millisecond+time.Duration(i)*150*time.Millisecond)
	}
	do(t, s, "put a 1", "put h 1", "put p 1")
	const transactions = 5
	attempts := 0
	s.HoldSteps(sim.KeepStep, func(step string) bool {
		if strings.HasSuffix(step, "commit a") {
			attempts++
		}
		return false
	})
	for range transactions {
		do(t, s, "txn put a 2 put h 2 put p 2", "run 1s")
	}
	if attempts != transactions {
		t.Errorf("%d transactions took %d attempts", transactions, attempts)
	}
}

// The disks hang once, and a coordinator that is then slow to commit is waited for. A minute later that must be forgotten.
func TestLockIsNotSparedForDisksThatAreQuickAgain(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "split h", "transfer a A", "transfer h B", "settle", "txn put a 1 put h 1", "run 5s")
	do(t, s, "stall a A log", "stall b B log", "stall c C log", "begin write put z 1", "run 3s", "release a", "release b", "release c")
	do(t, s, "delay first X commit", "begin X txn put a 2 put h 2", "until-held first", "run 1s", "release first", "wait X", "run 1m")
	if got := do(t, s, "delay second Y commit", "delay cut remind Y", "begin Y txn put a 3 put h 3", "until-held second", "locks h p"); !strings.Contains(got, " h") {
		t.Fatalf("h is not held: %s", got)
	}
	if got := do(t, s, "run 400ms", "locks h p"); got != "locks:\n" {
		t.Error(got)
	}
}
