package server

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
)

// upgradeTimeout is many rounds of gossip.
const upgradeTimeout = 20 * time.Second

// Upgrade raises the cluster's version, and waits until every folder has it.
func (s *Server) Upgrade(ctx context.Context, _ *seampb.UpgradeRequest) (*seampb.UpgradeResponse, error) {
	members, err := s.cluster()
	if err != nil {
		return nil, err
	}
	resp := &seampb.UpgradeResponse{Previous: members.View().Version}
	if resp.Version, err = members.BeginUpgrade(); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	if await(ctx, func() bool { return members.View().Version >= resp.Version }) != nil {
		return nil, status.Errorf(codes.Aborted, `the upgrade to version %d has begun, and ends once every node has heard of it: see "seam status"`, resp.Version)
	}
	return resp, nil
}
