package replica

import (
	"cmp"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// group is one run of the Raft library over the replica's log. A snapshot ends
// it and starts another, so the library never handles snapshots. Nor is it ever
// ticked: elections and heartbeats are driven from here.
type group struct {
	node *raft.RawNode
	// lead is the leader's replica ID, or 0.
	lead uint64
	// leader is set while this replica leads.
	leader *leader
	// queue is the committed entries that are yet to be applied.
	queue []*raftpb.Entry
	// kept is the index up to which the leader says that nobody needs the log.
	kept uint64
	// strangers are the stores of senders that the descriptor does not list.
	strangers map[uint64]uint64

	election
	// candidate is the incarnation whose request for a vote is being answered.
	candidate uint64
	survey    *survey

	stuck          *stuckCommit
	advanceAsked   int64
	advanceAskedAt time.Duration
}

// Start sets the replica going, once its log is durable. Call it on the worker.
func (r *Replica) Start() {
	r.host.AfterLog(func() { r.startRaft(r.stagger()) })
}

// startRaft starts the library. A campaign follows after the delay, if no leader has spoken.
func (r *Replica) startRaft(campaignDelay time.Duration) {
	if r.raft != nil || r.state == Installing || r.state >= Destroyed {
		return
	}
	if r.halted != "" {
		r.stayHalted()
		return
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: storage{r.log, r}, Applied: r.applied.index, Logger: raftLogger{},
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		ElectionTick: 2, HeartbeatTick: 1,
		MaxSizePerMsg: 512 << 10, MaxCommittedSizePerReady: 1 << 20, MaxUncommittedEntriesSize: 16 << 20,
		MaxInflightMsgs: 1024, MaxInflightBytes: 4 << 20,
	})
	r.assert(err == nil, "Raft refused its configuration")
	r.raft = &group{node: node}
	r.raft.campaignAt = r.host.Now() + campaignDelay
	r.gate.promised.Store(r.meta.Term)
	r.gate.committed.Store(r.meta.Commit)
	r.publish()
	early := r.early
	r.early = nil
	for _, m := range early {
		r.Step(m.from, m.Message)
	}
	r.maybeSweep()
	r.tick()
	r.host.Schedule(r)
}

// stopRaft ends the run. Whatever Raft has promised is in the log batch by then.
func (r *Replica) stopRaft() {
	if r.raft != nil {
		r.Advance()
		r.raft = nil
	}
}

// abdicate has a leader start over as a follower that knows the log to be committed
// up to an index, and campaign for a new term.
func (r *Replica) abdicate(committed uint64) {
	r.stopRaft()
	r.meta.Commit = max(r.meta.Commit, committed)
	r.host.LogBatch().SetMeta(r.log, r.meta)
	r.publish()
	r.host.AfterLog(func() { r.startRaft(0) })
}

// Advance proposes the round's writes and carries out what Raft wants done,
// short of applying entries. Call it on the worker.
func (r *Replica) Advance() {
	g := r.raft
	if g == nil {
		return
	}
	if len(r.writes) > 0 && r.leads() && !r.fenced() {
		r.proposeWaitingWrites()
	}
	if g.leader != nil && g.leader.reviewing {
		r.proposeRecord()
	}
	if !g.node.HasReady() {
		return
	}
	ready := g.node.Ready()
	term := r.meta.Term
	if hard := ready.HardState; hard != nil {
		r.meta.Term, r.meta.Vote, r.meta.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
		r.gate.committed.Store(r.meta.Commit)
		r.gate.promised.Store(r.meta.Term)
	}
	if ready.MustSync {
		r.appendToLog(ready.Entries)
	}
	changed := ready.SoftState != nil || r.meta.Term != term
	if changed {
		r.roleChanged()
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			r.respondAfterLog(m.Responses)
		case raftpb.MsgStorageApply:
			g.queue = append(g.queue, m.Entries...)
		default:
			if out := r.outgoing(m); out != nil {
				r.send(out)
			}
		}
	}
	if changed {
		r.parked, r.writes = append(r.parked, r.writes...), nil
		r.unpark()
	}
}

// appendToLog writes the hard state too. A commit index alone is not worth a
// write, but each entry carries the latest, so a restart never finds a change of
// members without knowing that the one before it is committed.
func (r *Replica) appendToLog(entries []*raftpb.Entry) {
	batch := r.host.LogBatch()
	if len(entries) > 0 {
		batch.Append(r.log, entries)
		r.noteAppended(entries)
		if r.config == nil {
			r.publish()
		}
		if r.raft.leader == nil {
			r.wakeIn(commitOverdue)
		}
	}
	batch.SetMeta(r.log, r.meta)
}

// respondAfterLog delivers acknowledgements and votes once what they vouch for is durable.
func (r *Replica) respondAfterLog(responses []*raftpb.Message) {
	g, local := r.raft, responses[:0]
	for _, m := range responses {
		if m.GetTo() == r.id {
			local = append(local, m)
		} else if store := r.storeOf(m.GetTo()); store != 0 {
			r.host.SendAfterLog(store, r.outgoing(m))
		}
	}
	if len(local) == 0 {
		return
	}
	r.host.AfterLog(func() {
		if r.raft == g {
			for _, m := range local {
				r.stepOwn(m)
			}
		}
	})
}

// stepOwn takes what the replica tells itself. Its own word counts like any other (R19).
func (r *Replica) stepOwn(m *raftpb.Message) {
	switch kind, l := m.GetType(), r.raft.leader; {
	case kind == raftpb.MsgPreVoteResp, kind == raftpb.MsgVoteResp:
		r.takeGrant(kind, m.GetTerm(), quorum.Word{Replica: r.id, Incarnation: r.env.Incarnation})
	case kind != raftpb.MsgAppResp:
		r.stepRaft(m)
	case l != nil && l.term == m.GetTerm():
		l.self.match = m.GetIndex()
		r.takeAck(&l.self, l.self.match)
	}
}

// stepRaft ignores errors: they all mean that Raft had no use for the message.
func (r *Replica) stepRaft(m *raftpb.Message) {
	_ = r.raft.node.Step(m)
	r.host.Schedule(r)
}

func (r *Replica) stepWire(m *wire.Message) { r.stepRaft(m.ToRaft(&r.host.Scratch().message)) }

// roleChanged follows a change of term or leader. It publishes before any
// message is sent, so a deposed leader serves no read once it has voted.
func (r *Replica) roleChanged() {
	g := r.raft
	status := g.node.BasicStatus()
	g.stuck, g.advanceAsked = nil, 0
	if g.lead = status.Lead; g.lead != 0 {
		g.election = election{heardAt: r.host.Now()}
		r.awaited.Store(nil)
	} else if status.RaftState != raft.StatePreCandidate {
		g.campaignAt = max(g.campaignAt, r.host.Now()+r.campaignBackoff())
	}
	if status.RaftState != raft.StateLeader {
		g.leader = nil
	} else if g.leader == nil || g.leader.term != r.meta.Term {
		r.beginLeading()
	}
	r.publish()
	r.wakeIn(0)
}

func (r *Replica) leads() bool { return r.raft != nil && r.raft.leader != nil }

// serving reports whether the replica leads, and has applied all that earlier leaders committed.
func (r *Replica) serving() bool { return r.leads() && r.applied.term == r.meta.Term }

// learnCommitted tells Raft that an entry is committed, if the log holds it. The
// news comes from no leader: a snapshot's header, a neighbor's log, a descriptor or a voter.
func (r *Replica) learnCommitted(at *wire.Position) {
	g := r.raft
	if g == nil {
		return
	}
	r.Advance()
	if g.leader != nil || at.Index <= r.meta.Commit || !r.holds(at) {
		return
	}
	const nobody = raft.LocalApplyThread - 1
	from := cmp.Or(g.lead, nobody)
	m := &wire.Message{Type: uint32(raftpb.MsgApp), From: from, To: r.id, Term: r.meta.Term, Index: at.Index, LogTerm: at.Term, Commit: at.Index}
	r.stepWire(m)
	if from == nobody {
		_ = g.node.ForgetLeader()
	}
}

// storage shows the replica's log to the library.
type storage struct {
	*raftlog.Range
	r *Replica
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	meta, conf := s.r.meta, &raftpb.ConfState{AutoLeave: new(false)}
	for _, m := range s.r.desc().GetMembers() {
		switch {
		case m.Learner:
			conf.Learners = append(conf.Learners, m.Replica)
		case m.Leaving:
			conf.LearnersNext = append(conf.LearnersNext, m.Replica)
		default:
			conf.Voters = append(conf.Voters, m.Replica)
		}
		if m.VotedBefore() && s.r.desc().Joint() {
			conf.VotersOutgoing = append(conf.VotersOutgoing, m.Replica)
		}
	}
	return &raftpb.HardState{Term: &meta.Term, Vote: &meta.Vote, Commit: &meta.Commit}, conf, nil
}

func (s storage) FirstIndex() (uint64, error) { return s.Range.FirstIndex(), nil }
func (s storage) LastIndex() (uint64, error)  { return s.Range.LastIndex(), nil }

func (s storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if s.r.leads() && lo <= s.r.applied.index && !s.Cached(lo) {
		return s.replay(lo, hi, maxSize)
	}
	return s.read(lo, hi, maxSize)
}

// read abandons the round if the disk fails, since Raft would panic.
func (s storage) read(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Range.Entries(lo, hi, maxSize)
	if err != nil && err != raft.ErrCompacted && err != raft.ErrUnavailable {
		panic(LogFailure{err})
	}
	return entries, err
}

func (storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// LogFailure is the value of a panic that carries a disk error out through the
// Raft library. The worker recovers it and fails the store.
type LogFailure struct{ Err error }

// raftLogger drops the library's chatter, which thousands of groups would turn
// into a flood, and keeps its assertions.
type raftLogger struct{}

func (raftLogger) Debug(...any)                   {}
func (raftLogger) Debugf(string, ...any)          {}
func (raftLogger) Info(...any)                    {}
func (raftLogger) Infof(string, ...any)           {}
func (raftLogger) Warning(...any)                 {}
func (raftLogger) Warningf(string, ...any)        {}
func (raftLogger) Error(...any)                   {}
func (raftLogger) Errorf(string, ...any)          {}
func (raftLogger) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (raftLogger) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
