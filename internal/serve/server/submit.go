package server

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/serve/meter"
)

// maxInFlight is how many requests the budget holds, however small they are.
// More would only wait, and be answered after their callers have given up.
const maxInFlight = 64 << 10

// A stream that has no more than one part in modestShare of the budget may overdraw it.
const modestShare = 1024

// budget bounds the requests that the store has not answered yet.
type budget struct {
	limit int64
	_     prefetch.Gap
	used  atomic.Int64
	_     prefetch.Gap
}

// A price is what n requests cost in all, and what the cheapest does.
type price struct{ n, all, least int64 }

func (b *budget) price(reqs []arena.Request) price {
	p := price{n: int64(len(reqs)), least: math.MaxInt64}
	for _, req := range reqs {
		cost := b.limit / maxInFlight
		if req.Arena != nil {
			cost = max(cost, req.Arena.Size())
		}
		cost += int64(req.Footprint())
		p.all, p.least = p.all+cost, min(p.least, cost)
	}
	return p
}

// take reserves cost if the budget is not used up, so it is overdrawn by one at most. Beyond that,
// the callers have half as much again in equal parts, which none can take from another.
func (b *budget) take(c *caller, callers, cost int64, modest bool) bool {
	limit := b.limit
	if modest {
		limit *= memory.Overdraft
	}
	own := c.requests.Add(cost)
	if b.used.Add(cost)-cost >= limit && own > b.limit/2/callers {
		b.give(c, cost)
		return false
	}
	return true
}

func (b *budget) give(c *caller, cost int64) {
	b.used.Add(-cost)
	c.requests.Add(-cost)
}

// ticket follows some requests of one kind through the store.
type ticket struct {
	s      *Server
	caller *caller
	// Responses go to a stream's out, or else to.
	out    outlet
	to     Responder
	writes bool
	// A node's poll of the system keyspace is left out of the figures about clients.
	poll    bool
	arrived time.Duration
	// A response does not tell which request it ends. So each gives back the least, and the last the rest.
	price    price
	answered atomic.Int64
}

// admit returns a ticket for some requests, or nil.
func (s *Server) admit(c *caller, p price, writes, modest bool, to Responder) *ticket {
	if !s.budget.take(c, s.callers.count.Load()+1, p.all, modest) { // the node itself is one more
		return nil
	}
	return &ticket{s: s, caller: c, to: to, writes: writes, arrived: time.Since(s.epoch), price: p}
}

func (t *ticket) Respond(resp *seampb.Response) {
	due := settlement{s: t.s, now: time.Since(t.s.epoch)}
	due.add(t, admission.Answer{Response: resp})
	if due.end(); t.to != nil {
		t.to.Respond(resp)
	} else {
		t.out.respond(resp, due.now)
	}
}

// RespondAll takes what all processors share once for all the answers, and each stream once.
func (t *ticket) RespondAll(answers []admission.Answer) {
	due, own := settlement{s: t.s, now: time.Since(t.s.epoch)}, answers[:0]
	for _, a := range answers {
		if other, plain := a.To.(*ticket); plain && other.s == t.s && other.to == nil { // one that wraps a ticket has more to do
			own = append(own, a)
		} else {
			a.To.Respond(a.Response)
		}
	}
	for rest := own; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].To.(*ticket) == rest[0].To.(*ticket) {
			n++
		}
		due.add(rest[0].To.(*ticket), rest[:n]...)
		rest = rest[n:]
	}
	for due.end(); len(own) > 0; {
		own = own[0].To.(*ticket).out.st.putOwn(own, due.now)
	}
}

// A settlement gives back the budget of some requests, and counts their responses.
type settlement struct {
	s   *Server
	now time.Duration
	// refund is due to caller.
	caller        *caller
	refund        int64
	reads, writes meter.Samples
}

// add takes some answers for one ticket.
func (due *settlement) add(t *ticket, answers ...admission.Answer) {
	n := int64(len(answers))
	refund := n * t.price.least
	if t.answered.Add(n) == t.price.n {
		refund += t.price.all - t.price.n*t.price.least
	}
	if t.to != nil {
		t.caller.inside.Add(-refund)
	}
	if t.caller != due.caller {
		due.pay()
	}
	if due.caller, due.refund = t.caller, due.refund+refund; t.poll {
		return
	}
	latencies := &due.reads
	if t.writes {
		latencies = &due.writes
	}
	var steps int64
	for _, a := range answers {
		resp := a.Response
		if !t.writes {
			t.s.large.note(resp, due.now)
		} else if resp.Step != nil {
			steps++
		}
		if e := resp.Error; e != nil && (e.Class() == seampb.Transient || e.Code == seampb.Error_UNKNOWN_OUTCOME) {
			if t.s.metrics.Failed.Add(1); e.Code == seampb.Error_OVERLOADED {
				t.s.noteOverload()
			}
		}
	}
	if latencies.Observe(due.now-t.arrived, n-steps); steps > 0 {
		t.s.metrics.Steps.Observe(due.now-t.arrived, steps)
	}
}

func (due *settlement) pay() {
	if due.refund != 0 {
		due.s.budget.give(due.caller, due.refund)
	}
	due.refund = 0
}

func (due *settlement) end() {
	due.pay()
	due.s.metrics.Reads.Add(&due.reads)
	due.s.metrics.Writes.Add(&due.writes)
}

// Certificate lets the store take turns among callers.
func (t *ticket) Certificate() any { return t.caller }

// Unlimited lets the scans of a caller that may write every key keep writers waiting more freely.
func (t *ticket) Unlimited() bool { return t.caller.unlimited }

// Caller lets it take turns among one certificate's streams. The node's own client counts as one.
func (t *ticket) Caller() any {
	if t.out.st != nil {
		return t.out.st
	}
	return nil
}

// submit keeps for this goroutine the last group of reads, and any that no other is free for.
func (t *ticket) submit(reqs []arena.Request) {
	if t.poll = len(reqs) == 1 && reqs[0].IsSystemOp(); !t.poll {
		t.s.hot.note(reqs, t.arrived)
	}
	for ; !t.writes && len(reqs) > readGroup; reqs = reqs[readGroup:] {
		select {
		case t.s.readers <- lentReads{t, [readGroup]arena.Request(reqs)}:
		default:
			t.submitGroup(reqs[:readGroup])
		}
	}
	t.submitGroup(reqs)
}

func (t *ticket) submitGroup(reqs []arena.Request) {
	if !t.writes && t.s.large.recent(t.arrived) {
		if !t.s.large.enter() {
			t.s.refuseExcess(reqs, t)
			return
		}
		defer t.s.large.leave()
	}
	if why := t.s.submit(reqs, t); why != "" {
		t.s.refuse(reqs, t, seampb.Error_UNAVAILABLE, why)
	}
}

// submit hands requests to the store, or says why it will not.
func (s *Server) submit(reqs []arena.Request, to Responder) (why string) {
	if members := s.members.Load(); members != nil && !s.ended.Load() { // an ended store says so itself
		why = members.View().Refusal()
	}
	if why == "" && !s.withStore(func(st Store) { s.submitProved(st, reqs, to) }) {
		why = "the node's store is not running"
	}
	return why
}

// submitRelayed keeps the ticket until the other ranges have answered too.
func (t *ticket) submitRelayed(req *seampb.Request) {
	reqs := arena.Outside(req)
	to := relayed{t, req.Read.CloneVT()}
	if to.read.Fix != nil && !t.Unlimited() {
		to.read.Fix.Limited = true
	}
	if t.s.submit(reqs, to) != "" {
		t.submitGroup(reqs)
	}
}

type relayed struct {
	t    *ticket
	read *seampb.Read
}

func (r relayed) Certificate() any { return r.t.Certificate() }
func (r relayed) Unlimited() bool  { return r.t.Unlimited() }
func (r relayed) Caller() any      { return r.t.Caller() }

func (r relayed) Respond(resp *seampb.Response) {
	go func() {
		r.t.s.cfg.Relay(r.read, resp)
		r.t.Respond(resp)
	}()
}

func (s *Server) refuse(reqs []arena.Request, to Responder, code seampb.Error_Code, why string) {
	for _, req := range reqs {
		refusal := &seampb.Error{Code: code, Message: why}
		if code == seampb.Error_UNAVAILABLE {
			refusal.Route = s.cfg.Directory.Lookup(req.Key())
		}
		to.Respond(&seampb.Response{Tag: req.Tag, Error: refusal})
	}
}

func (s *Server) refuseExcess(reqs []arena.Request, to Responder) {
	s.metrics.Overloaded.Add(uint64(len(reqs)))
	s.noteOverload()
	s.refuse(reqs, to, seampb.Error_OVERLOADED, "too many requests are in flight")
}

// Submit starts requests from inside the process, and answers each exactly once. It
// reorders the slice, and does not keep it. They are charged to the caller whose call ctx is part of,
// and count as one stream of that caller's.
func (s *Server) Submit(ctx context.Context, reqs []*seampb.Request, to Responder) {
	who, writes := s.callerIn(ctx), 0
	for i, req := range reqs {
		if req.Write != nil {
			reqs[i], reqs[writes] = reqs[writes], req
			writes++
		}
	}
	for i, part := range [...][]arena.Request{arena.Outside(reqs[:writes]...), arena.Outside(reqs[writes:]...)} {
		if len(part) == 0 {
			continue
		}
		cost := s.budget.price(part)
		modest := who.inside.Add(cost.all) <= s.budget.limit/modestShare
		if t := s.admit(who, cost, i == 0, modest, to); t != nil {
			t.submit(part)
		} else {
			who.inside.Add(-cost.all)
			s.refuseExcess(part, to)
		}
	}
}

type lentReads struct {
	t    *ticket
	reqs [readGroup]arena.Request
}

// read lends a goroutine, with a stack that has already grown, to streams that
// have more reads than one core should take.
func (s *Server) read() {
	for work := new(lentReads); ; *work = (lentReads{}) {
		select {
		case *work = <-s.readers:
			work.t.submitGroup(work.reqs[:])
		case <-s.closing.Done():
			return
		}
	}
}

// An answer of up to fewRoutes is no report.
const fewRoutes = 64

// Routes reads the node's copy of the directory.
func (s *Server) Routes(ctx context.Context, req *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	if req.Limit == 0 || req.Limit > fewRoutes {
		done, err := s.awaitTurn(ctx, routesReport)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	members, err := s.cluster()
	if err != nil {
		return nil, err
	}
	if s.ended.Load() { // nodes that the salvage did not reach may still serve
		return &seampb.RoutesResponse{Cluster: members.ClusterID(), Ended: true}, nil
	}
	s.noteFeed(ctx, req.SlowestFeed)
	span := keys.Span{Start: req.Start, End: req.End}
	if req.FromEnd && req.Limit > 0 {
		span, _ = s.cfg.Directory.Tail(span, int(req.Limit))
	}
	resp := &seampb.RoutesResponse{
		Routes:  s.cfg.Directory.Span(span, int(req.Limit)),
		Now:     s.sureTime(),
		Cluster: members.ClusterID(),
		Process: members.Process(),
	}
	view, named := members.View(), map[uint64]bool{}
	resp.Version = view.Version
	if p := req.Vouch; p != nil && s.serving(members, members.Process().Store, nil) == nil {
		m, _ := view.Member(p.Store)
		resp.Admitted = new(m.Facts.GetIncarnation() == p.Incarnation && !m.Excluded)
	}
	name := func(store uint64) {
		if named[store] {
			return
		}
		named[store] = true
		if m, _ := view.Member(store); m.Facts != nil {
			resp.Addresses = append(resp.Addresses, m.Address())
		}
	}
	for i, route := range resp.Routes {
		for _, replica := range route.Range.Members {
			name(replica.Store)
		}
		// An idle range goes on naming a lost leader, which a new client would have to find out about.
		if leader, known := view.Member(route.Leader); known && leader.Status != placement.Live {
			resp.Routes[i] = &seampb.Route{Range: route.Range, Term: route.Term}
		}
	}
	if req.HighWater != nil {
		resp.HighWater = s.highWater(ctx, req, view)
	}
	for _, store := range resp.HighWater.GetGatherers() {
		name(store)
	}
	for _, set := range resp.HighWater.GetVoters().GetSets() {
		for _, store := range set.Stores {
			name(store)
		}
	}
	if !req.Everyone {
		return resp, nil
	}
	for _, m := range view.Members {
		if !named[m.Store] && m.Facts != nil && m.Status != placement.Gone {
			resp.Addresses = append(resp.Addresses, m.Address())
		}
	}
	view.MarkBystanders(resp.Addresses)
	if first := s.cfg.Directory.Lookup(nil); first != nil && len(first.Range.Voters()) >= placement.MostReplicas {
		for _, a := range resp.Addresses {
			a.SafeHome = a.Store == first.Leader
		}
	}
	return resp, nil
}
