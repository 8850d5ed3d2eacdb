package server

import (
	"context"
	"path"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/net/certs"
)

var (
	errEnded     = status.Error(codes.Unavailable, seampb.ErrEnded.Error())
	errOnlyNodes = status.Error(codes.PermissionDenied, "only a node may ask for this")
)

// SetEnded says whether a salvage has ended the node's store.
func (s *Server) SetEnded(ended bool) { s.ended.Store(ended) }

// refusal says why the node answers no client, or returns "".
func (s *Server) refusal(view *membership.View) string {
	if s.ended.Load() {
		return seampb.ErrEnded.Error()
	}
	return view.Refusal()
}

// RequireAdmin refuses any other caller.
func RequireAdmin(ctx context.Context, method string) error {
	return requireRole(ctx, certs.Admin, method, errNotAdmin)
}

// requireRole gives the audit trail only the method's name, since a request may hold a private key.
func requireRole(ctx context.Context, role certs.Role, method string, refusal error) error {
	g := certs.GrantIn(ctx)
	if g.Role == role {
		return nil
	}
	g.RefusedAction(func() string { return path.Base(method) })
	return refusal
}

// ForAdmins takes services whose unary calls only an admin may make. It logs only those that it refuses.
func (s *Server) ForAdmins() grpc.ServiceRegistrar {
	return s.rpc.Through(func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if err := RequireAdmin(ctx, info.FullMethod); err != nil {
			return nil, err
		} else if err := awaitJudgment(ctx, req, info); err != nil {
			return nil, err
		}
		return handler(ctx, req)
	})
}

// ForNodes is ForAdmins for calls that only another node may make.
func (s *Server) ForNodes() grpc.ServiceRegistrar {
	return s.rpc.Through(func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if s.cfg.Certs != nil {
			if err := requireRole(ctx, certs.Node, info.FullMethod, errOnlyNodes); err != nil {
				return nil, err
			}
		}
		if err := awaitJudgment(ctx, req, info); err != nil {
			return nil, err
		}
		return handler(ctx, req)
	})
}
