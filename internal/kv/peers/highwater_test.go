package peers

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestMarkCoversWritesThatSkipAProvisionalTimestamp(t *testing.T) {
	const writes = 2
	provisional := seampb.ProvisionalFrom(1)
	for closed := provisional - 5; closed < provisional+5; closed++ {
		var table Table
		table.MayClose(closed)
		table.MayWrite(writes)
		last := closed
		for range writes {
			last = seampb.CommitFrom(last + 1)
		}
		if mark := table.HighWater(); mark < last {
			t.Errorf("the mark is %d, and a write commits at %d", mark, last)
		}
	}
}
