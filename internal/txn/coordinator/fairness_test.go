package coordinator

import (
	"testing"
	"time"
)

// If it kept a fee account, a pause of any range's leader would stop every payment.
func TestWaiterForAStalledRangeKeepsOnlyWhatIsSlowToGet(t *testing.T) {
	for waited, keepsFee := range map[time.Duration]bool{leastPatience / 2: true, 2 * leastPatience: false} {
		s := &session{Coordinator: &Coordinator{now: time.Hour}, passes: 7}
		fee, far, lacked := new(slot), &slot{cameSlowly: true}, &slot{flight: &flight{sent: s.now - waited}}
		waiter := new(Transaction)
		waiter.uses, waiter.passes = []use{{slot: fee}, {slot: far}, {slot: lacked}}, mostVitalPasses
		if (referee{s}).passOver(waiter, true); fee.keptIn == s.passes != keepsFee || far.keptIn != s.passes {
			t.Errorf("after %v it has kept the fee in pass %d, and the slow key in pass %d", waited, fee.keptIn, far.keptIn)
		}
	}
}
