package health

import (
	"fmt"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// An illness changes what one store says of its replica of the i-th range.
type illness func(store uint64, i int, info *seampb.ReplicaInfo)

// judged returns the status of a fleet, and the most bytes that any store had to say. The first store is in the first zone.
func (f fleet) judged(ill illness, abridged bool, dead ...uint64) (status *seampb.StatusResponse, said int) {
	table, replicas := f.table(), map[uint64][]*seampb.ReplicaInfo{}
	for i, route := range table.Span(keys.Span{}, 0) {
		route = f.route(i, 1+uint64(i/f.stores%6))
		table.Learn(route)
		for _, m := range route.Range.Members {
			info := &seampb.ReplicaInfo{Route: route.CloneVT()}
			ill(m.Store, i, info)
			replicas[m.Store] = append(replicas[m.Store], info)
		}
	}
	nodes, cluster := f.nodes(dead...)
	for _, n := range nodes {
		var w Watch
		w.Look(0, n.Store, replicas[n.Store])
		if n.Troubles = w.Look(gracePeriod, n.Store, replicas[n.Store]); abridged {
			n.Troubles = Abridge(n.Troubles, replicas[n.Store])
		}
		size := 0
		for _, t := range n.Troubles {
			size += t.SizeVT()
		}
		said = max(said, size)
	}
	return NewCensus(table, three).Judge(nodes, cluster), said
}

func leads(store uint64, info *seampb.ReplicaInfo) bool { return info.Route.Leader == store }

var illnesses = map[string]struct {
	ill  illness
	dead []uint64
}{
	"a zone is behind": {func(store uint64, _ int, info *seampb.ReplicaInfo) {
		if first := info.Route.Range.Members[0].Store; leads(store, info) && store != first {
			info.Behind = []uint64{first}
		}
	}, nil},
	"a zone finds no leaders": {func(store uint64, _ int, info *seampb.ReplicaInfo) {
		if store%3 == 1 {
			info.Route.Leader = 0
		}
	}, nil},
	"two stores find no leaders for some ranges": {func(store uint64, i int, info *seampb.ReplicaInfo) {
		if store <= 2 && i%4 == 0 {
			info.Route.Leader = 0
		}
	}, nil},
	"a store waits for a dead one": {func(store uint64, _ int, info *seampb.ReplicaInfo) {
		if store == 2 {
			info.WaitingFor, info.Unrecorded = []uint64{1}, true
		}
	}, []uint64{1}},
	"a store has halted, and none of its fellows is dead": {func(store uint64, _ int, info *seampb.ReplicaInfo) {
		if store == 2 {
			info.Halted = "entry 9"
		}
	}, []uint64{4}},
	"all leaders stall":     {func(_ uint64, _ int, info *seampb.ReplicaInfo) { info.Proposed = 9 }, nil},
	"some leaders withhold": {func(_ uint64, i int, info *seampb.ReplicaInfo) { info.Withholding = i%2 == 0 }, nil},
}

// counts leaves out the examples.
func counts(status *seampb.StatusResponse) string {
	lines := []string{fmt.Sprint(status.Ranges, status.UnderReplicated, status.Unavailable)}
	for _, f := range status.Findings {
		lines = append(lines, fmt.Sprintln(f.Effect, f.Reason, f.Count))
	}
	for _, n := range status.Nodes {
		lines = append(lines, fmt.Sprintln(n.Store, n.Stranded))
	}
	slices.Sort(lines)
	return fmt.Sprint(lines)
}

func TestAbridgedTroublesAreJudgedAsWholeOnes(t *testing.T) {
	for name, c := range illnesses {
		for _, f := range []fleet{{3, 20}, {3, 700}, {9, 2000}} {
			want, _ := f.judged(c.ill, false, c.dead...)
			got, _ := f.judged(c.ill, true, c.dead...)
			if counts(got) != counts(want) || len(got.Findings) == 0 {
				t.Errorf("if %s among %v, the status is %s, and not %s", name, f, counts(got), counts(want))
			}
			for _, finding := range got.Findings {
				if len(finding.Ranges) == 0 {
					t.Errorf("if %s among %v, %q has no example", name, f, finding.Reason)
				}
			}
		}
	}
}

func TestWhatAStoreSaysDoesNotGrowWithItsRanges(t *testing.T) {
	for name, c := range illnesses {
		_, few := fleet{9, 2000}.judged(c.ill, true, c.dead...)
		_, many := fleet{9, 20_000}.judged(c.ill, true, c.dead...)
		if many > few+4 {
			t.Errorf("if %s, a store says %d bytes, and %d among ten times the ranges", name, few, many)
		}
	}
}

func TestFewRangesThatOneStoreNamesMeetTheManyThatAnotherCounts(t *testing.T) {
	status, _ := fleet{3, 700}.judged(func(store uint64, i int, info *seampb.ReplicaInfo) {
		if store == 1 && i >= 100 || store == 2 && (i == 50 || i == 600) {
			info.Halted = "entry 9"
		}
	}, true)
	if status.Unavailable != 1 || !slices.Equal(status.Findings[0].Ranges, []uint64{601}) || status.UnderReplicated != 601 {
		t.Errorf("the status is %v", status)
	}
}

func TestLeaderIsBelievedThoughTheDirectoryHasNotHeardOfIt(t *testing.T) {
	for term, want := range map[uint64]uint32{3: 0, 5: 1} {
		f := fleet{3, 1}
		table := f.table()
		table.Learn(f.route(0, 4))
		nodes, cluster := f.nodes()
		leader := f.route(0, term).Leader
		nodes[leader-1].Troubles = []*seampb.Trouble{{Kind: seampb.Trouble_FROZEN, Term: term, Ranges: []uint64{1}}}
		if got := Judge(nodes, table, cluster, three).Unavailable; got != want {
			t.Errorf("beside a leader of term %d, %d ranges are unavailable", term, got)
		}
	}
}
