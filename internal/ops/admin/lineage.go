package admin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
)

// beginLineage parts the survivors from every other store, before any is told who is gone.
//
// All are invited before one moves, and an invited store follows any peer that has. So a command that
// is interrupted leaves them all in one lineage, the old or the new. The lowest store moves first, and
// so decides between two commands that run at once.
func (c *Client) beginLineage(ctx context.Context, status *seampb.StatusResponse, lost []uint64) ([]uint64, error) {
	var survivors []uint64
	for _, n := range status.Nodes {
		if n.State != seampb.NodeStatus_GONE && !slices.Contains(lost, n.Store) {
			survivors = append(survivors, n.Store)
		}
	}
	slices.Sort(survivors)
	next := append(slices.Clone(status.Lineage), rand.Uint64())
	take := func(step seampb.RecoverRequest_Step, stores []uint64) error {
		var all errgroup.Group
		for _, store := range stores {
			req := &seampb.RecoverRequest{Step: step, Store: store, Lost: lost, Lineage: next}
			all.Go(func() error { return c.insist(ctx, Addr(status, store), req) })
		}
		return all.Wait()
	}
	err := take(seampb.RecoverRequest_INVITE, survivors)
	if err == nil {
		err = take(seampb.RecoverRequest_FOLLOW, survivors[:min(1, len(survivors))])
	}
	if err == nil {
		err = take(seampb.RecoverRequest_FOLLOW, survivors)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was rebuilt yet, and the recovery can be run again: %w", err)
	}
	return next, nil
}

// insist repeats a step while the node's store restarts, or has yet to miss the lost ones.
func (c *Client) insist(ctx context.Context, addr string, req *seampb.RecoverRequest) error {
	ctx, cancel := context.WithTimeout(ctx, recoverTimeout)
	defer cancel()
	for began := time.Now(); ; {
		_, err := call(c, addr, func(conn *grpc.ClientConn) (*seampb.RecoverResponse, error) {
			return seampb.NewAdminClient(conn).Recover(ctx, req)
		})
		if code := Code(err); code != codes.Unavailable && (code != codes.FailedPrecondition || time.Since(began) > missedWithin) {
			return err
		}
		if !sleep.For(ctx, pollEvery) {
			return err
		}
	}
}
