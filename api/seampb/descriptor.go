// Package seampb defines Seam's public gRPC API. Most programs should use the
// client package instead.
package seampb

import (
	"fmt"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
)

// Span returns the keys that the range holds.
func (d *Descriptor) Span() keys.Span { return keys.Span{Start: d.Start, End: d.End} }

// OnStore returns the member on a store, or nil.
func (d *Descriptor) OnStore(store uint64) *Member {
	for _, m := range d.GetMembers() {
		if m.Store == store {
			return m
		}
	}
	return nil
}

// Replica returns the member with a replica ID, or nil.
func (d *Descriptor) Replica(id uint64) *Member {
	for _, m := range d.GetMembers() {
		if m.Replica == id {
			return m
		}
	}
	return nil
}

// Voters returns the stores of the members that vote.
func (d *Descriptor) Voters() []uint64 {
	stores := make([]uint64, 0, len(d.GetMembers()))
	for _, m := range d.GetMembers() {
		if !m.Learner {
			stores = append(stores, m.Store)
		}
	}
	return stores
}

// Wanted is how many voters the range should have.
func (d *Descriptor) Wanted() int { return max(int(d.GetReplicas()), 3) }

// Policy returns what the range has taken from the cluster's policies. It has no span.
func (d *Descriptor) Policy() *Policy { return &Policy{Replicas: d.Replicas, LeaderZone: d.LeaderZone} }

// Span returns the keys that the policy is for.
func (p *Policy) Span() keys.Span { return keys.Span{Start: p.Start, End: p.End} }

// VotedBefore reports whether the member is a voter, and not one that is only joining.
func (m *Member) VotedBefore() bool { return !m.Learner && !m.Joining }

// VotesAfter reports whether the member is a voter, and not one that is leaving.
func (m *Member) VotesAfter() bool { return !m.Learner && !m.Leaving }

// Joint reports whether the range is in the midst of changing its voters.
func (d *Descriptor) Joint() bool {
	return slices.ContainsFunc(d.GetMembers(), func(m *Member) bool { return m.VotedBefore() != m.VotesAfter() })
}

// HasMajority reports whether the members that match are a majority of the voters,
// both before and after any change that is under way.
func (d *Descriptor) HasMajority(match func(*Member) bool) bool {
	for _, votes := range []func(*Member) bool{(*Member).VotedBefore, (*Member).VotesAfter} {
		lead := 0
		for _, m := range d.GetMembers() {
			if votes(m) && match(m) {
				lead++
			} else if votes(m) {
				lead--
			}
		}
		if lead <= 0 {
			return false
		}
	}
	return true
}

// Name is what an operator calls the node: its address, or failing that its ID.
func (n *NodeStatus) Name() string {
	switch {
	case n.GetAddr() == "":
		return fmt.Sprint(n.GetStore())
	case n.Displaced:
		return fmt.Sprintf("%d (the store that was at %s)", n.Store, n.Addr)
	}
	return n.Addr
}

// Key returns the key that decides which range a request goes to.
func (r *Request) Key() []byte {
	switch {
	case r.Write != nil:
		return r.Write.Key
	case r.Read != nil:
		return r.Read.Key
	case r.Txn != nil:
		return r.Txn.Key
	}
	return r.RangeOp.GetKey()
}

// HasUnknownFields reports whether any part of the write was decoded with fields
// that this version does not know.
func (w *Write) HasUnknownFields() bool {
	unknown := len(w.unknownFields)
	for m := w.Mutation; m != nil; m = m.Otherwise {
		unknown += len(m.unknownFields)
		for _, c := range m.Conditions {
			if c != nil {
				unknown += len(c.unknownFields)
			}
		}
	}
	if w.Subject != nil {
		unknown += len(w.Subject.unknownFields)
	}
	return unknown > 0 || w.Step != nil && w.Step.hasUnknownFields()
}
