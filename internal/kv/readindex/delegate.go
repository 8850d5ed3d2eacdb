package readindex

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/replica"
)

// Delegate leaves the confirming of a current read to its caller, if that has asked a
// witness, and reports whether it did. The response then has a claim, which lists the voters
// whose word would make a majority with this replica's own. The counting is thus still
// done here, by the members that the read saw, and the caller only compares.
func (c *Confirmer) Delegate(reading replica.Reading) bool {
	read, members := reading.Call.Request.Read, reading.View.Members
	if !read.Witnessed || read.Shape != seampb.Read_GET {
		return false
	}
	self := quorum.At(members.OnStore(c.env.Store)) // it passed the gate, so its own word counts in full
	if members.Majority(self) {
		return false
	}
	claim := new(struct {
		seampb.Claim
		room [4]uint64
	})
	claim.Range, claim.Term, claim.Witnesses = reading.Replica.RangeID(), reading.View.Term, claim.room[:0]
	for position, m := range members.Members {
		if m.Incarnation != 0 && members.Majority(self|quorum.At(position)) {
			claim.Witnesses = append(claim.Witnesses, m.Replica, m.Incarnation)
		}
	}
	if len(claim.Witnesses) > 0 {
		reading.Response.Claim = &claim.Claim
	}
	return len(claim.Witnesses) > 0
}
