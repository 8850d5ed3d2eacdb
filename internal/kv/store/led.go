package store

import (
	"bytes"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/replica"
)

// LedKey returns a key of some range in which the store can commit. That is the last one if it will do, unless the
// caller would move on. Otherwise it is the start of the next such range, going round. One that needs a hung or full disk, or that a restore has closed, is a last resort.
// The first range goes before all others while it has five voters.
func (s *Store) LedKey(last []byte, moveOn bool) (key []byte, ok bool) {
	if first := s.index.holder(nil); first != nil && !moveOn && first != s.index.holder(last) && s.canCommit(first) &&
		first.View().Members.Voters().Len() >= placement.MostReplicas && s.hasHealthyMajority(first) {
		return nil, true
	}
	good := func(r *replica.Replica) bool {
		return s.canCommit(r) && s.hasHealthyMajority(r) && !r.View().RangeState.Restoring()
	}
	if key, ok = s.index.nextKey(last, moveOn, good); ok {
		return key, true
	}
	return s.index.nextKey(last, moveOn, s.canCommit)
}

func (s *Store) hasHealthyMajority(r *replica.Replica) bool {
	members := r.View().Members
	return members.Majority(members.Where(func(m quorum.Member) bool { return s.env.Peers.Health(m.Store) == peers.Healthy }))
}

func (x *index) nextKey(last []byte, moveOn bool, suits func(*replica.Replica) bool) (key []byte, ok bool) {
	if r := x.holder(last); r != nil && !moveOn && suits(r) {
		return last, true
	}
	// sooner orders the keys after the last one before the rest.
	sooner := func(a, b []byte) bool {
		if after := bytes.Compare(a, last) > 0; after != (bytes.Compare(b, last) > 0) {
			return after
		}
		return bytes.Compare(a, b) < 0
	}
	for _, r := range x.unordered() {
		if v := r.View(); (!ok || sooner(v.Span.Start, key)) && suits(r) {
			key, ok = v.Span.Start, true
		}
	}
	return key, ok
}

// canCommit asks for more than leadership, since a leader that has lost its majority does not step down until it has tried.
func (s *Store) canCommit(r *replica.Replica) bool {
	v := r.View()
	if !v.State.HasData() || v.Leader != s.env.Store || !v.Serving || v.Halted != "" || len(r.Raft().Tally().Wait().Stores) > 0 {
		return false
	}
	return v.Members.Majority(v.Members.Where(func(m quorum.Member) bool { return s.env.Peers.Incarnation(m.Store) != 0 }))
}
