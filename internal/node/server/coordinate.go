package server

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/kv/room"
	"github.com/seamkv/seam/internal/kv/salvage"
)

// While it is coordinated, a transaction takes about txnBytes, and txnWeight times what its request does.
const txnBytes, txnWeight = 2 << 10, 2

// coordinate starts a client's transaction. It is charged to the connection, and not to the budget
// for requests: transactions that filled that would leave no room for their own steps.
func (st *stream) coordinate(req *seampb.Request) {
	reqs, out, cost := room.Outside(req), &outlet{st: st, share: 1, writes: true}, int64(txnBytes+txnWeight*req.Footprint())
	st.mu.Lock()
	ending := st.ending != nil
	st.inFlight += out.share
	st.mu.Unlock()
	why := st.s.whyNotCoordinate()
	if ending {
		why = "the node is stopping"
	}
	switch {
	case st.s.ended.Load():
		st.s.refuse(reqs, out, seampb.Error_REFUSED, salvage.ErrEnded.Error())
	case why != "":
		st.s.refuse(reqs, out, seampb.Error_UNAVAILABLE, why)
	case !st.account.TakeBeside(st.coordinating.Load(), cost):
		st.s.refuseExcess(reqs, out)
	default:
		st.coordinating.Add(cost)
		ctx := st.ctx
		if req.Admin {
			ctx = client.AsAdmin(ctx)
		}
		st.s.cfg.Coordinate(ctx, req.Txn, func(resp *seampb.Response) {
			st.coordinating.Add(-cost)
			st.account.Release(cost)
			resp.Tag = req.Tag
			out.Respond(resp)
		})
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
