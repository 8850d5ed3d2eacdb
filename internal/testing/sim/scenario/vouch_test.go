package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// startWithAWrongLeader has A lead with a wrong value. No check falls due by itself.
func startWithAWrongLeader(t *testing.T, before ...string) *Script {
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.NodeDeadAfter, config.Settings.RangeCheckEvery = 8, 5*time.Second, 1000*time.Hour
	s := start(t, config)
	do(t, s, "put a 1", "transfer a A", "run 10s")
	do(t, s, before...)
	do(t, s, "corrupt A a")
	return s
}

func expectRightEverywhere(t *testing.T, s *Script) {
	t.Helper()
	if got := do(t, s, "settle", "get a"); got != "a=1\n" {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
	for _, n := range s.Nodes {
		if n.Store() != nil && n.Replica(1) != nil && !strings.HasSuffix(do(t, s, "stored "+n.Name+" a"), "a=1\n") {
			t.Errorf("%s has the wrong value:\n%s", n.Name, s.Status())
		}
	}
}

// expectNoRead is for a range with a replica that is too far behind to know of any dispute.
func expectNoRead(t *testing.T, s *Script) {
	t.Helper()
	if got := do(t, s, "get a"); strings.HasPrefix(got, "a=") {
		t.Errorf("nothing shows which replica is right, and a read gives %s%s", got, s.Status())
	}
}

func TestWrongLeaderIsFoundOutThoughItsFollowersMove(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t)
	do(t, s, "join", "join", "leave B", "leave C", "run 1m")
	if got := do(t, s, "on D get a recent"); got != "a=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
	do(t, s, "stay B", "stay C")
	expectRightEverywhere(t, s)
}

// Only the first leader saw the snapshot go.
func TestVoterIsComparedBeforeANewLeaderDropsIt(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t)
	do(t, s, "drop digests digest_answer", "join", "leave B", "until ^D r1 .*live", "run 1s")
	do(t, s, "drain B", "drain C", "crash A kill", "start A", "release digests", "run 30s", "stay B")
	expectRightEverywhere(t, s)
}

func TestWrongLeaderIsComparedBeforeADeadVoterIsReplaced(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t)
	do(t, s, "crash B kill", "join", "join", "run 20s")
	expectUndecided(t, s)
	do(t, s, "crash C kill", "run 20s", "start C", "run 20s")
	expectUndecided(t, s)
}

// B's disk is full by the time that it has the snapshot, so no check of all three can begin. C then goes away for good.
func TestWrongLeaderIsComparedAsSoonAsItHasRefilledAFollower(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "hold installed ^B>A .*INSTALLED", "start B", "until-held installed", "space B exhausted", "run 1s", "release installed", "run 1s")
	do(t, s, "crash C kill", "space B ample", "run 15s")
	expectUndecided(t, s)
}

// B is refilled, and no digest arrives. When C is to go, B answers at once, and C only after a while.
func TestCopyDoesNotVouchForItsSource(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "drop lost ^C>A r1 control.*digest_answer", "start B", "run 15s")
	do(t, s, "join", "leave C", "run 5s", "stay C", "release lost", "run 15s")
	expectUndecided(t, s)
}

func TestLearnerThatAWrongLeaderFilledGetsNoVote(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t)
	do(t, s, "join", "leave B", "watch promotion ^.>. r1 MsgApp .*ENTER_JOINT", "until-held promotion")
	if got := do(t, s, "stored D a"); got != "D stores a=1\n" {
		t.Errorf("%s%s", got, s.Status())
	}
	do(t, s, "stay B", "run 30s")
	expectRightEverywhere(t, s)
}

func TestVoterThatGivesNoDigestIsReplacedAllTheSame(t *testing.T) {
	t.Parallel()
	for silent, wait := range map[string]string{"B": "3s", "[BC]": "15s"} {
		t.Run(silent, func(t *testing.T) {
			s := start(t, Config())
			do(t, s, "put a 1", "transfer a A", "run 10s", "drop digests ^"+silent+">A r1 control.*digest_answer", "join", "leave B", "run "+wait)
			if s.Nodes[0].Replica(1).Route.Range.OnStore(s.Nodes[1].ID()) != nil {
				t.Errorf("B is still a member after %s:\n%s", wait, s.Status())
			}
		})
	}
}

// startWithOverlappingOutages has one replica go wrong. B then falls behind, and C goes away before B is back.
func startWithOverlappingOutages(t *testing.T, wrong string, meanwhile ...string) *Script {
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.RangeCheckEvery = 8, 1000*time.Hour
	s := start(t, config)
	do(t, s, "put a 1", "put y 1", "transfer a A", "run 10s")
	do(t, s, meanwhile...)
	do(t, s, "corrupt "+wrong, "crash B kill")
	return s
}

func TestVoterRefusesASnapshotThatItsDataContradicts(t *testing.T) {
	t.Parallel()
	for _, wrong := range []string{"A", "B"} {
		t.Run(wrong, func(t *testing.T) {
			s := startWithOverlappingOutages(t, wrong+" a")
			do(t, s, "fill b e 10", "run 2s", "crash C kill", "start B", "run 5s")
			expectNoRead(t, s)
			if got := do(t, s, "stored B a"); (got == "B stores a=1\n") == (wrong == "B") {
				t.Errorf("B was overwritten, and %s", got)
			}
			do(t, s, "start C", "run 20s")
			if wrong == "B" {
				expectRightEverywhere(t, s)
			} else {
				expectUndecided(t, s)
			}
		})
	}
}

// B is refilled with a key that it never had, and so is a mere copy by the time that C needs a snapshot.
func TestLastVoterThatIsNoCopyComparesItsSnapshot(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "crash B kill", "put a 1", "fill b e 10", "run 2s", "crash C kill")
	do(t, s, "start B", "run 5s", "fill b e 10", "run 2s", "start C", "run 5s")
	if got := do(t, s, "stored C a"); got != "C stores a=1\n" {
		t.Errorf("C had the only right value, and now %s%s", got, s.Status())
	}
	expectNoRead(t, s)
}

func TestSnapshotIsHeldAgainstTheReplicasThatItSubsumes(t *testing.T) {
	t.Parallel()
	s := startWithOverlappingOutages(t, "A y", "split m", "settle", "transfer y A")
	do(t, s, "merge m", "fill b e 10", "run 2s", "crash C kill", "start B", "run 5s")
	if got := do(t, s, "stored B y"); got != "B stores y=1\n" {
		t.Errorf("B was right, and now %s%s", got, s.Status())
	}
}

// C was asked to leave before anyone knew of a difference. B gives no digest, so only C shows it.
func TestRemovalThatBringsOutADisputeDoesNotSettleIt(t *testing.T) {
	t.Parallel()
	begin := func(t *testing.T) *Script {
		config := Config()
		config.Settings.RangeCheckEvery = 1000 * time.Hour
		s := start(t, config)
		do(t, s, "put a 1", "transfer a A", "run 10s", "corrupt A a", "drop late ^B>A r1 control.*digest_answer", "join", "leave C", "run 30s")
		expectUndecided(t, s)
		return s
	}
	t.Run("the third replica does", func(t *testing.T) {
		s := begin(t)
		do(t, s, "release late", "until-no disputed", "stay C", "run 30s")
		expectRightEverywhere(t, s)
	})
	t.Run("or a new removal", func(t *testing.T) {
		do(t, begin(t), "stay C", "run 5s", "leave C", "until-no ^C r1")
	})
}

// C alone is right, and was asked to leave before the dispute. "seam node remove" still waits, and ends once no range names C.
func TestNodeThatDiesWhileItsRemovalWaitsKeepsItsOpinion(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "drop late digest_answer", "start B", "run 15s", "join", "leave C", "run 500ms", "release late", "run 30s")
	if got := do(t, s, "crash C kill", "run 20s", "remove C", "run 20s"); !strings.HasPrefix(got, "refused") {
		t.Errorf("the removal of the only right replica went on: %s%s%s", got, do(t, s, "on D get a recent"), s.Status())
	}
	expectUndecided(t, s)
	if do(t, s, "force C A", "run 20s"); strings.Contains(s.Status(), "disputed") || s.Nodes[0].Replica(1).Route.Range.OnStore(s.Nodes[3].ID()).GetLearner() {
		t.Errorf("a removal by force has not ended the dispute:\n%s", s.Status())
	}
}

// No data is wrong. B is refilled while C is dead for good, so nothing can ever vouch for A.
func TestRangeThatNobodyCanVouchForStillSplitsAndIsRepaired(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.NodeDeadAfter = 8, 20*time.Second
	s := start(t, config)
	do(t, s, "transfer a A", "run 10s", "crash B kill", "fill b e 10", "run 2s", "crash C kill", "start B", "run 3s")
	do(t, s, "begin halves split m", "run 3s", "answered halves", "join", "run 30s")
	for _, id := range []uint64{1, 2} {
		if !slices.Contains(s.Nodes[0].Replica(id).Route.Range.Voters(), s.Nodes[3].ID()) {
			t.Errorf("range %d has not replaced its dead voter:\n%s", id, s.Status())
		}
	}
}

// B never had the key, and C is gone before B is back. C returns with the right value, to find that it has been replaced.
func TestWrongLeaderIsFoundOutByAReplicaThatWasReplacedWhileAway(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "crash B kill", "put a 1", "fill b e 10", "run 2s", "crash C kill")
	do(t, s, "start B", "run 5s", "join", "run 30s", "start C", "run 30s")
	if got := do(t, s, "on B get a recent"); got != "a=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}

// The same, but C is still a member. The snapshot of the left half clears its right value of y.
func TestWrongLeaderIsFoundOutByAReplicaThatMissedASplit(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.RangeCheckEvery = 8, 1000*time.Hour
	s := start(t, config)
	do(t, s, "transfer a A", "run 10s", "crash B kill", "put y 1", "fill b e 10", "run 2s", "crash C kill", "corrupt A y")
	do(t, s, "start B", "run 5s", "begin halves split m", "run 5s", "fill b e 10", "run 2s", "start C", "run 30s")
	if got := do(t, s, "on C get y recent"); got != "y=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}
