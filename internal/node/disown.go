package node

import (
	"context"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/membership/inquiry"
	"github.com/seamkv/seam/internal/node/repair"
)

// soleVoterWithin is how long a sole voter has to describe its ranges.
const soleVoterWithin = 5 * time.Second

// disown declares each damaged store gone, once its ranges have replaced it, and none is disputed.
func (in *instance) disown() {
	in.n.undeclared.Review(func(old *membership.Record) bool {
		if old.Tenure == nil {
			return in.members().DisownUnused(old.Store, in.sparedBy)
		}
		settled, gone := in.members().Disown(old, in.replacedBy)
		if gone {
			_ = in.n.folder().ReleaseStore(repair.LabelOf(old), in.members().ClusterID()) // if it fails, the folder is left to an operator
		}
		return settled
	})
}

// sparedBy is replacedBy for an unused store. Ranges that wait for it can confirm nothing, so their only voter is asked.
func (in *instance) sparedBy(store uint64) []uint64 {
	if voters := in.n.directory.Lookup(nil).GetRange().Voters(); len(voters) == 1 {
		nodes := in.n.operator(in.n.addr)
		defer nodes.Close()
		ctx, cancel := context.WithTimeout(in.ctx, soleVoterWithin)
		defer cancel()
		voter, _ := in.members().View().Member(voters[0])
		answer, err := nodes.Inspect(ctx, voter.Facts.GetAddr(), new(seampb.InspectRequest))
		if err == nil && answer.Store == voter.Store && inquiry.AwaitsInVain(answer, store) {
			return voters
		}
	}
	return in.replacedBy(store)
}

// replacedBy returns the stores that hold the ranges, if those confirm that they do without a store.
func (in *instance) replacedBy(store uint64) []uint64 {
	named := func(r *seampb.Route) bool { return r.Range.OnStore(store) != nil }
	if slices.ContainsFunc(in.n.directory.Span(keys.Span{}, 0), named) { // the ranges need not be troubled yet
		return nil
	}
	if tiling := in.confirmRanges(); inquiry.MayDisown(store, tiling) == nil {
		return tiling.Stores()
	}
	return nil
}
