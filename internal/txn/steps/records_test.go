package steps

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestKeyMayLackWhatWasWrittenWhileItsLockWasDropped(t *testing.T) {
	grant := Grant{Modified: 15, Dropped: Periods(nil).With(10, 20).With(30, 40)}
	for at, want := range map[int64]bool{10: false, 11: true, 15: false, 20: true, 25: false, 35: true, 41: false} {
		if got := grant.MayHaveLost(at, new(seampb.RequestMemory)); got != want {
			t.Errorf("a write at %d may be lost: %v", at, got)
		}
	}
}
