//go:build knownbugs

package scenario

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// No node is ever down, so A could have been compared with a right replica before either of them went.
func TestWrongLeaderIsFoundOutThoughItsFollowersMove(t *testing.T) {
	if knownbug.Shows(t, "copied-before-a-check") { // every time
		return
	}
	s := start(t, Config())
	do(t, s, "put a 1", "transfer a A", "run 10s", "corrupt A a", "join", "join", "leave B", "leave C", "run 1m")
	if got := do(t, s, "on D get a recent"); got != "a=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}
