//go:build knownbugs

package mvcc

import (
	"context"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// There is no ballast, as in a store that is a small part of its disk, and less is free than the logs must be left.
func TestBacklogIsCompactedWithoutBallast(t *testing.T) {
	if knownbug.Shows(t, "no-room-to-compact") { // every time
		return
	}
	e, disk := openLeaving(t, 0)
	buildBacklog(t, e)
	checkBacklogShrinks(t, e, disk)
}

// The disk has too little room for the ballast to grow. A backlog takes most of that, and other files the rest.
func TestBacklogThatIsLargerThanTheBallastIsCompacted(t *testing.T) {
	if knownbug.Shows(t, "no-room-to-compact") { // about one time in four
		return
	}
	e, disk := openBallastedFrom(t, ballastMadeAbove*smallKeepFree, 0)
	disk.stuck.Store(true)
	for ts := int64(3); disk.size.Load()-disk.used() > smallReserve/2; ts++ {
		putLarge(t, e, 170, largeValue, ts)
		check(t, flush(e))
	}
	checkBacklogShrinks(t, e, disk)
}

func checkBacklogShrinks(t *testing.T, e *Engine, disk *meteredDisk) {
	disk.leave(0)
	disk.stuck.Store(false)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // with room for it, it takes a tenth of that
	defer cancel()
	for ; e.Overloaded() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_ = e.Reclaim(ctx)
	}
	equal(t, e.Overloaded(), false)
}
