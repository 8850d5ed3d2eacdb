package server

import (
	"cmp"
	"context"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/certs"
)

// While it is coordinated, a transaction takes about txnBytes, and txnWeight times what its request does.
const txnBytes, txnWeight = 2 << 10, 2

// coordinate starts a client's transaction, or takes a leader's reminder. It is charged to the connection, and not to the budget
// for requests: transactions that filled that would leave no room for their own steps.
func (st *stream) coordinate(req *seampb.Request) {
	reqs, out, cost := arena.Outside(req), &outlet{st: st, share: 1, writes: true}, int64(txnBytes+txnWeight*req.Footprint())
	st.mu.Lock()
	ending := st.ending != nil
	st.inFlight += out.share
	st.mu.Unlock()
	why := st.s.whyNotCoordinate()
	if ending {
		why = "the node is stopping"
	} else if why == "" && st.grant.InDoubt() {
		why = certs.ErrInDoubt.Error()
	}
	switch {
	case st.s.ended.Load():
		st.s.refuse(reqs, out, seampb.Error_REFUSED, seampb.ErrEnded.Error())
	case why != "":
		out.Respond(&seampb.Response{Tag: req.Tag, Error: &seampb.Error{Message: why, Unfit: true}})
	case req.AboutSession():
		st.s.cfg.Coordinate(st.ctx, 0, req, func(resp *seampb.Response) {
			resp.Tag = req.Tag
			out.Respond(resp)
		})
	case !st.account.TakeBeside(st.coordinating.Load(), cost):
		st.s.refuseExcess(reqs, out)
	default:
		st.coordinating.Add(cost)
		st.s.coordinate(st.ctx, cmp.Or(st.passedOnFor(reqs[0]), st.caller.share), req, func(resp *seampb.Response) {
			st.coordinating.Add(-cost)
			st.account.Release(cost)
			resp.Tag = req.Tag
			out.Respond(resp)
		})
	}
}

// Coordinate takes a transaction or a reminder from inside the process, and responds once.
func (s *Server) Coordinate(ctx context.Context, req *seampb.Request, respond func(*seampb.Response)) {
	s.coordinate(ctx, s.ShareIn(ctx), req, respond)
}

func (s *Server) coordinate(ctx context.Context, share uint16, req *seampb.Request, respond func(*seampb.Response)) {
	if req.Actor == nil || s.cfg.Audit == nil {
		s.cfg.Coordinate(ctx, share, req, respond)
	} else {
		go s.coordinateAudited(ctx, share, req, respond)
	}
}

// whyNotCoordinate returns "" unless the node serves no client.
func (s *Server) whyNotCoordinate() string {
	members := s.members.Load()
	if members == nil || !s.withStore(func(Store) {}) {
		return "the node's store is not running"
	}
	return members.View().Refusal()
}
