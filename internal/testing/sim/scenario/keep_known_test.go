//go:build knownbugs

package scenario

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// B is right, but is away when the operator chooses A, and until it has been replaced.
func TestVoterThatWasRuledOutAndReplacedWhileAwayKeepsACopy(t *testing.T) {
	if knownbug.Shows(t, "ruled-out-while-away") { // every time
		return
	}
	s := startWithATie(t, "A")
	do(t, s, "crash B kill", "release b", "run 15s", "keep a A", "run 20s", "join", "run 10m", "start B", "run 1m")
	if len(s.Nodes[1].Kept()) == 0 {
		t.Errorf("B was never compared, and has kept no copy:\n%s", s.Status())
	}
}
