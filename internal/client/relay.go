package client

import (
	"context"
	"hash/crc32"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// A snapshot scan must hear from every range of its span, and a count too. If each
// client did so itself, the connections would be the clients times the nodes, and
// every node is a client. So in a large cluster the span is cut into runs of ranges,
// and the node that answers for a run's first range asks the others.
//
// Where a run begins depends on the key alone. All clients therefore go through the
// same relays, which keep their connections and ask once for many callers.
const (
	relayAbove = 24 // stores
	meanRun    = 64 // ranges
	// A relay that is kept waiting or is too busy answers for what it has, and
	// the caller goes on from there. It may reach a node that the relay cannot.
	relayWait = 2 * time.Second
	maxRelays = 256
	// fixWait takes its place for a current scan, which may first owe the writers a second's rest.
	fixWait = 5 * time.Second
)

// endOfRun returns the first cached boundary from key on at which a run begins, or end.
func (f *finder) endOfRun(key, end []byte) []byte {
	for len(key) > 0 && keys.Before(key, end) {
		route := f.c.routes.Lookup(key)
		if route == nil || crc32.ChecksumIEEE(key)%meanRun == 0 {
			return key
		}
		key = route.Range.End
	}
	return end
}

// Wide asks for routes only if the cached ones do not show the span to be narrow.
func (s scanner) Wide(span keys.Span) bool {
	if len(s.c.nodes.stores()) <= relayAbove {
		return false
	}
	for key, count := span.Start, 0; count < trustedRoutes; count++ {
		route := s.c.routes.Lookup(key)
		if route == nil {
			break
		}
		if key = route.Range.End; len(key) == 0 || !keys.Before(key, span.End) {
			return false
		}
	}
	if len(s.Routes(span, meanRun)) < meanRun {
		s.c.finder.checkRoutes(s.ctx, span, meanRun, false)
	}
	return len(s.Routes(span, meanRun)) == meanRun
}

// Relay is for a client that runs inside a node. It extends the node's answer to
// a read over the ranges beyond, as [seampb.Read.Relay] allows.
func (c *Client) Relay(read *seampb.Read, resp *seampb.Response) {
	rest, more, _ := scan.Remainder(keys.Span{Start: read.Key, End: read.End}, resp)
	sums := read.Shape == seampb.Read_BOUNDS || read.Shape == seampb.Read_COUNT
	if !more || resp.Error != nil || !sums {
		return
	}
	if read.Fix != nil {
		c.relayFix(read, resp)
		return
	}
	// A current count is of one range: each of the others would pick its own timestamp.
	current := read.Mode == seampb.Read_CURRENT && read.Shape == seampb.Read_BOUNDS
	if !current && read.Mode != seampb.Read_AT {
		return
	}
	question := question{string(rest.Start), string(rest.End), read.Shape, read.Mode, read.Timestamp, read.Confirmed, read.Settled, false}
	if r := c.relays.join(c, question, 0); r != nil {
		<-r.done
		resp.Timestamp, resp.Count, resp.Resume = max(resp.Timestamp, r.timestamp), resp.Count+r.count, r.resume
	}
}

// relayFix seals a span for a caller whose first range has answered. It does not for a limited
// one, whose fences are rationed and this node's are not.
func (c *Client) relayFix(read *seampb.Read, look *seampb.Response) {
	if read.Fix.Limited {
		return
	}
	// The look's timestamp is as fresh as the caller needs. The round's own looks may be earlier.
	if r := c.relays.join(c, question{start: string(read.Key), end: string(read.End), fix: true}, look.Timestamp); r != nil {
		if <-r.done; r.fixed {
			look.Timestamp, look.Fixed = r.timestamp, true
		}
	}
}

type question struct {
	start, end string
	shape      seampb.Read_Shape
	mode       seampb.Read_Mode
	timestamp  int64
	confirmed  bool
	settled    bool
	fix        bool
}

// A round is one walk, on behalf of all who asked the same before it began. One that seals
// begins only with its seals, after it has looked, let the writers rest and fenced them.
type round struct {
	// earliest is the latest timestamp that its callers have seen.
	earliest  int64
	done      chan struct{}
	timestamp int64
	count     uint64
	resume    []byte
	fixed     bool
}

// relays has an entry for each question that is being walked: the round that is to
// follow, or nil. To join one that has begun would be to miss the latest writes.
type relays struct {
	mu   sync.Mutex
	next map[question]*round
}

// join returns a round that has not begun yet, or nil if there are too many.
func (rs *relays) join(c *Client, q question, earliest int64) *round {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r, walking := rs.next[q]
	if r != nil {
		r.earliest = max(r.earliest, earliest)
		return r
	} else if !walking && len(rs.next) >= maxRelays {
		return nil
	}
	if rs.next == nil {
		rs.next = make(map[question]*round)
	}
	r = &round{earliest: earliest, done: make(chan struct{})}
	if rs.next[q] = r; !walking {
		go func() {
			for r := rs.waiting(q); r != nil; r = rs.waiting(q) {
				r.walk(c, q)
			}
		}()
	}
	return r
}

// waiting returns the round that is to follow, or forgets the question if there is none.
func (rs *relays) waiting(q question) *round {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r := rs.next[q]
	if r == nil {
		delete(rs.next, q)
	}
	return r
}

// begin shuts that round to later callers.
func (rs *relays) begin(q question) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.next[q] = nil
}

// walk goes as far as it can. The caller meets any error itself, at resume.
func (r *round) walk(c *Client, q question) {
	defer close(r.done)
	if q.fix {
		r.fix(c, q)
		return
	}
	c.relays.begin(q)
	ctx, cancel := context.WithTimeout(c.lifetime, relayWait)
	defer cancel()
	w := walk{c: c, width: maxWidth}
	w.ask = func(ctx context.Context, piece keys.Span) (*seampb.Response, error) {
		read := &seampb.Read{Key: piece.Start, End: piece.End, Shape: q.shape, Mode: q.mode, Timestamp: q.timestamp, Confirmed: q.confirmed, Settled: q.settled, Snapshot: true}
		resp, err := c.newRead(ctx, read, target{leader: q.mode == seampb.Read_CURRENT || q.settled}).wait()
		if err == nil && len(resp.Resume) == 0 {
			resp.Resume = piece.End
		}
		return resp, err
	}
	w.take = func(_ keys.Span, resp *seampb.Response) bool {
		r.timestamp, r.count, r.resume = max(r.timestamp, resp.Timestamp), r.count+resp.Count, resp.Resume
		return true
	}
	r.resume = []byte(q.start)
	if w.run(ctx, keys.Span{Start: r.resume, End: []byte(q.end)}) == nil {
		r.resume = nil
	}
}

func (r *round) fix(c *Client, q question) {
	shut := sync.OnceValue(func() int64 { c.relays.begin(q); return r.earliest })
	defer shut() // it may fail before its seals
	ctx, cancel := context.WithTimeout(c.lifetime, fixWait)
	defer cancel()
	cut := func(spans []keys.Span) (pieces []keys.Span) {
		for _, span := range spans {
			// It checks even the first routes, since its own node answers.
			for ct := (cutter{c: c, rest: span, count: trustedRoutes - 1}); !ct.done; {
				pieces = append(pieces, ct.next(ctx))
			}
		}
		return pieces
	}
	span := keys.Span{Start: []byte(q.start), End: []byte(q.end)}
	timestamp, err := scan.FixShared(direct{scanner{c: c, ctx: ctx, target: target{leader: true}}}, span, shut, cut)
	r.timestamp, r.fixed = timestamp, err == nil
}

// direct is the scanner of a relay, which passes nothing on.
type direct struct{ scanner }

func (direct) Wide(keys.Span) bool { return false }
