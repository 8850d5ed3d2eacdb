package server

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/node/membership"
)

var errOtherLineage = status.Error(codes.Aborted, "the node has been through other recoveries than the command knows of")

// Recover takes one step of a recovery. The store rebuilds spans only once it keeps the lost stores out for good.
func (s *Server) Recover(ctx context.Context, req *seampb.RecoverRequest) (*seampb.RecoverResponse, error) {
	members, err := s.cluster()
	if err != nil {
		return nil, err
	}
	if req.Step != seampb.RecoverRequest_REBUILD {
		return &seampb.RecoverResponse{}, changeLineage(members, req)
	} else if !slices.Equal(req.Lineage, members.Lineage()) {
		return nil, errOtherLineage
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
	if err := s.cfg.Rebuild(ctx, req); err != nil {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return &seampb.RecoverResponse{}, nil
}

func changeLineage(members *membership.Membership, req *seampb.RecoverRequest) error {
	own := members.Lineage()
	switch {
	case members.Process().Store != req.Store:
		return status.Errorf(codes.Aborted, "the node does not run store %d", req.Store)
	case slices.Equal(req.Lineage, own):
		return nil
	case len(req.Lineage) != len(own)+1 || !slices.Equal(req.Lineage[:len(own)], own):
		return errOtherLineage
	}
	recovery := req.Lineage[len(own)]
	var err error
	if req.Step == seampb.RecoverRequest_FOLLOW {
		err = cmp.Or(members.Follow(recovery), membership.ErrNewLineage)
	} else if i := slices.IndexFunc(req.Lost, func(store uint64) bool {
		m, _ := members.View().Member(store)
		return m.Status == placement.Live && m.Facts != nil
	}); i >= 0 {
		return status.Errorf(codes.FailedPrecondition, "store %d is running: stop it first", req.Lost[i])
	} else if err = members.Invite(recovery); err == nil {
		return nil
	}
	if errors.Is(err, membership.ErrNewLineage) {
		return status.Error(codes.Unavailable, "the store is restarting")
	}
	return status.Error(codes.Aborted, err.Error())
}
