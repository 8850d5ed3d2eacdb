package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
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

func TestWrongLeaderIsFoundOutBeforeItsRangeGrowsToFive(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Nodes, config.Policies, config.Settings.RangeCheckEvery = 5, true, 1000*time.Hour
	s := start(t, config)
	do(t, s, "put a 1", "transfer a A", "run 10s", "corrupt A a", "replicas 5", "run 1m")
	expectRightEverywhere(t, s)
}

// The right follower vouches for the leader well before the wrong one answers.
func TestWrongFollowerIsOutvotedBeforeItsRangeGrowsToFive(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Policies, config.Settings.RangeCheckEvery = true, 1000*time.Hour
	s := start(t, config)
	do(t, s, "put a 1", "transfer a A", "join", "join", "run 10s", "corrupt C a", "hold late ^C>A r1 control.*digest_answer", "replicas 5")
	do(t, s, "until-held late", "run 1s", "release late", "run 1m")
	if voters := s.Nodes[0].Replica(1).Route.Range.Voters(); len(voters) != 5 {
		t.Errorf("the range has %d voters", len(voters))
	}
	expectRightEverywhere(t, s)
}

// Only the first leader saw the snapshot go, and its checks came to nothing.
func TestNewLeaderComparesACopyThatTheLastDidNot(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "drop digests digest_answer", "start B", "run 5s", "crash A kill", "start A", "release digests", "transfer a C", "run 30s")
	expectUndecided(t, s)
}

// tellOfDifference does as "seam check" does once B has answered otherwise than the leader.
func tellOfDifference(t *testing.T, s *Script) {
	check := &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_CHECK, Store: s.Nodes[1].Store().ID()}}
	if e := s.Do(check, time.Minute, nil).Wait().Error; e != nil {
		t.Fatal(e)
	}
}

func TestCheckThatWasAskedForOutlastsItsLeader(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t)
	do(t, s, "drop digests digest_answer")
	tellOfDifference(t, s)
	do(t, s, "crash A kill", "start A", "release digests", "transfer a A", "run 30s")
	expectRightEverywhere(t, s)
}

func TestRangeThatIsAskedForACheckFindsItsWrongReplicaAtOnce(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t)
	tellOfDifference(t, s)
	if got := do(t, s, "run 1s", "get a"); got != "a=1\n" {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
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
	t.Run("or an operator", func(t *testing.T) {
		do(t, begin(t), "keep a C", "until-no ^C r1")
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
	if do(t, s, "force C A", "keep a A", "run 20s"); strings.Contains(s.Status(), "disputed") || s.Nodes[0].Replica(1).Route.Range.OnStore(s.Nodes[3].ID()).GetLearner() {
		t.Errorf("an operator has not ended the dispute:\n%s", s.Status())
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

// startWithRareChecks has A lead, and keep so many entries of its log. A dead node is soon replaced.
func startWithRareChecks(t *testing.T, entries int64) *Script {
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.NodeDeadAfter, config.Settings.RangeCheckEvery = entries, 5*time.Second, 1000*time.Hour
	s := start(t, config)
	do(t, s, "transfer a A", "run 10s")
	return s
}

// startWithAnUnheardVoter has D replace C, which has the only right value of a. B never had the key, and C is gone before B is back.
func startWithAnUnheardVoter(t *testing.T) *Script {
	s := startWithAWrongLeader(t, "crash B kill", "put a 1", "fill b e 10", "run 2s", "crash C kill")
	do(t, s, "start B", "run 5s", "join", "run 30s")
	return s
}

// expectNoWrongRead asks every node that runs, and requires a dispute.
func expectNoWrongRead(t *testing.T, s *Script, key string) {
	t.Helper()
	for _, n := range s.Nodes {
		if n.Store() == nil {
			continue
		}
		if got := do(t, s, "on "+n.Name+" get "+key+" recent"); got != key+"=1\n" && !strings.Contains(got, "UNAVAILABLE") && !strings.Contains(got, "no replica of the key") {
			t.Errorf("a read on %s gives %s%s", n.Name, got, s.Status())
		}
	}
	got := do(t, s, "on A get "+key, "get "+key)
	if !strings.HasPrefix(got, key+": UNAVAILABLE") || strings.Contains(got, key+"=") || strings.Contains(got, ": nothing\n") || !strings.Contains(s.Status(), "disputed") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}

func TestWrongLeaderIsFoundOutByAReplicaThatWasReplacedWhileAway(t *testing.T) {
	t.Parallel()
	s := startWithAnUnheardVoter(t)
	do(t, s, "start C", "run 30s")
	if got := do(t, s, "on B get a recent"); got != "a=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
	if got := do(t, s, "kept C"); !strings.Contains(got, "range-1-replica") {
		t.Errorf("C had the only right value, and %s", got)
	}
	do(t, s, "keep a A", "until-no disputed")
}

func TestReplacedReplicaIsHeardWhateverHappensMeanwhile(t *testing.T) {
	t.Parallel()
	for name, script := range map[string][]string{
		"the history moves on":  {"fill b e 10", "run 5m", "fill b e 10", "run 5m", "start C"},
		"the range splits":      {"split b", "split a0", "start C"},
		"it is merged again":    {"split b", "run 1s", "merge b", "start C"},
		"a copy leads":          {"drain A", "run 5s", "start C"},
		"answers are lost":      {"drop lost values_answer", "start C", "run 1m", "release lost"},
		"objections are lost":   {"drop lost objection", "start C", "run 1m", "crash C kill", "release lost", "start C"},
		"its disk is full":      {"start C", "space C full"},
		"it is to have another": {"hold late values_answer", "leave D", "start C", "run 3s", "release late"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startWithAnUnheardVoter(t)
			do(t, s, script...)
			do(t, s, "run 30s")
			expectNoWrongRead(t, s, "a")
		})
	}
}

// Only the right half is wrong, and only that was left unheard.
func TestMergedRangeHearsTheVoterThatItsRightHalfLost(t *testing.T) {
	t.Parallel()
	s := startWithRareChecks(t, 8)
	do(t, s, "split m", "transfer y A", "run 10s")
	do(t, s, "crash B kill", "put y 1", "fill n q 10", "run 2s", "crash C kill", "corrupt A y", "start B", "run 5s", "join", "run 30s", "merge m")
	do(t, s, "start C", "run 30s")
	expectNoWrongRead(t, s, "y")
}

// startWithAMissedSplit has C miss a split at m, with the only right value of y. It needs a snapshot of the left half.
func startWithAMissedSplit(t *testing.T) *Script {
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.RangeCheckEvery = 8, 1000*time.Hour
	s := start(t, config)
	do(t, s, "transfer a A", "run 10s", "crash B kill", "put y 1", "fill b e 10", "run 2s", "crash C kill", "corrupt A y")
	do(t, s, "start B", "run 5s", "begin halves split m", "run 5s", "fill b e 10", "run 2s")
	return s
}

func TestWrongLeaderIsFoundOutByAReplicaThatMissedASplit(t *testing.T) {
	t.Parallel()
	s := startWithAMissedSplit(t)
	do(t, s, "start C", "run 30s")
	expectNoWrongRead(t, s, "y")
	if got := do(t, s, "kept C", "put a 2", "run 5s", "stored C a"); !strings.Contains(got, "range-1-replica") || !strings.HasSuffix(got, "a=2\n") {
		t.Errorf("C must keep its value, and catch up with the left half: %s%s", got, s.Status())
	}
}

// The range that has C's keys now is to have a replica on C again, whose snapshot would subsume the old one.
func TestSnapshotSubsumesNoReplicaUnheard(t *testing.T) {
	t.Parallel()
	s := startWithRareChecks(t, 8)
	do(t, s, "split m", "transfer y A", "run 10s")
	do(t, s, "crash B kill", "put y 1", "fill n q 10", "run 2s", "crash C kill", "corrupt A y", "start B", "run 5s", "join", "run 30s", "merge m")
	do(t, s, "drop lost values_answer", "leave D", "start C", "run 8s", "release lost", "run 30s")
	expectNoWrongRead(t, s, "y")
}

// C catches up with the left half from its log, but has heard already that the right half has another use for it.
func TestSplitClearsNoRightHalfUnheard(t *testing.T) {
	t.Parallel()
	s := startWithRareChecks(t, 50)
	do(t, s, "crash B kill", "put y 1", "fill b l 10", "run 2s", "crash C kill", "corrupt A y", "start B", "run 2s", "split m")
	do(t, s, "drop left >D (r1|snapshot.*r1)", "join", "run 20s", "leave D", "drop behind >C (r1|snapshot.*r1)", "start C", "until ^C r2 .*uninitialized")
	do(t, s, "release behind", "run 30s")
	expectNoWrongRead(t, s, "y")
}

// Every kind of write has followed, and the values take several pages.
func TestRightReplicaThatWasReplacedWhileAwayGoesWithoutATrace(t *testing.T) {
	t.Parallel()
	for _, wait := range []string{"1s", "10m"} {
		t.Run(wait, func(t *testing.T) {
			t.Parallel()
			s := startWithRareChecks(t, 8)
			do(t, s, "crash B kill", "fill f z 25000", "put a 1", "put b 1", "put c 1", "delete c", "run 2s", "crash C kill")
			do(t, s, "start B", "run 15s", "add a 1", "delete b", "put c 2", "delete-span f g", "join", "run 30s", "run "+wait)
			got := do(t, s, "watch pages values_answer", "start C", "until-held pages 2", "run 5s", "kept C", "get a")
			if s.Nodes[2].Replica(1) != nil || got != "C keeps []\na=2\n" {
				t.Errorf("%s%s", got, s.Status())
			}
		})
	}
}

// A and B are independent, so C's word counts for nothing.
func TestWrongReplicaThatWasAwayStopsNoRangeThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string][]string{"replaced": {"join", "run 30s"}, "split": {"split m", "fill b e 10", "run 2s"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startWithRareChecks(t, 8)
			do(t, s, "put y 1", "run 1s", "corrupt C y", "crash C kill")
			do(t, s, meanwhile...)
			if got := do(t, s, "start C", "run 30s", "get y"); got != "y=1\n" {
				t.Errorf("a read gives %s%s", got, s.Status())
			}
		})
	}
}

// C's old replica is in the way of its new one, and no voter gives it any values.
func TestReplicaThatNobodyAnswersKeepsItsKeysUntilOneDoes(t *testing.T) {
	t.Parallel()
	s := startWithRareChecks(t, 8)
	do(t, s, "crash B kill", "fill b e 10", "run 2s", "crash C kill", "start B", "run 5s", "join", "run 30s")
	do(t, s, "drop lost values_answer", "start C", "leave D", "run 2m")
	if stats := s.Nodes[2].Store().Stats(); stats.ReplicasCollected+stats.SnapshotsApplied > 0 {
		t.Errorf("C's keys were never compared, and are gone:\n%s", s.Status())
	}
	do(t, s, "release lost", "until-no ^D r1")
}

// The left half's snapshot reaches C long before any word of the right half does.
func TestWrongLeaderIsFoundOutByAReplicaThatNobodyAnswered(t *testing.T) {
	t.Parallel()
	s := startWithAMissedSplit(t)
	do(t, s, "drop right >C (r2|snapshot.*r2|.*values_answer)", "start C", "run 30s", "release right", "run 30s")
	expectNoWrongRead(t, s, "y")
}

// C follows the log to its own removal, but no digest of its arrives, and nor does its first question.
func TestVoterWhoseDigestWasLostIsHeardOnceItIsRemoved(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "drop digests ^C>A r1 control.*digest_answer", "drop lost values_question", "start B", "run 15s", "join", "leave C", "until-held lost")
	do(t, s, "release lost", "run 30s")
	expectNoWrongRead(t, s, "a")
}

// With B away, the right half can log nothing without C.
func TestLeaderThatCannotLogALateObjectionServesNoMore(t *testing.T) {
	t.Parallel()
	s := startWithAMissedSplit(t)
	if got := do(t, s, "crash B kill", "start C", "run 30s", "get y"); strings.HasPrefix(got, "y=") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
	do(t, s, "start B", "run 30s")
	expectNoWrongRead(t, s, "y")
}

// All of C's replicas ask the one range that has their keys now.
func TestReplicasThatMissedMergesAreAnsweredTogether(t *testing.T) {
	t.Parallel()
	s := startWithRareChecks(t, 8)
	const splits = 40
	for i := range splits {
		do(t, s, fmt.Sprintf("split k%02d", i))
	}
	do(t, s, "run 5s", "transfer a A", "crash B kill", "fill b e 10", "run 2s", "crash C kill", "start B", "run 5s", "join", "run 60s")
	for i := range splits {
		do(t, s, fmt.Sprintf("merge k%02d", i))
	}
	do(t, s, "run 5s", "hold questions values_question", "start C", fmt.Sprint("until-held questions ", splits), "run 5s")
	if do(t, s, "release questions", "drop repeats values_question", "run 5s"); len(s.Nodes[2].Store().Replicas()) > 0 {
		t.Errorf("C is left with replicas:\n%s", s.Status())
	}
}
