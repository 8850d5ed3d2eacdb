// Package expiry deletes the keys that have outlived their policy. Each node sees to the ranges that it leads.
//
// An expiry is an ordinary transaction, so no read, feed or backup depends on a clock. It deletes a key only if that is
// as the scan found it, and commits only while the copy of the policies that it went by is fresh. So it is harmless
// for two nodes to sweep one range, or for one to be paused. A key must be old both by the wall clocks and by [system.Marks].
package expiry

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
)

const (
	// A span is swept ten times in the life of a key, within these bounds. After a failure it is tried again within retryAfter.
	leastPeriod, mostPeriod, retryAfter = time.Second, time.Hour, 5 * time.Second
	// A scan takes pageKeys, and a transaction deletes up to batchKeys and batchBytes of them.
	pageKeys, batchKeys, batchBytes = 4096, 512, 128 << 10
	stepTimeout                     = 5 * time.Second
)

// Config is what a Sweeper needs of its node.
type Config struct {
	Client *client.Client
	Logger *slog.Logger
	// View returns the node's copy of the policies, or nil unless that is fresh and most of the machines' clocks agree on the time.
	View func() (c *system.Copy, now int64)
	// Witnessed is that of the node's store, or 0.
	Witnessed func() time.Duration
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

type progress struct {
	due     time.Time
	failing bool
}

// Run sweeps until ctx ends. KeepMarks must run beside it.
func (s *Sweeper) Run(ctx context.Context) {
	var known map[errand]progress
	for sleep.About(ctx, leastPeriod/2) {
		c, _ := s.View()
		if c == nil {
			continue
		}
		next := map[errand]progress{}
		for _, p := range c.Policies {
			if e := (errand{string(p.Start), string(p.End), time.Duration(p.ExpireAfter)}); e.after > 0 {
				if next[e] = known[e]; !time.Now().Before(next[e].due) {
					next[e] = s.sweepPolicy(ctx, p, known[e])
				}
			}
		}
		known = next
	}
}

func (s *Sweeper) sweepPolicy(ctx context.Context, p *seampb.Policy, last progress) progress {
	period, began := min(max(time.Duration(p.ExpireAfter)/10, leastPeriod), mostPeriod), time.Now()
	var failure error
	for _, span := range s.Led(p.Span()) {
		if err := s.sweep(ctx, span); err != nil {
			failure = err
		}
	}
	if failure == nil {
		return progress{due: began.Add(period)}
	} else if !last.failing && ctx.Err() == nil {
		s.Logger.Info("some keys will expire late", "span", p.Span().String(), "err", failure)
	}
	return progress{time.Now().Add(min(period, retryAfter)), true}
}

var errStale = errors.New("the node is unsure of the policies, or of the time")

// sweep rests for as long as it works.
func (s *Sweeper) sweep(ctx context.Context, span keys.Span) error {
	for {
		began := time.Now()
		step, cancel := context.WithTimeout(ctx, stepTimeout)
		page, err := s.Client.Scan(step, span.Start, span.End, client.Snapshot(), client.KeysOnly(), client.Limit(pageKeys))
		cancel()
		for items := page.Items; err == nil && len(items) > 0; {
			items, err = s.expire(ctx, items)
		}
		if span.Start = page.Next; err != nil || !page.More {
			return err
		} else if !sleep.For(ctx, time.Since(began)) {
			return ctx.Err()
		}
	}
}

// expire deletes the first of some items that are due, and returns those that it has yet to see to.
func (s *Sweeper) expire(ctx context.Context, items []client.Item) (rest []client.Item, _ error) {
	c, now := s.View()
	if c == nil {
		return nil, errStale
	}
	s.withMarks(c, func(witnessed time.Duration) {
		items = slices.DeleteFunc(items, func(item client.Item) bool {
			return item.Modified > s.marks.Outlived(item.Key, witnessed) || now-item.Modified < c.Policies.At(item.Key).GetExpireAfter()
		})
	})
	txn, n := client.NewTxn().Counted(), 0
	for size := 0; n < min(len(items), batchKeys) && size < batchBytes; n++ {
		txn.Delete(items[n].Key, client.If(client.ModifiedAt(items[n].Modified)))
		size += len(items[n].Key)
	}
	if n == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err := s.Client.Commit(ctx, txn.IfCommitTime(client.Before(c.FreshUntil)))
	switch leg, declined := errors.AsType[*client.LegError](err); {
	case declined && leg.Leg == n:
		return nil, errStale
	case declined: // it has been written since the scan, or another node is sweeping too
		return s.unchanged(ctx, items)
	case err != nil:
		return nil, err
	}
	s.Expired.Add(uint64(n))
	return items[n:], nil
}

// unchanged returns the items that a new scan still finds.
func (s *Sweeper) unchanged(ctx context.Context, items []client.Item) ([]client.Item, error) {
	page, err := s.Client.Scan(ctx, items[0].Key, keys.Next(items[len(items)-1].Key), client.Snapshot(), client.KeysOnly(), client.Limit(pageKeys))
	modified := map[string]int64{}
	for _, item := range page.Items {
		modified[string(item.Key)] = item.Modified
	}
	return slices.DeleteFunc(items, func(item client.Item) bool { return modified[string(item.Key)] != item.Modified }), err
}
