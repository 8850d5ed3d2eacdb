package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/keys"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/placement"
)

var nodeStates = map[placement.Status]seampb.NodeStatus_State{
	placement.Live: seampb.NodeStatus_LIVE, placement.Silent: seampb.NodeStatus_SILENT,
	placement.Dead: seampb.NodeStatus_DEAD, placement.Gone: seampb.NodeStatus_GONE,
}

// census is the directory counted up against a view of the stores.
type census struct {
	routes []*seampb.Route
	nodes  map[uint64]*seampb.NodeStatus
}

func takeCensus(members []membership.Member, routes []*seampb.Route) census {
	c := census{routes: routes, nodes: map[uint64]*seampb.NodeStatus{}}
	for _, m := range members {
		f, u := m.Facts, m.Facts.GetUsage()
		node := &seampb.NodeStatus{
			Store: m.Store, Addr: f.GetAddr(), Http: f.GetHttp(), Zone: f.GetZone(), Machine: f.GetMachine(),
			State: nodeStates[m.Status], Leaving: m.Leaving, Displaced: m.Displaced, Full: f.GetFull(),
		}
		if m.Status == placement.Live {
			node.Draining, node.Load = f.GetDraining(), float64(u.GetLoad())
			node.Waiting, node.WaitingFor = u.GetWaiting(), u.GetWaitingFor()
		}
		c.nodes[m.Store] = node
	}
	for _, route := range routes {
		for _, replica := range route.Range.Members {
			if c.nodes[replica.Store] == nil {
				c.nodes[replica.Store] = &seampb.NodeStatus{Store: replica.Store, State: seampb.NodeStatus_SILENT}
			}
			c.nodes[replica.Store].Replicas++
			if replica.Store == route.Leader {
				c.nodes[replica.Store].Leaders++
			}
		}
	}
	return c
}

func (s *Server) census(members *membership.Membership) census {
	return takeCensus(members.View().Members, s.cfg.Directory.Span(keys.Span{}, 0))
}

// count returns how many nodes satisfy ok.
func (c census) count(ok func(*seampb.NodeStatus) bool) (n int) {
	for _, node := range c.nodes {
		if ok(node) {
			n++
		}
	}
	return n
}

// voters returns how many of a range's voters are on nodes that satisfy ok.
func (c census) voters(route *seampb.Route, ok func(*seampb.NodeStatus) bool) (n int) {
	for _, replica := range route.GetRange().GetMembers() {
		if !replica.Learner && ok(c.nodes[replica.Store]) {
			n++
		}
	}
	return n
}

// hasMajority reports whether most of a range's voters are on nodes that satisfy ok.
func (c census) hasMajority(route *seampb.Route, ok func(*seampb.NodeStatus) bool) bool {
	return 2*c.voters(route, ok) > c.voters(route, anyNode)
}

func anyNode(*seampb.NodeStatus) bool  { return true }
func isLive(n *seampb.NodeStatus) bool { return n.State == seampb.NodeStatus_LIVE }

// isListed leaves out the stores that have gone for good and hold nothing.
func isListed(n *seampb.NodeStatus) bool {
	departed := n.State == seampb.NodeStatus_GONE || n.Displaced || n.Addr == "" || n.Leaving && !isLive(n)
	return n.Replicas > 0 || !departed
}

func (c census) status() *seampb.StatusResponse {
	resp := &seampb.StatusResponse{Ranges: uint32(len(c.routes))}
	for _, node := range c.nodes {
		if isListed(node) {
			resp.Nodes = append(resp.Nodes, node)
		}
	}
	slices.SortFunc(resp.Nodes, func(a, b *seampb.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Addr, b.Addr), cmp.Compare(b.State, a.State), cmp.Compare(a.Store, b.Store))
	})
	usable := c.count(func(n *seampb.NodeStatus) bool { return isListed(n) && n.State != seampb.NodeStatus_GONE })
	for _, route := range c.routes {
		if c.voters(route, isLive) < min(placement.Replication, max(usable, c.voters(route, anyNode))) {
			resp.UnderReplicated++
		}
		inRange := func(store uint64) bool { return route.Range.OnStore(store) != nil }
		if !c.hasMajority(route, func(n *seampb.NodeStatus) bool { return isLive(n) && !slices.ContainsFunc(n.WaitingFor, inRange) }) {
			resp.Unavailable++
		}
	}
	return resp
}

// Status describes the cluster as this node knows it.
func (s *Server) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	members, err := s.cluster()
	if err != nil {
		return nil, err
	}
	resp := s.census(members).status()
	resp.Cluster = members.ClusterID()
	if !s.withStore(func(st Store) { resp.Store = st.ID() }) {
		return nil, errNoStore // its view of the cluster has stopped too
	}
	return resp, nil
}

// Inspect describes this node's replicas.
func (s *Server) Inspect(_ context.Context, req *seampb.InspectRequest) (resp *seampb.InspectResponse, err error) {
	if !s.withStore(func(st Store) { resp, err = st.Inspect(req.Audit) }) {
		return nil, errNoStore
	} else if err != nil {
		return nil, err
	}
	resp.Addr = s.cfg.Addr
	resp.Activity.ReadSeconds, resp.Activity.WriteSeconds = s.metrics.Reads.Histogram(), s.metrics.Writes.Histogram()
	return resp, nil
}
