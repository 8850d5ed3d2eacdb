//go:build knownbugs

package mvcc

import (
	"context"
	"testing"
	"time"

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

// Every table of a backlog spans the same keys, so however they are cut, none is freed until all have been rewritten.
func TestBacklogThatIsLargerThanTheRoomIsCompacted(t *testing.T) {
	if knownbug.Shows(t, "no-room-to-compact") { // every time
		return
	}
	e, disk := openLeaving(t, 0)
	for ts := range int64(stallSublevels / 2) {
		putLarge(t, e, 160, largeValue, 3+ts)
		check(t, flush(e))
	}
	disk.leave(smallReserve / 2)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // with room for it, it takes a tenth of that
	defer cancel()
	for ; e.Overloaded() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_ = e.Reclaim(ctx)
	}
	equal(t, e.Overloaded(), false)
}
