package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/wire"
)

// A follower that was away is sent entries from the log's files, at a system call
// each. Left to itself, Raft would read megabytes in one step, for every range at
// once, while the worker's requests waited. So each round has an allowance, and
// the leaders that find it spent take turns in later rounds.

// replayBytes of an entry cost about as much as reading one at all.
const replayBytes = 2 << 10

// replay is Entries for a follower that is behind. Raft takes ErrCompacted to mean
// that nothing can be sent for now, since it is never given a snapshot either.
func (s storage) replay(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	g := s.g
	allowance := g.host.ReplayAllowance()
	if *allowance <= 0 {
		if l := g.leader; !l.awaitsReplay {
			l.awaitsReplay = true
			g.host.AwaitReplay(g)
		}
		return nil, raft.ErrCompacted
	}
	entries, err := s.read(lo, min(hi, lo+uint64(*allowance)), maxSize)
	for _, e := range entries {
		*allowance -= 1 + len(e.Data)/replayBytes
	}
	return entries, err
}

// ResumeReplay sends more to the followers that are behind. The host calls it after AwaitReplay.
func (g *Group) ResumeReplay() {
	if !g.Leads() {
		return
	}
	l := g.leader
	l.awaitsReplay = false
	for _, f := range l.followers {
		if f.match < g.applied.Index && !g.leavesBehind(f) {
			// Raft sends a follower more only when it hears from it.
			g.stepWire(&wire.Message{Type: uint32(raftpb.MsgHeartbeatResp), From: f.replica, To: g.id, Term: l.term})
		}
	}
}
