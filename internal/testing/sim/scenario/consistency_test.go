package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestDivergedReplicaStaysSilentAfterAKill(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.RangeCheckEvery = 2 * time.Second
	s := start(t, config)
	do(t, s, "put a 1", "mark first", "transfer a A", "run 1s", "hold removal ^A>. r1 MsgApp .*REMOVE|^A>. r1 MsgApp .*ENTER", "corrupt C a")
	if !s.RunUntil(time.Minute, func() bool { return s.Nodes[2].Store().Stats().Diverged > 0 }) {
		t.Fatal("C was not found out")
	}
	do(t, s, "crash C kill", "partition away C A,B", "start C", "run 5s")
	if got := do(t, s, "on C get a first"); !strings.Contains(got, "UNAVAILABLE") {
		t.Fatalf("C had been named as diverged, but after a restart it answers %s", got)
	}
}

// After a kill it would recall the verdict from its marks, which a node need not have.
func TestReplicaIsCalledDivergedOnlyOnceTheVerdictIsDurable(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.RangeCheckEvery = 2 * time.Second
	s := start(t, config)
	do(t, s, "put a 1", "transfer a A", "run 1s", "hold removal ^A>. r1 MsgApp .*REMOVE|^A>. r1 MsgApp .*ENTER", "corrupt C a", "stall sync C sync")
	called := func() bool { return s.Nodes[2].Store().Stats().Diverged > 0 }
	if s.RunUntil(10*time.Second, called) {
		t.Fatal("C is called diverged before it has synced")
	}
	if do(t, s, "release sync"); !s.RunUntil(100*time.Millisecond, called) {
		t.Fatal("the sync was not all that it waited for")
	}
}

// startDisputed leaves the one range disputed. B has a wrong value, leads, and has passed it to C in a snapshot.
func startDisputed(t *testing.T, first ...string) *Script {
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.NodeDeadAfter = 8, 5*time.Second
	config.Settings.RangeCheckEvery, config.Settings.HistoryKeep = 10*time.Second, 10*time.Second
	s := start(t, config)
	do(t, s, first...)
	do(t, s, "put a 1", "run 1s", "crash C kill", "corrupt B a", "transfer a B", "fill b e 10", "run 2s", "start C", "until ^A r1 .*disputed")
	return s
}

func expectUndecided(t *testing.T, s *Script) {
	t.Helper()
	for _, request := range []string{"get a", "on B get a recent", "add n 1", "put n 1"} {
		if got := do(t, s, request); !strings.Contains(got, "UNAVAILABLE") {
			t.Errorf("nothing shows which replica is right, and %q gave %q:\n%s", request, got, s.Status())
		}
	}
}

func TestReplacedDiskLeavesADisputeItsRightReplica(t *testing.T) {
	t.Parallel()
	s := startDisputed(t)
	do(t, s, "crash C kill", "wipe C", "start C", "run 20s")
	do(t, s, "crash A kill", "run 2s", "start A", "run 20s")
	if got := do(t, s, "stored A a"); got != "A stores a=1\n" {
		t.Errorf("A had the only right value, and now %s%s", got, s.Status())
	}
	expectUndecided(t, s)
}

func TestRemovingOneOfTwoWrongReplicasEndsNoDispute(t *testing.T) {
	t.Parallel()
	s := startDisputed(t)
	do(t, s, "run 10s", "crash C kill", "run 5s", "force C A", "run 20s")
	expectUndecided(t, s)
}

// No digest arrives, so no new check could open the dispute again.
func TestDisputeOutlastsARemovalWithoutAnotherCheck(t *testing.T) {
	t.Parallel()
	s := startDisputed(t)
	do(t, s, "run 10s", "drop digests digest_answer", "crash C kill", "run 5s", "force C A", "run 20s")
	expectUndecided(t, s)
}

func TestDisputedRangeIsRepairedOnceAReplicaIsKept(t *testing.T) {
	t.Parallel()
	s := startDisputed(t)
	if do(t, s, "run 10s", "join", "crash C kill", "run 1m"); s.Nodes[3].Replica(1) != nil {
		t.Errorf("data in dispute was copied to the spare node:\n%s", s.Status())
	}
	expectUndecided(t, s)
	if got := do(t, s, "keep a A", "run 1m", "get a", "stored D a"); got != "a=1\nD stores a=1\n" {
		t.Errorf("the range was not repaired: %s%s", got, s.Status())
	}
	do(t, s, "start C", "run 1m")
	expectRightEverywhere(t, s)
}

// The two that are to be rebuilt are a majority, and one of them leads.
func TestOnlyRightReplicaPrevailsOnceItIsKept(t *testing.T) {
	t.Parallel()
	for name, then := range map[string][]string{
		"at once":           {},
		"it restarts":       {"crash A kill", "run 5s", "start A"},
		"the power is cut":  {"crash A,B,C power-loss", "start A,B,C"},
		"there is a spare":  {"join"},
		"the word is twice": {"keep a A", "keep a A"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startDisputed(t)
			if got := do(t, s, "keep a A", "get a"); got != "a=1\n" {
				t.Errorf("a read gives %s%s", got, s.Status())
			}
			do(t, s, append(then, "run 1m")...)
			expectRightEverywhere(t, s)
		})
	}
}

func TestOnlyRightReplicaIsNotReplacedWhileItIsAway(t *testing.T) {
	t.Parallel()
	s := startDisputed(t)
	if got := do(t, s, "run 10s", "join", "crash A kill", "run 1m", "keep a A", "keep a D"); strings.Count(got, "REFUSED") != 2 {
		t.Errorf("neither can refill the others, and to keep them gives %s", got)
	}
	do(t, s, "start A", "run 1m")
	expectUndecided(t, s)
	do(t, s, "keep a A", "run 1m")
	expectRightEverywhere(t, s)
}

func TestDisputedRangeOutlastsTwoRestartsInTurn(t *testing.T) {
	t.Parallel()
	for name, second := range map[string][]string{
		"the second is down":      {"crash A kill", "run 10s"},
		"the second has rebooted": {"crash A power-loss", "start A", "run 1m"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startDisputed(t)
			do(t, s, "run 10s", "crash C kill", "run 2s", "start C", "run 1m")
			do(t, s, second...)
			if out := do(t, s, "keep a B", "delete z"); out != "" {
				t.Errorf("the range takes no write: %s%s", out, s.Status())
			}
		})
	}
}

// Writes no longer leave a replica behind during a dispute, but an old disk does. The operator's word then needs its vote.
func TestDisputeEndsThoughOneVoterIsRestoredAndAnotherReboots(t *testing.T) {
	t.Parallel()
	s := startDisputed(t, "backup C")
	do(t, s, "run 10s", "crash C kill", "restore C", "start C", "run 1m", "crash A power-loss", "start A", "run 1m")
	expectUndecided(t, s)
	if got := do(t, s, "keep a A", "run 1m", "get a"); got != "a=1\n" {
		t.Fatalf("all three voters run, and %s%s", got, s.Status())
	}
	expectRightEverywhere(t, s)
}

// A has found its own data wrong and logged that, but hears no acknowledgement. Meanwhile C comes back needing a snapshot.
func TestLeaderPassesNothingOnOnceItsLogNamesItAsDiverged(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.RangeCheckEvery = 8, 2*time.Second
	s := start(t, config)
	do(t, s, "put a 1", "transfer a A", "run 1s", "backup C", "fill b e 10", "run 5s", "corrupt A a")
	if !s.RunUntil(time.Minute, func() bool { return s.Nodes[0].Store().Stats().Disagreements > 0 }) {
		t.Fatal("A was not found out")
	}
	do(t, s, "hold acks ^B>A r1 MsgAppResp", "crash C kill", "restore C", "start C", "run 2s", "release acks", "run 1s")
	if got := do(t, s, "stored C a"); got != "C stores a=1\n" {
		t.Errorf("A knew that its data was wrong, and now %s%s", got, s.Status())
	}
	if got := do(t, s, "settle", "get a", "stored A a"); got != "a=1\nA stores a=1\n" {
		t.Errorf("the range was not repaired: %s%s", got, s.Status())
	}
}

// startWithAVerdictDue has C give a wrong digest and then fall too far behind for the log, while B's digest is held.
func startWithAVerdictDue(t *testing.T) *Script {
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.RangeCheckEvery = 8, 2*time.Second
	s := start(t, config)
	do(t, s, "put a 1", "transfer a A", "run 10s", "corrupt C a", "hold digest ^B>A r1 control.*digest_answer", "until-held digest", "run 1s")
	do(t, s, "drop behind ^A>C r1 Msg", "fill b e 10", "run 2s")
	return s
}

func awaitSecondSnapshotOnC(t *testing.T, s *Script) {
	t.Helper()
	if !s.RunUntil(10*time.Second, func() bool { return s.Nodes[2].Store().Stats().SnapshotsApplied == 2 }) {
		t.Fatalf("C is not caught up:\n%s", s.Status())
	}
}

// The two that agree may be wrong after all, and the copy is then the only way back.
func TestDivergedReplicaIsOverwrittenOnlyOnceItHasKeptACopy(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]string{
		"the last digest is late": {"release behind"},
		"the verdict is logged":   {"hold acks ^B>A r1 MsgAppResp", "release digest", "run 100ms", "release behind"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithAVerdictDue(t)
			do(t, s, steps...)
			if awaitSecondSnapshotOnC(t, s); len(s.Nodes[2].Kept()) == 0 {
				t.Errorf("C was overwritten, and has no copy:\n%s", s.Status())
			}
		})
	}
}

// The wrong digest comes last, so the verdict is the first that the log has of a difference. A later leader knows of nothing else.
func TestVerdictThatIsOnlyLoggedHoldsBackASnapshot(t *testing.T) {
	t.Parallel()
	for leader, steps := range map[string][]string{"A": nil, "B": {
		"drop refusals ^C>B r1 MsgAppResp", "drop back ^A>B r1 MsgAppResp", "crash A kill", "run 3s", "start A", "run 1s", "release refusals",
	}} {
		config := Config()
		config.Settings.LogMaxEntries, config.Settings.RangeCheckEvery = 8, 2*time.Second
		s := start(t, config)
		do(t, s, "put a 1", "transfer a A", "run 10s", "corrupt C a", "hold late ^C>A r1 control.*digest_answer", "until-held late", "run 1s")
		do(t, s, "drop behind ^A>C r1 Msg", "fill b e 10", "run 2s", "hold acks ^B>A r1 MsgAppResp", "release late", "run 100ms")
		do(t, s, append(steps, "release behind")...)
		if awaitSecondSnapshotOnC(t, s); len(s.Nodes[2].Kept()) == 0 {
			t.Errorf("C was overwritten by %s, and has no copy:\n%s", leader, s.Status())
		}
	}
}

// The first check ends with no verdict, so only the snapshot shows C that its copy is of other data.
func TestReplicaThatGoesWrongAgainKeepsAnotherCopy(t *testing.T) {
	t.Parallel()
	s := startWithAVerdictDue(t)
	do(t, s, "release behind")
	awaitSecondSnapshotOnC(t, s)
	do(t, s, "transfer a B", "release digest", "run 10s", "corrupt C a", "run 10s")
	if kept := s.Nodes[2].Kept(); len(kept) != 2 {
		t.Errorf("C has been wrong twice, and keeps %v:\n%s", kept, s.Status())
	}
}

// A new leader does not know of the copy, and can commit nothing until C has had a snapshot.
func TestDivergedVoterIsCaughtUpByALeaderThatNeedsIt(t *testing.T) {
	t.Parallel()
	s := startWithAVerdictDue(t)
	do(t, s, "drop copies ^C>A r1 control.*copy_kept", "release digest", "run 2s", "crash A kill", "release behind", "run 5s")
	if got := do(t, s, "get a"); got != "a=1\n" {
		t.Errorf("two voters run, and a read gives %s%s", got, s.Status())
	}
}

// startWithATie has one of A and C go wrong. A leads, and sees that they differ. B hears nothing, and gives no digest.
func startWithATie(t *testing.T, wrong string) *Script {
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.RangeCheckEvery = 8, 2*time.Second
	s := start(t, config)
	do(t, s, "put a 1", "transfer a A", "run 10s", "corrupt "+wrong+" a", "drop b ^A>B r1 Msg", "run 5s")
	return s
}

// offerPuts leaves an absent replica too far behind for the log, unless the range refuses them.
func offerPuts(s *Script) {
	for range 40 {
		put := &seampb.Write{Key: []byte("b"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT}}
		s.Do(&seampb.Request{Write: put}, time.Second, func(*seampb.Response) {})
		s.RunFor(50 * time.Millisecond)
	}
	s.RunFor(2 * time.Second)
}

// B's snapshot spoils the check, and C's would leave all three agreeing.
func TestLeaderThatHasSeenADifferenceOverwritesNobodyWithoutACopy(t *testing.T) {
	t.Parallel()
	s := startWithATie(t, "A")
	do(t, s, "fill b e 10", "run 2s", "drop c ^A>C r1 Msg", "release b", "run 3s")
	offerPuts(s)
	do(t, s, "release c", "run 5s")
	if len(s.Nodes[1].Kept()) == 0 {
		t.Errorf("B was right, has no copy, and now %s", do(t, s, "stored B a"))
	}
	if got := do(t, s, "stored C a"); got != "C stores a=1\n" {
		t.Errorf("C had the only right value, and now %s%s", got, s.Status())
	}
	expectUndecided(t, s)
}

func TestDifferenceBetweenTwoIsLoggedBeforeItCanBeForgotten(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]string{
		"the leader restarts": {"run 10s", "crash A kill", "start A"},
		"the range splits":    {"split 0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithATie(t, "A")
			do(t, s, "crash B kill")
			do(t, s, steps...)
			do(t, s, "drop digests digest_answer", "run 15s")
			expectUndecided(t, s)
		})
	}
}

func TestThirdReplicaEndsTheDisputeOfTheOtherTwo(t *testing.T) {
	t.Parallel()
	for _, wrong := range []string{"A", "C"} {
		t.Run(wrong, func(t *testing.T) {
			s := startWithATie(t, wrong)
			do(t, s, "until ^A r1 .*disputed", "release b", "until-no disputed", "run 10s", "settle")
			if got := do(t, s, "get a", "stored "+wrong+" a"); got != "a=1\n"+wrong+" stores a=1\n" {
				t.Errorf("the range was not repaired: %s%s", got, s.Status())
			}
		})
	}
}

func TestDivergedLeaderHandsOverToAVoterThatIsOnItsWayOut(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"drain", "leave"} {
		t.Run(verb, func(t *testing.T) {
			config := Config()
			config.Settings.RangeCheckEvery = 2 * time.Second
			s := start(t, config)
			do(t, s, "put a 1", "transfer a A", "run 10s", verb+" B", verb+" C", "run 2s", "corrupt A a", "run 20s")
			if got := do(t, s, "get a", "stored A a"); got != "a=1\nA stores a=1\n" {
				t.Errorf("two voters are right, and the range was not repaired: %s%s", got, s.Status())
			}
		})
	}
}

// B has rebooted, so nothing commits without C, which needs a snapshot. A has won the election, and may send none.
func TestDivergedLeaderThatCanCommitNothingHandsOver(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.RangeCheckEvery, config.Settings.LogMaxEntries = 2*time.Second, 4
	s := start(t, config)
	do(t, s, "put a 1", "transfer a B", "run 10s", "drop repair copy_kept", "corrupt A a", "run 10s")
	do(t, s, "crash C kill", "fill b e 10", "run 2s", "crash B power-loss", "drop rival ^B>. r1 MsgPreVote term", "start B,C", "until ^A r1 .*leader")
	do(t, s, "release repair rival", "run 10s")
	if got := do(t, s, "get a"); got != "a=1\n" || s.Nodes[0].Replica(1).GetDiverged() {
		t.Errorf("all three are up, and the range was not repaired: %s%s", got, s.Status())
	}
}

// No further check falls due, so only the log can tell the next leader.
func TestDifferenceOutlastsTheLeaderThatSawIt(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]string{
		"it restarts":   {"crash A kill", "start A"},
		"it is cut off": {"partition away A B,C", "run 3s", "release away"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithATie(t, "A")
			do(t, s, "crash B kill")
			do(t, s, steps...)
			do(t, s, "run 5s")
			expectUndecided(t, s)
		})
	}
}

func TestTwoThatAgreeOutvoteAnAbsentVoterThatDifferedFromOne(t *testing.T) {
	t.Parallel()
	s := startWithATie(t, "A")
	do(t, s, "crash A kill", "release b", "run 5s", "drop digests ^A>. r1 control.*digest_answer")
	if got := do(t, s, "get a", "start A", "run 10s", "settle", "stored A a"); got != "a=1\nA stores a=1\n" {
		t.Errorf("the range was not repaired: %s%s", got, s.Status())
	}
}

func TestReplicaWithNoRoomForACopySaysSoAndIsNoDeadEnd(t *testing.T) {
	t.Parallel()
	diverged := func(t *testing.T) *Script {
		config := Config()
		config.Settings.RangeCheckEvery = 2 * time.Second
		s := start(t, config)
		do(t, s, "put a 1", "transfer a A", "run 5s", "space B full", "corrupt B a", "run 20s")
		return s
	}
	behind := func(t *testing.T) *Script {
		s := startWithATie(t, "C")
		do(t, s, "fill b e 10", "space B full", "until ^A r1 .*disputed", "release b", "run 5s")
		return s
	}
	for name, begin := range map[string]func(*testing.T) *Script{"diverged": diverged, "behind in a dispute": behind} {
		for way, steps := range map[string][]string{"room": {"space B ample"}, "removal": {"join", "leave B", "keep a A"}} {
			t.Run(name+"/"+way, func(t *testing.T) {
				s := begin(t)
				if !s.Nodes[1].Replica(1).NoCopy {
					t.Errorf("B does not say what it waits for:\n%s", s.Status())
				}
				do(t, s, steps...)
				do(t, s, "run 30s")
				if b := s.Nodes[1].Replica(1); (b == nil) != (way == "removal") || b != nil && (b.NoCopy || b.Diverged) {
					t.Errorf("B is still stuck:\n%s", s.Status())
				}
			})
		}
	}
}
