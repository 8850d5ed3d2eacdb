package admin

// Loaders is restore.Nodes too.

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ops/restore"
)

const (
	// hearWithin is how long a node has for one answer, and requireWithin how long all have before a restore is refused.
	hearWithin, requireWithin = 3 * time.Second, 10 * time.Second
	// recentFor outlasts the time for which a replica that is cut off counts as recent.
	recentFor = 1250 * time.Millisecond
)

// Require fails if the cluster has held data, and some node does not answer.
func (l *Loaders) Require(ctx context.Context) error { return l.reachAll(ctx, requireWithin, false) }

// Announce has the nodes hear that the ranges are cleared. If the cluster has held data, they all must.
func (l *Loaders) Announce(ctx context.Context) error {
	began := time.Now()
	if err := l.reachAll(ctx, RestorePatience, true); err != nil {
		return err
	}
	sleep.For(ctx, recentFor-time.Since(began))
	return ctx.Err()
}

func (l *Loaders) reachAll(ctx context.Context, patience time.Duration, announce bool) error {
	var reached sync.Map
	var answered, used atomic.Bool
	reach := func(n *seampb.NodeStatus) error {
		if _, done := reached.Load(n.Store); done || n.State == seampb.NodeStatus_GONE {
			return nil
		} else if n.Addr == "" {
			return fmt.Errorf("store %d has no known address", n.Store)
		}
		use, err := l.reach(ctx, n.Addr, announce)
		if use.GetUsed() {
			used.Store(true)
		}
		if err != nil {
			return err
		}
		reached.Store(n.Store, true)
		answered.Store(true)
		return nil
	}
	for began := time.Now(); ; {
		status, err := l.client.Status(ctx)
		failures := make([]error, len(status.GetNodes()))
		var wg sync.WaitGroup
		for i, n := range status.GetNodes() {
			wg.Go(func() { failures[i] = reach(n) })
		}
		wg.Wait()
		switch err = cmp.Or(err, cmp.Or(failures...)); {
		case err == nil, answered.Load() && !used.Load():
			return nil
		case !sleep.For(ctx, restorePause):
			return ctx.Err()
		case used.Load() && time.Since(began) > patience:
			return fmt.Errorf("the cluster has held data, so every node must hear of a restore, and one does not answer (%v): bring it back or remove it, and run the command again, or use a new cluster", err)
		case time.Since(began) > RestorePatience:
			return err
		}
	}
}

func (l *Loaders) reach(ctx context.Context, addr string, announce bool) (*restore.Use, error) {
	ctx, cancel := context.WithTimeout(ctx, hearWithin)
	defer cancel()
	return call(l.client, addr, func(conn *grpc.ClientConn) (*restore.Use, error) {
		node, req := restore.NewRestoreClient(conn), &restore.Request{Cluster: l.Cluster}
		use, err := node.Prospect(ctx, req)
		if err == nil && announce {
			_, err = node.Announce(ctx, req)
		}
		return use, err
	})
}
