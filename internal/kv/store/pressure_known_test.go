//go:build knownbugs

package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The store is at its peak, and its one slot for sweeps has a long queue, for which the job stands.
func TestOverdueGarbageIsCollectedUnderPressure(t *testing.T) {
	if knownbug.Shows(t, "history-outgrows-the-sweeps") {
		return
	}
	const keep = time.Second
	for _, busy := range []bool{false, true} {
		c := newStepped(t, func(s *settings.Settings) { s.HistoryKeep = keep })
		s := c.stores[0]
		if busy {
			s.workers[0].Background(storeenv.Idle, func() storeenv.Job { return &slowJob{c: c} })
		}
		for i := range 10 {
			write := put("k", fmt.Sprint(i))
			write.Write.Mutation.Value = []byte(strings.Repeat("v", 10_000))
			c.served(write)
		}
		garbage := func() int64 { r := c.info(s, 1); return r.StoredBytes - r.LiveBytes }
		made := garbage()
		collected := func() bool { s.control.pressure.note(time.Hour); return garbage() < made/2 }
		if !c.runUntil(30*keep, collected) {
			t.Errorf("with a queue (%t), %d of %d bytes are left after thirty times history.keep", busy, garbage(), made)
		}
	}
}
