package raftgroup

import (
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// These tests give a Group and etcd's Raft library the same state and the same messages, and
// require the same log, votes, answers and commits. Every incarnation is recorded, so R19 adds nothing.

const twinSeeds = 2000

// twins are replica 1 of a range, twice over.
type twins struct {
	*testing.T
	*rand.Rand
	g       *Group
	host    *idle
	library *raft.RawNode
	storage *raft.MemoryStorage
	// inherited is the last index of the log with which they began.
	inherited uint64
}

// newTwins makes both from the terms of the entries that follow the range's origin.
func newTwins(t *testing.T, random *rand.Rand, members []*seampb.Member, terms []uint64, term uint64) *twins {
	g, host := runningGroup(t)
	origin := rangestate.Origin
	state := rangestate.Founded(&seampb.Descriptor{Id: g.rangeID, Members: members, NextReplica: 99}, 1)
	conf := &raftpb.ConfState{}
	for _, m := range members {
		state.Incarnations.Set(m.Replica, 1)
		switch {
		case m.Learner:
			conf.Learners = append(conf.Learners, m.Replica)
		case m.Leaving:
			conf.LearnersNext = append(conf.LearnersNext, m.Replica)
		default:
			conf.Voters = append(conf.Voters, m.Replica)
		}
		if m.VotedBefore() && state.Range.Joint() {
			conf.VotersOutgoing = append(conf.VotersOutgoing, m.Replica)
		}
	}
	g.config.SetState(state)
	g.log.promise(term, 0)

	storage := raft.NewMemoryStorage()
	_ = storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &origin.Index, Term: &origin.Term, ConfState: conf}})
	_ = storage.SetHardState(&raftpb.HardState{Term: &term, Commit: &origin.Index})
	for i, entryTerm := range terms {
		index := origin.Index + 1 + uint64(i)
		g.appendToLog(index, entryTerm, nil)
		_ = storage.Append([]*raftpb.Entry{{Index: &index, Term: &entryTerm}})
	}
	host.sync(math.MaxInt)
	library, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: storage, ElectionTick: 2, HeartbeatTick: 1, MaxSizePerMsg: math.MaxInt, MaxInflightMsgs: 99,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		t.Fatal(err)
	}
	return &twins{t, random, g, host, library, storage, origin.Index + uint64(len(terms))}
}

var libraryKinds = map[wire.Message_Kind]raftpb.MessageType{
	wire.Message_APPEND: raftpb.MsgApp, wire.Message_APPEND_RESPONSE: raftpb.MsgAppResp,
	wire.Message_VOTE: raftpb.MsgVote, wire.Message_VOTE_RESPONSE: raftpb.MsgVoteResp,
	wire.Message_PRE_VOTE: raftpb.MsgPreVote, wire.Message_PRE_VOTE_RESPONSE: raftpb.MsgPreVoteResp,
}

func (w *twins) stepLibrary(m *wire.Message) {
	in := &raftpb.Message{
		Type: new(libraryKinds[m.Kind]), From: &m.From, To: new(uint64(1)), Term: &m.Term,
		Index: &m.Index, LogTerm: &m.LogTerm, Commit: &m.Commit, Reject: &m.Reject,
	}
	for i := range m.Entries {
		in.Entries = append(in.Entries, &raftpb.Entry{Index: new(m.Index + 1 + uint64(i)), Term: &m.EntriesTerm})
	}
	_ = w.library.Step(in)
}

func (w *twins) step(m *wire.Message) {
	w.stepLibrary(m)
	if m.ToIncarnation = 1; m.Kind == wire.Message_PRE_VOTE {
		w.g.elector.answerPreVote(Sender{}, m) // when it is answered is a matter of timing, which the library does not share
	} else {
		w.g.Step(Sender{Store: m.From, Incarnation: 1}, m)
	}
}

// agree compares what both must keep on disk, but for the log.
func (w *twins) agree(after any) {
	w.Helper()
	status, meta := w.library.BasicStatus(), w.g.log.meta
	got, commit := fmt.Sprint(meta.Term, meta.Vote, meta.Commit, w.g.Leads()), status.GetCommit()
	if status.RaftState == raft.StateLeader && commit > w.g.log.stable { // the library does not wait for a leader's own disk
		if commit = w.g.log.stable; commit <= w.inherited {
			commit = rangestate.Origin.Index
		}
	}
	if want := fmt.Sprint(status.GetTerm(), status.GetVote(), commit, status.RaftState == raft.StateLeader); got != want {
		w.Fatalf("after %v the term, vote, commit and leadership are %s; the library has %s", after, got, want)
	}
}

// agreeOnAnswers syncs both logs, and compares them and what was sent.
func (w *twins) agreeOnAnswers(after any) {
	w.Helper()
	var got, want []string
	ready := w.library.Ready()
	_ = w.storage.Append(ready.Entries)
	for _, m := range ready.Messages {
		want = append(want, fmt.Sprint(m.GetType(), m.GetTo(), m.GetTerm(), m.GetIndex(), m.GetReject(), m.GetRejectHint(), m.GetLogTerm()))
	}
	w.library.Advance(ready)
	w.host.sync(math.MaxInt)
	for _, m := range w.host.sent {
		got = append(got, fmt.Sprint(libraryKinds[m.Kind], m.To, m.Term, m.Index, m.Reject, m.RejectHint, m.LogTerm))
	}
	w.host.sent = nil
	last, _ := w.storage.LastIndex()
	for index := rangestate.Origin.Index; index <= max(last, w.g.log.lastIndex()); index++ {
		ours, _ := w.g.log.term(index)
		theirs, _ := w.storage.Term(index)
		got, want = append(got, fmt.Sprint(ours)), append(want, fmt.Sprint(theirs))
	}
	if !slices.Equal(got, want) {
		w.Fatalf("after %v the answers and the log's terms are\n%q; the library has\n%q", after, got, want)
	}
}

// history is the log of each term's leader, as the terms of its entries after the origin.
type history struct {
	logs [][]uint64
	// committed is how many entries each leader has committed, which all later ones keep.
	committed []int
}

func newHistory(random *rand.Rand) (h history) {
	var committed []uint64
	for i := range 6 {
		terms := committed
		if i > 0 {
			earlier := h.logs[random.IntN(i)]
			if kept := earlier[:random.IntN(len(earlier)+1)]; len(kept) >= len(committed) && slices.Equal(kept[:len(committed)], committed) {
				terms = kept
			}
		}
		own := 1 + random.IntN(4)
		terms = append(slices.Clone(terms), slices.Repeat([]uint64{h.term(i)}, own)...)
		if random.IntN(3) == 0 {
			committed = terms[:len(terms)-random.IntN(own)]
		}
		h.logs, h.committed = append(h.logs, terms), append(h.committed, len(committed))
	}
	return h
}

func (history) term(i int) uint64 { return rangestate.Origin.Term + 1 + uint64(i) }

// position returns the last of a log's first n entries.
func position(terms []uint64, n int) (index, term uint64) {
	if n == 0 {
		return rangestate.Origin.Index, rangestate.Origin.Term
	}
	return rangestate.Origin.Index + uint64(n), terms[n-1]
}

func voters(n uint64) (members []*seampb.Member) {
	for id := uint64(1); id <= n; id++ {
		members = append(members, &seampb.Member{Replica: id, Store: id})
	}
	return members
}

func TestFollowerAgreesWithTheLibrary(t *testing.T) {
	for seed := range uint64(twinSeeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := newHistory(random)
		w := newTwins(t, random, voters(3), h.logs[0][:random.IntN(len(h.logs[0]))], h.term(0))
		for step := range 60 {
			i := min(max(step/10+w.IntN(3)-1, 0), len(h.logs)-1)
			terms, m := h.logs[i], &wire.Message{From: 2 + uint64(i%2), Term: h.term(i)}
			n := w.IntN(len(terms) + 1)
			m.Index, m.LogTerm = position(terms, n)
			switch w.IntN(6) {
			case 0:
				m.Kind, m.From = wire.Message_PRE_VOTE, 2+w.Uint64N(2)
			case 1:
				if m.Kind, m.From = wire.Message_VOTE, 2+w.Uint64N(2); m.Term == w.g.log.meta.Term && m.From == w.g.log.meta.Vote {
					continue // the library would grant it again, which R19 forbids
				}
			default:
				m.Commit, _ = position(terms, w.IntN(h.committed[i]+1))
				for end := n + w.IntN(4); n < min(end, len(terms)) && (m.Entries == nil || terms[n] == m.EntriesTerm); n++ {
					m.Entries, m.EntriesTerm = append(m.Entries, nil), terms[n]
				}
				if m.Term < w.g.log.meta.Term { // the library answers an old leader only with pre-votes on
					w.step(m)
					w.host.sync(math.MaxInt)
					w.host.sent = nil
					continue
				}
			}
			after := fmt.Sprintf("seed %d, step %d: {%v}", seed, step, m)
			w.step(m)
			w.agree(after)
			w.agreeOnAnswers(after)
		}
	}
}

func TestLeaderAgreesWithTheLibrary(t *testing.T) {
	for seed := range uint64(twinSeeds) {
		random := rand.New(rand.NewPCG(seed, 1))
		members := voters(1 + random.Uint64N(5))
		switch last := members[len(members)-1]; {
		case len(members) == 1:
		case seed%4 == 0:
			last.Learner = true
		case seed%4 == 1:
			last.Joining = true
		case seed%4 == 2:
			last.Joining, members[random.IntN(len(members)-1)].Leaving = true, true
		}
		h := newHistory(random)
		w := newTwins(t, random, members, h.logs[2], h.term(2))
		w.g.elector.seekVotes()
		_ = w.library.Campaign()
		for step := range 60 {
			m := &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: 1 + w.Uint64N(uint64(len(members))), Term: h.term(3)}
			if w.g.Leads() {
				m.Kind, m.Index = wire.Message_APPEND_RESPONSE, w.g.log.lastIndex()-w.Uint64N(3)
			}
			switch {
			case w.g.Leads() && w.IntN(4) == 0:
				w.g.ProposeWrites(&wire.Writes{})
				_ = w.library.Propose(nil)
			case m.From != 1:
				w.step(m)
			default: // its own word is given when its log is durable
				w.host.sync(1)
				m.Index = w.g.log.stable
				w.stepLibrary(m)
			}
			w.agree(fmt.Sprintf("seed %d, step %d: {%v}", seed, step, m))
		}
	}
}
