//go:build knownbugs && !race

package scenario

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The put needs over a quarter of what is free.
func TestPutBeyondTheLeewayDoesNotStopARangeWhoseDisksAreSpent(t *testing.T) {
	if knownbug.Shows(t, "full-range-waits-for-writes") {
		return
	}
	s := start(t, Config())
	do(t, s, "put a 1", "put b 1", "transfer a A", "run 2s")
	do(t, s, "hold late ^A>. r1 MsgApp", "begin w on A put c 1", "run 5ms")
	for _, n := range s.Nodes {
		n.Store().SetFree(64, 20<<30)
		do(t, s, "space "+n.Name+" spent")
	}
	do(t, s, "release late", "run 3s")
	if got := do(t, s, "delete b", "get a"); !strings.HasPrefix(got, "a=1\n") {
		t.Errorf("a delete and a read give %s%s", got, s.Status())
	}
}
