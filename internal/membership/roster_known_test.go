//go:build knownbugs

package membership

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// This node has just started. Store 2 died long before, and store 3, of the same zone, dies much later.
func TestDeathsThatAreFarApartSpareNoZone(t *testing.T) {
	if knownbug.Shows(t, "old-death-spares-the-zone") {
		return
	}
	const deadAfter = time.Minute
	r, start := newRoster(place{1, "a"}, deadAfter), time.Now()
	for i, zone := range []string{"near", "far", "far"} {
		record := facts(uint64(1+i), string(rune('a'+i)), 1)
		record.Facts.Zone, record.Facts.Machine = zone, record.Facts.Addr
		r.merge(record)
	}
	r.alive[place{1, "a"}], r.alive[place{3, "c"}] = true, true
	r.view(start)
	expectStatus(t, r.view(start.Add(5*deadAfter)), 2, placement.Dead)
	delete(r.alive, place{3, "c"})
	r.view(start.Add(6 * deadAfter))
	expectStatus(t, r.view(start.Add(8*deadAfter)), 3, placement.Dead)
}
