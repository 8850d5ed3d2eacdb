package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/room"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node/systemapi"
)

// An admin could otherwise rewrite the audit trail.
var errNotNode = errors.New("only nodes may use the system keyspace")

// ActorIn says who has made a call.
func ActorIn(ctx context.Context) *seampb.Actor {
	addr, called := ctx.Value(fromKey{}).(string)
	if !called {
		return &seampb.Actor{Name: "the node itself"}
	}
	return &seampb.Actor{Name: certs.GrantIn(ctx).Name, Addr: addr}
}

// RegisterSystem serves the system keyspace to admins. The service audits its own changes.
func (s *Server) RegisterSystem(service seampb.SystemServer) {
	seampb.RegisterSystemServer(s.rpc.Through(func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if certs.GrantIn(ctx).Role != certs.Admin {
			return s.guardAdmin(ctx, req, info, handler)
		}
		return handler(ctx, req)
	}), service)
}

// auditAction adds what an admin has done to the audit trail.
func (s *Server) auditAction(ctx context.Context, action string, req proto.Message) {
	trail, detail := systemapi.Admin, summary(req)
	switch op, _ := req.(*seampb.RangeOp); {
	case op == nil:
	case op.Kind == seampb.RangeOp_RESTORE && op.Restore.GetPhase() == seampb.Restoration_OPEN:
		action, detail = "open", ""
	case op.Kind == seampb.RangeOp_RESTORE:
		action, detail = "restore", ""
	default:
		trail, action, detail = systemapi.RangeOps, "range "+op.Kind.String(), shorten(op.Key)
		if op.Store != 0 {
			detail += fmt.Sprint(", store ", op.Store)
		}
	}
	if s.cfg.Audit != nil {
		s.cfg.Audit(trail, 0, ActorIn(ctx), strings.ToLower(action), detail)()
	}
}

func (st *stream) mayBeNode() bool { return st.grant.Role == certs.Node || st.s.cfg.Certs == nil }

// permit also sees that a span delete names its caller. Only a node may name another.
func (st *stream) permit(req *seampb.Request) error {
	switch {
	case req.IsSystemOp() && st.mayBeNode():
		return nil
	case req.IsSystemOp():
		return errNotNode
	case !req.DeletesSpan():
		req.Actor = nil
	case req.Actor == nil || !st.mayBeNode():
		req.Actor = ActorIn(st.ctx)
	}
	return permit(st.grant, req)
}

// submitAudited hands requests to the store, and has the span deletes among them audited once they are answered.
func (s *Server) submitAudited(st Store, reqs []room.Request, to Responder) {
	for t, ok := to.(*ticket); ok && t.writes && s.cfg.Audit != nil; {
		i := slices.IndexFunc(reqs, func(req room.Request) bool { return req.Actor != nil })
		if i < 0 {
			break
		}
		st.Submit(reqs[:i], to)
		st.Submit(reqs[i:i+1], &audited{t, s.auditSpan(reqs[i].Request)})
		reqs = reqs[i+1:]
	}
	st.Submit(reqs, to)
}

// auditSpan prepares the entry of a span delete.
func (s *Server) auditSpan(req *seampb.Request) (record func()) {
	w := req.Write
	id, span := w.Nonce, keys.Span{Start: w.Key, End: w.Mutation.GetEnd()}
	if whole := (keys.Span{Start: req.PartOf.GetStart(), End: req.PartOf.GetEnd()}); req.PartOf != nil && whole.Covers(span) {
		id, span = req.PartOf.Id, whole
	}
	return s.cfg.Audit(systemapi.SpanDeletes, id, req.Actor, "span delete", describeSpan(span.Start, span.End))
}

// auditTxn records each span that a transaction may have deleted.
func (s *Server) auditTxn(req *seampb.Request, resp *seampb.Response) {
	if resp.Error != nil && resp.Error.Code != seampb.Error_UNKNOWN_OUTCOME {
		return
	}
	for part := range req.Txn.Txn.Parts {
		if part.Writes && part.End != nil {
			s.cfg.Audit(systemapi.SpanDeletes, req.Txn.Txn.Call, req.Actor, "transaction with a span delete", describeSpan(part.Key, part.End))()
		}
	}
}

func describeSpan(start, end []byte) string { return "[" + shorten(start) + ", " + shorten(end) + ")" }

// shorten quotes a key, and leaves room in an entry for a second.
func shorten(key []byte) string {
	const most = 190
	quoted := fmt.Sprintf("%q", key[:min(len(key), most)])
	if len(quoted) > most {
		return quoted[:most] + "..."
	}
	return quoted
}

type audited struct {
	*ticket
	record func()
}

func (a *audited) Respond(resp *seampb.Response) {
	if resp.Error == nil || resp.Error.Code == seampb.Error_UNKNOWN_OUTCOME {
		a.record()
	}
	a.ticket.Respond(resp)
}
