package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/serve/systemapi"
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
		} else if err := awaitJudgment(ctx, req, info); err != nil {
			return nil, err
		}
		return handler(ctx, req)
	}), service)
}

// act does what an admin asks, once no crash or lost disk can leave that out of the audit trail.
func (s *Server) act(ctx context.Context, name string, req proto.Message, handler grpc.UnaryHandler) (any, error) {
	if s.cfg.Audit == nil {
		return handler(ctx, req)
	}
	audit, detail, subject, cancel := s.cfg.Audit(), summary(req), name, false
	var process uint64
	var begun codes.Code   // is that of a failure which comes once the action has taken effect
	var halfway codes.Code // is that of one after which gossip or a restart may finish it
	switch req := req.(type) {
	case *seampb.DrainRequest:
		detail, cancel = strings.TrimSpace(audit.Addr()+" "+detail), req.Cancel
		process = uint64(s.epoch.UnixNano()) // a restart ends a drain, so the next is another occasion
	case *seampb.RemoveRequest:
		subject, cancel, halfway = fmt.Sprint(name, req.Store), req.Cancel, codes.Internal
	case *seampb.InitRequest:
		if _, err := s.cluster(); err == nil { // it is refused, and must say why
			return handler(ctx, req)
		}
		begun, halfway = codes.DeadlineExceeded, codes.Aborted
	case *seampb.UpgradeRequest:
		begun = codes.Aborted
	}
	action := audit.Begin(ActorIn(ctx), strings.ToLower(name), detail)
	var unsaved error
	if carriedByCommand(req) {
		_ = audit.Share()
	} else {
		unsaved = audit.Secure()
	}
	if err := cmp.Or(unsaved, ctx.Err()); err != nil {
		action.End()
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	resp, err := handler(ctx, req)
	if err == nil || status.Code(err) == begun {
		action.Done(process + audit.Occasion(subject, cancel))
	} else if status.Code(err) == halfway {
		action.Doubt()
	}
	action.End()
	_ = audit.Share() // or the outcome may stay unknown
	return resp, err
}

// carriedByCommand reports whether "seam node remove" takes a step to several nodes itself, each of which makes an entry.
// One that is cut off from the others must record it too, so it goes ahead whoever has saved that.
func carriedByCommand(req proto.Message) bool {
	step, _ := req.(*seampb.RemoveRequest)
	return step.GetWriteOff() || len(step.GetKnown()) > 0
}

// witnessWriteOff is for the question that most voters answer before any node records a write-off, or its end.
// So the entry outlasts the disk of one that is cut off when it does. The step may yet be refused, so the entry claims only the question.
func (s *Server) witnessWriteOff(ctx context.Context, req *seampb.InspectRequest) error {
	store, flag := req.WriteOff, "--force"
	if store == 0 {
		store, flag = req.CallOff, "--cancel"
	}
	if store == 0 {
		return nil
	} else if err := RequireAdmin(ctx, "Remove"); err != nil {
		return err
	} else if s.cfg.Audit != nil {
		audit, subject := s.cfg.Audit(), fmt.Sprint("store ", store)
		audit.Witness(ctx, ActorIn(ctx), "check removal", subject+", whether "+flag+" may go ahead", audit.Occasion(subject, req.WriteOff == 0))
	}
	return nil
}

func describeRangeOp(op *seampb.RangeOp) (_ systemapi.Trail, action, detail string) {
	switch {
	case op.Kind == seampb.RangeOp_RESTORE && op.Restore.GetPhase() == seampb.Restoration_OPEN:
		return systemapi.Admin, "open", ""
	case op.Kind == seampb.RangeOp_RESTORE:
		return systemapi.Admin, "restore", ""
	}
	if detail = systemapi.Shorten(op.Key); op.Store != 0 {
		detail += fmt.Sprint(", store ", op.Store)
	}
	return systemapi.RangeOps, "range " + op.Kind.String(), detail
}

// submitAction is for a range's operation that has been audited.
func (t *ticket) submitAction(req arena.Request) {
	one := []arena.Request{req}
	if t.s.cfg.Audit != nil {
		if err := t.s.cfg.Audit().Secure(); err != nil {
			t.s.refuse(one, t, seampb.Error_UNAVAILABLE, err.Error())
			return
		}
	}
	t.submit(one)
}

func (st *stream) mayBeNode() bool { return st.grant.Role == certs.Node || st.s.cfg.Certs == nil }

// permit also sees that a span delete names its caller. Only a node may name another.
func (st *stream) permit(req *seampb.Request) (err error) {
	switch {
	case req.IsSystemOp() && st.mayBeNode():
		return nil
	case req.IsSystemOp():
		st.grant.Refused("write", errNotNode)
		return errNotNode
	case !req.DeletesSpan():
		req.Actor = nil
	case req.Actor == nil || !st.mayBeNode():
		req.Actor = ActorIn(st.ctx)
	}
	if err = permit(st.grant, req); err != nil {
		st.noteRefusal(req, err)
	}
	return err
}

// submitAudited hands requests to the store. A span delete among them goes later, once it is noted for the audit trail.
func (s *Server) submitAudited(st Store, reqs []arena.Request, to Responder) {
	for t, ok := to.(*ticket); ok && t.writes && s.cfg.Audit != nil; {
		i := slices.IndexFunc(reqs, func(req arena.Request) bool { return req.Actor != nil })
		if i < 0 {
			break
		}
		st.Submit(reqs[:i], to)
		go s.submitSpanDelete(reqs[i], t)
		reqs = reqs[i+1:]
	}
	st.Submit(reqs, to)
}

func (s *Server) submitSpanDelete(req arena.Request, t *ticket) {
	w, one := req.Write, []arena.Request{req}
	asked := systemapi.Deletes{Call: cmp.Or(req.PartOf.GetId(), w.Nonce), Spans: []keys.Span{{Start: w.Key, End: w.Mutation.GetEnd()}}}
	settle, err := s.cfg.Audit().AuditDeletes(req.Actor, asked)
	to := &audited{&proved{ticket: t, admin: req.Admin, repeat: true}, asked, settle}
	if err != nil {
		s.refuse(one, to, seampb.Error_UNAVAILABLE, err.Error())
	} else if !s.withStore(func(st Store) { st.Submit(one, to) }) {
		s.refuse(one, to, seampb.Error_UNAVAILABLE, "the node's store is not running")
	}
}

type audited struct {
	*proved
	deletes systemapi.Deletes
	record  func(systemapi.Deletes)
}

func (a *audited) Respond(resp *seampb.Response) {
	if resp.Replayed { // the attempt that deleted it has an entry
		a.deletes.Spans, resp.Replayed = nil, false
	} else if resp.Error == nil {
		a.deletes.Spans[0], a.deletes.Timestamp = a.deletes.Spans[0].Intersect(keys.Span{End: resp.Resume}), resp.Timestamp
	} else if resp.Error.Code != seampb.Error_UNKNOWN_OUTCOME {
		a.deletes.Spans = nil
	}
	a.record(a.deletes)
	a.proved.Respond(resp)
}

// coordinateAudited is for a transaction that may delete spans. It waits for the disk.
func (s *Server) coordinateAudited(ctx context.Context, share uint16, req *seampb.Request, respond func(*seampb.Response)) {
	t := req.Txn.Txn
	deletes := systemapi.Deletes{Call: t.Call, InTransaction: len(t.Checks) > 0 || len(t.Then) != 1 || t.Then[0].GetNested() != nil}
	for part := range t.Parts {
		if part.Writes && part.End != nil {
			deletes.Spans = append(deletes.Spans, part.Span())
		}
	}
	settle, err := s.cfg.Audit().AuditDeletes(req.Actor, deletes)
	if err != nil {
		settle(systemapi.Deletes{})
		respond(&seampb.Response{Error: &seampb.Error{Message: err.Error(), Unfit: true}})
		return
	}
	s.cfg.Coordinate(ctx, share, req, func(resp *seampb.Response) {
		if result := resp.Result; result.GetDecline() != nil || result.GetReplayed() || resp.Error != nil && resp.Error.Code != seampb.Error_UNKNOWN_OUTCOME {
			deletes.Spans = nil
		} else if result != nil {
			deletes.Spans, deletes.Timestamp = spansDeleted(nil, t, result.Branch), result.Timestamp
		}
		settle(deletes)
		respond(resp)
	})
}

// spansDeleted appends those of the branches that ran.
func spansDeleted(spans []keys.Span, t *seampb.Txn, ran *seampb.Branch) []keys.Span {
	steps := t.Otherwise
	if ran.Succeeded {
		steps = t.Then
	}
	for i, step := range steps {
		if step.GetKind() == seampb.Step_NESTED {
			spans = spansDeleted(spans, step.Nested, ran.Steps[i].Nested)
		} else if step.GetKind() == seampb.Step_DELETE && step.End != nil {
			span := keys.Span{Start: step.Key, End: step.End}
			if string(span.Start) == "\x00" { // which is how a transaction spells an open start
				span.Start = nil
			}
			spans = append(spans, span)
		}
	}
	return spans
}
