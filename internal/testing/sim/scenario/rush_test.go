package scenario

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/sim"
)

// crowded has stores that pace their idle ranges over 100 s. A leads the ranges of a, h and p.
func crowded(t *testing.T) *Script {
	t.Parallel()
	config := Config()
	config.FeignedReplicas, config.ReconcileShare = 1_010_000, time.Minute
	s := start(t, config)
	do(t, s, "split g", "split m", "settle", "transfer a A", "transfer h A", "transfer p A", "put a 1", "put h 1", "put p 1", "run 3s")
	return s
}

// ledBy counts the ranges that a node leads.
func ledBy(nodes ...*sim.Node) (ranges int) {
	for _, n := range nodes {
		ranges += n.Store().Stats().Leaders
	}
	return ranges
}

func TestIdleRangesFailOverInTurnUnlessTheyAreWanted(t *testing.T) {
	s := crowded(t)
	do(t, s, "crash A kill", "run 1500ms")
	if led := ledBy(s.Nodes[1:]...); led == 3 {
		t.Fatal("no range has waited for its turn")
	}
	// Neither is sent back to the dead leader at once.
	do(t, s, "begin W on B put a 2", "begin X on C get h", "run 2ms", "pending W", "pending X", "run 498ms", "answered W", "answered X")
	if led := ledBy(s.Nodes[1:]...); led < 2 {
		t.Fatalf("two ranges were wanted, and %d have leaders", led)
	}
	if do(t, s, "run 101s"); ledBy(s.Nodes[1:]...) != 3 {
		t.Fatal("a range that nobody wants has never had its turn")
	}
}

func TestRangeThatIsWantedNoticesThatItsLeaderHasRestarted(t *testing.T) {
	s := crowded(t)
	do(t, s, "crash A kill", "start A", "run 500ms", "begin W put a 2", "begin X get h", "run 800ms", "answered W", "answered X")
}

func TestRangeThatIsWantedIsElectedFirstAfterAPowerCut(t *testing.T) {
	s := crowded(t)
	do(t, s, "crash A power-loss", "crash B power-loss", "crash C power-loss", "start A", "start B", "start C", "run 1s")
	do(t, s, "begin W put a 2", "run 2s", "answered W")
}
