package rangestate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// judged returns the state after some checks. Each has a word for each voter: "-" if that gives
// no digest, and otherwise a letter for its data, followed by the voters that it was copied from.
func judged(checks ...string) State {
	s := State{&wire.RangeState{Range: &seampb.Descriptor{Id: 1, Generation: 1}}}
	for i := range strings.Fields(checks[0]) {
		s.Range.Members = append(s.Range.Members, &seampb.Member{Store: uint64(i + 1), Replica: uint64(i + 1)})
	}
	for _, check := range checks {
		digests := map[uint64]*wire.Digest{}
		for i, word := range strings.Fields(check) {
			digest := &wire.Digest{Sum: uint64(word[0]), Sources: []uint64{uint64(i + 1)}}
			for _, source := range word[1:] {
				digest.Sources = append(digest.Sources, uint64(source-'0'))
			}
			if word != "-" {
				digests[uint64(i+1)] = digest
			}
		}
		s = s.Apply(s.Verdict(digests), Position{})
	}
	return s
}

func outcome(s State) string {
	if s.Disputed {
		return "disputed"
	}
	return fmt.Sprint(s.Diverged)
}

func TestOnlyAnIndependentMajorityOutvotesTheRest(t *testing.T) {
	for checks, want := range map[string]string{
		"A A1 A1":     "[]",
		"A B":         "disputed",
		"A A B":       "[3]",
		"A A1 B":      "disputed",
		"A3 A3 B":     "disputed",
		"A B C":       "disputed",
		"A A B B":     "disputed",
		"A A A A B":   "[5]",
		"A B B A A":   "[2 3]",
		"A B C A A":   "[2 3]",
		"A A B - -":   "disputed",
		"A A A1 A1 B": "disputed",
		"A23 A A A B": "[5]",

		"A B -, - B B":               "[1]",
		"A B -, - B B2":              "disputed",
		"A B -, A A1 A1":             "disputed",
		"A A B - -, A - - A A":       "[3]",
		"A B B - -, A - - A A":       "[2 3]",
		"A B - - -, A - A - -":       "disputed",
		"A B - - -, A - A1 A1 A1":    "disputed",
		"A B -, - - B, A - -, - B B": "[1]",
	} {
		if got := outcome(judged(strings.Split(checks, ",")...)); got != want {
			t.Errorf("%s: got %s, want %s", checks, got, want)
		}
	}
}

func TestKeepingAReplicaRulesOutAllThatMayDifferFromIt(t *testing.T) {
	s := judged("A A1 B C -")
	for replica, want := range map[uint64]string{1: "[3 4 5]", 3: "[1 2 4 5]", 5: "[1 2 3 4]"} {
		if got := outcome(s.Apply(s.Keep(replica), Position{})); got != want {
			t.Errorf("keeping %d: got %s, want %s", replica, got, want)
		}
	}
}

func TestVoterThatIsRuledOutHasBeenHeard(t *testing.T) {
	s := judged("A B -")
	if s.Range.Unheard = 1; s.HasHeard(3, 0) {
		t.Error("it has been heard, though it is no party")
	}
	if s = s.Apply(s.Keep(1), Position{}); !s.HasHeard(3, 0) || s.HasHeard(4, 0) {
		t.Errorf("the voter has been heard: %v; one that was dropped unheard: %v", s.HasHeard(3, 0), s.HasHeard(4, 0))
	}
}
