//go:build knownbugs

package sim

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestRepeatIsNotAnsweredBeforeItsLostPartIsFound(t *testing.T) {
	if knownbug.Shows(t, "record-before-a-lost-part") {
		return
	}
	c := startStill("a", "m")
	defer c.Close()
	_, archive, _, _ := c.loseALock(t)
	if r := c.NewCoordinator("Y").TransactUnjudged(archive, time.Second, nil).Wait(); r.Error == nil {
		t.Errorf("the span was never deleted, and a repeat got %v", r)
	}
}
