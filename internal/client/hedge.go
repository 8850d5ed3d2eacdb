package client

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A follower read of one key that is overdue is hedged: a copy goes to another replica, and
// the first answer counts. The copy is a call of its own. If it wins, it takes the original
// from its connection, just as a response would, so the original still has one owner.
const (
	// Every hedgeOneIn reads on a connection earn one hedge, and it can save up mostHedges.
	// That bounds what hedging can add to an overload.
	hedgeOneIn, mostHedges = 20, 32
)

// A fallback is where a read is to be hedged, and after how long.
type fallback struct {
	to    *node
	after time.Duration
}

// fallbackOf waits for about the 95th percentile of the slower node, as asking sooner would seldom help.
func fallbackOf(first, second *node) fallback {
	if first.latency.get() == 0 || second.local || second.shunned.Load() {
		return fallback{}
	}
	return fallback{second, max(first.latency.get(), second.latency.get())*3/2 + time.Millisecond/2}
}

// A place is where a call waits for its response.
type place struct {
	cn  *conn
	tag uint64
}

// hedges is a connection's reads that may yet need one, oldest first. It is guarded by conn.mu.
type hedges struct {
	reads []hedgeable
	// timer is set for the first of them.
	timer *time.Timer
	// spent is how many reads it will take to pay for the hedges so far.
	spent int
}

type hedgeable struct {
	tag uint64
	due time.Duration
}

// track runs under mu, for a follower read of one key that has just been enqueued.
func (cn *conn) track(k *call) {
	cn.stopwatch.start(k.req.Tag, k.sent, timeEvery)
	h := &cn.hedges
	if h.spent = max(h.spent-1, 0); k.fallback.to == nil {
		return
	}
	if h.reads = append(h.reads, hedgeable{k.req.Tag, k.sent + k.fallback.after}); h.timer == nil {
		h.timer = time.AfterFunc(k.fallback.after, cn.hedgeOverdue)
	} else if len(h.reads) == 1 {
		h.timer.Reset(k.fallback.after)
	}
}

func (cn *conn) hedgeOverdue() {
	var copies []*call
	cn.mu.Lock()
	h, now, passed := &cn.hedges, cn.n.c.clock.mono(), 0
	for _, read := range h.reads {
		k := cn.pending.get(read.tag)
		if k != nil && read.due > now {
			h.timer.Reset(read.due - now)
			break
		}
		// Calls lock before connections do. One that is locked is being sent or abandoned.
		if passed++; k != nil && h.spent < hedgeOneIn*mostHedges && k.mu.TryLock() {
			if !k.finished {
				copies, h.spent = append(copies, k.copyToHedge(place{cn, read.tag})), h.spent+hedgeOneIn
			}
			k.mu.Unlock()
		}
	}
	h.reads = h.reads[:copy(h.reads, h.reads[passed:])]
	cn.mu.Unlock()
	attemptAll(copies)
}

// copyToHedge runs under k.mu.
func (k *call) copyToHedge(original place) *call {
	hedge := k.c.newCall(k.ctx)
	hedge.req.Read = k.req.Read.CloneVT()
	hedge.target, hedge.original = target{addr: k.fallback.to.addr, only: true}, original
	return hedge
}

// finishHedge gives the original the response, if there is one and it still waits for its own.
func (k *call) finishHedge(resp *seampb.Response) {
	at := k.original
	if k.recycle(); resp == nil {
		return
	}
	at.cn.mu.Lock()
	original := at.cn.pending.take(at.tag)
	at.cn.mu.Unlock()
	if original != nil {
		original.finish(resp, nil)
	}
}
