package membership

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
)

func TestBystandersLeadNothingOrLieOutsideTheLeadersZone(t *testing.T) {
	type store struct {
		leaders, zoned uint32
		bystander      bool
	}
	for name, stores := range map[string][]store{
		"no zones":      {{0, 0, true}, {1, 0, false}, {90, 0, false}},
		"a zone":        {{1, 0, true}, {2, 1, true}, {13, 13, false}, {12, 12, false}},
		"several zones": {{5, 5, false}, {20, 20, false}},
	} {
		var v View
		var addresses []*seampb.Address
		for i, s := range stores {
			m := Member{Status: placement.Live, Store: uint64(i + 1), Facts: &Facts{Usage: &Usage{Leaders: s.leaders, ZonedLeaders: s.zoned}}}
			v.Members, addresses = append(v.Members, m), append(addresses, m.Address())
		}
		v.MarkBystanders(addresses)
		for i, s := range stores {
			if addresses[i].Bystander != s.bystander {
				t.Errorf("%s: %+v is marked %t", name, s, !s.bystander)
			}
		}
	}
}
