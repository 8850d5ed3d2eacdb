//go:build knownbugs

package store

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Each disk takes back its last writes to the log and to the mark. It is then as if the power had failed before them.
func TestLogThatIsLostWithItsMarkHidesNoLoss(t *testing.T) {
	if knownbug.Shows(t, "tail-lost-with-its-mark") {
		return
	}
	c := newStepped(t)
	before, after := c.cutPowerAfterAWrite()
	for i, disk := range after {
		if graft(t, disk, before[i], "store/log", "store/"+markFile); c.tryToOpen(disk) == nil && fromLastWrite(disk) == nil {
			t.Errorf("store %d has opened without the write", i)
		}
	}
}
