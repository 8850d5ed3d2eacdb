package node

import (
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

const retireEvery = 2 * time.Second

// retire ends this store's removal once the ranges confirm that it holds nothing, so
// that nothing waits for it after it stops, even if no operator was watching.
func (in *instance) retire() {
	leaving := func() bool {
		self, _ := in.members().View().Member(in.id)
		return self.Leaving && self.Status != placement.Gone
	}
	if !leaving() || in.store.Stats().Replicas > 0 {
		return
	}
	ranges := in.n.operator(in.n.addr)
	defer ranges.Close()
	tiling, err := ranges.Confirm(in.ctx, keys.Span{})
	if err != nil || inquiry.MayRetire(in.id, tiling) != nil || !leaving() || in.store.Stats().Replicas > 0 {
		return
	}
	if err := in.members().Mark(in.id, membership.Mark_RETIRED, tiling.Stores()...); err != nil {
		in.n.cfg.Logger.Warn("cannot record the end of this node's removal", "err", err)
		return
	}
	in.n.cfg.Logger.Info("this node has been removed, and can be shut down for good")
}
