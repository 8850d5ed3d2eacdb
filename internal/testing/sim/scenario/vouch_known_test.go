//go:build knownbugs

package scenario

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// C hears nothing of the right half until it has made way for the left half's snapshot. Only its remnant then has the right value.
func TestWrongLeaderIsFoundOutByAReplicaThatNobodyAnswered(t *testing.T) {
	if knownbug.Shows(t, "copied-before-a-check") { // every time
		return
	}
	s := startWithAMissedSplit(t)
	do(t, s, "drop right >C (r2|snapshot.*r2|.*values_answer)", "start C", "run 30s", "release right", "run 30s")
	expectNoWrongRead(t, s, "y")
}
