package membership

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// MarkBystanders says which stores had better not coordinate transactions. It goes by gossip, so it may be out of date.
func (v *View) MarkBystanders(addresses []*seampb.Address) {
	// Where leaders have a zone, a store outside it may still lead a range or two.
	const strays = 8
	var mostZoned uint32
	for _, m := range v.Members {
		if m.Status == placement.Live {
			mostZoned = max(mostZoned, m.Facts.GetUsage().GetZonedLeaders())
		}
	}
	for _, a := range addresses {
		m, _ := v.Member(a.Store)
		usage := m.Facts.GetUsage()
		a.Bystander = usage.GetLeaders() == 0 || strays*usage.GetZonedLeaders() < mostZoned
	}
}
