package server

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/placement"
)

// maxInFlight is how many requests the budget holds, however small they are.
// More would only wait, and be answered after their callers have given up.
const maxInFlight = 64 << 10

// A stream that has no more than one part in modestShare of the budget may overdraw it.
const modestShare = 1024

// budget bounds the requests that the store has not answered yet.
type budget struct {
	limit int64
	used  atomic.Int64
}

// share returns what each of some requests costs, on average.
func (b *budget) share(reqs []*seampb.Request) int64 {
	total := 0
	for _, req := range reqs {
		total += req.Footprint()
	}
	return int64(total/len(reqs)) + b.limit/maxInFlight
}

// take reserves cost if the budget is not used up, so it is overdrawn by one at most.
func (b *budget) take(cost int64, modest bool) bool {
	limit := b.limit
	if modest {
		limit *= memory.Overdraft
	}
	if b.used.Add(cost)-cost >= limit {
		b.used.Add(-cost)
		return false
	}
	return true
}

// ticket follows some requests of one kind through the store.
type ticket struct {
	s       *Server
	to      Responder
	writes  bool
	arrived time.Duration
	// share is what each response gives back to the budget.
	share int64
}

// admit returns a ticket for n requests that cost share each, or nil.
func (s *Server) admit(n int, share int64, writes, modest bool, to Responder) *ticket {
	if !s.budget.take(int64(n)*share, modest) {
		return nil
	}
	return &ticket{s: s, to: to, writes: writes, arrived: time.Since(s.epoch), share: share}
}

func (t *ticket) Respond(resp *seampb.Response) {
	t.s.budget.used.Add(-t.share)
	latency := &t.s.metrics.Reads
	if t.writes {
		latency = &t.s.metrics.Writes
	}
	latency.observe(time.Since(t.s.epoch) - t.arrived)
	if e := resp.Error; e != nil && (e.Code == seampb.Error_UNAVAILABLE || e.Code == seampb.Error_UNKNOWN_OUTCOME || e.Code == seampb.Error_OVERLOADED) {
		t.s.metrics.Failed.Add(1)
	}
	t.to.Respond(resp)
}

// Caller lets the store take turns among streams. The node's own client counts as one.
func (t *ticket) Caller() any {
	if o, ok := t.to.(*outlet); ok {
		return o.st
	}
	return nil
}

// submit keeps for this goroutine the last group of reads, and any that no other is free for.
func (t *ticket) submit(reqs []*seampb.Request) {
	t.s.hot.note(reqs, t.arrived)
	for ; !t.writes && len(reqs) > readGroup; reqs = reqs[readGroup:] {
		group := slices.Clone(reqs[:readGroup])
		select {
		case t.s.readers <- func() { t.submitGroup(group) }:
		default:
			t.submitGroup(group)
		}
	}
	t.submitGroup(reqs)
}

func (t *ticket) submitGroup(reqs []*seampb.Request) {
	if !t.s.withStore(func(st Store) { st.Submit(reqs, t) }) {
		t.s.refuse(reqs, t, seampb.Error_UNAVAILABLE, "the node's store is not running")
	}
}

// submitRelayed keeps the ticket until the other ranges have answered too.
func (t *ticket) submitRelayed(req *seampb.Request) {
	reqs := []*seampb.Request{req}
	to := relayed{t, req.Read.CloneVT()}
	if !t.s.withStore(func(st Store) { st.Submit(reqs, to) }) {
		t.submitGroup(reqs)
	}
}

type relayed struct {
	t    *ticket
	read *seampb.Read
}

func (r relayed) Caller() any { return r.t.Caller() }

func (r relayed) Respond(resp *seampb.Response) {
	go func() {
		r.t.s.cfg.Relay(r.read, resp)
		r.t.Respond(resp)
	}()
}

func (s *Server) refuse(reqs []*seampb.Request, to Responder, code seampb.Error_Code, why string) {
	for _, req := range reqs {
		refusal := &seampb.Error{Code: code, Message: why}
		if code == seampb.Error_UNAVAILABLE {
			refusal.Route = s.cfg.Directory.Lookup(req.Key())
		}
		to.Respond(&seampb.Response{Tag: req.Tag, Error: refusal})
	}
}

func (s *Server) refuseExcess(reqs []*seampb.Request, to Responder) {
	s.metrics.Overloaded.Add(uint64(len(reqs)))
	s.refuse(reqs, to, seampb.Error_OVERLOADED, "too many requests are in flight")
}

// Submit starts requests from inside the process, and answers each exactly once. It
// reorders the slice, and does not keep it.
func (s *Server) Submit(reqs []*seampb.Request, to Responder) {
	writes := 0
	for i, req := range reqs {
		if req.Write != nil {
			reqs[i], reqs[writes] = reqs[writes], req
			writes++
		}
	}
	for i, part := range [...][]*seampb.Request{reqs[:writes], reqs[writes:]} {
		if len(part) == 0 {
			continue
		}
		if t := s.admit(len(part), s.budget.share(part), i == 0, false, to); t != nil {
			t.submit(part)
		} else {
			s.refuseExcess(part, to)
		}
	}
}

// read lends a goroutine, with a stack that has already grown, to streams that
// have more reads than one core should take.
func (s *Server) read() {
	for {
		select {
		case work := <-s.readers:
			work()
		case <-s.closing.Done():
			return
		}
	}
}

// Routes reads the node's copy of the directory.
func (s *Server) Routes(_ context.Context, req *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	members, err := s.cluster()
	if err != nil {
		return nil, err
	}
	resp := &seampb.RoutesResponse{
		Routes:  s.cfg.Directory.Span(keys.Span{Start: req.Start, End: req.End}, int(req.Limit)),
		Now:     s.sureTime(),
		Cluster: members.ClusterID(),
		Process: members.Process(),
	}
	s.withStore(func(st Store) { resp.GuessedNow = st.GuessTime() })
	view, named := members.View(), map[uint64]bool{}
	if p := req.Vouch; p != nil && s.serving(members, members.Process().Store) == nil {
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
	for _, route := range resp.Routes {
		for _, replica := range route.Range.Members {
			name(replica.Store)
		}
	}
	if req.HighWater != nil {
		resp.HighWater = s.highWater(*req.HighWater)
	}
	for _, set := range resp.HighWater.GetVoters().GetSets() {
		for _, store := range set.Stores {
			name(store)
		}
	}
	for _, m := range view.Members {
		if req.Everyone && !named[m.Store] && m.Facts != nil && m.Status != placement.Gone {
			resp.Addresses = append(resp.Addresses, m.Address())
		}
	}
	return resp, nil
}

// highWater leaves out the voter sets if they have the digest that the caller knows.
func (s *Server) highWater(known uint64) *seampb.HighWater {
	answer := new(seampb.HighWater)
	s.withStore(func(st Store) {
		var sure bool
		if answer.Mark, sure = st.HighWater(); sure {
			answer.Store = st.ID()
		}
	})
	if sets := s.cfg.Directory.VoterSets(); sets.Digest != known {
		answer.Voters = sets
	}
	return answer
}
