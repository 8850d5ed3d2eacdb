package admin

import (
	"bytes"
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
	// confirmBatch is how many questions a store has at once.
	confirmBatch = 512
	// silentWithin is how long a canvass waits for a node that gossip has given up on.
	silentWithin = time.Second
)

// Confirm asks the ranges that hold some spans for their descriptors. It returns once they
// have all answered, or with gaps once no more have for some seconds.
func (c *Client) Confirm(ctx context.Context, spans ...keys.Span) (*inquiry.Tiling, error) {
	hints, addrs := directory.New(), map[uint64]string{}
	return c.confirm(ctx, spans, hints, func(store uint64) string { return addrs[store] }, func(ctx context.Context, gaps []keys.Span) error {
		known, err := c.routesOf(ctx, hull(gaps))
		hints.LearnAll(known.GetRoutes())
		for _, a := range known.GetAddresses() {
			addrs[a.Store] = a.Addr
		}
		return err
	})
}

// ConfirmBy is Confirm for a node, which has a directory and the stores' addresses. The directory learns
// nothing: an answer may come from another history of the cluster.
func (c *Client) ConfirmBy(ctx context.Context, known *directory.Table, addrOf func(store uint64) string, spans ...keys.Span) (*inquiry.Tiling, error) {
	hints := directory.New()
	for _, span := range spans {
		hints.LearnAll(known.Span(span, 0))
	}
	return c.confirm(ctx, spans, hints, addrOf, func(context.Context, []keys.Span) error { return nil })
}

func (c *Client) confirm(ctx context.Context, spans []keys.Span, hints *directory.Table, addrOf func(uint64) string,
	refresh func(context.Context, []keys.Span) error) (*inquiry.Tiling, error) {
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	f := confirmation{Client: c, tiling: inquiry.NewTiling(), hints: hints, addrOf: addrOf, patience: time.AfterFunc(confirmWithin, cancel)}
	defer f.patience.Stop()
	for round, gaps := 0, f.tiling.Gaps(spans...); len(gaps) > 0 && limited.Err() == nil; round, gaps = round+1, f.tiling.Gaps(gaps...) {
		if round > 0 {
			sleep.For(limited, surveyPause)
		}
		if err := refresh(limited, gaps); err != nil && round == 0 {
			return nil, err
		}
		f.round(limited, gaps, questions(gaps, hints, round == 0))
	}
	return f.tiling, ctx.Err()
}

// hull returns the least span that covers some others.
func hull(spans []keys.Span) keys.Span {
	all := spans[0]
	for _, s := range spans {
		if bytes.Compare(s.Start, all.Start) < 0 {
			all.Start = s.Start
		}
		if keys.CompareEnds(s.End, all.End) > 0 {
			all.End = s.End
		}
	}
	return all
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

// A confirmation is one call of Confirm.
type confirmation struct {
	*Client
	hints  *directory.Table
	addrOf func(store uint64) string
	// patience ends the call.
	patience *time.Timer

	mu     sync.Mutex
	tiling *inquiry.Tiling
}

// round puts each store's questions in batches, and keeps the answers to each. A store that is slow to answer one is asked no more.
func (f *confirmation) round(ctx context.Context, gaps []keys.Span, questions map[uint64][]*seampb.Request) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var wg sync.WaitGroup
	for store, requests := range questions {
		wg.Go(func() {
			for batch := range slices.Chunk(requests, confirmBatch) {
				if !f.ask(ctx, store, batch) {
					break
				}
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			if gaps = f.tiling.Gaps(gaps...); len(gaps) == 0 {
				cancel()
			}
		})
	}
	wg.Wait()
}

func (f *confirmation) ask(ctx context.Context, store uint64, batch []*seampb.Request) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, confirmRound)
	defer cancel()
	responses, err := f.exchange(ctx, f.addrOf(store), batch)
	f.mu.Lock()
	defer f.mu.Unlock()
	confirmed := 0
	for _, r := range responses {
		// The address may have passed to another store, even another cluster's.
		if r.GetReplica().GetRoute().GetLeader() == store {
			f.tiling.Take(r)
			confirmed++
		} else if route := r.GetError().GetRoute(); route.GetRange().OnStore(store) != nil {
			f.hints.Learn(route)
		}
	}
	if confirmed > confirmBatch/8 { // a few ranges that come and go must not keep it for ever
		f.patience.Reset(confirmWithin)
	}
	return err == nil
}

// canvass puts a request to every store that is not gone, whatever gossip says of it.
func (c *Client) canvass(ctx context.Context, status *seampb.StatusResponse, req *seampb.InspectRequest) (*inquiry.Canvass, error) {
	// Status leaves out a displaced store that the directory knows no replica of, and both are hints.
	nodes := slices.Concat(status.Nodes, status.Departed)
	canvass := &inquiry.Canvass{Cluster: status.Cluster, Nodes: nodes, Answers: map[uint64]*seampb.InspectResponse{}}
	canvass.FivesMayShrink = inquiry.AsksForThree(status.System)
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
