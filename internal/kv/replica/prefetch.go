package replica

import "github.com/seamkv/seam/internal/base/prefetch"

// PrefetchDepth is how many calls of Prefetch, with depths from 0 up, fetch all that a write or a
// message will use, and ReadPrefetchDepth is the same for PrefetchForRead.
const PrefetchDepth, ReadPrefetchDepth = 5, 3

// Prefetch fetches what is so many pointers away from the replica. Call it on the worker.
func (r *Replica) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.Value(r)
		return
	case 1:
		prefetch.Value(r.View())
		prefetch.Value(r.machine.State.RangeState)
		prefetch.Slice(r.machine.Span().Start)
		prefetch.Slice(r.machine.Span().End)
		r.requests.Prefetch()
	}
	r.raft.Prefetch(depth)
}

// PrefetchForRead is Prefetch for what Read uses. It may be called from anywhere.
func (r *Replica) PrefetchForRead(depth int) {
	switch depth {
	case 0:
		prefetch.Value(&r.front)
		prefetch.Value(&r.requests.Reader)
		r.raft.PrefetchShared()
	case 1:
		prefetch.Value(r.View())
	case 2:
		v := r.View()
		prefetch.Slice(v.Span.Start)
		prefetch.Slice(v.Span.End)
		prefetch.Value(v.Members)
		prefetch.Value(v.RangeState.RangeState)
	}
}
