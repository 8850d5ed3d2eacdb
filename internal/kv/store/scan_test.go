package store

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// A scan is a few bytes to ask for, and a megabyte or a core's second to answer.
func TestFloodOfScansIsBounded(t *testing.T) {
	const flood = 2 * maxWaitingScans
	for name, c := range map[string]struct {
		then   func(*stepped)
		served int
	}{
		"served":  {(*stepped).runTasks, minScanSlots + maxWaitingScans},
		"overdue": {func(c *stepped) { c.now += scanTimeout; c.runTasks() }, minScanSlots},
		"closed":  {(*stepped).close, minScanSlots},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newStepped(t)
			s, answered, served := cluster.stores[0], 0, 0
			scan := &seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_SCAN, Timestamp: s.Replicas()[0].Closed}
			for range flood {
				s.Submit([]*seampb.Request{{Read: scan}}, responder(func(r *seampb.Response) {
					if answered++; r.Error == nil {
						served++
					}
				}))
			}
			if len(cluster.tasks) > minScanSlots {
				t.Errorf("%d scans run at once", len(cluster.tasks))
			}
			if c.then(cluster); answered != flood || served != c.served {
				t.Errorf("%d of %d were answered, and %d served; want %d served", answered, flood, served, c.served)
			}
		})
	}
}
