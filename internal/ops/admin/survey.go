package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/directory"
)

const (
	// answerWithin is how long a survey waits for one node.
	answerWithin = 3 * time.Second
	// A survey that catches a range in the middle of a change is repeated.
	surveyTries = 4
	surveyPause = 100 * time.Millisecond
	// describeAtOnce bounds the questions that wait at one node.
	describeAtOnce = 256
	// A page has about so many ranges, so that each node answers for it well within its time.
	pageRanges = 8192
)

// Survey is what the nodes said of themselves, at about the same time.
type Survey struct {
	// Span is the keys whose ranges were asked about.
	Span   keys.Span
	Status *seampb.StatusResponse
	// Nodes are in the order of Status.Nodes.
	Nodes []*Node
	// Ranges are in key order, without those known to have been absorbed.
	Ranges []*Range

	byStore map[uint64]*Node
}

// Node is one node's part in a survey.
type Node struct {
	*seampb.NodeStatus
	// Exactly one of Report and Err is set.
	Report *seampb.InspectResponse
	Err    error
}

// Range is one range's part in a survey.
type Range struct {
	*seampb.Descriptor
	// Leader is the store that says it leads in the highest term known, or 0.
	Leader uint64
	// Info is the leader's account, or else the furthest replica's, or nil.
	Info *seampb.ReplicaInfo
	// Replicas are by store. They include those of stores that are members no longer.
	Replicas map[uint64]*seampb.ReplicaInfo
}

// Survey is [Client.SurveyPage] for the whole keyspace.
func (c *Client) Survey(ctx context.Context) (*Survey, error) { return c.SurveyPage(ctx, keys.Span{}) }

// PageFrom returns a span that begins at a key, and seems to have as many ranges as one survey should. The last has no end.
func (c *Client) PageFrom(ctx context.Context, start []byte) (keys.Span, error) {
	page := keys.Span{Start: start}
	known, err := c.firstRoutes(ctx, page, pageRanges)
	if routes := known.GetRoutes(); len(routes) >= pageRanges {
		page.End = routes[len(routes)-1].Range.End
	}
	return page, err
}

// SurveyPage asks every live node for its replicas in a span. Nodes answer at different
// moments, so it tries a few times for ranges that all have leaders and tile the span.
func (c *Client) SurveyPage(ctx context.Context, span keys.Span) (*Survey, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	nodes := make([]*Node, len(status.Nodes))
	for i, n := range status.Nodes {
		nodes[i] = &Node{NodeStatus: n}
		if n.State != seampb.NodeStatus_LIVE {
			nodes[i].Err = errors.New(State(n))
		}
	}
	var hints *seampb.RoutesResponse
	for try := 1; ; try++ {
		c.inspectAll(ctx, span, nodes)
		s := Assemble(span, status, nodes, hints.GetRoutes())
		if s.settled() || try == surveyTries {
			return s, ctx.Err()
		}
		// A range with no replica in reach is known only to the directory.
		if len(s.Seams()) > 0 {
			if hints, err = c.routesOf(ctx, span); err != nil {
				return nil, err
			}
		}
		time.Sleep(surveyPause)
	}
}

func (c *Client) inspectAll(ctx context.Context, span keys.Span, nodes []*Node) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var wg sync.WaitGroup
	for _, n := range nodes {
		if n.Err != nil {
			continue
		}
		wg.Go(func() {
			n.Report, n.Err = c.Inspect(ctx, n.Addr, &seampb.InspectRequest{Start: span.Start, End: span.End})
			if n.Err == nil && n.Report.Store != n.Store {
				n.Report, n.Err = nil, fmt.Errorf("%s is now store %d", n.Addr, n.Report.Store)
			}
		})
	}
	wg.Wait()
}

// Assemble makes a survey of a span from the nodes' reports, and from routes known otherwise.
func Assemble(span keys.Span, status *seampb.StatusResponse, nodes []*Node, hints []*seampb.Route) *Survey {
	s := &Survey{Span: span, Status: status, Nodes: nodes, byStore: map[uint64]*Node{}}
	newest := map[uint64]*seampb.Route{}
	learn := func(r *seampb.Route) {
		// An uninitialized replica knows its range's ID and no more.
		if d := r.GetRange(); len(d.GetMembers()) > 0 && (newest[d.Id] == nil || directory.Newer(r, newest[d.Id])) {
			newest[d.Id] = r
		}
	}
	replicas := map[uint64]map[uint64]*seampb.ReplicaInfo{}
	for _, n := range nodes {
		s.byStore[n.Store] = n
		for _, info := range n.Report.GetReplicas() {
			id := info.GetRoute().GetRange().GetId()
			if replicas[id] == nil {
				replicas[id] = map[uint64]*seampb.ReplicaInfo{}
			}
			replicas[id][n.Store] = info
			learn(info.Route)
		}
	}
	for _, r := range hints {
		learn(r)
	}
	maps.DeleteFunc(newest, func(_ uint64, r *seampb.Route) bool { return !r.Range.Span().Overlaps(span) })
	firstKey := func(d *seampb.Descriptor) []byte { return d.Span().Intersect(span).Start }
	routes := slices.SortedFunc(maps.Values(newest), func(a, b *seampb.Route) int {
		return cmp.Or(bytes.Compare(firstKey(a.Range), firstKey(b.Range)), cmp.Compare(b.Range.Generation, a.Range.Generation))
	})
	var left *seampb.Descriptor
	for _, r := range routes {
		// A range has left the span once a newer one holds its first key there (R6).
		if d := r.Range; left == nil || left.Generation <= d.Generation || !left.Span().Contains(firstKey(d)) {
			s.Ranges, left = append(s.Ranges, newRange(d, replicas[d.Id])), d
		}
	}
	return s
}

func newRange(d *seampb.Descriptor, replicas map[uint64]*seampb.ReplicaInfo) *Range {
	r := &Range{Descriptor: d, Replicas: replicas}
	var term uint64
	for _, m := range d.Members {
		if info := replicas[m.Store]; info != nil {
			term = max(term, info.Route.Term)
			if r.Info == nil || info.Applied > r.Info.Applied {
				r.Info = info
			}
		}
	}
	for _, m := range d.Members {
		if info := replicas[m.Store]; info != nil && info.Route.Leader == m.Store && info.Route.Term == term {
			r.Leader, r.Info = m.Store, info
		}
	}
	return r
}

// MergeStatus asks the leaders of some of a survey's ranges why each is not
// absorbing its right neighbor. The answers are in the order of the ranges.
func (c *Client) MergeStatus(ctx context.Context, s *Survey, ranges []*Range) []string {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	answers, byLeader := make([]string, len(ranges)), map[uint64][]int{}
	for i, r := range ranges {
		if answers[i] = s.whyNoLeader(r); r.Leader != 0 {
			answers[i], byLeader[r.Leader] = "unknown: its leader did not say", append(byLeader[r.Leader], i)
		}
	}
	var ask func(leader uint64, led []int)
	ask = func(leader uint64, led []int) {
		moved := map[uint64][]int{} // by the leader that each has had since the survey
		for batch := range slices.Chunk(led, describeAtOnce) {
			var requests []*seampb.Request
			for _, i := range batch {
				requests = append(requests, &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_DESCRIBE, Key: ranges[i].Start}})
			}
			responses, _ := c.exchange(ctx, s.Addr(leader), requests)
			for j, resp := range responses {
				switch i, id, next := batch[j], resp.Replica.GetRoute().GetRange().GetId(), resp.Error.GetRoute().GetLeader(); {
				case id == ranges[i].Id:
					answers[i] = resp.Replica.MergeStatus
				case id != 0:
					answers[i] = fmt.Sprintf("just absorbed by range %d", id)
				case next != 0 && next != leader:
					moved[next] = append(moved[next], i)
				}
			}
		}
		for next, led := range moved {
			ask(next, led) // until ctx ends
		}
	}
	var wg sync.WaitGroup
	for leader, led := range byLeader {
		wg.Go(func() { ask(leader, led) })
	}
	wg.Wait()
	return answers
}

// whyNoLeader tells a range that has none from one whose leader may be a live node that did not answer.
func (s *Survey) whyNoLeader(r *Range) string {
	for _, m := range r.Members {
		if n := s.Node(m.Store); n != nil && n.Err != nil && n.State == seampb.NodeStatus_LIVE {
			return "unknown: " + n.Addr + " did not answer"
		}
	}
	return "has no leader"
}

// Node returns the node that has a store, or nil.
func (s *Survey) Node(store uint64) *Node { return s.byStore[store] }

// Addr returns a store's address, as the function Addr does.
func (s *Survey) Addr(store uint64) string {
	if n := s.Node(store); n != nil && n.Addr != "" {
		return n.Addr
	}
	return Addr(nil, store)
}

// Seams describes each place where one range does not start at the end of the last.
func (s *Survey) Seams() (faults []string) {
	gap := func(start, end []byte) {
		faults = append(faults, fmt.Sprintf("no range holds %v", keys.Span{Start: start, End: end}))
	}
	if len(s.Ranges) == 0 {
		gap(s.Span.Start, s.Span.End)
		return faults
	}
	if first := s.Ranges[0]; bytes.Compare(s.Span.Start, first.Start) < 0 {
		gap(s.Span.Start, first.Start)
	}
	for i, right := range s.Ranges[1:] {
		if left := s.Ranges[i]; left.Span().Overlaps(right.Span()) {
			faults = append(faults, fmt.Sprintf("range %d %v overlaps range %d %v", left.Id, left.Span(), right.Id, right.Span()))
		} else if bytes.Compare(left.End, right.Start) < 0 {
			gap(left.End, right.Start)
		}
	}
	if last := s.Ranges[len(s.Ranges)-1]; keys.CompareEnds(last.End, s.Span.End) < 0 {
		gap(last.End, s.Span.End)
	}
	return faults
}

func (s *Survey) settled() bool {
	for _, r := range s.Ranges {
		if r.Leader == 0 {
			return false
		}
	}
	return len(s.Seams()) == 0
}
