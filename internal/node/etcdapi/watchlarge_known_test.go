//go:build knownbugs

package etcdapi

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestWatchGetsPastARevisionOfAnySize(t *testing.T) {
	if knownbug.Shows(t, "watch-falsely-compacted") {
		return
	}
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.watches.node.MaxResponse = 8 << 20
		s, names := f.dial(), strings.Split("abcdefghijklmnopqrstuvwxy", "")
		s.create(watchOf("a", "z", 0))
		synctest.Wait()
		f.write(1<<20, names...)
		if resp := s.within(time.Minute); len(resp.GetEvents()) != len(names) {
			t.Errorf("it got %d events, and is compacted at %d", len(resp.GetEvents()), resp.GetCompactRevision())
		}
	})
}
