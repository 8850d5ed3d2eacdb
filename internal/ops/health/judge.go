package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// examples is how many ranges a finding names.
const examples = 8

// Node is what gossip says of a store.
type Node struct {
	*seampb.NodeStatus
	Troubles []*seampb.Trouble
	// Stalled is set while its disk does not answer.
	Stalled bool
}

func (n *Node) live() bool { return n.State == seampb.NodeStatus_LIVE }

// listed leaves out the stores that have gone for good and hold nothing.
func (n *Node) listed() bool {
	return n.Replicas > 0 || n.State != seampb.NodeStatus_GONE && !n.Displaced && n.Addr != ""
}

type judge struct {
	*seampb.StatusResponse
	nodes   map[uint64]*Node
	cluster *placement.Cluster
	asked   Asked
	// usable is how many stores could hold a replica, now or when they return.
	usable int
	// shrunk is set if the cluster once had enough nodes for three replicas, and has no more.
	shrunk   bool
	findings map[finding]*seampb.Finding
	// ranges is how many the one that is being judged stands for, and ailments is what its stores say of it.
	ranges   uint32
	ailments ailments
}

type finding struct {
	effect seampb.Finding_Effect
	reason string
}

// Asked returns how many replicas the policies ask for a span, which its range may be yet to hear.
type Asked func(keys.Span) int

// Judge is Census.Judge, for one time only.
func Judge(nodes []*Node, table *directory.Table, cluster *placement.Cluster, asked Asked) *seampb.StatusResponse {
	return NewCensus(table, asked).Judge(nodes, cluster)
}

// Judge describes a cluster. It looks at the routes that have changed since the last time, and at the ranges of the
// stores that ail. It keeps the nodes, and fills in their counts of replicas and leaders.
func (c *Census) Judge(nodes []*Node, cluster *placement.Cluster) *seampb.StatusResponse {
	c.follower.CatchUp(c.table, c.count)
	j := judge{
		StatusResponse: new(seampb.StatusResponse), ranges: 1,
		nodes: make(map[uint64]*Node, len(nodes)), cluster: cluster, asked: c.asked, findings: map[finding]*seampb.Finding{},
	}
	for _, n := range nodes {
		j.nodes[n.Store] = n
	}
	for _, k := range c.kinds {
		count := uint32(len(k.routes))
		j.Ranges += count
		for _, m := range k.sample.Range.Members {
			n := j.node(m.Store)
			if n.Replicas += count; m.Store == k.sample.Leader && n.live() {
				n.Leaders += count
			}
		}
	}
	j.listNodes()
	if c.gaps > 0 {
		for _, gap := range c.table.Gaps(keys.Span{}) {
			j.Unavailable++
			j.find(seampb.Finding_UNAVAILABLE, 0, fmt.Sprintf("no node that is up is known to hold %v", gap))
		}
	}
	var delegates []delegate
	named := reportsByRange(nodes)
	for _, k := range c.kinds {
		if !j.sound(k) {
			delegates = append(delegates, k.delegates(named)...)
		}
	}
	slices.SortFunc(delegates, byID)
	for part := range apportion(delegates, named) {
		j.ranges, j.ailments = part.ranges, part.ailments
		j.judgeRange(part.Route, part.example)
	}
	slices.SortStableFunc(j.Findings, func(a, b *seampb.Finding) int {
		return cmp.Or(cmp.Compare(a.Effect, b.Effect), cmp.Compare(b.Count, a.Count))
	})
	return j.StatusResponse
}

// node makes up a silent node for a store that gossip has not told of.
func (j *judge) node(store uint64) *Node {
	if j.nodes[store] == nil {
		j.nodes[store] = &Node{NodeStatus: &seampb.NodeStatus{Store: store, State: seampb.NodeStatus_SILENT}}
	}
	return j.nodes[store]
}

// TooFewLeft is why ranges are under-replicated though every node has a working replica.
const TooFewLeft = "the cluster has lost nodes, and cannot outlast another failure: add a node"

// Mendable counts the under-replicated ranges that lack more than a new node.
func Mendable(status *seampb.StatusResponse) uint32 {
	n := status.UnderReplicated
	for _, f := range status.Findings {
		if f.Effect == seampb.Finding_UNDER_REPLICATED && f.Reason == TooFewLeft {
			n -= f.Count
		}
	}
	return n
}

func (j *judge) listNodes() {
	addrs := map[string]bool{}
	for _, n := range j.nodes {
		if n.Addr != "" {
			addrs[n.Addr] = true
		}
		if !n.listed() {
			j.Departed = append(j.Departed, n.NodeStatus)
			continue
		}
		if j.Nodes = append(j.Nodes, n.NodeStatus); n.State != seampb.NodeStatus_GONE && !n.Displaced && !n.Leaving {
			j.usable++
		}
	}
	j.shrunk = len(addrs) >= placement.Replication && j.usable < placement.Replication
	slices.SortFunc(j.Nodes, func(a, b *seampb.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Addr, b.Addr), cmp.Compare(b.State, a.State), cmp.Compare(a.Store, b.Store))
	})
}

func (j *judge) find(effect seampb.Finding_Effect, rangeID uint64, reason string) {
	f := j.findings[finding{effect, reason}]
	if f == nil {
		f = &seampb.Finding{Effect: effect, Reason: reason}
		j.findings[finding{effect, reason}], j.Findings = f, append(j.Findings, f)
	}
	if f.Count += j.ranges; rangeID != 0 && len(f.Ranges) < examples {
		f.Ranges = append(f.Ranges, rangeID)
	}
}

// judgeRange gives example in its findings, unless that is 0.
func (j *judge) judgeRange(route *seampb.Route, example uint64) {
	d, said := route.Range, j.ailments
	var voters []uint64
	var faults []string
	var working []*seampb.Member
	behind := said.others(theLeader, seampb.Trouble_BEHIND)
	reserves := 0
	for _, m := range d.Members {
		if m.Reserve {
			reserves++
			faults = append(faults, cmp.Or(j.absence(m.Store), j.node(m.Store).Name()+" has returned, and is catching up"))
		}
		if m.Learner {
			continue
		}
		voters = append(voters, m.Store)
		if said.has(m.Store, seampb.Trouble_NO_COPY) {
			faults = append(faults, j.node(m.Store).Name()+" cannot be repaired until its disk has room for a copy of the range")
		}
		if why := j.absence(m.Store); why != "" {
			faults = append(faults, why)
		} else if slices.Contains(behind, m.Store) {
			faults = append(faults, j.node(m.Store).Name()+" is behind, or out of its leader's reach")
		} else {
			working = append(working, m)
		}
	}
	// While its voters change, a range needs a majority of the old and of the new, so each must have one to spare.
	fewest := min(count(working, (*seampb.Member).VotedBefore), count(working, (*seampb.Member).VotesAfter))
	// A small cluster does without three replicas, but five were asked for.
	wanted := max(d.Wanted(), j.asked(d.Span()))
	short := fewest < wanted && (wanted > placement.Replication || fewest < max(j.usable, len(voters)+reserves))
	if wanted > placement.Replication && j.usable < wanted {
		faults = append(faults, fmt.Sprintf("%d replicas need as many nodes, and the cluster has %d", wanted, j.usable))
	}
	if !short && fewest < wanted && j.shrunk {
		short, faults = true, append(faults, TooFewLeft)
	}
	if short {
		j.UnderReplicated += j.ranges
	}
	slices.Sort(faults)

	switch {
	case !d.HasMajority(func(m *seampb.Member) bool { return j.absence(m.Store) == "" }):
	case said.has(theLeader, seampb.Trouble_DISPUTED):
		faults = append(faults, "the replicas hold different data, and nothing shows which is right: choose one with seam range keep")
	case said.has(theLeader, seampb.Trouble_WITHHOLDING):
		faults = append(faults, "the leader answers no reads until the replicas' data has been compared")
	case said.has(theLeader, seampb.Trouble_STALLED):
		faults = append(faults, "the leader gets nothing committed and applied")
	case said.has(theLeader, seampb.Trouble_FROZEN):
		faults = append(faults, "frozen for a merge that does not end")
	default:
		if said.has(theLeader, seampb.Trouble_REFUSING) {
			// It strands nobody, since it may serve other keys, and no other node would do better.
			j.Unavailable += j.ranges
			j.find(seampb.Finding_UNAVAILABLE, example, "the leader keeps callers waiting, and sends them away")
		}
		j.judgeServing(d, example, voters, short, faults)
		return
	}
	for _, m := range d.Members {
		j.node(m.Store).Stranded += j.ranges
	}
	j.Unavailable += j.ranges
	j.find(seampb.Finding_UNAVAILABLE, example, strings.Join(faults, "; "))
}

func count(members []*seampb.Member, votes func(*seampb.Member) bool) (n int) {
	for _, m := range members {
		if votes(m) {
			n++
		}
	}
	return n
}

func (j *judge) judgeServing(d *seampb.Descriptor, example uint64, voters []uint64, short bool, faults []string) {
	said := j.ailments
	if said.has(theLeader, seampb.Trouble_FULL) {
		j.Full += j.ranges
		j.find(seampb.Finding_FULL, example, "most of the replicas are on full disks")
	}
	if said.has(theLeader, seampb.Trouble_IN_DOUBT) {
		j.find(seampb.Finding_IN_DOUBT, example, `new request IDs get "outcome unknown" there. "seam doubt list" shows the spans, and "seam doubt clear" ends that`)
	}
	if short {
		j.find(seampb.Finding_UNDER_REPLICATED, example, cmp.Or(strings.Join(faults, "; "), "more replicas have yet to be added"))
	}
	if shared := j.cluster.Shared(voters, d.Wanted()); shared != "" {
		j.BadlySpread += j.ranges
		j.find(seampb.Finding_BADLY_SPREAD, example, "replicas share "+shared)
	}
}

// absence says why a store's replica of the range takes no part, or "".
func (j *judge) absence(store uint64) string {
	n, said := j.node(store), j.ailments
	switch waitsFor := said.others(store, seampb.Trouble_WAITING); {
	case n.Unusable:
		return n.Name() + " does not answer its peers"
	case !n.live():
		return n.Name() + " is " + strings.ToLower(n.State.String())
	case n.Stalled:
		return "the disk of " + n.Name() + " does not answer"
	case said.has(store, seampb.Trouble_HALTED):
		return n.Name() + " has stopped at an entry that it cannot apply"
	case said.has(store, seampb.Trouble_DIVERGED):
		return n.Name() + " holds wrong data"
	case len(waitsFor) > 0:
		names := make([]string, len(waitsFor))
		for i, other := range waitsFor {
			names[i] = j.node(other).Name()
		}
		if said.has(store, seampb.Trouble_RESTARTED) {
			return n.Name() + " has restarted, and waits for " + strings.Join(names, " and ")
		}
		return n.Name() + " waits for " + strings.Join(names, " and ")
	case said.has(store, seampb.Trouble_LEADERLESS):
		return n.Name() + " finds no leader"
	}
	return ""
}

// Useless says why the node that made a judgment should be sent no clients, or "". It does
// not give up over some ranges, since every other node would do the same. But if none of its
// own can serve, it may well be the one that is cut off.
func Useless(status *seampb.StatusResponse, self uint64) string {
	var serving uint32
	for _, n := range status.Nodes {
		serving += n.Replicas - n.Stranded
		if n.Store == self && n.Replicas > 0 && n.Stranded == n.Replicas {
			return "none of the node's ranges can serve: " + status.Findings[0].Reason
		}
	}
	switch {
	case slices.ContainsFunc(status.Departed, func(n *seampb.NodeStatus) bool { return n.Store == self }):
		return "the node has been removed"
	case serving == 0:
		return "no range can serve: " + status.Findings[0].Reason
	}
	return ""
}
