package replica

import (
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// raiseHighWater keeps the store's high-water mark above the writes of an entry that has yet to be applied.
// It must be given a range's entries in order, and each before any other store has it.
func (r *Replica) raiseHighWater(entry *wire.Writes) {
	latest := max(r.data.Closed, entry.Proposed)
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
	if !r.state.HasData() {
		return nil
	}
	r.env.Peers.MayWrite(0)
	entries, err := r.raft.Unapplied()
	var decoder wire.WritesDecoder
	for _, e := range entries {
		if r.rangeState.Legacy != nil {
			latest, writes := legacy.Reach(e.Writes)
			r.env.Peers.MayClose(max(r.data.Closed, latest))
			r.env.Peers.MayWrite(writes)
		}
		if writes, malformed := decoder.Decode(e.Writes); malformed == nil { // or the replica will halt there
			r.raiseHighWater(writes)
		}
	}
	return err
}

// countOutrun follows the directory's learning of a view. A range gets new voters by two changes, which a majority of
// the old ones must log, but need not apply (R20). So a replica that has fewer to apply knows who can commit a write.
func (r *Replica) countOutrun(v *View) {
	recount(&r.env.outrun, &r.outrun, v.State < Destroyed && v.LoggedMemberChanges > 1)
}

// KnowsVoters reports whether no range has moved on without the directory by what its replica here has logged.
func (e *Env) KnowsVoters() bool { return e.outrun.Load() == 0 }

// A process whose copy has taken its place may not know it, and still vouch for its mark. Before the copy could
// help to commit a write, the range's other voters had logged its incarnation (R19). So they can tell.
type fellows struct {
	mu       sync.Mutex
	replicas map[fellow]int
}

type fellow struct{ store, incarnation uint64 }

func (r *Replica) countFellows(v *View) {
	members := v.Members
	if v.State >= Destroyed {
		members = nil
	}
	if members == r.fellows {
		return
	}
	f := &r.env.fellows
	f.mu.Lock()
	defer f.mu.Unlock()
	f.count(members, r.env.Store, +1)
	f.count(r.fellows, r.env.Store, -1)
	r.fellows = members
}

func (f *fellows) count(members *quorum.Config, self uint64, delta int) {
	if members == nil {
		return
	} else if f.replicas == nil {
		f.replicas = map[fellow]int{}
	}
	for position, m := range members.Members {
		if key := (fellow{m.Store, m.Incarnation}); m.Store != self && members.Voters().Has(position) {
			if f.replicas[key] += delta; f.replicas[key] == 0 {
				delete(f.replicas, key)
			}
		}
	}
}

// Fellows is for [seampb.HighWater.Fellows]. They are in no order.
func (e *Env) Fellows() (list []*seampb.Process) {
	e.fellows.mu.Lock()
	defer e.fellows.mu.Unlock()
	for f := range e.fellows.replicas {
		list = append(list, &seampb.Process{Store: f.store, Incarnation: f.incarnation})
	}
	return list
}
