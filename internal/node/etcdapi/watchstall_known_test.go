//go:build knownbugs

package etcdapi

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The node reaches most others, but not the watched range.
func TestWatchOfARangeOnTheSmallSideLeavesTheLargerSide(t *testing.T) {
	if knownbug.Shows(t, "watch-waits-on-the-larger-side") {
		return
	}
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.dial().create(watchOf("z", "", 0))
		f.stuck.Store("z")
		f.lost.Store("z")
		if time.Sleep(time.Minute); f.watches.Count() != 0 {
			t.Error("the watch still waits at this node after a minute")
		}
	})
}
