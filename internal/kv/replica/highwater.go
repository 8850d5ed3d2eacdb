package replica

import (
	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/wire"
)

// RecallHighWater raises the store's high-water mark above all that the replica has on disk. Call it
// once all the replicas have been loaded, since a merge in the log takes on its right range's time.
func (r *Replica) RecallHighWater() error {
	if !r.gate.State().HasData() {
		return nil
	}
	marks := r.env.Peers
	marks.MayWrite(marks.Closed())
	entries, err := r.raft.Log().Unapplied()
	var decoder wire.WritesDecoder
	for _, e := range entries {
		if r.machine.State.Legacy != nil {
			latest := legacy.Reach(max(marks.Closed(), r.machine.Data.Closed), e.Writes)
			marks.MayClose(latest)
			marks.MayWrite(latest)
		}
		if writes, malformed := decoder.Decode(e.Writes); malformed == nil { // or the replica will halt there
			r.requests.RaiseHighWater(writes)
		}
	}
	return err
}
