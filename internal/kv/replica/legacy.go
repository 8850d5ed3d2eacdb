package replica

import (
	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// convert does what a change asks, if anything. The batch must have no writes of this replica's.
func (r *Replica) convert(b *mvcc.Batch, c *wire.Convert) error {
	if c == nil || r.rangeState.Legacy == nil || r.rangeState.Frozen != nil {
		return nil
	}
	view, err := r.env.Engine.Pin(r.span, r.data.Tombstones)
	if err != nil {
		return err
	}
	defer view.Close()
	return r.takeLegacy(legacy.Convert(b, b.Commit, view, &r.data, r.rangeState, c))
}

func (r *Replica) takeLegacy(next rangestate.State, err error) error {
	if r.data.Holds.Arrived(r.host.Now()); next != r.rangeState {
		r.setRangeState(next)
	}
	return err
}
