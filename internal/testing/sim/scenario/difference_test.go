package scenario

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// startWithAReplacedDifference has A, which is wrong, hear B's objection and commit nothing more. C then leads, and replaces A's entries.
// No digest and no word of the difference gets through. A crashes in between, unless how is empty.
func startWithAReplacedDifference(t *testing.T, how string) *Script {
	s := startBeforeAnObjection(t)
	do(t, s, "drop digests digest_answer", "drop entries ^A>C r1 Msg", "drop questions ^A>C r1 control", "start B", "run 1s")
	do(t, s, "partition apart A B,C", "release rival entries questions")
	if how != "" {
		do(t, s, "crash A "+how, "start A")
	}
	do(t, s, "until ^C r1 .*leader", "put z 1", "release apart", "run 5s")
	return s
}

func expectSilence(t *testing.T, s *Script, node, key string) {
	t.Helper()
	if got := do(t, s, "on "+node+" get "+key+" recent"); !strings.Contains(got, "different data") {
		t.Errorf("on %s, a read of %s gives %s%s", node, key, got, s.Status())
	}
}

// settleDispute is for a range in which B has become a copy of C, so that the two cannot outvote A.
func settleDispute(t *testing.T, s *Script) {
	t.Helper()
	do(t, s, "until ^C r1 .* disputed", "run 5s", "keep a C", "run 1m")
	expectRightEverywhere(t, s)
}

func TestWrongLeaderStaysSilentAfterItsTerm(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"", "kill", "power-loss"} {
		s := startWithAReplacedDifference(t, how)
		expectSilence(t, s, "A", "a")
		do(t, s, "crash A kill", "start A", "run 5s") // its log no longer has the difference
		expectSilence(t, s, "A", "a")
		do(t, s, "release digests")
		settleDispute(t, s)
	}
}

func TestDifferenceFollowsItsKeysThroughASplitAndAMerge(t *testing.T) {
	t.Parallel()
	s := startWithAReplacedDifference(t, "")
	do(t, s, "split a", "run 2s")
	expectSilence(t, s, "A", "a")
	do(t, s, "drop right r2 .*digest_answer", "release digests", "run 30s") // the left half is empty, so its verdict clears it
	do(t, s, "drop digests digest_answer", "merge a", "until-no ^A r2", "run 2s")
	expectSilence(t, s, "A", "a")
	do(t, s, "release digests right")
	settleDispute(t, s)
}

// No digest gets through, so C has only the word of A.
func TestNextLeaderLogsADifferenceThatAFollowerHasKept(t *testing.T) {
	t.Parallel()
	s := startWithAReplacedDifference(t, "")
	do(t, s, "drop sums digest_answer.*index", "release digests", "run 1s")
	expectSilence(t, s, "C", "a")
	do(t, s, "release sums")
	settleDispute(t, s)
}

// B cannot tell which of the two is wrong.
func TestObjectorAnswersNothingEither(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "put a 1", "mark then", "run 1s", "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "drop refusal ^B>A .*snapshot .*differs", "crash C kill", "start B", "until-held refusal", "run 1s")
	for range 2 {
		if got := do(t, s, "on B get a then"); !strings.Contains(got, "different data") {
			t.Errorf("a read gives %s%s", got, s.Status())
		}
		do(t, s, "crash B kill", "start B", "run 2s")
	}
}

// Of five voters, only A and B log the difference, and A never returns.
func TestFollowerStaysSilentThoughTheEntryOfADifferenceIsReplaced(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Nodes, config.Policies, config.Settings.RangeCheckEvery = 5, true, 1000*time.Hour
	s := start(t, config)
	do(t, s, "replicas 5", "run 5s", "settle", "put a 1", "transfer a A", "run 10s", "corrupt B a", "crash B kill", "start B", "run 5s")
	do(t, s, "drop digests digest_answer", "drop entries ^A>[CDE] r1 MsgApp")
	s.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_CHECK, Store: s.Nodes[1].Store().ID()}}, 100*time.Millisecond, nil)
	do(t, s, "run 200ms", "crash A kill", "partition apart B C,D,E", "run 10s", "put z 1", "release apart", "run 5s")
	expectSilence(t, s, "B", "a")
	do(t, s, "release digests", "run 1m")
	if got := do(t, s, "on B get a recent"); got != "a=1\n" {
		t.Errorf("after the verdict, a read gives %s%s", got, s.Status())
	}
}

// The leader is told that it differs from B while it is cut off, and one of the two is wrong. Random faults, splits and merges follow.
// It must never give the wrong value again, and in the end every replica must answer.
func TestKnownDifferenceEndsInAVerdictWhateverHappens(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		rnd, config := rand.New(rand.NewPCG(seed, 0)), Config()
		config.Settings.RangeCheckEvery = 1000 * time.Hour
		s := start(t, config)
		do(t, s, "put m 1", "transfer m A", "run 10s")
		wrong := s.Nodes[seed%2].Name
		do(t, s, "corrupt "+wrong+" m", "crash "+wrong+" kill", "start "+wrong, "run 5s", "transfer m A")
		do(t, s, "partition apart A B,C")
		s.Nodes[0].Ask(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_CHECK, Store: s.Nodes[1].Store().ID()}})
		do(t, s, "run 5s", "drop digests digest_answer", "release apart")
		for step := range 12 {
			if step == 6 {
				do(t, s, "release digests")
			}
			switch node := s.Nodes[rnd.IntN(3)].Name; rnd.IntN(4) {
			case 0:
				do(t, s, "crash "+node+" "+[]string{"kill", "lose-writes", "power-loss"}[rnd.IntN(3)], "start "+node)
			case 1:
				do(t, s, "partition apart "+node+" "+strings.Trim(strings.Replace("A,B,C,", node+",", "", 1), ","), "run 3s", "release apart")
			case 2:
				s.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte("g")}}, time.Second, nil)
			default:
				s.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_MERGE, Boundary: []byte("g")}}, time.Second, nil)
			}
			if got := do(t, s, fmt.Sprintf("run %dms", rnd.IntN(2000)), "on A get m recent"); strings.HasPrefix(got, "m=") && got != "m=1\n" {
				t.Fatalf("seed %d: A gives %s%s", seed, got, s.Status())
			}
		}
		do(t, s, "run 2m")
		for _, n := range s.Nodes {
			if got := do(t, s, "on "+n.Name+" get m recent"); got != "m=1\n" {
				t.Fatalf("seed %d: in the end %s gives %s%s", seed, n.Name, got, s.Status())
			}
		}
	}
}

func TestNextLeaderEndsADisputeOnceTheThirdVoterReturns(t *testing.T) {
	t.Parallel()
	s := startWithAWrongLeader(t, "crash C kill", "run 1s")
	tellOfDifference(t, s)
	do(t, s, "until ^B r1 .* disputed", "crash A kill", "crash B kill", "start A", "start B", "run 2s", "start C", "run 1m")
	expectRightEverywhere(t, s)
}
