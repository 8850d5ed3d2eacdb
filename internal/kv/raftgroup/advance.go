package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Advance proposes the round's entries and carries out what Raft wants done,
// short of applying entries.
func (g *Group) Advance() {
	run := g.run
	if run == nil {
		return
	}
	if l := run.leader; l != nil {
		if g.owner.ProposeWaiting(); l.reviewing {
			g.proposeRecord()
		}
	}
	if !run.node.HasReady() {
		return
	}
	ready := run.node.Ready()
	term := g.meta.Term
	if hard := ready.HardState; hard != nil {
		g.meta.Term, g.meta.Vote, g.meta.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
		g.committed.Store(g.meta.Commit)
		g.promised.Store(g.meta.Term)
	}
	if ready.MustSync {
		g.appendToLog(ready.Entries)
	}
	changed := ready.SoftState != nil || g.meta.Term != term
	if changed {
		g.takeRole()
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			g.respondAfterLog(m.Responses)
		case raftpb.MsgStorageApply:
			run.queue = append(run.queue, m.Entries...)
		default:
			if out := g.outgoing(m); out != nil {
				g.send(out)
			}
		}
	}
	if changed {
		g.owner.RoleChanged()
	}
}

// CanAdvance reports whether Advance has anything to do.
func (g *Group) CanAdvance() bool { return g.run != nil && g.node.HasReady() }

// appendToLog writes the hard state too. A commit index alone is not worth a
// write, but each entry carries the latest, so a restart never finds a change of
// members without knowing that the one before it is committed.
func (g *Group) appendToLog(entries []*raftpb.Entry) {
	if len(entries) > 0 {
		g.host.LogBatch().Append(g.log, entries)
		if g.noteAppended(entries) {
			g.owner.Publish()
		}
		if g.leader == nil {
			g.clock.WakeIn(commitOverdue)
		}
	}
	g.saveMeta()
}

// respondAfterLog delivers acknowledgements and votes once what they promise is durable.
func (g *Group) respondAfterLog(responses []*raftpb.Message) {
	run, local := g.run, responses[:0]
	for _, m := range responses {
		if m.GetTo() == g.id {
			local = append(local, m)
		} else if store := g.storeOf(m.GetTo()); store != 0 {
			g.host.SendAfterLog(store, g.outgoing(m))
		}
	}
	if len(local) == 0 {
		return
	}
	g.host.AfterLog(func() {
		if g.run == run {
			for _, m := range local {
				g.stepOwn(m)
			}
		}
	})
}

// stepOwn takes the replica's own vote or acknowledgement, which counts like any other (R19).
func (g *Group) stepOwn(m *raftpb.Message) {
	switch kind, l := m.GetType(), g.leader; {
	case kind == raftpb.MsgPreVoteResp, kind == raftpb.MsgVoteResp:
		g.takeGrant(kind, m.GetTerm(), quorum.Word{Replica: g.id, Incarnation: g.env.Incarnation})
	case kind != raftpb.MsgAppResp:
		g.stepRaft(m)
	case l != nil && l.term == m.GetTerm():
		l.self.match = m.GetIndex()
		g.takeAck(&l.self, l.self.match)
	}
}

// stepRaft ignores errors: they all mean that Raft had no use for the message.
func (g *Group) stepRaft(m *raftpb.Message) {
	_ = g.node.Step(m)
	g.owner.Schedule()
}

func (g *Group) stepWire(m *wire.Message) { g.stepRaft(m.ToRaft(&g.host.RaftScratch().message)) }

// takeRole follows a change of term or leader. It publishes before any
// message is sent, so a deposed leader serves no read once it has voted.
func (g *Group) takeRole() {
	status := g.node.BasicStatus()
	g.stuck = nil
	if g.lead = status.Lead; g.lead != 0 {
		g.election = election{heardAt: g.clock.Now()}
		g.awaited.Store(nil)
	} else if status.RaftState != raft.StatePreCandidate {
		g.campaignAt = max(g.campaignAt, g.clock.Now()+g.campaignBackoff())
	}
	if status.RaftState != raft.StateLeader {
		g.leader = nil
	} else if g.leader == nil || g.leader.term != g.meta.Term {
		g.beginLeading()
	}
	g.owner.Publish()
	g.clock.WakeIn(0)
}
