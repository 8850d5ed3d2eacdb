package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// A covering read must be no earlier than any write that has been acknowledged, in any range. Such a write is at or
// below the high-water marks of a majority of its range's stores. So the client asks the stores for their marks until it
// has heard from a majority of every range's voters, and reads no earlier than the highest. That trusts no clock.
// In a large cluster it has one node do that for all (gather.go).
//
// If a range's majority does not answer in two rounds, it may still be acknowledging writes, and no answer can show
// how far they have got. To refuse would stop the reads of every other range. The read is then made at a
// provisional timestamp, and a covering read at that is answered only if it shows nothing that has been overwritten.

// marksWithin is how long a store that is not known to be down is waited for.
const marksWithin = time.Second

// firstAsked bounds the nodes that are asked before any has said who votes.
const firstAsked = 8

var errNoMarks = &seampb.Error{Message: "too few nodes can say how far the cluster's writes have got"}

// markRounds has the calls that wait for the marks. They share a round, but never one that has begun.
type markRounds struct {
	mu      sync.Mutex
	waiting []*call
	running bool
	// known is whom the next round begins by asking. It and gatherers are owned by whoever set running.
	known     *seampb.VoterSets
	gatherers gatherers
	// within takes the place of marksWithin in tests.
	within time.Duration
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
		round, covered := m.find(c, func() {
			m.mu.Lock()
			m.waiting = endExpired(m.waiting)
			m.mu.Unlock()
			calls = endExpired(calls)
		})
		var ready, again []*call
		for _, k := range calls {
			switch read := k.req.Read; {
			case k.future != nil:
				go k.judgeFuture(round.mark, covered)
			case covered:
				read.NotBefore, ready = max(read.NotBefore, round.mark), append(ready, k)
			case k.uncovered && round.now != 0:
				go k.goOnUncovered(scan.Uncovered{Floor: max(round.mark, round.now)})
			default: // a node that was down may be back
				k.uncovered, again = true, append(again, k)
			}
		}
		go c.attemptAll(ready)
		if len(again) > 0 {
			time.AfterFunc(redialAfter, func() { m.rejoin(again) })
		}
	}
}

// find runs one round, by itself or through a gatherer.
func (m *markRounds) find(c *Client, meanwhile func()) (round *markRound, covered bool) {
	ctx, cancel := context.WithTimeout(c.lifetime, cmp.Or(m.within, marksWithin))
	defer cancel()
	round = &markRound{c: c, known: m.known, delegates: true, gatherers: m.gatherers.named}
	if len(round.gatherers) == 0 {
		covered = round.run(ctx, meanwhile)
	}
	if m.known = nil; covered { // or the stores may have other addresses, which come with a new list
		m.known = round.latest
	} else if len(round.gatherers) > 0 {
		covered = m.gatherers.ask(ctx, round, meanwhile)
	}
	return round, covered
}

func (m *markRounds) rejoin(calls []*call) {
	for _, k := range endExpired(calls) {
		m.join(k)
	}
}

var errClockBehind = &seampb.Error{Message: "the replica's clock has yet to reach the timestamp"}

// judgeFuture ends a read as being of the future only if the marks agree. A replica goes by its
// clock, which is behind what others have committed if it has missed that and clocks were set back.
func (k *call) judgeFuture(mark int64, covered bool) {
	k.mu.Lock()
	e, reached := k.future, k.req.Read.Timestamp <= mark
	if k.future = nil; reached {
		k.last = errClockBehind
		k.turn++
	}
	k.mu.Unlock()
	switch {
	case reached && k.target.only:
		k.finish(nil, errorOf(errClockBehind))
	case reached:
		time.AfterFunc(maxBackoff, k.attempt)
	case covered:
		k.finish(nil, errorOf(e))
	default:
		k.finish(nil, errorOf(errNoMarks))
	}
}

// goOnUncovered has a read of one key made at a provisional timestamp. A scan must see to that itself.
func (k *call) goOnUncovered(u scan.Uncovered) {
	read := k.req.Read
	if read.Shape != seampb.Read_GET {
		k.finish(nil, u)
		return
	}
	ctx, cancel := context.WithDeadline(k.ctx, k.c.clock.epoch.Add(k.deadline()))
	defer cancel()
	at, err := u.Fix(scanner{c: k.c, ctx: ctx, target: k.target}, keys.Only(read.Key))
	if err != nil {
		k.finish(nil, err)
		return
	}
	k.mu.Lock()
	read.Mode, read.Timestamp, read.Confirmed, read.Fresh = seampb.Read_AT, at, true, false
	k.mu.Unlock()
	k.attempt()
}

// Provisional reports whether a timestamp that a [Covering] read returned may be earlier than an acknowledged write.
func Provisional(timestamp int64) bool { return seampb.Provisional(timestamp) }

// insistOnCover makes a read at a provisional timestamp prove that it misses no acknowledged write. Only the leader can,
// by finding that what is read has not been written to since.
func (k *call) insistOnCover() {
	if read := k.req.Read; read.Mode == seampb.Read_AT && read.Shape != seampb.Read_BOUNDS && Provisional(read.Timestamp) {
		read.Mode, read.IfUnchanged, read.Relay, read.Settled, k.target = seampb.Read_CURRENT, true, false, false, target{leader: true}
		k.insists = true
	}
}

// endExpired returns the calls that may go on waiting.
func endExpired(calls []*call) []*call {
	return slices.DeleteFunc(calls, func(k *call) bool {
		if k.expired(k.c.clock.mono()) == nil {
			return false
		}
		k.mu.Lock()
		k.last = errNoMarks
		k.mu.Unlock()
		go k.attempt() // which gives up
		return true
	})
}

// attemptAll submits together only the calls that were started together, since the local node charges a batch to one caller.
func (c *Client) attemptAll(calls []*call) {
	b := c.NewBatch()
	var from *Batch
	for _, k := range calls {
		if k.batch == nil || k.batch != from {
			b.submitLocal()
		}
		from = k.batch
		b.attempt(k, c.clock.mono())
	}
	b.Flush()
}

// A markRound asks each store once.
type markRound struct {
	c *Client
	// The questions name known, so that a node whose directory agrees need not list its own. latest is the last that one had.
	known, latest *seampb.VoterSets
	// byParts has the others list only the parts in which they differ from known, which is then needed too.
	byParts bool
	// A round that delegates ends as soon as it is told of gatherers.
	delegates bool
	gatherers []uint64

	asked   map[*node]bool
	answers chan *seampb.RoutesResponse // nil for a failure
	awaited int

	// needed is what the answers' directories say, less some sets whose majorities have been heard. A range may have moved
	// since one of them had news, but a majority of its old voters cannot all have missed that.
	needed    []*seampb.VoterSet
	digests   []uint64
	heard     map[uint64]*seampb.RoutesResponse // by store
	mark, now int64
}

// run reports whether its mark is no earlier than any write that was acknowledged before it began.
// It calls meanwhile now and then.
func (r *markRound) run(ctx context.Context, meanwhile func()) (covered bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.asked, r.heard, r.answers = map[*node]bool{}, map[uint64]*seampb.RoutesResponse{}, make(chan *seampb.RoutesResponse)
	if local := r.c.config.Local; local != nil {
		r.ask(ctx, r.c.nodes.at(local.Addr()))
	}
	if r.byParts {
		r.need(ctx, r.known)
	} else if r.askVoters(ctx, r.known); r.awaited == 0 || r.known == nil && r.c.config.Local == nil {
		r.askAny(ctx)
	}
	tick := time.NewTicker(maxBackoff)
	defer tick.Stop()
	for r.awaited > 0 && ctx.Err() == nil {
		select {
		case <-tick.C:
			meanwhile()
		case resp := <-r.answers:
			r.awaited--
			if r.take(ctx, resp); len(r.gatherers) > 0 {
				return false
			} else if r.covered() {
				return true
			} else if r.awaited == 0 && len(r.digests) == 0 {
				r.askAny(ctx)
			}
		case <-ctx.Done():
		}
	}
	return false
}

// askAny is for a round that has yet to learn whom to ask.
func (r *markRound) askAny(ctx context.Context) {
	for _, n := range r.c.nodes.inOrder(0) {
		if r.awaited < firstAsked {
			r.ask(ctx, n)
		}
	}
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
	question := &seampb.RoutesRequest{Limit: 1, HighWater: new(r.known.GetDigest())}
	if r.byParts {
		question.KnownParts = r.known.PartDigests
	}
	go func() {
		select {
		case r.answers <- n.highWater(ctx, question):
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
	r.heard[answer.Store], r.mark, r.now = resp, max(r.mark, answer.Mark), max(r.now, resp.Now)
	if r.delegates && len(answer.Gatherers) > 0 {
		r.gatherers = answer.Gatherers
	} else {
		r.need(ctx, cmp.Or(answer.Voters, r.known))
	}
}

func (r *markRound) need(ctx context.Context, sets *seampb.VoterSets) {
	if len(sets.GetSets()) > 0 && !slices.Contains(r.digests, sets.Digest) {
		r.needed, r.digests, r.latest = append(r.needed, sets.Sets...), append(r.digests, sets.Digest), sets
		r.askVoters(ctx, sets)
	}
}

// covered reports whether every majority of every range has a store that was heard.
func (r *markRound) covered() bool {
	for len(r.needed) > 0 && r.heardMajority(r.needed[0].Stores) {
		r.needed = r.needed[1:]
	}
	return len(r.needed) == 0 && len(r.digests) > 0
}

// heardMajority counts stores together only if none knows of another process in another's place (R19).
func (r *markRound) heardMajority(voters []uint64) bool {
	return 2*r.mostAgreeing(voters) > len(voters)
}

func (r *markRound) mostAgreeing(stores []uint64) int {
	if len(stores) == 0 {
		return 0
	}
	a, rest := r.heard[stores[0]], stores[1:]
	most := r.mostAgreeing(rest)
	if a == nil {
		return most
	}
	return max(most, 1+r.mostAgreeing(slices.DeleteFunc(slices.Clone(rest), func(store uint64) bool {
		b := r.heard[store]
		return !(b != nil && !disowns(a, b) && !disowns(b, a))
	})))
}

func disowns(a, b *seampb.RoutesResponse) bool {
	return slices.ContainsFunc(a.HighWater.Fellows, func(p *seampb.Process) bool {
		return p.Store == b.HighWater.Store && p.Incarnation != b.Process.GetIncarnation()
	})
}

// highWater returns nil if the node has not answered. A round does not wait for the slowest node, so
// each has one question at a time, or they would pile up there.
func (n *node) highWater(round context.Context, question *seampb.RoutesRequest) *seampb.RoutesResponse {
	select {
	case n.askedForMark <- struct{}{}:
		defer func() { <-n.askedForMark }()
	case <-round.Done():
		return nil
	}
	resp, _ := n.routes(n.c.lifetime, question)
	return resp
}
