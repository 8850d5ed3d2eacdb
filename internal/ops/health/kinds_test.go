package health

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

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

// A fleet has so many ranges, on copysets of three stores in three zones.
type fleet struct{ stores, ranges int }

func (f fleet) route(i int, term uint64) *seampb.Route {
	key := func(i int) []byte {
		if i == 0 || i == f.ranges {
			return nil
		}
		return fmt.Appendf(nil, "%08d", i)
	}
	d := &seampb.Descriptor{Id: uint64(1 + i), Start: key(i), End: key(i + 1), Generation: 1}
	for r := range 3 {
		d.Members = append(d.Members, &seampb.Member{Store: uint64(1 + (3*i+r)%f.stores)})
	}
	return &seampb.Route{Range: d, Term: term, Leader: d.Members[term%3].Store}
}

func (f fleet) table() *directory.Table {
	table, routes := directory.New(), make([]*seampb.Route, f.ranges)
	for i := range routes {
		routes[i] = f.route(i, 1)
	}
	table.LearnAll(routes)
	return table
}

func (f fleet) nodes(dead ...uint64) (nodes []*Node, _ *placement.Cluster) {
	var stores []placement.Store
	for i := range uint64(f.stores) {
		n := &Node{NodeStatus: &seampb.NodeStatus{Store: 1 + i, Addr: fmt.Sprint(i), State: seampb.NodeStatus_LIVE}}
		if slices.Contains(dead, n.Store) {
			n.State = seampb.NodeStatus_DEAD
		}
		nodes, stores = append(nodes, n), append(stores, placement.Store{ID: n.Store, Zone: fmt.Sprint(i % 3), Machine: n.Addr, Status: placement.Live})
	}
	return nodes, placement.NewCluster(stores)
}

func three(keys.Span) int { return 3 }

func TestCensusKeepsUpAndCountsEveryRange(t *testing.T) {
	f := fleet{9, 900}
	table := f.table()
	census := NewCensus(table, three)
	for term := uint64(2); term < 20; term++ {
		for range 40 {
			table.Learn(f.route(rand.IntN(f.ranges), term))
		}
		nodes := func() ([]*Node, *placement.Cluster) {
			nodes, cluster := f.nodes(1, 2, 4)
			nodes[4].Troubles = []*seampb.Trouble{{Kind: seampb.Trouble_HALTED, Ranges: []uint64{599}}}
			return nodes, cluster
		}
		got := census.Judge(nodes())
		if want := NewCensus(table, three).Judge(nodes()); !proto.Equal(got, want) {
			t.Fatalf("it says %v, and a new one %v", got, want)
		}
		first := got.Findings[0]
		if got.Ranges != 900 || got.Unavailable != 301 || got.UnderReplicated != 600 || got.Nodes[2].Stranded != 300 ||
			first.Count != 300 || !slices.Equal(first.Ranges, []uint64{1, 4, 7, 10, 13, 16, 19, 22}) {
			t.Fatalf("the status is %v", got)
		}
	}
}

var ranges = flag.Int("ranges", 200_000, "for BenchmarkCensus")

// BenchmarkCensus has 300 stores, and 100 elections between two judgments.
func BenchmarkCensus(b *testing.B) {
	f := fleet{300, *ranges}
	table := f.table()
	census, term := NewCensus(table, three), uint64(1)
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			census = NewCensus(table, three)
			census.Judge(f.nodes())
		}
	})
	var zone []uint64
	for store := 1; store <= f.stores; store += 3 {
		zone = append(zone, uint64(store))
	}
	for name, dead := range map[string][]uint64{"sound": nil, "dead store": {1}, "dead zone": zone} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				term++
				for range 100 {
					table.Learn(f.route(rand.IntN(f.ranges), term))
				}
				census.Judge(f.nodes(dead...))
			}
		})
	}
}
