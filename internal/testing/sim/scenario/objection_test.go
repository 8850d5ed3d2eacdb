package scenario

import (
	"strings"
	"testing"
)

// startWithAnObjection has B refuse the snapshot of A, which is wrong, while C is down. C will not stand for election.
func startWithAnObjection(t *testing.T, crash string) *Script {
	s := startWithAWrongLeader(t, "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "drop rival ^C>. r1 MsgPreVote term", "crash A kill", "start A", "run 5s") // so that A reads from its disk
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
