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
	if knownbug.Shows(t, "no-room-to-compact") { // every time
		return
	}
	e, disk := openLeaving(t, 0)
	buildBacklog(t, e)
	disk.leave(smallReserve / 2)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // with room for it, it takes a tenth of that
	defer cancel()
	for ; e.Overloaded() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_ = e.Reclaim(ctx)
	}
	equal(t, e.Overloaded(), false)
}
