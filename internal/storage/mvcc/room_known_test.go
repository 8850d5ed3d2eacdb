//go:build knownbugs

package mvcc

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Every small table of level 0 spans all that lies beneath. If they stayed, deletes would be refused for ever.
func TestFullDiskDoesNotStayOverloaded(t *testing.T) {
	if knownbug.Shows(t, "no-room-to-compact") { // in about one run of 150
		return
	}
	e, _ := openLeaving(t, smallKeepFree*3/4)
	for ts := range int64(stallSublevels / 2) {
		putLarge(t, e, 400, 10, 3+ts)
		check(t, flush(e))
	}
	reclaimUntil(t, e, "level 0 to shrink", func() bool { return !e.Overloaded() })
	equal(t, countLarge(t, e), largeKeys)
}

func TestDiskBelowWhatIsKeptFreeGetsItsSpaceBack(t *testing.T) {
	if knownbug.Shows(t, "no-room-to-compact") { // about as seldom
		return
	}
	checkSpaceComesBack(t, smallKeepFree*3/4, 3)
}
