package raftgroup

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/storage/raftlog"
)

// storage shows the replica's log to the library.
type storage struct {
	*raftlog.Range
	g *Group
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	meta, conf := s.g.meta, &raftpb.ConfState{AutoLeave: new(false)}
	for _, m := range s.g.desc().GetMembers() {
		switch {
		case m.Learner:
			conf.Learners = append(conf.Learners, m.Replica)
		case m.Leaving:
			conf.LearnersNext = append(conf.LearnersNext, m.Replica)
		default:
			conf.Voters = append(conf.Voters, m.Replica)
		}
		if m.VotedBefore() && s.g.desc().Joint() {
			conf.VotersOutgoing = append(conf.VotersOutgoing, m.Replica)
		}
	}
	return &raftpb.HardState{Term: &meta.Term, Vote: &meta.Vote, Commit: &meta.Commit}, conf, nil
}

func (s storage) FirstIndex() (uint64, error) { return s.Range.FirstIndex(), nil }

func (s storage) LastIndex() (uint64, error) { return s.Range.LastIndex(), nil }

func (s storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if s.g.Leads() && lo <= s.g.applied.Index && !s.Cached(lo) {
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
