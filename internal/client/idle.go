package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/idle"
)

const (
	// A span of fewer than fewRanges is sooner read than asked about. From manyRanges on, every store that votes is asked.
	fewRanges, manyRanges = 8, 64
	// A scan waits for the stores' syncs twice, so it asks about its idle ranges only if it has scanRanges.
	scanRanges, scanIdleAfter = 256, 5 * time.Second
	// votersLast is how long the client goes by what it was last told of which stores vote.
	votersLast = 5 * time.Second
	// A store is waited for about as long as it would take to read the ranges without it, within these bounds.
	idlePerRange, leastIdleWait, longestIdleWait = 100 * time.Microsecond, 20 * time.Millisecond, 3 * time.Second
)

// voterList is the stores that vote in any range.
type voterList struct {
	mu     sync.Mutex
	stores []uint64
	until  time.Duration
}

// CloseIdle is for Seam's own commands. It finds parts of a span that have no change after since and through a
// timestamp, and never will have (R70). That costs no range an entry. It finds fewer, or none, if stores do not answer.
func CloseIdle(ctx context.Context, c *Client, span keys.Span, since, through int64) *idle.Tally {
	tally := idle.NewTally(span)
	ctx, cancel := context.WithTimeout(ctx, longestIdleWait)
	defer cancel()
	voters := c.finder.votersIn(ctx, span)
	stores, awaited := c.nodes.stores(), 0
	answers := make(chan *seampb.Idle, len(voters))
	for _, id := range voters {
		if s, ok := stores[id]; ok && s.node.usable() {
			awaited++
			go func() {
				resp, _ := c.newRead(ctx, idle.Question(span, since, through), target{addr: s.node.addr, only: true}).wait()
				answers <- resp.GetIdle()
			}()
		}
	}
	patience := time.NewTimer(longestIdleWait)
	defer patience.Stop()
	for ; awaited > 0 && !tally.Complete(); awaited-- {
		select {
		case answer := <-answers:
			if tally.Take(answer); tally.Ranges > 0 {
				patience.Reset(max(idlePerRange*time.Duration(tally.Ranges), leastIdleWait))
			}
		case <-patience.C:
			return tally
		case <-ctx.Done():
			return tally
		}
	}
	return tally
}

// votersIn returns the stores to ask about a span, if any.
func (f *finder) votersIn(ctx context.Context, span keys.Span) (stores []uint64) {
	routes := f.firstRoutes(ctx, span, manyRanges)
	if len(routes) == manyRanges {
		return f.allVoters(ctx)
	} else if len(routes) < fewRanges {
		return nil
	}
	for _, route := range routes {
		stores = append(stores, route.Range.Voters()...)
	}
	slices.Sort(stores)
	return slices.Compact(stores)
}

func (s scanner) IdleAfter(span keys.Span) time.Duration {
	if s.target.addr != "" || len(s.c.finder.firstRoutes(s.ctx, span, scanRanges)) < scanRanges {
		return 0
	}
	return scanIdleAfter
}

func (s scanner) Idle(span keys.Span, since, through int64) (idle.Runs, int) {
	tally := CloseIdle(s.ctx, s.c, span, since, through)
	return tally.Runs(), tally.Ranges
}

func (f *finder) allVoters(ctx context.Context) []uint64 {
	v := &f.voters
	v.mu.Lock()
	defer v.mu.Unlock()
	if f.c.clock.mono() < v.until {
		return v.stores
	}
	resp, err := f.askFirst(ctx, &seampb.RoutesRequest{Limit: 1, HighWater: new(uint64)}, 0)
	if err != nil {
		return v.stores
	}
	f.learn(resp)
	v.stores, v.until = nil, f.c.clock.mono()+votersLast
	for _, set := range resp.HighWater.GetVoters().GetSets() {
		v.stores = append(v.stores, set.Stores...)
	}
	slices.Sort(v.stores)
	v.stores = slices.Compact(v.stores)
	return v.stores
}
