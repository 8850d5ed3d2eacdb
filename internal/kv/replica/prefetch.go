package replica

import (
	"iter"
	"slices"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/raftgroup"
)

// PrefetchDepth is how many calls of Prefetch or PrefetchForAppend, with depths from 0 up, fetch all
// that will be used, and ReadPrefetchDepth is the same for PrefetchForRead.
const PrefetchDepth, ReadPrefetchDepth = raftgroup.PrefetchDepth, 3

// Prefetch fetches what is so many pointers away from the replica, and is used to take a write or apply one. Call it on the worker.
func (r *Replica) Prefetch(depth int) {
	if r == nil { // or the compiler would find that out by a load, and wait for it
		return
	}
	switch r.raft.Prefetch(depth); depth {
	case 0:
		prefetch.Value(&r.front)
		prefetch.Value(&r.requests)
		prefetch.Value(&r.machine)
		prefetch.Value(&r.turn)
	case 1:
		r.View().Prefetch()
		prefetch.Value(r.machine.State.RangeState)
		prefetch.Slice(r.machine.Span().Start)
		prefetch.Slice(r.machine.Span().End)
		prefetch.Value(r.machine.Track)
		if r.leading != nil {
			r.requests.Prefetch()
			r.leading.Prefetch()
		}
	}
}

// PrefetchForAppend is Prefetch for a follower that only logs an entry. The replica may be nil.
func (r *Replica) PrefetchForAppend(depth int) {
	if r == nil {
		return
	}
	if r.raft.Prefetch(depth); depth == 0 {
		prefetch.Value(&r.gate)
	}
}

// Prefetched yields some replicas, and has fetched the view of each. It may be called from anywhere.
func Prefetched(all []*Replica) iter.Seq[*Replica] {
	return func(yield func(*Replica) bool) {
		for group := range slices.Chunk(all, prefetch.Group) {
			for _, r := range group {
				prefetch.Value(&r.front)
				prefetch.Value(&r.requests.Reader)
				prefetch.Value(&r.checker)
				r.raft.Tally().PrefetchWait()
			}
			for _, r := range group {
				prefetch.Value(r.View())
				prefetch.Value(r.checker)
			}
			for _, r := range group {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// RowPrefetchDepth is PrefetchDepth for PrefetchForRow.
const RowPrefetchDepth = 3

// PrefetchForRow is Prefetch for what Row and its caller use. It may be called from anywhere.
func (r *Replica) PrefetchForRow(depth int) {
	switch depth {
	case 0:
		prefetch.Value(&r.gate)
		r.raft.PrefetchShared()
	case 1:
		v := r.View()
		prefetch.Value(&v.Serving)
		prefetch.Value(&v.Roll)
	case 2:
		if v := r.View(); v.Serving {
			prefetch.Value(v)
			r.raft.Log().PrefetchEnd()
		}
	}
}

// PrefetchForRead is Prefetch for what Read uses. It may be called from anywhere.
func (r *Replica) PrefetchForRead(depth int) {
	if r == nil {
		return
	}
	switch depth {
	case 0:
		prefetch.Between(&r.env, r.meter.Counter())
		prefetch.Value(&r.requests.Reader)
		r.raft.PrefetchShared()
	case 1:
		r.View().Prefetch()
	case 2:
		v := r.View()
		prefetch.Slice(v.Span.Start)
		prefetch.Slice(v.Span.End)
		prefetch.Value(v.Members)
		if state := v.RangeState.RangeState; state != nil {
			prefetch.Value(&state.Restoration)
		}
	}
}
