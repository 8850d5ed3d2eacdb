package replica

import (
	"errors"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Neither a worker nor a connection's reader waits for the disk. What is not in memory is
// fetched in the background, by a read whose answer is thrown away (R24):
//
//   - A read of one key leaves the gate, and comes back to it after the fetch, from the start.
//   - The leader fetches for a write before it proposes it. So no entry, and no read that
//     must follow that entry, waits for another's data.
//   - A follower looks ahead in its log, and applies an entry once its fetches have ended.

// Fetch is a read that only fills the caches. It holds no lock and pins nothing,
// so it may run whatever has become of its replica.
type Fetch func() error

// FetchFor returns what must run before the call is routed again, or nil if it need not
// wait for the disk. It is for a write, and may be called from anywhere.
func (r *Replica) FetchFor(c Call) Fetch {
	if c.Fetched || c.Request.Write == nil || !r.env.Engine.Cold() {
		return nil
	}
	if v := r.View(); v.Serving {
		return r.env.fetchFor(v, c.Request.Write, func(w *seampb.Write) *seampb.Write { return w })
	}
	return nil
}

// fetchFor probes for a write. If it must be fetched, keep returns one that will last.
func (e *Env) fetchFor(v *lifecycle.View, w *seampb.Write, keep func(*seampb.Write) *seampb.Write) Fetch {
	err := e.Engine.Probe(w.Key, func(b *mvcc.Batch) error { return eval.Preread(b, v.Tombstones, v.Span, w) })
	if err == nil {
		return nil
	}
	kept := keep(w) // any other error is met again
	return func() error {
		return e.Engine.Fetch(func(b *mvcc.Batch) error { return eval.Preread(b, v.Tombstones, v.Span, kept) })
	}
}

// get completes a read of one key, or leaves it with a Fetch. Call it inside the gate.
func (g *Reading) get(e *mvcc.Engine) (err error) {
	key, at, tombstones := g.Call.Request.Read.Key, g.Response.Timestamp, g.View.Tombstones
	if g.Call.Fetched {
		g.Response.Item, err = e.Get(key, at, tombstones)
	} else if g.Response.Item, err = e.TryGet(key, at, tombstones); errors.Is(err, mvcc.ErrWouldWait) {
		g.Response, g.Fetch = nil, func() error {
			_, err := e.Get(key, at, tombstones)
			return err
		}
		return nil
	}
	return err
}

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
		e, ok = r.raft.After(l.seen)
	}
	for ; ok && e.Index < next.Index+maxLookahead && len(l.fetching) < maxLookahead; e, ok = r.raft.After(e.Position) {
		l.seen = e.Position
		if e.Writes == nil {
			continue
		}
		writes, err := r.writesOf(e)
		if err != nil {
			return // it will halt there
		}
		for _, w := range writes.Writes {
			if fetch := r.env.fetchFor(r.View(), w, (*seampb.Write).CloneVT); fetch != nil {
				l.start(r, e.Index, fetch)
			}
		}
	}
}

func (l *lookahead) start(r *Replica, index uint64, fetch Fetch) {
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
