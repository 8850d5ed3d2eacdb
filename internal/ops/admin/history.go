package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// period is the step of a History's samples, and about that at which nodes take them.
	period = 30 * time.Second
	// Like events that are no further apart than alikeWithin count as one.
	alikeWithin = 10 * time.Second
	maxEvents   = 500
)

// History is what the live nodes remember of the last hours, oldest first.
type History struct {
	// Samples are a period apart, or more. Rates are the sum of the nodes', and the rest the worst node's.
	Samples []*seampb.Sample
	Period  time.Duration
	Events  []*Event
	// Silent has the addresses of the live nodes that did not answer.
	Silent []string
}

// An Event is a line of some nodes' logs.
type Event struct {
	*seampb.Event
	Nodes []string
}

// History asks every live node, and does without those that are slow to answer.
func (c *Client) History(ctx context.Context) (*History, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var wg sync.WaitGroup
	answers := make([]*seampb.HistoryResponse, len(status.Nodes))
	for i, n := range status.Nodes {
		if n.State == seampb.NodeStatus_LIVE {
			wg.Go(func() {
				answers[i], _ = call(c, n.Addr, func(conn *grpc.ClientConn) (*seampb.HistoryResponse, error) {
					return seampb.NewAdminClient(conn).History(ctx, &seampb.HistoryRequest{})
				})
			})
		}
	}
	wg.Wait()
	var events []*Event
	var silent []string
	for i, answer := range answers {
		if n := status.Nodes[i]; answer == nil && n.State == seampb.NodeStatus_LIVE {
			silent = append(silent, n.Addr)
		}
		for _, e := range answer.GetEvents() {
			events = append(events, &Event{e, []string{status.Nodes[i].Addr}})
		}
	}
	return &History{Samples: sumSamples(answers), Period: period, Events: foldEvents(events), Silent: silent}, nil
}

// sumSamples gives each period the one sample of each node that was the next to be taken.
// It leaves out the last, which some nodes have yet to reach.
func sumSamples(answers []*seampb.HistoryResponse) []*seampb.Sample {
	const step = int64(period)
	sums := map[int64]*seampb.Sample{}
	for _, answer := range answers {
		var last int64
		for _, s := range answer.GetSamples() {
			for at := max(last/step*step+step, (s.Time-2*step)/step*step+step); at <= s.Time; at += step {
				sum := cmp.Or(sums[at], &seampb.Sample{Time: at})
				sum.Reads, sum.Writes, sum.Errors = sum.Reads+s.Reads, sum.Writes+s.Writes, sum.Errors+s.Errors
				sum.ReadP99, sum.WriteP99, sum.Unavailable = max(sum.ReadP99, s.ReadP99), max(sum.WriteP99, s.WriteP99), max(sum.Unavailable, s.Unavailable)
				sum.Transactions, sum.TransactionP99 = sum.Transactions+s.Transactions, max(sum.TransactionP99, s.TransactionP99)
				sums[at] = sum
			}
			last = s.Time
		}
	}
	all := slices.SortedFunc(maps.Values(sums), func(a, b *seampb.Sample) int { return cmp.Compare(a.Time, b.Time) })
	return all[:max(len(all)-1, 0)]
}

// foldEvents makes one event of what many nodes saw, as they all do when one falls silent.
func foldEvents(events []*Event) (folded []*Event) {
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.Time, b.Time) })
	first := map[[2]string]*Event{}
	for _, e := range events {
		kind := [2]string{e.Message, e.Detail}
		if like := first[kind]; like != nil && e.Time-like.Time <= int64(alikeWithin) && !slices.Contains(like.Nodes, e.Nodes[0]) {
			like.Nodes = append(like.Nodes, e.Nodes...)
		} else {
			first[kind], folded = e, append(folded, e)
		}
	}
	// The oldest plain events go first, and warnings only after them.
	excess := len(folded) - maxEvents
	folded = slices.DeleteFunc(folded, func(e *Event) bool {
		if excess > 0 && e.Level == "info" {
			excess--
			return true
		}
		return false
	})
	return folded[max(excess, 0):]
}
