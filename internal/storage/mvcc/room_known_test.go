//go:build knownbugs

package mvcc

import (
	"context"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The disk fills while there is no ballast, as in a small store of ef3e152a, or one that has just spent it.
func TestBacklogIsCompactedWithoutBallast(t *testing.T) {
	if knownbug.Shows(t, "no-room-to-compact") { // every time
		return
	}
	e, disk := openLeaving(t, inTables, 0)
	buildBacklog(t, e)
	disk.leave(0)
	e.space.ballast.off.Store(false)
	disk.stuck.Store(false)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // with room for it, it takes a tenth of that
	defer cancel()
	for ; e.Overloaded() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_ = e.Reclaim(ctx)
	}
	equal(t, e.Overloaded(), false)
}
