package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// descriptor has a voter for each letter. One that "+" follows is joining, and one that "-" follows is leaving.
func descriptor(voters string) *seampb.Descriptor {
	d := &seampb.Descriptor{Id: 1, Generation: 1}
	for _, letter := range voters {
		if last := len(d.Members) - 1; letter == '+' || letter == '-' {
			d.Members[last].Joining, d.Members[last].Leaving = letter == '+', letter == '-'
		} else {
			d.Members = append(d.Members, &seampb.Member{Store: uint64(letter)})
		}
	}
	return d
}

// sketch judges one range, which its first voter leads. Each word of stores describes
// one, from A: it is live, silent, gone, stalled, in zone "z", or has a kind of trouble with A.
func sketch(stores, voters string) *seampb.StatusResponse {
	var nodes []*Node
	var facts []placement.Store
	for i, word := range strings.Fields(stores) {
		name := string(rune('A' + i))
		n := &Node{NodeStatus: &seampb.NodeStatus{Store: uint64(name[0]), Addr: name}, Stalled: word == "hung"}
		n.State = seampb.NodeStatus_State(seampb.NodeStatus_State_value[strings.ToUpper(word)])
		if kind, ok := seampb.Trouble_Kind_value[strings.ToUpper(word)]; ok {
			n.Troubles = []*seampb.Trouble{{Kind: seampb.Trouble_Kind(kind), Other: 'A', Ranges: []uint64{1}}}
		}
		store := placement.Store{ID: n.Store, Machine: name, Status: placement.Status(n.State)}
		if word == "z" {
			store.Zone = word
		}
		nodes, facts = append(nodes, n), append(facts, store)
	}
	table := directory.New()
	if voters != "" {
		table.Learn(&seampb.Route{Range: descriptor(voters), Leader: uint64(voters[0])})
	}
	return Judge(nodes, table, placement.NewCluster(facts), askedNothing)
}

func TestJudge(t *testing.T) {
	for _, c := range []struct{ stores, voters, want string }{
		{"live live live", "ABC", "3 nodes, 1 led, 0 under, 0 out"},
		{"live", "A", "1 nodes, 1 led, 0 under, 0 out"},
		{"live live live", "A", "3 nodes, 1 led, 1 under, 0 out; UNDER_REPLICATED: more replicas have yet to be added"},
		{"live live", "AB", "2 nodes, 1 led, 0 under, 0 out"},
		{"live live gone", "AB", "2 nodes, 1 led, 1 under, 0 out; UNDER_REPLICATED: " + TooFewLeft},
		{"live live live gone", "ABC", "3 nodes, 1 led, 0 under, 0 out"},
		{"live live live", "", "3 nodes, 0 led, 0 under, 1 out; UNAVAILABLE: no node that is up is known to hold [\"\", \"\")"},
		{"silent live live", "ABC", "3 nodes, 0 led, 1 under, 0 out; UNDER_REPLICATED: A is silent"},
		{"live live", "ABZ", "3 nodes, 1 led, 1 under, 0 out; UNDER_REPLICATED: 90 is silent"},
		{"gone dead live", "ABC", "3 nodes, 0 led, 1 under, 1 out; UNAVAILABLE: A is gone; B is dead"},
		{"silent waiting live", "CBA", "3 nodes, 1 led, 1 under, 1 out; UNAVAILABLE: A is silent; B waits for A"},
		{"live leaderless hung", "ABC", "3 nodes, 1 led, 1 under, 1 out; UNAVAILABLE: B finds no leader; the disk of C does not answer"},
		{"live halted live", "ABC", "3 nodes, 1 led, 1 under, 0 out; UNDER_REPLICATED: B has stopped at an entry that it cannot apply"},
		{"live behind live", "BAC", "3 nodes, 1 led, 1 under, 0 out; UNDER_REPLICATED: A is behind, or out of its leader's reach"},
		{"dead no_copy live", "CBA", "3 nodes, 1 led, 1 under, 0 out; UNDER_REPLICATED: A is dead; B cannot be repaired until its disk has room for a copy of the range"},
		{"frozen live live", "ABC", "3 nodes, 1 led, 0 under, 1 out; UNAVAILABLE: frozen for a merge that does not end"},
		{"stalled live live", "ABC", "3 nodes, 1 led, 0 under, 1 out; UNAVAILABLE: the leader gets nothing committed and applied"},
		{"stalled live live", "BAC", "3 nodes, 1 led, 0 under, 0 out"},
		{"refusing live live", "ABC", "3 nodes, 1 led, 0 under, 1 out; UNAVAILABLE: the leader keeps callers waiting, and sends them away"},
		{"refusing live live", "BAC", "3 nodes, 1 led, 0 under, 0 out"},
		{"full live live", "ABC", "3 nodes, 1 led, 0 under, 0 out; FULL: most of the replicas are on full disks"},
		{"live live live live", "ABC-D+", "4 nodes, 1 led, 0 under, 0 out"},
		{"live live dead live", "ABC-D+", "4 nodes, 1 led, 1 under, 0 out; UNDER_REPLICATED: C is dead"},
		{"live live live dead", "ABC-D+", "4 nodes, 1 led, 1 under, 0 out; UNDER_REPLICATED: D is dead"},
		{"live live live z", "ABC", "4 nodes, 1 led, 0 under, 0 out; BADLY_SPREAD: replicas share a zone"},
	} {
		r, leaders := sketch(c.stores, c.voters), uint32(0)
		for _, n := range r.Nodes {
			leaders += n.Leaders
		}
		got := fmt.Sprintf("%d nodes, %d led, %d under, %d out", len(r.Nodes), leaders, r.UnderReplicated, r.Unavailable)
		for _, f := range r.Findings {
			got += fmt.Sprintf("; %v: %s", f.Effect, f.Reason)
		}
		if got != c.want {
			t.Errorf("%s on %s:\n got %s\nwant %s", c.stores, c.voters, got, c.want)
		}
	}
}

func TestOnlyLastingSymptomsAreTroubles(t *testing.T) {
	var w Watch
	look := func(at time.Duration, applied uint64) (kinds []string) {
		info := &seampb.ReplicaInfo{Route: &seampb.Route{Range: descriptor("ABC"), Leader: 'A'}, Applied: applied, Proposed: 9, Behind: []uint64{'C'}}
		for _, trouble := range w.Look(at, 'A', []*seampb.ReplicaInfo{info}) {
			kinds = append(kinds, trouble.Kind.String())
		}
		return kinds
	}
	got := fmt.Sprint(look(0, 1), look(gracePeriod/2, 1), look(gracePeriod, 2), look(2*gracePeriod, 2), look(3*gracePeriod, 9))
	if want := "[] [] [BEHIND] [BEHIND STALLED] [BEHIND]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestRangesThatFailInTurnAreEachReportedForAMoment(t *testing.T) {
	var w Watch
	var replicas []*seampb.ReplicaInfo
	for id := range uint64(3) {
		replicas = append(replicas, &seampb.ReplicaInfo{Route: &seampb.Route{Range: &seampb.Descriptor{Id: id}, Leader: 'A'}})
	}
	var got [][]uint64
	for turn := range 5 {
		if turn < 4 {
			replicas[turn%3].Timeouts++
		}
		for _, trouble := range w.Look(time.Duration(turn)*refusingFor, 'A', replicas) {
			got = append(got, trouble.Ranges)
		}
	}
	if want := "[[0] [1] [2] [0]]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestAStallEndsWithItsTerm(t *testing.T) {
	var w Watch
	stalled := []*seampb.ReplicaInfo{{Route: &seampb.Route{Range: descriptor("A"), Leader: 'A', Term: 3}, Proposed: 9}}
	w.Look(0, 'A', stalled)
	troubles := w.Look(gracePeriod, 'A', stalled)
	for term, want := range map[uint64]uint32{3: 1, 5: 0} {
		table := directory.New()
		table.Learn(&seampb.Route{Range: descriptor("A"), Leader: 'A', Term: term})
		nodes := []*Node{{NodeStatus: &seampb.NodeStatus{Store: 'A', Addr: "A"}, Troubles: troubles}}
		if got := Judge(nodes, table, placement.NewCluster([]placement.Store{{ID: 'A'}}), askedNothing).Unavailable; got != want {
			t.Errorf("in term %d, %d ranges are unavailable", term, got)
		}
	}
}

// A third of 1,000 nodes are down, among 8,000 ranges.
func BenchmarkJudge(b *testing.B) {
	table, facts := directory.New(), make([]placement.Store, 1000)
	for i := range facts {
		facts[i] = placement.Store{ID: uint64(i + 1), Zone: fmt.Sprint(i % 3), Machine: fmt.Sprint(i)}
	}
	for i := range uint64(8000) {
		d := &seampb.Descriptor{Id: i + 1, Generation: 1, Start: fmt.Appendf(nil, "%04d", i), End: fmt.Appendf(nil, "%04d", i+1)}
		for j := range uint64(3) {
			d.Members = append(d.Members, &seampb.Member{Store: (3*i+j)%999 + 1})
		}
		table.Learn(&seampb.Route{Range: d, Leader: d.Members[1].Store})
	}
	for cluster := placement.NewCluster(facts); b.Loop(); {
		nodes := make([]*Node, len(facts))
		for i, f := range facts {
			nodes[i] = &Node{NodeStatus: &seampb.NodeStatus{Store: f.ID, Addr: f.Machine, State: seampb.NodeStatus_State(i % 3 / 2)}}
		}
		Judge(nodes, table, cluster, askedNothing)
	}
}

func TestUseless(t *testing.T) {
	for _, c := range []struct{ stores, voters, want string }{
		{"live silent live", "ABC", ""},
		{"refusing live live", "ABC", ""},
		{"live silent silent", "ABC", "none of the node's ranges can serve: B is silent; C is silent"},
		{"live silent silent live", "BCD", "no range can serve: B is silent; C is silent"},
		{"live live live", "", `no range can serve: no node that is up is known to hold ["", "")`},
		{"gone live live live", "BCD", "the node has been removed"},
	} {
		if got := Useless(sketch(c.stores, c.voters), 'A'); got != c.want {
			t.Errorf("%s on %s: got %q", c.stores, c.voters, got)
		}
	}
}

func askedNothing(keys.Span) int { return 0 }
