package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// maxEarly bounds the messages kept while Raft is not running. They spare the
// right half of a split from waiting for its first election to be retried.
const maxEarly = 8

type earlyMessage struct {
	*wire.Message
	from Sender
}

// Step takes a message from a store. Call it on the worker.
func (r *Replica) Step(from Sender, m *wire.Message) {
	switch {
	case r.state >= Destroyed:
	case m.Kind == wire.Message_CONTROL:
		r.control(m.Control)
	case r.raft == nil:
		if len(r.early) < maxEarly {
			r.early = append(r.early, earlyMessage{m, from})
		}
	case !r.recognize(from.Store, m.From):
	case m.Kind == wire.Message_RAFT:
		r.stepPeer(from, m)
	case m.Kind == wire.Message_NOTICE:
		r.stepNotice(m)
	case !r.leads():
		if r.hearCommitted(m); m.From == r.raft.lead && m.Kind == wire.Message_POKE {
			r.forgetLeader() // it no longer thinks that it leads
		}
	case m.Kind == wire.Message_POKE:
		r.heartbeat(m.From)
	case m.Kind == wire.Message_ADVANCE:
		r.advanceTo(m.Timestamp)
	}
}

// recognize reports whether to listen to a replica. One that was removed is told
// so; one that is newer than the descriptor is remembered, so it can be answered.
func (r *Replica) recognize(store, replica uint64) bool {
	if listed := r.memberStore(replica); listed != 0 {
		return listed == store && replica != r.id
	}
	if replica < r.desc().GetNextReplica() {
		r.tell(store, r.rangeID, &wire.Control{News: r.View().Route()})
		return false
	}
	if r.raft.strangers == nil {
		r.raft.strangers = map[uint64]uint64{}
	}
	r.raft.strangers[replica] = store
	return replica != 0 && replica != r.id
}

// storeOf returns the store of a replica, or 0.
func (r *Replica) storeOf(replica uint64) uint64 {
	if store := r.memberStore(replica); store != 0 {
		return store
	}
	return r.raft.strangers[replica]
}

func (r *Replica) stepPeer(from Sender, m *wire.Message) {
	if m.Term == 0 {
		return // Raft would take it for a local message
	}
	newTerm := m.Term > r.meta.Term
	if newTerm {
		r.Advance() // proposes waiting writes, while this replica may still lead
	}
	switch m.RaftType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		r.stepFromLeader(m)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		r.stepFromFollower(from, m)
	case raftpb.MsgPreVote:
		r.hearCommitted(m)
		r.stepPreVoteRequest(m)
	case raftpb.MsgVote:
		r.hearCommitted(m)
		r.stepVoteRequest(from, m)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		r.hearCommitted(m)
		r.stepVoteResponse(from, m)
	case raftpb.MsgTimeoutNow:
		r.Advance() // takes in the commit index that came before it
		r.raft.summons = m
		r.takeOver()
	}
	if newTerm {
		r.Advance() // so r.meta.Term and r.leads are never out of date
	}
}

func (r *Replica) stepVoteResponse(from Sender, m *wire.Message) {
	switch kind := m.RaftType(); {
	case m.Reject:
		r.stepWire(m)
	case kind == raftpb.MsgPreVoteResp || m.ToIncarnation == r.env.Incarnation:
		r.takeGrant(kind, m.Term, quorum.Word{Replica: m.From, Incarnation: from.Incarnation})
	}
}

func (r *Replica) stepFromLeader(m *wire.Message) {
	if m.Term < r.meta.Term {
		r.stepWire(m) // the answer deposes the sender
		return
	}
	if r.shuns(r.storeOf(m.From)) || r.swamped(m) || !r.makeRoom(m) {
		return
	}
	if m.RaftType() == raftpb.MsgHeartbeat && m.ToIncarnation != r.env.Incarnation {
		m.Commit = 0 // it speaks of a log that this disk may not have
	}
	if m.RaftType() == raftpb.MsgHeartbeat && m.Commit > r.log.LastIndex() {
		r.host.Fail(fmt.Errorf("%w: range %d has lost log entries that it acknowledged", ErrCorrupt, r.rangeID))
		return
	}
	if m.RaftType() == raftpb.MsgApp && m.Commit > m.Index+caughtUpWithin {
		r.noteLag()
	}
	stuck := r.admit(m)
	r.stepWire(m)
	g := r.raft
	if m.Term > r.meta.Term || g.lead != m.From {
		r.Advance()
	}
	if stuck != nil {
		g.stuck = stuck
	}
	g.heardAt, g.probedAt = r.host.Now(), 0
	if m.Kept > g.kept {
		g.kept = m.Kept
		r.truncateLog()
	}
}

// noteLag is for a sign that the replica is far behind, which is news only of a voter.
func (r *Replica) noteLag() {
	if m := r.desc().Replica(r.id); m != nil && !m.Learner {
		r.env.Peers.NoteLag()
	}
}

// silent marks a heartbeat whose answer is not to be sent.
var silent = []byte{0}

// stepNotice takes a commit index as a heartbeat would, but sends no answer.
func (r *Replica) stepNotice(m *wire.Message) {
	if m.Term == r.meta.Term && m.From == r.raft.lead {
		m.Type, m.Context = uint32(raftpb.MsgHeartbeat), silent
		r.stepFromLeader(m)
	}
}

// outgoing converts a message of Raft's. It returns nil for one not worth sending.
func (r *Replica) outgoing(m *raftpb.Message) *wire.Message {
	kind := m.GetType()
	if kind == raftpb.MsgHeartbeatResp && len(m.Context) > 0 || kind == raftpb.MsgApp && !r.worthSending(m) {
		return nil
	}
	out := wire.FromRaft(r.rangeID, m)
	switch kind {
	case raftpb.MsgApp:
		r.annotateAppend(out)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		out.Stuck = r.stuckAt()
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.introduce(out)
		r.tellCommitted(out)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		out.ToIncarnation = r.raft.candidate
		r.tellCommitted(out)
	case raftpb.MsgTimeoutNow:
		r.heartbeat(out.To) // it may not know yet that it was promoted
	}
	return out
}

// introduce lets the receiver create its replica, if it has none yet.
func (r *Replica) introduce(m *wire.Message) {
	desc := r.desc()
	if member := desc.Replica(m.To); member != nil {
		m.Introduction = &wire.Introduction{Start: desc.Start, Generation: desc.Generation, Learner: member.Learner}
	}
}

func (r *Replica) send(m *wire.Message) {
	if store := r.storeOf(m.To); store != 0 {
		m.Range, m.From = r.rangeID, r.id
		r.host.Send(store, m)
	}
}
