package console

import (
	"cmp"
	"fmt"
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
	HotKeys         []hotKeyView  `json:"hotKeys"`
	Backups         []backupView  `json:"backups"`
	LaggingFeeds    []string      `json:"laggingFeeds,omitempty"`
	// Closed has a word if the cluster refuses applications, and Troubles a sentence for each successor, and for a standby that does not keep up.
	Closed   string   `json:"closed,omitempty"`
	Troubles []string `json:"troubles,omitempty"`
}

func viewClosing(status *seampb.StatusResponse, at time.Time) (word string, troubles []string) {
	standby, troubles := status.System.GetStandby(), admin.Successors(status)
	if trouble := admin.StandbyTrouble(standby, cmp.Or(status.Now, at.UnixNano())); trouble != "" {
		troubles = append(troubles, fmt.Sprintf("The cluster is a standby of %s. %s", standby.From, trouble))
	}
	switch {
	case standby != nil:
		word = "Standby"
	case status.Closed:
		word = "Closed"
	}
	return word, troubles
}

type backupView struct {
	To string `json:"to"`
	// Age is in seconds, and is missing until the first backup has finished.
	Age   *float64 `json:"age,omitempty"`
	Error string   `json:"error,omitempty"`
}

func viewBackups(jobs []*seampb.BackupJob, at time.Time) []backupView {
	views := []backupView{}
	for _, j := range jobs {
		v := backupView{To: j.To, Error: j.Error}
		if j.Latest != 0 {
			v.Age = new(max(at.Sub(time.Unix(0, j.Covered())), 0).Seconds())
		}
		views = append(views, v)
	}
	return views
}

type hotKeyView struct {
	Key  string  `json:"key"`
	Rate float64 `json:"rate"`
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
	// These are missing if the node did not answer.
	DiskBytes   int64   `json:"diskBytes,omitempty"`
	FreeBytes   int64   `json:"freeBytes,omitempty"`
	Sync        float64 `json:"sync,omitempty"`
	ClockOffset float64 `json:"clockOffset,omitempty"`
}

// A rangeView ends where the next one starts.
type rangeView struct {
	ID     uint64  `json:"id"`
	Start  string  `json:"start"`
	Leader string  `json:"leader"`
	Load   float64 `json:"load"`
	Bytes  int64   `json:"bytes"`
	// Problem is empty for a range that is well.
	Problem string `json:"problem,omitempty"`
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
		UnderReplicated: s.Status.UnderReplicated, Unavailable: s.Status.Unavailable, Findings: []findingView{}, Nodes: []nodeView{}, Ranges: []rangeView{}, HotKeys: hottest(s),
		Backups: viewBackups(s.Status.System.GetBackups(), at), LaggingFeeds: admin.LaggingFeeds(s.Status)}
	v.Closed, v.Troubles = viewClosing(s.Status, at)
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
		report := n.Report
		v.Nodes = append(v.Nodes, nodeView{
			ID: n.Store, Addr: s.Addr(n.Store), Zone: n.Zone, State: state, Replicas: n.Replicas, Leaders: n.Leaders,
			Staged: report.GetStagedBytes(), Activity: report.GetActivity(), Avoided: n.Slowness.Reason(),
			DiskBytes: report.GetDiskBytes(), FreeBytes: report.GetFreeBytes(), Sync: report.GetSyncSeconds(), ClockOffset: report.GetClockOffsetSeconds(),
		})
	}
	for _, r := range s.Ranges {
		rv := rangeView{ID: r.Id, Start: keys.Escape(r.Start), Leader: s.Addr(r.Leader), Problem: problemOf(r),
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

// problemOf judges a range by the answers in a survey, which are fresher than gossip.
func problemOf(r *admin.Range) string {
	voters, working := 0, 0
	for _, m := range r.Members {
		if info := r.Replicas[m.Store]; !m.Learner {
			if voters++; info != nil && info.Halted == "" && !info.Diverged {
				working++
			}
		}
	}
	switch {
	case r.Leader == 0 || 2*working <= voters:
		return "unavailable"
	case r.Info.Disputed:
		return "disputed"
	case r.Info.Full:
		return "full"
	case working < voters || slices.ContainsFunc(r.Members, func(m *seampb.Member) bool { return !m.Learner && slices.Contains(r.Info.Behind, m.Store) }):
		return "degraded"
	}
	return ""
}

// hottest adds up what the nodes were asked for most, since followers answer reads too.
func hottest(s *admin.Survey) []hotKeyView {
	const most = 20
	rates := map[string]float64{}
	for _, n := range s.Nodes {
		for _, hot := range n.Report.GetHotKeys() {
			rates[keys.Escape(hot.Key)] += hot.Rate
		}
	}
	all := []hotKeyView{}
	for key, rate := range rates {
		all = append(all, hotKeyView{key, rate})
	}
	slices.SortFunc(all, func(a, b hotKeyView) int { return cmp.Compare(b.Rate, a.Rate) })
	return all[:min(len(all), most)]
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
