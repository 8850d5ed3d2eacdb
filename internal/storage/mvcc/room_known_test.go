//go:build knownbugs

package mvcc

import (
	"context"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The backlog is that of TestBacklogThatIsLargerThanTheRoomIsCompacted, but there is no ballast, as in a store that is a small part of its disk.
func TestBacklogIsCompactedWithoutBallast(t *testing.T) {
	if knownbug.Shows(t, "no-room-to-compact") { // about four times in five
		return
	}
	e, disk := openLeaving(t, 0)
	checkBacklogShrinks(t, e, disk, smallReserve/2)
}

// There is the whole ballast, but nothing else is free, and the backlog needs more.
func TestBacklogThatIsLargerThanTheBallastIsCompacted(t *testing.T) {
	if knownbug.Shows(t, "no-room-to-compact") { // every time
		return
	}
	e, disk := openBallastedFrom(t, 0, 0)
	checkBacklogShrinks(t, e, disk, 0)
}

func checkBacklogShrinks(t *testing.T, e *Engine, disk *meteredDisk, free int64) {
	buildBacklog(t, e)
	disk.leave(free)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // with room for it, it takes a tenth of that
	defer cancel()
	for ; e.Overloaded() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_ = e.Reclaim(ctx)
	}
	equal(t, e.Overloaded(), false)
}
