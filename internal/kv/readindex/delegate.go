package readindex

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica"
)

// Delegate leaves the confirming of a current read to its caller, if that has asked enough
// witnesses, and reports whether it did. The response then has a claim, which says
// whose words would make a majority with this replica's own. The counting is thus still
// done here, by the members that the read saw, and the caller only compares.
func (c *Confirmer) Delegate(reading replica.Reading) bool {
	read, members := reading.Call.Request.Read, reading.View.Members
	if !read.Witnessed || read.Shape != seampb.Read_GET {
		return false
	}
	among, needed := members.Seconds(members.OnStore(c.env.Store)) // it passed the gate, so its own word counts in full
	if needed == 0 || uint32(needed-1) > read.MoreWitnesses {
		return false
	}
	claim := reading.Call.Arena.Claim()
	claim.Range, claim.Term = reading.Replica.RangeID(), reading.View.Term
	for position, m := range members.Members {
		if m.Incarnation != 0 && among.Has(position) {
			claim.Witnesses = append(claim.Witnesses, m.Replica, m.Incarnation)
		}
	}
	if len(claim.Witnesses) < 2*needed {
		return false
	}
	claim.More, reading.Response.Claim = uint32(needed-1), claim
	return true
}
