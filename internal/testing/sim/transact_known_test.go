//go:build knownbugs

package sim

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestRepeatIsAnsweredInTheTimeThatSufficedForItsFirstCall(t *testing.T) {
	if knownbug.Shows(t, "repeat-needs-longer") { // every time
		return
	}
	inOneRange := putBoth("a1")
	inOneRange.Then = inOneRange.Then[:1]
	if n := repeatWithin(t, inOneRange, longestCommit); n > 0 {
		t.Errorf("%d repeats went unanswered", n)
	}
}
