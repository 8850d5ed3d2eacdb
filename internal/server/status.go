package server

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/health"
	"github.com/seamkv/seam/internal/keys"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/placement"
)

var nodeStates = map[placement.Status]seampb.NodeStatus_State{
	placement.Live: seampb.NodeStatus_LIVE, placement.Silent: seampb.NodeStatus_SILENT,
	placement.Dead: seampb.NodeStatus_DEAD, placement.Gone: seampb.NodeStatus_GONE,
}

// judge describes the cluster as a view of its stores and the directory have it.
func (s *Server) judge(view *membership.View) *seampb.StatusResponse {
	nodes := make([]*health.Node, len(view.Members))
	for i, m := range view.Members {
		nodes[i] = describe(m)
	}
	return health.Judge(nodes, s.cfg.Directory, view.Cluster)
}

func describe(m membership.Member) *health.Node {
	f, u := m.Facts, m.Facts.GetUsage()
	node := &health.Node{NodeStatus: &seampb.NodeStatus{
		Store: m.Store, Addr: f.GetAddr(), Http: f.GetHttp(), Zone: f.GetZone(), Machine: f.GetMachine(),
		State: nodeStates[m.Status], Leaving: m.Leaving, Full: f.GetFull(), Unusable: m.Unusable, Displaced: m.Displaced,
	}}
	if m.Status == placement.Live {
		node.Draining, node.Load = f.GetDraining(), float64(u.GetLoad())
		node.Waiting, node.WaitingFor = u.GetWaiting(), u.GetWaitingFor()
		node.Kept, node.KeptBytes = u.GetKept(), u.GetKeptBytes()
		node.Troubles, node.Stalled = u.GetTroubles(), u.GetStalled()
	}
	return node
}

func count[T any](all []T, ok func(T) bool) (n int) {
	for _, each := range all {
		if ok(each) {
			n++
		}
	}
	return n
}

// outage remembers for a moment whether any range can serve, since anyone may probe a
// node's readiness, and as often as they like.
type outage struct {
	mu    sync.Mutex
	until time.Time
	err   error
}

// serving returns nil unless every range is unavailable, as this node sees them. A node
// does not give up its clients over some ranges: every other node would do the same.
func (s *Server) serving(members *membership.Membership) error {
	o := &s.outage
	o.mu.Lock()
	defer o.mu.Unlock()
	if began := time.Now(); began.After(o.until) {
		o.err = nil
		r := s.judge(members.View())
		if gaps := len(s.cfg.Directory.Gaps(keys.Span{})); int(r.Unavailable) >= int(r.Ranges)+gaps && len(r.Findings) > 0 {
			o.err = status.Errorf(codes.Unavailable, "no range can serve: %s", r.Findings[0].Reason)
		}
		o.until = began.Add(100 * time.Since(began)) // so it takes a hundredth of a processor at most
	}
	return o.err
}

// Status describes the cluster as this node knows it.
func (s *Server) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	members, err := s.cluster()
	if err != nil {
		return nil, err
	}
	resp := s.judge(members.View())
	resp.Cluster = members.ClusterID()
	if !s.withStore(func(st Store) { resp.Store = st.ID() }) {
		return nil, errNoStore // its view of the cluster has stopped too
	}
	return resp, nil
}

// Inspect describes this node's replicas.
func (s *Server) Inspect(ctx context.Context, req *seampb.InspectRequest) (resp *seampb.InspectResponse, err error) {
	if req.WriteOff != 0 && !isAdmin(ctx) {
		return nil, errNotAdmin
	}
	if !s.withStore(func(st Store) { resp, err = st.Inspect(req.Audit) }) {
		return nil, errNoStore
	} else if err != nil {
		return nil, err
	}
	if req.Brief {
		resp.Replicas = nil
	}
	resp.Addr, resp.Draining = s.cfg.Addr, s.Draining()
	resp.Activity.ReadSeconds, resp.Activity.WriteSeconds = s.metrics.Reads.Histogram(), s.metrics.Writes.Histogram()
	resp.WrittenOff = s.writeOffs.note(req.WriteOff, time.Now())
	for _, m := range s.members.Load().View().Members {
		if m.Status == placement.Gone {
			resp.WrittenOff = append(resp.WrittenOff, m.Store)
		}
		resp.Leaving = resp.Leaving || m.Store == resp.Store && m.Leaving
	}
	return resp, nil
}
