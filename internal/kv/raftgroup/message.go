package raftgroup

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/wire"
)

// maxEarly bounds the messages kept while Raft is not running. They spare the
// right half of a split from waiting for its first election to be retried.
const maxEarly = 8

type earlyMessage struct {
	*wire.Message
	from Sender
}

// Sender is the store that a message came from, and its incarnation.
type Sender struct{ Store, Incarnation uint64 }

// Step takes a message from another of the range's replicas.
func (g *Group) Step(from Sender, m *wire.Message) {
	switch {
	case g.run == nil:
		if len(g.early) < maxEarly {
			g.early = append(g.early, earlyMessage{m, from})
		}
	case !g.recognize(from.Store, m.From):
	case m.Kind == wire.Message_RAFT:
		g.stepPeer(from, m)
	case m.Kind == wire.Message_NOTICE:
		g.stepNotice(m)
	case !g.Leads():
		if g.hearCommitted(m); m.From == g.lead && m.Kind == wire.Message_POKE {
			g.forgetLeader() // it no longer thinks that it leads
		}
	case m.Kind == wire.Message_POKE:
		g.heartbeat(m.From)
	case m.Kind == wire.Message_ADVANCE:
		g.owner.AdvanceTo(m.Timestamp)
	}
}

// recognize reports whether to listen to a replica. One that was removed is told
// so; one that is newer than the descriptor is remembered, so it can be answered.
func (g *Group) recognize(store, replica uint64) bool {
	if listed := g.memberStore(replica); listed != 0 {
		return listed == store && replica != g.id
	}
	if replica < g.desc().GetNextReplica() {
		g.tell(store, &wire.Control{News: g.owner.Route()})
		return false
	}
	if g.unlisted == nil {
		g.unlisted = map[uint64]uint64{}
	}
	g.unlisted[replica] = store
	return replica != 0 && replica != g.id
}

// storeOf returns the store of a replica, or 0.
func (g *Group) storeOf(replica uint64) uint64 {
	if store := g.memberStore(replica); store != 0 {
		return store
	}
	return g.unlisted[replica]
}

func (g *Group) stepPeer(from Sender, m *wire.Message) {
	if m.Term == 0 {
		return // Raft would take it for a local message
	}
	newTerm := m.Term > g.meta.Term
	if newTerm {
		g.Advance() // proposes waiting writes, while this replica may still lead
	}
	switch m.RaftType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		g.stepFromLeader(m)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.stepFromFollower(from, m)
	case raftpb.MsgPreVote:
		g.hearCommitted(m)
		g.stepPreVoteRequest(m)
	case raftpb.MsgVote:
		g.hearCommitted(m)
		g.stepVoteRequest(from, m)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		g.hearCommitted(m)
		g.stepVoteResponse(from, m)
	case raftpb.MsgTimeoutNow:
		g.Advance() // takes in the commit index that came before it
		g.timeoutNow = m
		g.takeOver()
	}
	if newTerm {
		g.Advance() // so g.meta.Term and g.Leads are never out of date
	}
}

// outgoing converts a message of Raft's. It returns nil for one not worth sending.
func (g *Group) outgoing(m *raftpb.Message) *wire.Message {
	kind := m.GetType()
	if kind == raftpb.MsgHeartbeatResp && len(m.Context) > 0 || kind == raftpb.MsgApp && !g.worthSending(m) {
		return nil
	}
	out := wire.FromRaft(g.rangeID, m)
	switch kind {
	case raftpb.MsgApp:
		g.annotateAppend(out)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		out.Stuck = g.stuckAt()
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.introduce(out)
		g.tellCommitted(out)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		out.ToIncarnation = g.candidate
		g.tellCommitted(out)
	case raftpb.MsgTimeoutNow:
		g.heartbeat(out.To) // it may not know yet that it was promoted
	}
	return out
}

// introduce lets the receiver create its replica, if it has none yet.
func (g *Group) introduce(m *wire.Message) {
	desc := g.desc()
	if member := desc.Replica(m.To); member != nil {
		m.Introduction = &wire.Introduction{Start: desc.Start, Generation: desc.Generation, Learner: member.Learner}
	}
}

// send sends a message to the replica that it names, if its store is known.
func (g *Group) send(m *wire.Message) {
	if store := g.storeOf(m.To); store != 0 {
		m.Range, m.From = g.rangeID, g.id
		g.host.Send(store, m)
	}
}

// tell sends a control message to a store's replica of the range.
func (g *Group) tell(store uint64, c *wire.Control) { g.host.Send(store, g.env.Control(g.rangeID, c)) }
