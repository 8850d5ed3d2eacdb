package store

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
)

// links are a worker's ways to the workers of other stores.
type links struct {
	peers map[uint64]*peerLinks
	// round counts the times that the inbox was taken.
	round uint64
	// busy are the links that have something to say, or to wait for. due is the first time at which one must be flushed, or 0.
	busy []*raftgroup.Link
	due  time.Duration
	// unflushed is set once a link has been used since the last flush.
	unflushed  bool
	nextNumber uint64
	// unpacked is room for a frame's appends, a few at a time.
	unpacked  [prefetch.Group]wire.Message
	delivered [prefetch.Group]delivery
}

// peerLinks lead to one boot of a store.
type peerLinks struct {
	process raftgroup.Sender
	// asOf is the round in which that boot was last seen to be the store's.
	asOf uint64
	// byWorker has a place for each of its workers.
	byWorker []*raftgroup.Link
}

// peer returns the links to the process that ran a store at some moment after this round's inputs had arrived.
// Those to the one before it are left to run out.
func (w *worker) peer(store uint64) *peerLinks {
	p := w.links.peers[store]
	if p != nil && p.asOf == w.links.round {
		return p
	}
	process := raftgroup.Sender{Store: store}
	var workers int
	if process.Incarnation, process.Boot, workers = w.store.env.Peers.Process(store); p == nil || p.process != process {
		p = &peerLinks{process: process, byWorker: make([]*raftgroup.Link, workers)}
		w.links.peers[store] = p
	}
	p.asOf = w.links.round
	return p
}

// Link returns the one that carries a range's appends to and from a store.
func (w *worker) Link(store, rangeID uint64) *raftgroup.Link {
	p := w.peer(store)
	return w.linkTo(p, wire.WorkerOf(rangeID, len(p.byWorker)))
}

func (w *worker) linkTo(p *peerLinks, worker int) *raftgroup.Link {
	l := p.byWorker[worker]
	if l == nil {
		l = raftgroup.NewLink(w, p.process, uint32(w.loop), uint32(worker))
		p.byWorker[worker] = l
	}
	if w.links.unflushed = true; !l.Queued {
		l.Queued, w.links.busy = true, append(w.links.busy, l)
	}
	return l
}

func (w *worker) NextNumber() *uint64 { return &w.links.nextNumber }

func (w *worker) SendFrame(l *raftgroup.Link, f *wire.Frame) { w.outbox.addFrame(l.Peer, f) }
func (w *worker) PromiseFrame(l *raftgroup.Link, f *wire.Frame) {
	w.logWrite.promises = append(w.logWrite.promises, promise{to: l.Peer, frame: f})
}

func (w *worker) flushLinks() {
	ls := &w.links
	if !ls.unflushed && (ls.due == 0 || w.now < ls.due) {
		return
	}
	ls.unflushed, ls.due = false, 0
	ls.busy = slices.DeleteFunc(ls.busy, func(l *raftgroup.Link) bool {
		due := l.Flush()
		if l.Queued = due != 0; l.Queued && (ls.due == 0 || due < ls.due) {
			ls.due = due
		}
		return !l.Queued
	})
}

// stepFrame takes a frame from the process that p leads to, and releases it. Whatever keeps an entry must copy it.
func (w *worker) stepFrame(p *peerLinks, f *wire.Frame) {
	defer f.Release()
	if f.FromWorker >= uint32(len(p.byWorker)) {
		return
	}
	w.linkTo(p, int(f.FromWorker)).Step(f)
	room := &w.links.unpacked
	for appends, more := f.Read(), true; more; {
		group := w.links.delivered[:0]
		for more && len(group) < len(room) {
			m := &room[len(group)]
			if more = appends.Next(m); more && w.store.workerOf(m.Range) == w {
				group = append(group, delivery{Message: m, from: p.process})
			}
		}
		w.stepAll(group)
		for _, d := range group {
			clear(d.Entries[:cap(d.Entries)]) // or they would keep a large frame
		}
		clear(group)
	}
}
