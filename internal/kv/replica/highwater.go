package replica

import (
	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/wire"
)

// raiseHighWater keeps the store's high-water mark above the writes of an entry that has yet to be applied.
// It must be given a range's entries in order, and each before any other store has it.
func (r *Replica) raiseHighWater(entry *wire.Writes) {
	latest := max(r.machine.Data.Closed, entry.Proposed)
	for _, w := range entry.Writes {
		if w.Txn == nil {
			latest = max(latest, w.Born)
		}
		latest = max(latest, w.Txn.LatestNamed())
	}
	if r.env.Peers.MayClose(latest); len(entry.Writes) > 0 {
		r.env.Peers.MayWrite(len(entry.Writes))
	}
}

// RecallHighWater raises the store's high-water mark above all that the replica has on disk. Call it
// once all the replicas have been loaded, since a merge in the log takes on its right range's time.
func (r *Replica) RecallHighWater() error {
	if !r.gate.State().HasData() {
		return nil
	}
	r.env.Peers.MayWrite(0)
	entries, err := r.raft.Unapplied()
	var decoder wire.WritesDecoder
	for _, e := range entries {
		if r.machine.State.Legacy != nil {
			latest, writes := legacy.Reach(e.Writes)
			r.env.Peers.MayClose(max(r.machine.Data.Closed, latest))
			r.env.Peers.MayWrite(writes)
		}
		if writes, malformed := decoder.Decode(e.Writes); malformed == nil { // or the replica will halt there
			r.raiseHighWater(writes)
		}
	}
	return err
}
