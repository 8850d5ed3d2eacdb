package scenario

import (
	"strings"
	"testing"
)

// startBeforeAnObjection has A lead with a wrong value, while B is down and behind the log. C will not stand for election.
func startBeforeAnObjection(t *testing.T) *Script {
	s := startWithAWrongLeader(t, "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "drop rival ^C>. r1 MsgPreVote term", "crash A kill", "start A", "run 5s") // so that A reads from its disk
	return s
}

// startWithAnObjection then has B refuse A's snapshot, while C is down.
func startWithAnObjection(t *testing.T, crash string) *Script {
	s := startBeforeAnObjection(t)
	do(t, s, "crash C "+crash, "start B", "run 5s")
	return s
}

func TestWrongLeaderThatIsElectedAgainDoesNotRefillAnObjector(t *testing.T) {
	t.Parallel()
	for _, crash := range []string{"kill", "power-loss"} { // after the second, the difference cannot commit
		s := startWithAnObjection(t, crash)
		do(t, s, "drop digests digest_answer", "crash A kill", "start C", "run 1s", "start A", "run 1m")
		if got := do(t, s, "stored B a"); got != "B stores a=1\n" {
			t.Errorf("after a %s, %s%s", crash, got, s.Status())
		}
	}
}

func TestWrongLeaderAnswersNothingBetweenAnObjectionAndTheVerdict(t *testing.T) {
	t.Parallel()
	s := startWithAnObjection(t, "kill")
	if got := do(t, s, "start C", "get a"); !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}

// C confirms A's reads, but gets none of its entries.
func TestWrongLeaderAnswersNothingUntilAnObjectionCommits(t *testing.T) {
	t.Parallel()
	s := startBeforeAnObjection(t)
	do(t, s, "drop entries ^A>C r1 Msg", "drop questions ^A>C r1 control", "start B", "run 1s")
	if got := do(t, s, "get a"); got != "a=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}

// A never hears B's refusal, so its log cannot have it. In its next term C is at hand, and A asks for no comparison.
func TestObjectorIsNotRefilledByALeaderThatHasForgottenIt(t *testing.T) {
	t.Parallel()
	s := startBeforeAnObjection(t)
	do(t, s, "drop refusal ^B>A .*snapshot .*differs", "crash C kill", "start B", "until-held refusal", "run 1s")
	do(t, s, "crash A kill", "crash B kill", "release refusal", "drop digests digest_answer")
	do(t, s, "start C", "run 1s", "start A", "run 2s", "start B", "run 1m")
	if got := do(t, s, "stored B a"); got != "B stores a=1\n" {
		t.Errorf("%s%s", got, s.Status())
	}
}

// B's refill has the range checked. C's digest differs from A's, and the verdict waits for B's.
func TestWrongLeaderAnswersNothingOnceTwoDigestsDiffer(t *testing.T) {
	t.Parallel()
	s := startBeforeAnObjection(t)
	do(t, s, "drop late ^B>A .*digest_answer", "watch other ^C>A .*digest_answer", "start B", "until-held other", "run 1s")
	for _, request := range []string{"get a", "get a recent", "add a 1"} {
		if got := do(t, s, "on A "+request); !strings.Contains(got, "different data") {
			t.Errorf("%s gives %s%s", request, got, s.Status())
		}
	}
}
