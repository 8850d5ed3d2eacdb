package store

import (
	"testing"

	"github.com/seamkv/seam/internal/kv/wire"
)

type peakOnly struct {
	SyncCounter
	peak uint64
}

func (c *peakOnly) Peak() uint64        { return c.peak }
func (c *peakOnly) SetPeak(peak uint64) { c.peak = peak }

// The newest disk has 100 syncs of incarnation 1. A copy with 90 runs as incarnation 2, restarts, and gets to 120.
func TestCopysSyncsCountOnceItHoldsItsRecord(t *testing.T) {
	for _, c := range []struct {
		recorded bool
		held     uint64
		old      bool
	}{{false, 100, false}, {false, 99, true}, {true, 100, true}} {
		counter, original := &peakOnly{}, &wire.Identity{Incarnation: 1}
		if !(&opening{Store: &Store{syncCounter: counter}}).judgeDisk(original, 90, 1, 100, false) {
			t.Fatal("the copy passes for current")
		}
		restarted := &Store{syncCounter: counter}
		if (&opening{Store: restarted}).judgeDisk(&wire.Identity{Incarnation: 2}, 110, 2, 110, true); c.recorded {
			restarted.env.OnRecord()
		}
		if old := (&opening{Store: &Store{syncCounter: counter}}).judgeDisk(original, c.held, 2, 120, false); old != c.old {
			t.Errorf("%+v: the next disk is judged old: %v", c, old)
		}
	}
}
