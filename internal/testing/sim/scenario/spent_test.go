package scenario

import (
	"strings"
	"testing"
)

// Other files fill every disk of 20 GiB while a put is on its way to the followers.
func TestPutInFlightDoesNotStopARangeWhoseDisksAreSpent(t *testing.T) {
	t.Parallel()
	for free, serves := range map[uint64]bool{70 << 20: true, 0: false} {
		s := start(t, Config())
		do(t, s, "put b 1", "transfer a A", "run 2s", "hold late ^A>. r1 MsgApp", "begin w on A put a 1", "run 5ms")
		for _, n := range s.Nodes {
			n.Store().SetFree(free, 20<<30)
			do(t, s, "space "+n.Name+" spent")
		}
		do(t, s, "release late", "run 3s")
		if got := do(t, s, "delete b", "get a"); strings.HasPrefix(got, "a=1\n") != serves {
			t.Errorf("with %d bytes free, a delete and a read give %s%s", free, got, s.Status())
		}
	}
}
