package scenario

import (
	"fmt"
	"testing"

	"github.com/seamkv/seam/internal/testing/sim"
)

// Each of these tests crashes a store at its first disk operation, then in a new
// cluster at its second, and so on until the change is over (R16, R17, R18). The
// engine's operations count too. Unsynced writes are lost, with the sync counter and without.

func TestCrashAtEveryDiskOperationOfASplit(t *testing.T) {
	crashEverywhere(t, []string{"A", "B"}, `
		transfer a A
		split x
		put h 1
		put r 2`, `
		begin split split m
		begin left put h 10
		begin right put r 20`)
}

func TestCrashAtEveryDiskOperationOfAMerge(t *testing.T) {
	crashEverywhere(t, []string{"A", "B"}, `
		transfer a A
		split m
		put h 1
		put r 2`, `
		begin merge merge m
		begin left put h 10
		begin right put r 20`)
}

func TestCrashAtEveryDiskOperationOfASmallInstall(t *testing.T) {
	crashEverywhere(t, []string{"C"}, missedMerges(4), "release lag")
}

func TestCrashAtEveryDiskOperationOfAnIngestedInstall(t *testing.T) {
	crashEverywhere(t, []string{"C"}, missedMerges(2000), "release lag")
}

// missedMerges leaves C in need of a snapshot that subsumes two replicas, and
// clears keys beyond its own end.
func missedMerges(valueBytes int) string {
	return fmt.Sprintf(`
		transfer a A
		split g
		split m
		put h 1
		put r 2
		put y 3
		settle
		drop lag >C r\d
		merge m
		merge g
		split x
		delete h
		fill a b %d
		run 1s`, valueBytes)
}

func crashEverywhere(t *testing.T, victims []string, before, change string) {
	t.Parallel()
	for _, victim := range victims {
		for _, kind := range []sim.Crash{sim.LoseWrites, sim.PowerLoss} {
			t.Run(fmt.Sprint(victim, " ", kind), func(t *testing.T) {
				t.Parallel()
				n := 0
				for !t.Failed() && crashOnce(t, victim, fmt.Sprint(n, " ", kind), before, change) {
					n++
				}
				if t.Logf("%d crashes", n); n < 10 && !t.Failed() {
					t.Error("too few for the change to have happened")
				}
			})
		}
	}
}

// crashOnce reports whether the crash came before the change was over.
func crashOnce(t *testing.T, victim, when, before, change string) bool {
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := open(config)
	defer finish(t, s)
	do(t, s, before, "run 600ms", "crash-at "+victim+" "+when, change, "run 700ms")
	if do(t, s, "status "+victim+" down") == "" {
		return false
	}
	// What the victim finds on its disk must be its range's committed state, and
	// must be enough when either of the others is lost.
	do(t, s, "cut alone "+victim+" A,B,C", "start "+victim, "run 100ms", "audit "+victim, "compare "+victim)
	for _, other := range s.Nodes {
		if other.Name != victim {
			do(t, s, "rehearse "+other.Name)
		}
	}
	do(t, s, "heal")
	return true
}
