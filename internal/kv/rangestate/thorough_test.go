package rangestate

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A damaged store waits for that, and the restore may wait for the store.
func TestRangeThatIsClosedForARestoreShowsThatItCanBeRead(t *testing.T) {
	for phase, name := range seampb.Restoration_Phase_name {
		s := State{&wire.RangeState{Restoration: &seampb.Restoration{Phase: seampb.Restoration_Phase(phase)}}}
		read := &seampb.Read{Shape: seampb.Read_DIGEST, Thorough: true}
		if why := s.WhyClosed(&seampb.Request{Read: read, Admin: true}); why != "" {
			t.Errorf("%s: %s", name, why)
		}
		if s.Restoring() && s.WhyClosed(&seampb.Request{Read: read}) == "" {
			t.Errorf("%s: a client is answered", name)
		}
	}
}
