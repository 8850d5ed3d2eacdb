package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/health"
)

var nodeStates = map[placement.Status]seampb.NodeStatus_State{
	placement.Live: seampb.NodeStatus_LIVE, placement.Silent: seampb.NodeStatus_SILENT,
	placement.Dead: seampb.NodeStatus_DEAD, placement.Gone: seampb.NodeStatus_GONE,
}

// judge describes the cluster as a view of its stores and the directory have it.
func (s *Server) judge(view *membership.View) *seampb.StatusResponse {
	nodes := make([]*health.Node, len(view.Members))
	hidden := s.cfg.Directory.HidesIdleLeaders()
	for i, m := range view.Members {
		nodes[i] = describe(m)
		if hidden && m.Status != placement.Live && !m.Unusable {
			nodes[i].Troubles = nil // nothing would show that its idle ranges have gone on without it
		}
	}
	s.judgment.counting.Lock()
	status := s.census().Judge(nodes, view.Cluster)
	s.judgment.counting.Unlock()
	for i, m := range view.Members {
		if hidden && m.Status == placement.Live {
			nodes[i].Leaders = m.Facts.GetUsage().GetLeaders()
		}
	}
	if why := s.refusal(view); why != "" {
		status.Unavailable = max(status.Unavailable, status.Ranges)
		status.Findings = slices.Insert(status.Findings, 0, &seampb.Finding{Effect: seampb.Finding_UNAVAILABLE, Reason: why, Count: status.Ranges})
		for _, n := range status.Nodes {
			n.Stranded = n.Replicas
		}
	}
	return status
}

// Untroubled reports that no range can have become unavailable. Unlike Status, it does not look at the ranges.
func (s *Server) Untroubled() bool {
	members, err := s.cluster()
	if err != nil {
		return false
	}
	view := members.View()
	return s.refusal(view) == "" && !slices.ContainsFunc(view.Members, func(m membership.Member) bool { return m.Status != placement.Gone && !untroubled(m) })
}

func untroubled(m membership.Member) bool {
	usage := m.Facts.GetUsage()
	return usage != nil && m.Status == placement.Live && !m.Unusable && !usage.Stalled && len(usage.Troubles) == 0
}

// A judgment looks at every store, and every node is asked for one. So each store beyond freeStores makes it last
// a little longer, and a node's cost does not grow with the cluster. Nor does it with the ranges that ail, since
// a judgment that was slow lasts restsFor times as long as it took.
const (
	freeStores, judgmentPerStore = 30, 50 * time.Millisecond
	slowJudgment, restsFor       = 10 * time.Millisecond, 100
)

func restAfterJudging(began time.Time) time.Duration {
	return min(restsFor*(time.Since(began)-slowJudgment), 30*time.Second)
}

type judgment struct {
	mu     sync.Mutex
	until  time.Time
	latest *seampb.StatusResponse

	// counting guards the census, and the policies that it goes by.
	counting sync.Mutex
	census   *health.Census
	usual    int
	policies system.Policies
}

// RecentStatus is Status for what asks again and again. It must not be changed.
func (s *Server) RecentStatus(ctx context.Context) (*seampb.StatusResponse, error) {
	j := &s.judgment
	j.mu.Lock()
	defer j.mu.Unlock()
	if now := time.Now(); !now.Before(j.until) {
		status, err := s.Status(ctx, nil)
		if err != nil {
			return nil, err
		}
		j.latest, j.until = status, now.Add(max(time.Duration(len(status.Nodes)-freeStores)*judgmentPerStore, restAfterJudging(now)))
	}
	return j.latest, nil
}

// census starts afresh if the policies have changed. The caller holds judgment.counting.
func (s *Server) census() *health.Census {
	var st *seampb.SystemStatus
	if s.cfg.System != nil {
		st = s.cfg.System()
	}
	j, usual, policies := &s.judgment, int(settings.Default().Over(st.GetSettings()).Replicas), system.Policies(st.GetPolicies())
	if j.census == nil || usual != j.usual || !slices.EqualFunc(policies, j.policies, func(a, b *seampb.Policy) bool { return proto.Equal(a, b) }) {
		j.usual, j.policies = usual, policies
		j.census = health.NewCensus(s.cfg.Directory, func(span keys.Span) int { return int(policies.For(span, usual).Replicas) })
	}
	return j.census
}

func describe(m membership.Member) *health.Node {
	f, u := m.Facts, m.Facts.GetUsage()
	node := &health.Node{Troubles: u.GetTroubles(), Stalled: u.GetStalled(), NodeStatus: &seampb.NodeStatus{
		Store: m.Store, Addr: f.GetAddr(), Http: f.GetHttp(), Zone: f.GetZone(), Machine: f.GetMachine(),
		State: nodeStates[m.Status], Leaving: m.Leaving, Full: f.GetFull(), Unusable: m.Unusable, Displaced: m.Displaced,
		NewestVersion: f.GetNewestVersion(), Build: f.GetBuild(), WrittenOff: m.WrittenOff && m.Status != placement.Gone,
	}}
	if m.Status == placement.Live {
		node.Draining, node.Load = f.GetDraining(), float64(u.GetLoad())
		node.OwnSettings, node.HistoryBytes = u.GetOwnSettings(), u.GetHistoryBytes()
		node.Overloaded, node.OtherCluster = u.GetOverloaded(), u.GetOtherCluster()
		node.Waiting, node.WaitingFor, node.Doubt = u.GetWaiting(), u.GetWaitingFor(), u.GetDoubt()
		node.Kernel, node.JoinIncomplete = f.GetKernel(), f.GetJoinIncomplete()
		node.OldDisks, node.LaggingFeed = u.GetOldDisks(), u.GetLaggingFeed()
		node.Kept, node.KeptBytes, node.Slowness = u.GetKept(), u.GetKeptBytes(), u.GetSlowness()
	}
	return node
}

// overloadShows is how long status tells of a refusal for overload.
const overloadShows = 2 * time.Second

func (s *Server) noteOverload() { s.overloadedUntil.Store(int64(time.Since(s.epoch) + overloadShows)) }

// Overloaded reports whether the node has lately refused requests as overload, through either API.
func (s *Server) Overloaded() bool {
	return int64(time.Since(s.epoch)) < s.overloadedUntil.Load() || s.callers.anyShed(time.Now())
}

func count[T any](all []T, ok func(T) bool) (n int) {
	for _, each := range all {
		if ok(each) {
			n++
		}
	}
	return n
}

// readiness remembers a judgment for a moment, since anyone may probe a node, and as often
// as they like.
type readiness struct {
	mu    sync.Mutex
	until time.Time
	why   string
}

// serving returns an error if the ranges leave the node of no use to clients.
// Only its fellows' troubles or its own can do that, so it seldom needs to judge them all.
func (s *Server) serving(members *membership.Membership, self uint64, fellows []*seampb.Process) error {
	view := members.View()
	troubled := func(p *seampb.Process) bool { m, _ := view.Member(p.Store); return !untroubled(m) }
	if len(fellows) > 0 && s.refusal(view) == "" && !slices.ContainsFunc(append(fellows, members.Process()), troubled) {
		return nil
	}
	r := &s.readiness
	r.mu.Lock()
	defer r.mu.Unlock()
	if began := time.Now(); began.After(r.until) {
		r.why = health.Useless(s.judge(view), self)
		r.until = began.Add(max(min(100*time.Since(began), time.Second), restAfterJudging(began))) // so it takes little of a processor
	}
	if r.why != "" {
		return status.Error(codes.Unavailable, r.why)
	}
	return nil
}

// Status describes the cluster as this node knows it.
func (s *Server) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	members, err := s.cluster()
	if err != nil {
		return nil, err
	}
	resp := s.judge(members.View())
	resp.Cluster, resp.Version = members.ClusterID(), members.View().Version
	resp.Closed = s.cfg.Closed != nil && s.cfg.Closed()
	if s.cfg.System != nil {
		resp.System, resp.Now = s.cfg.System(), s.sureTime()
	}
	if !s.withStore(func(st Store) { resp.Store = st.ID() }) {
		return nil, errNoStore // its view of the cluster has stopped too
	}
	return resp, nil
}

// Inspect describes this node's replicas.
func (s *Server) Inspect(ctx context.Context, req *seampb.InspectRequest) (resp *seampb.InspectResponse, err error) {
	if err := s.witnessWriteOff(ctx, req); err != nil {
		return nil, err
	}
	if !s.withStore(func(st Store) { resp, err = st.Inspect(req) }) {
		return nil, errNoStore
	} else if err != nil {
		return nil, err
	}
	resp.Addr, resp.Draining = s.cfg.Addr, s.Draining()
	own := s.Activity()
	resp.Activity.ReadSeconds, resp.Activity.WriteSeconds, resp.Activity.Errors = own.ReadSeconds, own.WriteSeconds, own.Errors
	resp.Activity.TransactionSeconds, resp.Activity.Declined = own.TransactionSeconds, own.Declined
	resp.DiskBytes, resp.FreeBytes = s.cfg.Disk()
	resp.HotKeys, resp.ClockOffsetSeconds = s.hot.get(time.Since(s.epoch)), s.ClockOffset().Seconds()
	members := s.members.Load()
	resp.WrittenOff = s.writeOffs.all(req.WriteOff, members.View(), time.Now())
	for _, m := range members.View().Members {
		if m.Leaving || m.Status == placement.Gone {
			resp.Departing = append(resp.Departing, m.Store)
		}
		if m.Excluded || m.Status == placement.Gone {
			resp.Gone = append(resp.Gone, m.Store)
		}
		resp.Leaving = resp.Leaving || m.Store == resp.Store && m.Leaving
	}
	return resp, nil
}

// History returns what the node remembers of the last hours. A node asks for its console, which itself keeps the audit trail from all but admins.
func (s *Server) History(ctx context.Context, _ *seampb.HistoryRequest) (*seampb.HistoryResponse, error) {
	h := s.cfg.History.Read()
	if role := certs.GrantIn(ctx).Role; role != certs.Admin && role != certs.Node {
		h.Events = slices.DeleteFunc(h.Events, (*seampb.Event).GetAudited)
	}
	return h, nil
}
