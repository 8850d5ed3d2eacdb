package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/keys"
)

// maxInFlight is how many requests the budget holds, however small they are.
// More would only wait, and be answered after their callers have given up.
const maxInFlight = 64 << 10

// budget bounds the requests that the store has not answered yet.
type budget struct {
	limit int64
	used  atomic.Int64
}

func (b *budget) cost(req *seampb.Request) int64 { return int64(req.SizeVT()) + b.limit/maxInFlight }

// take reserves cost if the budget is not used up, so it is overdrawn by one at most.
func (b *budget) take(cost int64) bool {
	if b.used.Add(cost)-cost >= b.limit {
		b.used.Add(-cost)
		return false
	}
	return true
}

// ticket follows some requests of one kind through the store.
type ticket struct {
	s       *Server
	to      Responder
	latency *Latencies
	arrived time.Duration
	// share is what each response gives back to the budget.
	share int64
}

// admit returns a ticket for n requests that cost share each, or nil.
func (s *Server) admit(n int, share int64, writes bool, to Responder) *ticket {
	if !s.budget.take(int64(n) * share) {
		return nil
	}
	t := &ticket{s: s, to: to, latency: &s.metrics.Reads, arrived: time.Since(s.epoch), share: share}
	if writes {
		t.latency = &s.metrics.Writes
	}
	return t
}

func (t *ticket) Respond(resp *seampb.Response) {
	t.s.budget.used.Add(-t.share)
	t.latency.observe(time.Since(t.s.epoch) - t.arrived)
	t.to.Respond(resp)
}

func (t *ticket) submit(reqs []*seampb.Request) {
	if !t.s.withStore(func(st Store) { st.Submit(reqs, t) }) {
		t.s.refuse(reqs, t, seampb.Error_UNAVAILABLE, "the node's store is not running")
	}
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

// Submit starts one request from inside the process. It is answered exactly once.
func (s *Server) Submit(req *seampb.Request, to Responder) {
	reqs := []*seampb.Request{req}
	if t := s.admit(1, s.budget.cost(req), req.Write != nil, to); t != nil {
		t.submit(reqs)
	} else {
		s.refuseExcess(reqs, to)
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
		Now:     s.Now(),
		Cluster: members.ClusterID(),
	}
	view, named := members.View(), map[uint64]bool{}
	for _, route := range resp.Routes {
		for _, replica := range route.Range.Members {
			if named[replica.Store] {
				continue
			}
			named[replica.Store] = true
			if m, _ := view.Member(replica.Store); m.Facts != nil {
				resp.Addresses = append(resp.Addresses, m.Address())
			}
		}
	}
	return resp, nil
}
