package server

import (
	"context"
	"errors"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/placement"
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
	if !isAdmin(ctx) {
		return nil, errNotAdmin
	}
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
	case err != nil:
		return nil, status.Error(codes.Aborted, err.Error())
	}

	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	resp, founded := &seampb.InitResponse{Cluster: members.ClusterID(), Missing: founding.Missing}, time.Now()
	err = await(ctx, func() bool {
		c := s.census(members)
		if len(c.routes) == 0 {
			return false
		}
		nodes, voters := c.count(isLive), c.voters(c.routes[0], isLive)
		resp.Nodes, resp.Voters = uint32(nodes), uint32(voters)
		gathered := nodes >= founding.Nodes || time.Since(founded) > gatherTime
		return gathered && voters >= min(placement.Replication, nodes) && c.routes[0].Leader != 0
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
	if !isAdmin(ctx) {
		return nil, errNotAdmin
	}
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
		successors := takeCensus(members.View().Members, nil).count(func(n *seampb.NodeStatus) bool { return isLive(n) && !n.Draining })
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

// Remove marks a store as leaving, as gone, or as neither.
func (s *Server) Remove(ctx context.Context, req *seampb.RemoveRequest) (*seampb.RemoveResponse, error) {
	if !isAdmin(ctx) {
		return nil, errNotAdmin
	}
	members, err := s.cluster()
	if err != nil {
		return nil, err
	} else if !s.withStore(func(Store) {}) {
		return nil, errNoStore
	}
	c := s.census(members)
	node := c.find(req.Node)
	if node == nil {
		return nil, status.Errorf(codes.NotFound, "no node has the ID or address %q", req.Node)
	}
	mark, err := c.markFor(node, req)
	if err != nil {
		return nil, err
	}
	if err := members.Mark(node.Store, mark); err != nil {
		return nil, status.Errorf(codes.Internal, "recording the removal: %v", err)
	}
	return &seampb.RemoveResponse{Node: s.census(members).nodes[node.Store]}, nil
}

// find returns the store with an ID, or the liveliest at an address.
func (c census) find(name string) (found *seampb.NodeStatus) {
	if id, err := strconv.ParseUint(name, 10, 64); err == nil {
		return c.nodes[id]
	}
	for _, node := range c.nodes {
		if name != "" && node.Addr == name && (found == nil || node.State < found.State) {
			found = node
		}
	}
	return found
}

// markFor returns the mark that a request asks for, unless it could only do harm.
func (c census) markFor(node *seampb.NodeStatus, req *seampb.RemoveRequest) (membership.Mark_Kind, error) {
	refuse := func(format string, args ...any) (membership.Mark_Kind, error) {
		return 0, status.Errorf(codes.FailedPrecondition, format, args...)
	}
	remains := func(n *seampb.NodeStatus) bool { return n != node && n.State != seampb.NodeStatus_GONE }
	switch {
	case req.Cancel && (req.Force || node.State == seampb.NodeStatus_GONE):
		return refuse("a store that is gone cannot be brought back")
	case req.Cancel:
		return membership.Mark_NONE, nil
	case req.Force && isLive(node):
		return refuse("%s is running: remove it without force, or stop it first", node.Addr)
	case req.Force:
		for _, route := range c.routes {
			if node.State != seampb.NodeStatus_GONE && route.Range.OnStore(node.Store) != nil && !c.hasMajority(route, remains) {
				return refuse("range %d could never regain a majority without store %d", route.Range.Id, node.Store)
			}
		}
		return membership.Mark_GONE, nil
	}
	staying := c.count(func(n *seampb.NodeStatus) bool { return remains(n) && isListed(n) && !n.Leaving })
	if isLive(node) && !node.Leaving && node.Replicas > 0 && staying < placement.Replication {
		return refuse("only %d nodes would be left for %d replicas of each range: add a node first", staying, placement.Replication)
	}
	return membership.Mark_LEAVING, nil
}
