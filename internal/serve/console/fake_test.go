package console

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/admin"
)

// fleet is a made-up cluster. Between surveys its last range splits, two of its
// old ranges merge and one installs a snapshot. Its last node is down.
type fleet struct {
	mu      sync.Mutex
	nodes   int
	ranges  []*seampb.Descriptor
	surveys uint64
	broken  bool
}

func newFleet(nodes, ranges int) *fleet {
	f := &fleet{nodes: nodes}
	f.appendRange("")
	f.appendRange("<img src=x onerror=alert(1)>\xff")
	for i := range ranges - 2 {
		f.appendRange(fmt.Sprintf("%s/%08d", []string{"account", "journal"}[2*i/ranges], i))
	}
	return f
}

func (f *fleet) appendRange(start string) {
	d := &seampb.Descriptor{Id: 1, Start: []byte(start), Generation: 1}
	if len(f.ranges) > 0 {
		last := f.ranges[len(f.ranges)-1]
		last.End, d.Id = d.Start, last.Id+1
	}
	for i := range uint64(3) {
		d.Members = append(d.Members, &seampb.Member{Store: (d.Id+i)%uint64(f.nodes) + 1})
	}
	f.ranges = append(f.ranges, d)
}

func (f *fleet) asked() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.surveys
}

func (f *fleet) MergeStatus(context.Context, *admin.Survey, []*admin.Range) []string {
	return []string{"it is too large"}
}

// History has three hours, in which some ranges were once unavailable.
func (f *fleet) History(context.Context) (*admin.History, error) {
	h := &admin.History{Period: 30 * time.Second}
	for i := range 360 {
		at := time.Now().Truncate(h.Period).Add(time.Duration(i-360) * h.Period).UnixNano()
		h.Samples = append(h.Samples, &seampb.Sample{Time: at, Reads: 2000, Writes: 1000, WriteP99: 0.002})
		if i == 240 {
			h.Samples[i].Unavailable, h.Samples[i].Errors = 17, 500
			h.Events = append(h.Events, &admin.Event{
				Event: &seampb.Event{Time: at, Level: "warn", Message: "some ranges are unavailable", Detail: "ranges=17"}, Nodes: []string{"a", "b"},
			})
		}
	}
	return h, nil
}

func (f *fleet) Survey(context.Context) (*admin.Survey, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.surveys++; f.broken {
		return nil, errors.New("not in a cluster yet")
	}
	f.appendRange(fmt.Sprintf("journal/9%07d", f.surveys))
	old := len(f.ranges) * 3 / 5
	f.ranges[old].End = f.ranges[old+2].End
	f.ranges = slices.Delete(f.ranges, old+1, old+3)

	status := &seampb.StatusResponse{Cluster: "5ea4", Store: 1, UnderReplicated: 2}
	var nodes []*admin.Node
	for i := range f.nodes {
		n := f.surveys * 1000
		latency := &seampb.Histogram{Bounds: []float64{0.001, 0.002, 0.004}, Counts: []uint64{0, n, 0, 0}}
		nodes = append(nodes, &admin.Node{
			NodeStatus: &seampb.NodeStatus{Store: uint64(i + 1), Addr: fmt.Sprintf("db%03d:7400", i+1), Zone: fmt.Sprint("zone", i%3+1)},
			Report: &seampb.InspectResponse{Activity: &seampb.Activity{Reads: 2 * n, FollowerReads: n / 2, Writes: n,
				ReadSeconds: latency, WriteSeconds: latency,
				TransactionSeconds: &seampb.Histogram{Bounds: latency.Bounds, Counts: []uint64{0, 0, n, 0}}, Declined: n / 10},
				DiskBytes: 100 << 30, FreeBytes: 5 << 30, ClockOffsetSeconds: -2, HotKeys: []*seampb.HotKey{{Key: []byte("house"), Rate: 100}}},
		})
	}
	for i, d := range f.ranges {
		leader := d.Members[0].Store
		for _, m := range d.Members {
			info := &seampb.ReplicaInfo{Route: &seampb.Route{Range: d.CloneVT(), Leader: leader}, State: "Live", Applied: 100,
				LiveBytes: 20 << 20, Load: math.Pow(10, 4*math.Pow(float64(d.Id*7919%1000)/1000, 20)) * (1 + rand.Float64())}
			if i == len(f.ranges)/4 {
				info.Snapshots = uint32(f.surveys)
			}
			n := nodes[m.Store-1]
			n.Replicas++
			n.Report.Replicas = append(n.Report.Replicas, info)
		}
		nodes[leader-1].Leaders++
	}
	down := nodes[f.nodes-1]
	down.State, down.Report, down.Err = seampb.NodeStatus_SILENT, nil, errors.New("silent")
	return admin.Assemble(keys.Span{}, status, nodes, nil), nil
}
