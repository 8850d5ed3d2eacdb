//go:build knownbugs

package peers

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The third store is down. A client's time runs on, and a request that it dates is refused while the cluster's is far behind that.
func TestTimeRunsOnWhileOneOfTwoRestartsWithAClockThatIsBehind(t *testing.T) {
	if knownbug.Shows(t, "time-lost-in-a-restart") {
		return
	}
	w := newWorld(0, 0, 0)
	w.stores[2].paused = true
	w.run(2 * time.Second)
	committed := w.stores[0].Now()
	w.stores[1].paused = true
	w.run(20 * time.Second)
	w.boot(2, 101, -time.Hour)
	w.stores[1].Committed(committed)
	w.run(5 * time.Second)
	if lost := int64(noon+w.now) - w.stores[0].Now(); lost > jump {
		t.Errorf("the store whose clock is right is %v behind", time.Duration(lost))
	}
}
