package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/membership"
)

const (
	// gatherTime is how long Init waits for nodes that it saw before founding.
	gatherTime  = 10 * time.Second
	initTimeout = time.Minute
	// A drain ends after drainTimeout, or drainStall with no leader leaving.
	drainTimeout = 5 * time.Second
	drainStall   = 2 * time.Second
	// drainLinger is for busy clients to be redirected to the new leaders.
	drainLinger = 200 * time.Millisecond
)

// await polls done until it is true or ctx ends.
func await(ctx context.Context, done func() bool) error {
	for !done() {
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Init founds a cluster, and waits until its first range is replicated and led.
func (s *Server) Init(ctx context.Context, req *seampb.InitRequest) (*seampb.InitResponse, error) {
	members := s.members.Load()
	if members == nil {
		return nil, errNoStore
	}
	founding, err := members.Found(ctx, req.Force)
	switch {
	case errors.Is(err, membership.ErrInCluster):
		return nil, status.Error(codes.AlreadyExists, err.Error())
	case errors.Is(err, membership.ErrSilentSeeds), errors.Is(err, membership.ErrSought):
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	case errors.Is(err, membership.ErrClockAhead):
		return nil, status.Error(codes.OutOfRange, err.Error())
	case err != nil:
		return nil, status.Error(codes.Aborted, err.Error())
	}

	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	resp, founded := &seampb.InitResponse{Cluster: members.ClusterID(), Missing: founding.Missing}, time.Now()
	err = await(ctx, func() bool {
		first, view := s.cfg.Directory.Lookup(nil), members.View()
		if first == nil {
			return false
		}
		nodes := count(view.Members, func(m membership.Member) bool { return m.Status == placement.Live })
		voters := count(first.Range.Members, func(m *seampb.Member) bool {
			store, known := view.Member(m.Store)
			return !m.Learner && known && store.Status == placement.Live
		})
		resp.Nodes, resp.Voters = uint32(nodes), uint32(voters)
		gathered := nodes >= founding.Nodes || time.Since(founded) > gatherTime
		settled := !first.Range.Joint() // or it still needs both of its first two voters
		return gathered && settled && voters >= min(placement.Replication, nodes) && first.Leader != 0
	})
	if err != nil {
		return nil, status.Errorf(codes.DeadlineExceeded, "the cluster was founded, but its first range has only %d voters so far", resp.Voters)
	}
	return resp, nil
}

// Draining reports whether the node has been asked to shed its leaders.
func (s *Server) Draining() bool { return s.draining.Load() }

// Drain moves leaders off this node, or lets it take them again.
func (s *Server) Drain(ctx context.Context, req *seampb.DrainRequest) (*seampb.DrainResponse, error) {
	if req.Cancel {
		s.draining.Store(false)
		return &seampb.DrainResponse{Leaders: uint32(s.leaders())}, nil
	}
	return &seampb.DrainResponse{Leaders: uint32(s.ShedLeaders(ctx))}, nil
}

// ShedLeaders starts draining, and waits a few seconds at most, for as long as
// leaders are leaving. It returns how many are left.
func (s *Server) ShedLeaders(ctx context.Context) (left int) {
	s.draining.Store(true)
	members, err := s.cluster()
	if err != nil {
		return 0
	}
	members.Refresh()
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	progress := time.Now()
	await(ctx, func() bool {
		if now := s.leaders(); now != left {
			left, progress = now, time.Now()
		}
		successors := count(members.View().Members, func(m membership.Member) bool { return m.Status == placement.Live && !m.Facts.GetDraining() })
		return left == 0 || successors == 0 || time.Since(progress) > drainStall
	})
	emptied := time.Now()
	await(ctx, func() bool { return s.metrics.Streams.Load() == 0 || time.Since(emptied) > drainLinger })
	return left
}

func (s *Server) leaders() (n int) {
	s.withStore(func(st Store) { n = st.Leaders() })
	return n
}
