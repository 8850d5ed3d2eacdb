package health

import (
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
)

func TestRangeThatAilsIsFoundAmongSoundOnesOfItsKind(t *testing.T) {
	table := directory.New()
	for i := range byte(6) {
		d := &seampb.Descriptor{Id: uint64(i + 1), Start: []byte{i}[:min(i, 1)], End: []byte{i + 1}[:min(5-i, 1)], Generation: 1}
		d.Members = []*seampb.Member{{Store: 1}, {Store: 2}, {Store: 3, Learner: i == 4}}
		table.Learn(&seampb.Route{Range: d, Leader: 1})
	}
	for name, c := range map[string]struct {
		troubles []*seampb.Trouble
		fiveFrom byte
		short    []uint64
	}{
		"a learner": {nil, 9, []uint64{5}},
		"a trouble": {[]*seampb.Trouble{{Kind: seampb.Trouble_HALTED, Ranges: []uint64{3}}}, 9, []uint64{3, 5}},
		"a policy":  {nil, 5, []uint64{5, 6}},
	} {
		var nodes []*Node
		var stores []placement.Store
		for i, addr := range []string{"a", "b", "c"} {
			nodes = append(nodes, &Node{NodeStatus: &seampb.NodeStatus{Store: uint64(i + 1), Addr: addr, State: seampb.NodeStatus_LIVE}})
			stores = append(stores, placement.Store{ID: uint64(i + 1), Machine: addr, Status: placement.Live})
		}
		nodes[1].Troubles = c.troubles
		status := Judge(nodes, table, placement.NewCluster(stores), func(s keys.Span) int {
			if len(s.Start) > 0 && s.Start[0] >= c.fiveFrom {
				return 5
			}
			return 3
		})
		var short []uint64
		for _, f := range status.Findings {
			short = append(short, f.Ranges...)
		}
		if slices.Sort(short); !slices.Equal(short, c.short) || status.Nodes[0].Replicas != 6 || status.Nodes[0].Leaders != 6 {
			t.Errorf("with %s, the status is %v", name, status)
		}
	}
}
