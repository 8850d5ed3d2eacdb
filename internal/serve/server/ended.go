package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/net/certs"
)

var errEnded = status.Error(codes.Unavailable, seampb.ErrEnded.Error())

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
func RequireAdmin(ctx context.Context) error {
	if certs.GrantIn(ctx).Role != certs.Admin {
		return errNotAdmin
	}
	return nil
}

// ForAdmins takes services whose unary calls only an admin may make. It does not log them.
func (s *Server) ForAdmins() grpc.ServiceRegistrar {
	return s.rpc.Through(func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if err := RequireAdmin(ctx); err != nil {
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
		if s.cfg.Certs != nil && certs.GrantIn(ctx).Role != certs.Node {
			return nil, status.Error(codes.PermissionDenied, "only a node may ask for this")
		} else if err := awaitJudgment(ctx, req, info); err != nil {
			return nil, err
		}
		return handler(ctx, req)
	})
}
