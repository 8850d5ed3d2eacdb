package replica

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A consistency check that finds a difference ends in one of two ways (R22).
//
// If two replicas agree independently, the third is named in the log as outvoted. From
// then on it serves nothing and passes nothing on, whoever leads and whatever restarts, and
// the range neither splits nor merges. It still votes, since its log is not in doubt. It
// is replaced once it has written its data to a file, in case the two were wrong after all.
//
// Otherwise the range is disputed. Any replica may be the only right one, so none sends a
// snapshot or is moved. That lasts until they agree again, or until one of their stores is
// gone or leaving, which is how an operator says whom to doubt.

// Keeper saves the data of an outvoted replica where an operator can find it.
type Keeper func(desc *seampb.Descriptor, replica uint64, data *mvcc.View, at int64) (path string, err error)

// keeping is how far a replica has got with that.
type keeping struct {
	busy, done, complained bool
}

func (r *Replica) outvoted() bool { return r.layout.GetDiverged() == r.id }

func (r *Replica) applyOutvoted(c *wire.Change) {
	if c.Generation != r.desc().Generation || !r.comparable() {
		return
	}
	layout := r.editLayout()
	layout.Diverged, layout.Disputed = c.Diverged, false
	if r.outvoted() {
		r.env.Counters.Diverged.Add(1)
		r.logger().Error("this replica's data is wrong, and will be rebuilt from its peers")
	}
}

func (r *Replica) applyDispute(c *wire.Change) {
	if c.Generation == r.desc().Generation && r.comparable() {
		r.editLayout().Disputed = c.Dispute == wire.Change_OPEN
	}
}

// mayOverwrite reports whether the leader's data may replace a follower's.
func (r *Replica) mayOverwrite(f *follower) bool {
	return !r.outvoted() && !r.layout.Disputed && (f.replica != r.layout.Diverged || r.raft.leader.keptBy == f.replica)
}

// holdsBack reports whether a step must wait, because it could destroy the right copy.
func (r *Replica) holdsBack(step placement.Step) bool {
	if step.Action == placement.Transfer {
		return false
	}
	m := r.desc().Replica(r.layout.Diverged)
	if m == nil || r.raft.leader.keptBy == m.Replica || r.env.Peers.Health(m.Store) == peers.Silent {
		return r.layout.Disputed // a silent store's replica goes only once another has replaced it
	}
	r.tell(m.Store, r.rangeID, &wire.Control{KeepCopy: m.Replica})
	return true
}

// yieldsToOperator ends a dispute once a member's store has been taken away.
func (r *Replica) yieldsToOperator() bool {
	yields := r.layout.Disputed && slices.ContainsFunc(r.desc().Members, func(m *seampb.Member) bool {
		s, _ := r.env.Cluster().Store(m.Store)
		return s.Status == placement.Gone || s.Leaving
	})
	if yields {
		r.proposeChange(&wire.Change{Generation: r.desc().Generation, Dispute: wire.Change_CLOSE})
	}
	return yields
}

// keepCopy answers once the copy is durable. The question is repeated until then.
func (r *Replica) keepCopy(store, replica uint64) {
	k := &r.upkeep.keeping
	switch {
	case replica != r.id, k.busy:
		return
	case k.done, r.state == Uninitialized:
		r.tell(store, r.rangeID, &wire.Control{CopyKept: r.id})
		return
	case r.env.Space() != Ample:
		r.cannotKeep("the disk is nearly full")
		return
	}
	k.busy = true
	r.host.Background(Idle, func() Job {
		data, ok := r.pin()
		if k.busy = ok; !ok {
			return nil
		}
		desc, at := r.desc(), r.data.Closed
		return &keepJob{data, func() {
			path, err := r.env.Keep(desc, r.id, data, at)
			r.host.Post(func() {
				if k.busy, k.done = false, err == nil; !k.done {
					r.cannotKeep(err.Error())
					return
				}
				r.logger().Error("kept a copy of the outvoted replica's data", "kept", path)
				r.keepCopy(store, replica)
			})
		}}
	})
}

func (r *Replica) cannotKeep(why string) {
	if k := &r.upkeep.keeping; !k.complained {
		k.complained = true
		r.logger().Error("this outvoted replica stays as it is until a copy of its data can be kept", "why", why)
	}
}

func (r *Replica) takeKept(replica uint64) {
	r.raft.leader.keptBy = replica
	r.tendIn(0)
}

type keepJob struct {
	*mvcc.View
	keep func()
}

func (j *keepJob) Step() (bool, error) {
	j.keep()
	return true, nil
}
