package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A covering read must be no earlier than any write that has been acknowledged, in any range. Such a write is at or
// below the high-water marks of a majority of its range's stores. So the client asks the stores for their marks until it
// has heard from half of every range's voters, and reads no earlier than the highest. That trusts no clock.
//
// If a range's majority does not answer, it may still be acknowledging writes, and no answer can show how far they have
// got. To refuse would stop the reads of every other range. The read is then made at a time that no range can have
// reached, unless the nodes' clocks differ by more than clockSkew.
const (
	// marksWithin is how long a store that is not known to be down is waited for.
	marksWithin = time.Second
	// clockMargin is how far ahead of its leader's clock a range may be. It is peers.Margin.
	clockMargin = 500 * time.Millisecond
	clockSkew   = 250 * time.Millisecond
)

var errNoMarks = &seampb.Error{Message: "too few nodes can say how far the cluster's writes have got"}

// markRounds has the calls that wait for the marks. They share a round, but never one that has begun.
type markRounds struct {
	mu      sync.Mutex
	waiting []*call
	running bool
	// known is whom the next round begins by asking. It is owned by whoever set running.
	known *seampb.VoterSets
}

// join takes over a call, and attempts it once it has a timestamp to read at.
func (m *markRounds) join(k *call) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waiting = append(m.waiting, k); !m.running {
		m.running = true
		go m.run(k.c)
	}
}

func (m *markRounds) next() (calls []*call) {
	m.mu.Lock()
	defer m.mu.Unlock()
	calls, m.waiting = m.waiting, nil
	m.running = len(calls) > 0
	return calls
}

func (m *markRounds) run(c *Client) {
	for calls := m.next(); len(calls) > 0; calls = m.next() {
		round := markRound{c: c, known: m.known}
		mark, ok := round.run()
		if m.known = nil; round.covered() { // or the stores may have other addresses, which come with a new list
			m.known = round.latest
		}
		if ok {
			go c.attemptFrom(mark, calls)
		} else {
			time.AfterFunc(maxBackoff, func() { m.rejoin(calls) })
		}
	}
}

func (m *markRounds) rejoin(calls []*call) {
	for _, k := range calls {
		k.mu.Lock()
		k.last = errNoMarks
		k.mu.Unlock()
		if k.expired(k.c.mono()) != nil {
			k.attempt() // which gives up
		} else {
			m.join(k)
		}
	}
}

// attemptFrom attempts reads that must be no earlier than a mark.
func (c *Client) attemptFrom(mark int64, calls []*call) {
	b := c.NewBatch()
	for _, k := range calls {
		k.req.Read.NotBefore = mark
		b.attempt(k)
	}
	b.Flush()
}

// A markRound asks each store once.
type markRound struct {
	c *Client
	// The questions name known, so that a node whose directory agrees need not list its own. latest is the last that one had.
	known, latest *seampb.VoterSets

	asked   map[*node]bool
	answers chan *seampb.RoutesResponse // nil for a failure
	awaited int

	// needed is what the answers' directories say. A range may have moved since one of them had news, but
	// half of its old voters cannot all have missed that.
	needed    []*seampb.VoterSets
	heard     map[uint64]bool
	mark, now int64
}

// run returns a timestamp that is no earlier than any write that was acknowledged before it began.
func (r *markRound) run() (_ int64, ok bool) {
	ctx, cancel := context.WithTimeout(r.c.lifetime, marksWithin)
	defer cancel()
	r.asked, r.heard, r.answers = map[*node]bool{}, map[uint64]bool{}, make(chan *seampb.RoutesResponse)
	if local := r.c.config.Local; local != nil {
		r.ask(ctx, r.c.nodes.at(local.Addr()))
	}
	if r.askVoters(ctx, r.known); r.known == nil {
		for _, n := range r.c.nodes.inOrder(0) {
			r.ask(ctx, n)
		}
	}
	for ; r.awaited > 0 && ctx.Err() == nil; r.awaited-- {
		select {
		case resp := <-r.answers:
			if r.take(ctx, resp); r.covered() {
				return r.mark, true
			}
		case <-ctx.Done():
		}
	}
	return max(r.mark, r.now+int64(clockSkew+clockMargin)), r.now != 0
}

func (r *markRound) askVoters(ctx context.Context, sets *seampb.VoterSets) {
	stores := r.c.nodes.stores()
	for _, set := range sets.GetSets() {
		for _, id := range set.Stores {
			if s, ok := stores[id]; ok {
				r.ask(ctx, s.node)
			}
		}
	}
}

func (r *markRound) ask(ctx context.Context, n *node) {
	if r.asked[n] || !n.usable() {
		return
	}
	r.asked[n], r.awaited = true, r.awaited+1
	digest := r.known.GetDigest()
	go func() {
		select {
		case r.answers <- n.highWater(ctx, digest):
		case <-ctx.Done():
		}
	}()
}

func (r *markRound) take(ctx context.Context, resp *seampb.RoutesResponse) {
	answer := resp.GetHighWater()
	if answer == nil {
		return
	}
	r.c.nodes.learn(resp.Addresses)
	r.heard[answer.Store], r.mark, r.now = true, max(r.mark, answer.Mark), max(r.now, resp.Now)
	sets := cmp.Or(answer.Voters, r.known)
	if len(sets.GetSets()) > 0 && !slices.ContainsFunc(r.needed, func(s *seampb.VoterSets) bool { return s.Digest == sets.Digest }) {
		r.needed, r.latest = append(r.needed, sets), sets
		r.askVoters(ctx, sets)
	}
}

// covered reports whether every majority of every range has a store that was heard.
func (r *markRound) covered() bool {
	for _, sets := range r.needed {
		for _, set := range sets.Sets {
			silent := 0
			for _, store := range set.Stores {
				if !r.heard[store] {
					silent++
				}
			}
			if 2*silent > len(set.Stores) {
				return false
			}
		}
	}
	return len(r.needed) > 0
}

// highWater returns nil if the node has not answered. A round does not wait for the slowest node, so
// each has one question at a time, or they would pile up there.
func (n *node) highWater(round context.Context, digest uint64) *seampb.RoutesResponse {
	select {
	case n.askedForMark <- struct{}{}:
		defer func() { <-n.askedForMark }()
	case <-round.Done():
		return nil
	}
	resp, _ := n.routes(n.c.lifetime, &seampb.RoutesRequest{Limit: 1, HighWater: &digest})
	return resp
}
