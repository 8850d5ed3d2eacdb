package scenario

import (
	"fmt"
	"testing"
	"time"
)

// The new leader's copy of the settings still counts as fresh, but is older than the one that the last leader went by.
func TestNewLeaderDoesNotUndoASettingThatItHasYetToHear(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Policies = true
	s := start(t, config)
	do(t, s, "run 3s")
	wanted := func() int { return s.Nodes[0].Store().Replicas()[0].Route.Range.Wanted() }
	tries := 0
	for round := 0; tries < 3; round++ {
		if round == 200 {
			t.Fatal("B always heard of the setting before the range had it")
		}
		n := []int{5, 3}[round%2]
		do(t, s, "transfer a A", fmt.Sprintf("run %dms", round*370%1000), fmt.Sprint("replicas ", n))
		for waited := time.Duration(0); wanted() != n; waited += 10 * time.Millisecond {
			if s.RunFor(10 * time.Millisecond); waited > time.Minute {
				t.Fatalf("the range never asked for %d replicas", n)
			}
		}
		if int(s.Nodes[1].Store().Settings().Replicas) == n {
			continue
		}
		tries++
		do(t, s, "transfer a B")
		for range 300 {
			if s.RunFor(10 * time.Millisecond); wanted() != n {
				t.Fatalf("the range went back from %d replicas to %d", n, wanted())
			}
		}
	}
}
