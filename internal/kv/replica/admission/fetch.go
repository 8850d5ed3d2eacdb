package admission

import (
	"errors"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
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
func (r *Reader) FetchFor(c Call) Fetch {
	if c.Fetched || c.Request.Write == nil || !r.env.Engine.Cold() {
		return nil
	}
	if v := r.gate.View(); v.Serving {
		return r.Probe(v, c.Request.Write, func(w *seampb.Write) *seampb.Write { return w })
	}
	return nil
}

// Probe is FetchFor for a write in the log too. If it must be fetched, keep returns one that will last.
func (r *Reader) Probe(v *lifecycle.View, w *seampb.Write, keep func(*seampb.Write) *seampb.Write) Fetch {
	err := r.env.Engine.Probe(w.Key, func(b *mvcc.Batch) error { return eval.Preread(b, v.Tombstones, v.Span, w) })
	if err == nil {
		return nil
	}
	kept := keep(w) // any other error is met again
	return func() error {
		return r.env.Engine.Fetch(func(b *mvcc.Batch) error { return eval.Preread(b, v.Tombstones, v.Span, kept) })
	}
}

// get completes a read of one key, or leaves it with a Fetch. Call it inside the gate.
func (g *Reading) get(e *mvcc.Engine, item *seampb.Item) (err error) {
	key, at, tombstones := g.Call.Request.Read.Key, g.Response.Timestamp, g.View.Tombstones
	if g.Call.Fetched {
		g.Response.Item, err = e.Get(key, at, tombstones)
	} else if g.Response.Item, err = e.TryGet(key, at, tombstones, item); errors.Is(err, mvcc.ErrWouldWait) {
		g.Response, g.Fetch = nil, func() error {
			_, err := e.Get(key, at, tombstones)
			return err
		}
		return nil
	}
	return err
}
