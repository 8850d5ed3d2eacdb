package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

const (
	// confirmWithin outlasts an election and a merge.
	confirmWithin = 8 * time.Second
	// confirmRound outlasts a replica's wait for its leader.
	confirmRound = 2 * time.Second
	// silentWithin is how long a canvass waits for a node that gossip has given up on.
	silentWithin = time.Second
)

// Confirm asks the ranges that hold some spans for their descriptors. It returns once they
// have all answered, or after some seconds with gaps where they have not.
func (c *Client) Confirm(ctx context.Context, spans ...keys.Span) (*inquiry.Tiling, error) {
	limited, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	tiling, hints, addrs := inquiry.NewTiling(), directory.New(), map[uint64]string{}
	for round := 0; len(tiling.Gaps(spans...)) > 0 && limited.Err() == nil; round++ {
		if round > 0 {
			sleep.For(limited, surveyPause)
		}
		known, err := c.routes(limited)
		if err != nil && round == 0 {
			return nil, err
		}
		for _, route := range known.GetRoutes() {
			hints.Learn(route)
		}
		for _, a := range known.GetAddresses() {
			addrs[a.Store] = a.Addr
		}
		c.confirmRound(limited, spans, tiling, hints, addrs, questions(tiling.Gaps(spans...), hints, round == 0))
	}
	return tiling, ctx.Err()
}

// questions returns, by store, what to ask in order to fill some gaps.
func questions(gaps []keys.Span, hints *directory.Table, leadersOnly bool) map[uint64][]*seampb.Request {
	byStore := map[uint64][]*seampb.Request{}
	for _, gap := range gaps {
		for _, route := range hints.Span(gap, 0) {
			for _, m := range route.Range.Members {
				if m.Store == route.Leader || !leadersOnly {
					byStore[m.Store] = append(byStore[m.Store], inquiry.Question(route.Range.Span().Intersect(gap).Start))
				}
			}
		}
	}
	return byStore
}

func (c *Client) confirmRound(ctx context.Context, spans []keys.Span, tiling *inquiry.Tiling, hints *directory.Table,
	addrs map[uint64]string, questions map[uint64][]*seampb.Request) {
	ctx, cancel := context.WithTimeout(ctx, confirmRound)
	defer cancel()
	var (
		mu sync.Mutex
		wg sync.WaitGroup
	)
	for store, requests := range questions {
		wg.Go(func() {
			responses, _ := c.exchange(ctx, addrs[store], requests)
			mu.Lock()
			defer mu.Unlock()
			for _, r := range responses {
				// The address may have passed to another store, even another cluster's.
				if r.GetReplica().GetRoute().GetLeader() == store {
					tiling.Take(r)
				} else if route := r.GetError().GetRoute(); route.GetRange().OnStore(store) != nil {
					hints.Learn(route)
				}
			}
			if len(tiling.Gaps(spans...)) == 0 {
				cancel()
			}
		})
	}
	wg.Wait()
}

// canvass puts a request to every store that is not gone, whatever gossip says of it.
func (c *Client) canvass(ctx context.Context, status *seampb.StatusResponse, req *seampb.InspectRequest) (*inquiry.Canvass, error) {
	// Status leaves out a displaced store that the directory knows no replica of, and both are hints.
	nodes := slices.Concat(status.Nodes, status.Departed)
	canvass := &inquiry.Canvass{Cluster: status.Cluster, Nodes: nodes, Answers: map[uint64]*seampb.InspectResponse{}}
	if !req.Brief {
		hints, err := c.routes(ctx)
		if err != nil {
			return nil, err
		}
		canvass.Hints = hints.Routes
	}
	var (
		mu sync.Mutex
		wg sync.WaitGroup
	)
	for _, n := range nodes {
		if n.State == seampb.NodeStatus_GONE || n.Addr == "" {
			continue
		}
		wg.Go(func() {
			if answer := c.inspectNode(ctx, n, req); answer.GetStore() == n.Store {
				mu.Lock()
				defer mu.Unlock()
				canvass.Answers[n.Store] = answer
			}
		})
	}
	wg.Wait()
	return canvass, ctx.Err()
}

// Runs reports whether an endpoint hears a store, or that store answers where the endpoint last knew it to be.
func (c *Client) Runs(ctx context.Context, store uint64) (bool, error) {
	status, err := c.Status(ctx)
	return slices.ContainsFunc(status.GetNodes(), func(n *seampb.NodeStatus) bool {
		return n.Store == store && (n.State == seampb.NodeStatus_LIVE || c.inspectNode(ctx, n, brief).GetStore() == store)
	}), err
}

// Locate returns the address at which a store answers, or "". It tries one that is given, and the one that an endpoint knows.
func (c *Client) Locate(ctx context.Context, store uint64, given string) string {
	status, _ := c.Status(ctx) // the given one may still answer
	for _, n := range append(status.GetNodes(), &seampb.NodeStatus{Store: store, Addr: given}) {
		if n.Store == store && n.Addr != "" && c.inspectNode(ctx, n, brief).GetStore() == store {
			return n.Addr
		}
	}
	return ""
}

// AllAnswer returns nil if each of some stores answers at its address.
func (c *Client) AllAnswer(ctx context.Context, stores []uint64) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	nodes := slices.DeleteFunc(status.Nodes, func(n *seampb.NodeStatus) bool { return !slices.Contains(stores, n.Store) })
	canvass, err := c.canvass(ctx, &seampb.StatusResponse{Nodes: nodes}, brief)
	if i := slices.IndexFunc(stores, func(store uint64) bool { return err == nil && canvass.Answers[store] == nil }); i >= 0 {
		return fmt.Errorf("store %d does not answer", stores[i])
	}
	return err
}

// inspectNode returns the answer of whichever store is at a node's address, or nil.
func (c *Client) inspectNode(ctx context.Context, n *seampb.NodeStatus, req *seampb.InspectRequest) *seampb.InspectResponse {
	limit := answerWithin
	if n.State != seampb.NodeStatus_LIVE {
		limit = silentWithin
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer, _ := c.Inspect(ctx, n.Addr, req)
	return answer
}
