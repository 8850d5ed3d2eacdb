package console

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/admin"
)

// These are the page's own API. They ship with it, and promise nothing to others.

type clusterView struct {
	// Time and Interval are in milliseconds.
	Time            int64         `json:"time"`
	Interval        int64         `json:"interval"`
	Cluster         string        `json:"cluster"`
	Via             string        `json:"via"`
	UnderReplicated uint32        `json:"underReplicated"`
	Unavailable     uint32        `json:"unavailable"`
	Findings        []findingView `json:"findings"`
	Nodes           []nodeView    `json:"nodes"`
	Ranges          []rangeView   `json:"ranges"`
}

type findingView struct {
	Effect string `json:"effect"`
	Reason string `json:"reason"`
	Count  uint32 `json:"count"`
}

type nodeView struct {
	ID       uint64           `json:"id"`
	Addr     string           `json:"addr"`
	Zone     string           `json:"zone"`
	State    string           `json:"state"`
	Replicas uint32           `json:"replicas"`
	Leaders  uint32           `json:"leaders"`
	Staged   int64            `json:"staged"`
	Activity *seampb.Activity `json:"activity,omitempty"`
	Avoided  string           `json:"avoided,omitempty"`
}

// A rangeView ends where the next one starts.
type rangeView struct {
	ID     uint64  `json:"id"`
	Start  string  `json:"start"`
	Leader string  `json:"leader"`
	Load   float64 `json:"load"`
	Bytes  int64   `json:"bytes"`
	// Snapshots counts those installed, by store.
	Snapshots map[uint64]uint32 `json:"snapshots,omitempty"`
}

type replicasView struct {
	Generation  uint64        `json:"generation"`
	MergeStatus string        `json:"mergeStatus"`
	Replicas    []replicaView `json:"replicas"`
}

type replicaView struct {
	Addr       string   `json:"addr"`
	Role       string   `json:"role"`
	State      string   `json:"state"`
	Applied    uint64   `json:"applied"`
	WaitingFor []string `json:"waitingFor,omitempty"`
}

func viewCluster(s *admin.Survey, at time.Time) clusterView {
	v := clusterView{Time: at.UnixMilli(), Interval: interval(s).Milliseconds(), Cluster: s.Status.Cluster, Via: s.Addr(s.Status.Store),
		UnderReplicated: s.Status.UnderReplicated, Unavailable: s.Status.Unavailable, Findings: []findingView{}, Nodes: []nodeView{}, Ranges: []rangeView{}}
	for _, f := range s.Status.Findings {
		v.Findings = append(v.Findings, findingView{admin.Effect(f), f.Reason, f.Count})
	}
	for _, n := range s.Nodes {
		state := admin.State(n.NodeStatus)
		if n.Report == nil && n.State == seampb.NodeStatus_LIVE {
			state = "silent"
		} else if state == "live" && n.Slowness != nil {
			state = "slow"
		}
		v.Nodes = append(v.Nodes, nodeView{n.Store, s.Addr(n.Store), n.Zone, state, n.Replicas, n.Leaders,
			n.Report.GetStagedBytes(), n.Report.GetActivity(), n.Slowness.Reason()})
	}
	for _, r := range s.Ranges {
		rv := rangeView{ID: r.Id, Start: keys.Escape(r.Start), Leader: s.Addr(r.Leader),
			Load: math.Round(10*r.Info.GetLoad()) / 10, Bytes: r.Info.GetLiveBytes(), Snapshots: map[uint64]uint32{}}
		for store, info := range r.Replicas {
			if info.Snapshots > 0 {
				rv.Snapshots[store] = info.Snapshots
			}
		}
		v.Ranges = append(v.Ranges, rv)
	}
	return v
}

func viewReplicas(s *admin.Survey, r *admin.Range, mergeStatus string) replicasView {
	roles := map[uint64]string{}
	for store := range r.Replicas {
		roles[store] = "removed"
	}
	for _, m := range r.Members {
		switch {
		case m.Store == r.Leader:
			roles[m.Store] = "leader"
		case m.Learner:
			roles[m.Store] = "learner"
		default:
			roles[m.Store] = "follower"
		}
	}
	v := replicasView{Generation: r.Generation, MergeStatus: mergeStatus}
	for store, role := range roles {
		info := r.Replicas[store]
		replica := replicaView{Addr: s.Addr(store), Role: role, State: cmp.Or(info.GetState(), "absent"), Applied: info.GetApplied()}
		if n := s.Node(store); n == nil || n.Report == nil {
			replica.State = "no answer"
		}
		for _, other := range info.GetWaitingFor() {
			replica.WaitingFor = append(replica.WaitingFor, s.Addr(other))
		}
		v.Replicas = append(v.Replicas, replica)
	}
	slices.SortFunc(v.Replicas, func(a, b replicaView) int { return cmp.Compare(a.Addr, b.Addr) })
	return v
}
