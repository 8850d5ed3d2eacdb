package replica

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/admission"
)

// maxLookahead bounds the entries that one replica looks at in a round, and, but
// for the last of them, its fetches in flight.
const maxLookahead = 64

// lookahead is how far a replica has fetched for the entries that it has yet to apply.
type lookahead struct {
	seen rangestate.Position
	// fetching has the index of each fetch's entry, in order.
	fetching []uint64
}

// ready reports whether the next entry to apply can be without waiting for the disk. If
// not, the replica is scheduled when it may.
func (l *lookahead) ready(r *Replica, next raftgroup.Entry) bool {
	if !r.env.Engine.Cold() {
		return true
	}
	if !r.raft.Serving() {
		l.advance(r, next)
	}
	return len(l.fetching) == 0 || l.fetching[0] > next.Index
}

func (l *lookahead) advance(r *Replica, next raftgroup.Entry) {
	e, ok := next, true
	if l.seen.Index >= next.Index {
		e, ok = r.raft.Log().After(l.seen)
	}
	for ; ok && e.Index < next.Index+maxLookahead && len(l.fetching) < maxLookahead; e, ok = r.raft.Log().After(e.Position) {
		l.seen = e.Position
		if e.Writes == nil {
			continue
		}
		writes, err := r.writesOf(e)
		if err != nil {
			return // it will halt there
		}
		for _, w := range writes.Writes {
			if fetch := r.requests.Probe(r.View(), w, (*seampb.Write).CloneVT); fetch != nil {
				l.start(r, e.Index, fetch)
			}
		}
	}
}

func (l *lookahead) start(r *Replica, index uint64, fetch admission.Fetch) {
	l.fetching = append(l.fetching, index)
	r.host.Fetch(fetch, func() {
		i := slices.Index(l.fetching, index)
		if l.fetching = slices.Delete(l.fetching, i, i+1); i == 0 && r.raft.CanApply() {
			r.host.Schedule(r)
		}
	})
}

// BeforeClearing calls then on the worker, once the replica's data can be cleared
// without waiting for the disk. By then anything may have become of the replica.
func (r *Replica) BeforeClearing(then func()) {
	if !r.env.Engine.Cold() || !r.gate.State().HasData() {
		then()
		return
	}
	span := r.machine.Span()
	r.host.Fetch(func() error { return r.env.Engine.FetchClear(span) }, then)
}
