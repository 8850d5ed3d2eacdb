package replica

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// proposalTimeout is when a write still not applied is reported as unknown.
	proposalTimeout = 5 * time.Second
	// entryBytes is the size at which an entry takes no more writes.
	entryBytes = 256 << 10
)

// proposal is an entry of writes that this replica put in the log as leader.
type proposal struct {
	position
	at     time.Duration
	writes *wire.Writes
	calls  []Call
}

func (r *Replica) handleWrite(c Call) {
	w := c.Request.Write
	kind := w.Mutation.Kind
	switch {
	case len(r.writes) >= maxWaiting, r.env.Engine.Overloaded():
		r.refuse(c, seampb.Error_OVERLOADED, "too many writes")
	case kind == seampb.Mutation_DELETE_SPAN && tooManyTombstones(r.data.Tombstones, r.env.Settings.NodeMemory):
		r.refuse(c, seampb.Error_OVERLOADED, "too many span deletes await collection")
	case (r.env.Space() != Ample || r.raft.leader.full) && addsData(w):
		r.refuse(c, seampb.Error_OVERLOADED, "the disk is full")
	case r.raft.leader.handingOver != 0:
		r.park(c, "leadership is being handed over")
	default:
		r.writes = append(r.writes, c)
		r.host.Schedule(r)
	}
}

// proposeWaitingWrites puts the round's writes in as few entries as will hold them.
func (r *Replica) proposeWaitingWrites() {
	calls, now := r.writes, r.env.Peers.Now()
	r.writes = nil
	calls = slices.DeleteFunc(calls, func(c Call) bool {
		early := c.Request.Write.Born > max(now+peers.Margin, r.data.Closed)
		if early {
			r.refuse(c, seampb.Error_BAD_BIRTH, "the write was born ahead of the clock")
		}
		return early
	})
	defer func() { r.giveUp(calls) }() // none, but for a LogFailure
	for len(calls) > 0 {
		writes := &wire.Writes{Proposed: now, Writes: make([]*seampb.Write, 0, len(calls))}
		named := false
		for size := 0; size < entryBytes && len(writes.Writes) < len(calls); {
			w := calls[len(writes.Writes)].Request.Write
			writes.Writes = append(writes.Writes, w)
			size += w.SizeVT()
			named = named || len(w.RequestId) > 0
		}
		if named {
			writes.Latest, writes.NamesFull = r.env.Peers.Latest(), r.data.NamedBytes >= r.requestLimit()
		}
		batch := calls[:len(writes.Writes)]
		index, ok := r.proposeWrites(writes)
		calls = calls[len(batch):]
		if !ok {
			for _, c := range batch {
				r.refuse(c, seampb.Error_OVERLOADED, "the log cannot take the write now")
			}
			continue
		}
		r.proposed = append(r.proposed, proposal{position{index, r.meta.Term}, r.host.Now(), writes, batch})
		r.wakeIn(proposalTimeout)
	}
}

func (r *Replica) proposeWrites(writes *wire.Writes) (index uint64, ok bool) {
	index, ok = r.propose(encodeEntry(writesTag, writes))
	if ok {
		l := r.raft.leader
		l.newestProposed, l.newestIndex = writes.Proposed, index
	}
	return index, ok
}

func (r *Replica) propose(data []byte) (index uint64, ok bool) {
	if !r.leads() || r.raft.node.Propose(data) != nil {
		return 0, false
	}
	return r.noteProposed(), true
}

func (r *Replica) noteProposed() uint64 {
	r.host.Schedule(r)
	r.watchFollowers()
	r.raft.leader.lastIndex++
	return r.raft.leader.lastIndex
}

// takeProposal returns the local proposal that became the entry, if there is
// one. A proposal that another entry displaced can never apply, and is tried again.
func (r *Replica) takeProposal(at position) (found proposal) {
	for len(r.proposed) > 0 {
		p := r.proposed[0]
		if p.index > at.index && p.term >= at.term {
			break
		}
		r.proposed[0] = proposal{}
		r.proposed = r.proposed[1:]
		if p.position == at {
			return p
		}
		r.outcome.retries = append(r.outcome.retries, p.calls...)
	}
	return found
}

// giveUp answers writes whose fate this replica will not learn (R3).
func (r *Replica) giveUp(calls []Call) {
	for _, c := range calls {
		r.refuse(c, seampb.Error_UNKNOWN_OUTCOME, "the write is in the log, but not known to be committed")
	}
}
