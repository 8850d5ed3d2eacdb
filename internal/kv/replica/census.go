package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// counted is a replica's part of what its store counts of all its ranges' voters.
type counted struct {
	// These are set while it counts in Env's of the same names.
	outrun, alone, unrecorded, restoring, halted bool
	// fellows is its part of Env.fellows, or nil.
	fellows *quorum.Config
}

func (c *counted) update(env *Env, v *lifecycle.View) {
	c.countOutrun(env, v)
	c.countFellows(env, v)
	c.countAlone(env, v)
	recount(&env.unrecorded, &c.unrecorded, v.Unrecorded && v.State != lifecycle.Cleared) // until then a restart would bring it back
	recount(&env.restoring, &c.restoring, v.State < lifecycle.Destroyed && v.RangeState.Restoring())
	recount(&env.halted, &c.halted, v.State < lifecycle.Destroyed && v.Halted != "")
}

// Unrecorded counts the voters that have yet to apply the record of the store's incarnation (R19).
func (e *Env) Unrecorded() int { return int(e.unrecorded.Load()) }

// Halted counts the replicas that have met an entry which they cannot apply.
func (e *Env) Halted() int { return int(e.halted.Load()) }

// Restoring counts the replicas that refuse applications, because of a restore.
func (e *Env) Restoring() int { return int(e.restoring.Load()) }

// countOutrun follows the directory's learning of a view. A range gets new voters by two changes, which a majority of
// the old ones must log, but need not apply (R20). So a replica that has fewer to apply knows who can commit a write.
func (c *counted) countOutrun(env *Env, v *lifecycle.View) {
	recount(&env.outrun, &c.outrun, v.State < lifecycle.Destroyed && v.LoggedMemberChanges > 1)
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

func (c *counted) countFellows(env *Env, v *lifecycle.View) {
	members := v.Members
	if v.State >= lifecycle.Destroyed {
		members = nil
	}
	if members == c.fellows {
		return
	}
	f := &env.fellows
	f.mu.Lock()
	defer f.mu.Unlock()
	f.count(members, env.Store, +1)
	f.count(c.fellows, env.Store, -1)
	c.fellows = members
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

// WatchFellows keeps the heartbeats going with the voters of the store's ranges, however quiet those are.
func (e *Env) WatchFellows() {
	e.fellows.mu.Lock()
	defer e.fellows.mu.Unlock()
	for f := range e.fellows.replicas {
		e.Peers.Health(f.store)
	}
}

// countAlone counts the replica from the joint configuration on, so before it can commit anything by itself.
func (c *counted) countAlone(env *Env, v *lifecycle.View) {
	alone := v.State < lifecycle.Destroyed && v.RangeState.Initialized() &&
		!slices.ContainsFunc(v.RangeState.Range.Members, func(m *seampb.Member) bool { return m.VotesAfter() && m.Store != env.Store })
	recount(&env.alone, &c.alone, alone)
}

// VotesAlone reports whether some range has no other voter to tell this store what its log has lost (R21).
func (e *Env) VotesAlone() bool { return e.alone.Load() > 0 }

// recount keeps a replica in a store's count while something holds of it.
func recount(count *atomic.Int64, counted *bool, holds bool) {
	switch {
	case holds && !*counted:
		count.Add(1)
	case !holds && *counted:
		count.Add(-1)
	}
	*counted = holds
}
