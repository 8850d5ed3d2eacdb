// Package expiry deletes the keys that have outlived their policy. Each node sees to the ranges that it leads.
//
// An expiry is an ordinary write, so no read, feed or backup depends on a clock. It deletes a key only if that is
// as the scan found it, and commits only while the copy of the policies that it went by is fresh. So it is harmless
// for two nodes to sweep one range, or for one to be paused. A key must be old both by the wall clocks and by [system.Marks].
package expiry

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
)

const (
	// A span is swept ten times in the life of a key, within these bounds. After a failure it is tried again within retryAfter.
	leastPeriod, mostPeriod, retryAfter = time.Second, time.Hour, 5 * time.Second
	// A pass goes easy for half of its period, and leastEase.
	leastEase   = time.Second
	stepTimeout = 5 * time.Second
)

// Config is what a Sweeper needs of its node.
type Config struct {
	Client *client.Client
	Logger *slog.Logger
	// View returns the node's copy of the policies, or nil unless that is fresh and most of the machines' clocks agree on the time.
	View func() (c *system.Copy, now int64)
	// Witnessed is that of the node's store, or 0.
	Witnessed func() time.Duration
	// Version is the cluster's.
	Version func() version.Version
	// Led returns the parts of a span whose ranges the node seems to lead.
	Led func(keys.Span) []keys.Span
}

// A Sweeper is one node's.
type Sweeper struct {
	Config
	// Expired counts the keys that it has deleted.
	Expired atomic.Uint64

	mu    sync.Mutex
	marks system.Marks
}

// An errand is a policy as it stands, so that a change to one is seen to at once.
type errand struct {
	start, end string
	after      time.Duration
}

// Run sweeps until ctx ends, each policy by itself. KeepMarks must run beside it.
func (s *Sweeper) Run(ctx context.Context) {
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	running := map[errand]context.CancelFunc{}
	for sleep.About(ctx, leastPeriod/2) {
		c, _ := s.View()
		if c == nil {
			continue
		}
		ended := running
		running = map[errand]context.CancelFunc{}
		for _, p := range c.Policies {
			e := errand{string(p.Start), string(p.End), time.Duration(p.ExpireAfter)}
			if stop, ok := ended[e]; ok {
				running[e] = stop
				delete(ended, e)
			} else if e.after > 0 {
				ctx, stop := context.WithCancel(ctx)
				running[e] = stop
				sweeps.Go(func() { s.keepSweeping(ctx, p.Span(), min(max(e.after/10, leastPeriod), mostPeriod)) })
			}
		}
		for _, stop := range ended {
			stop()
		}
	}
}

// keepSweeping begins a pass in each period. One that follows a long pass goes easy for less time, or begins late.
func (s *Sweeper) keepSweeping(ctx context.Context, span keys.Span, period time.Duration) {
	for took, failing := time.Duration(0), false; ; {
		began := time.Now()
		err := s.newPass(began.Add(leastEase+min(period/2, period-took)), period/4+leastEase/4).run(ctx, span)
		took = time.Since(began)
		wait := period - took
		if err != nil {
			wait = min(period, retryAfter)
		}
		if err != nil && !failing && ctx.Err() == nil {
			s.Logger.Info("some keys will expire late", "span", span.String(), "err", err)
		}
		failing = err != nil
		if !sleep.About(ctx, wait) || ctx.Err() != nil {
			return
		}
	}
}
