package server

import (
	"cmp"
	"context"
	"errors"
	"path"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/net/certs"
)

var (
	errNotAdmin = status.Error(codes.PermissionDenied, "this needs an admin certificate")
	errLimited  = status.Error(codes.PermissionDenied, "this needs a certificate that is not limited to some keys")
	errRangeOp  = errors.New("changing a range needs an admin certificate")
	// A lock names its session's home, which may be any key.
	errHolds     = errors.New("the certificate is limited to some keys, and so may not list locks")
	errRecords   = errors.New("reading the records of request IDs needs an admin certificate")
	errStep      = errors.New("only a node may send the steps of a transaction")
	errAmbiguous = errors.New("a request holds exactly one of a write, a read, a transaction and a range's operation")
)

// permit returns an error unless a request is within a grant. It drops a false claim to be an operator's, and marks the puts that must create.
func permit(g *certs.Grant, req *seampb.Request) error {
	inside := g.Role == certs.Admin || g.Role == certs.Node
	req.Admin = req.Admin && inside
	switch op := req.RangeOp; {
	case req.Write.GetLoad() != nil && !inside:
		return errRangeOp
	case req.Read.GetChanges().GetRecords() && !inside:
		return errRecords
	case changesRange(op) && g.Role != certs.Admin && !(inside && asksPhase(op)):
		return errRangeOp
	case req.Mixed():
		return errAmbiguous
	case g.Unlimited():
		return nil
	case req.Txn != nil:
		return g.ConfineTxn(req.Txn.Txn)
	case op.GetKind() == seampb.RangeOp_LOCKS && !g.SeesAll():
		return errHolds
	case req.Write != nil && req.PartOf != nil: // or what a refused span delete deletes would depend on the splits
		return cmp.Or(g.Allows(keys.Span{Start: req.PartOf.Start, End: req.PartOf.End}, true), g.ConfineWrite(req.Write))
	case req.Write != nil:
		return g.ConfineWrite(req.Write)
	case req.Read.GetShape() != seampb.Read_GET:
		return g.Allows(keys.Span{Start: req.Read.Key, End: req.Read.End}, false)
	}
	return g.Allows(keys.Only(req.Key()), false)
}

func changesRange(op *seampb.RangeOp) bool {
	return op.GetKind() != seampb.RangeOp_DESCRIBE && op.GetKind() != seampb.RangeOp_LOCKS
}

func asksPhase(op *seampb.RangeOp) bool {
	return op.Kind == seampb.RangeOp_RESTORE && op.Restore == nil
}

// isAction reports whether a request is logged as an admin's. A restore takes each
// step on every range, and the first range's stands for them all.
func isAction(req *seampb.Request) bool {
	if op := req.RangeOp; op.GetKind() == seampb.RangeOp_RESTORE || op.GetRestore() != nil {
		return op.Restore != nil && len(op.Key) == 0
	}
	return changesRange(req.RangeOp) && !req.IsSystemOp()
}

// guardAdmin lets only an admin change the cluster, and logs each attempt with who made it.
func (s *Server) guardAdmin(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (resp any, err error) {
	g := certs.GrantIn(ctx)
	switch req.(type) {
	case *seampb.StatusRequest:
		return s.guardReport(ctx, statusReport, req, handler)
	case *seampb.InspectRequest:
		return s.guardReport(ctx, inspectReport, req, handler)
	case *seampb.HistoryRequest:
		return s.guardReport(ctx, historyReport, req, handler)
	}
	action := path.Base(info.FullMethod)
	if err = errNotAdmin; g.Role == certs.Admin {
		err = awaitJudgment(ctx, req, info)
	}
	if err == nil {
		resp, err = s.act(ctx, action, req.(proto.Message), handler)
	}
	s.logAction(ctx, action, req.(proto.Message), err)
	return resp, err
}

func (s *Server) guardReport(ctx context.Context, r report, req any, handler grpc.UnaryHandler) (any, error) {
	if g := certs.GrantIn(ctx); !g.SeesAll() {
		g.Refused("read", errors.New("a report on the cluster"))
		return nil, errLimited
	}
	done, err := s.awaitTurn(ctx, r)
	if err != nil {
		return nil, err
	}
	defer done()
	return handler(ctx, req)
}

// maxLogged bounds what the log shows of a request. A recovery's may name thousands of ranges.
const maxLogged = 500

// Any certificate can make attempts that are refused, and must not fill the disk with them.
const refusalsLoggedPerSecond, refusalsLoggedAtOnce = 1, 100

// logAction gives refused attempts a message of their own, so that they push no real action out of the events.
func (s *Server) logAction(ctx context.Context, action string, req proto.Message, err error) {
	message := "admin action"
	if g := certs.GrantIn(ctx); g.Role != certs.Admin {
		g.RefusedAction(func() string { return action + " " + summary(req) })
		if message = "refused an admin action"; !s.refusals.Allow() {
			return
		}
	}
	attrs := []any{"action", action, "request", summary(req), "by", certs.GrantIn(ctx).Name, "from", ctx.Value(fromKey{})}
	if err != nil {
		attrs = append(attrs, "err", status.Convert(err).Message())
	}
	s.cfg.Logger.Info(message, attrs...)
	if op, ok := req.(*seampb.RangeOp); ok && err == nil && s.cfg.Audit != nil {
		trail, action, detail := describeRangeOp(op)
		s.cfg.Audit().Audit(trail, ActorIn(ctx), strings.ToLower(action), detail, op.Call)
	}
}

func summary(req proto.Message) string {
	text := prototext.MarshalOptions{}.Format(req)
	return text[:min(len(text), maxLogged)]
}
