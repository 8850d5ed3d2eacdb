//go:build knownbugs

package mvcc

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestAbandonedEngineKeepsNoMemTables(t *testing.T) {
	if knownbug.Shows(t, "wedged-engine-memory") { // every time
		return
	}
	e := wedged(t)
	e.Abandon()
	if m := e.db.Metrics().MemTable; m.Size > 0 {
		t.Errorf("%d memtables are left, with %d bytes", m.Count, m.Size)
	}
}
