package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/placement"
)

// Recover has the store rebuild some spans, once it keeps the lost stores out for good.
func (s *Server) Recover(ctx context.Context, req *seampb.RecoverRequest) (*seampb.RecoverResponse, error) {
	members, err := s.cluster()
	if err != nil {
		return nil, err
	}
	for _, store := range req.Lost {
		if m, _ := members.View().Member(store); m.Status != placement.Gone {
			return nil, status.Errorf(codes.FailedPrecondition, "store %d has not been declared gone", store)
		}
	}
	for _, rebuild := range req.Rebuilds {
		if d := rebuild.Range; len(d.GetMembers()) != 1 || d.Members[0].Store != req.Store || d.Span().Empty() {
			return nil, status.Error(codes.InvalidArgument, "a rebuilt range must hold some keys, on this store alone")
		}
	}
	req.Now = s.Now()
	if err := s.cfg.Rebuild(ctx, req); err != nil {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return &seampb.RecoverResponse{}, nil
}
