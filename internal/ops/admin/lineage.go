package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
)

// askedAtOnce bounds the copies of the directory that the command holds.
const askedAtOnce = 32

// ErrSurvivorsDisagree means that the stores which answered are not shown to be one cluster.
var ErrSurvivorsDisagree = errors.New("the surviving nodes disagree on who they are")

// survivors lists, in order, the stores that are neither gone nor lost.
func survivors(status *seampb.StatusResponse, lost []uint64) (stores []uint64) {
	for _, n := range status.Nodes {
		if n.State != seampb.NodeStatus_GONE && !slices.Contains(lost, n.Store) {
			stores = append(stores, n.Store)
		}
	}
	slices.Sort(stores)
	return stores
}

// awaitAgreement gives the news of a survivor that has just rebooted or moved time to spread.
func (c *Client) awaitAgreement(ctx context.Context, status *seampb.StatusResponse, lost []uint64) error {
	for began := time.Now(); ; sleep.For(ctx, pollEvery) {
		if err := c.checkAgreement(ctx, status, lost); err == nil || ctx.Err() != nil || time.Since(began) > missedWithin {
			return err
		}
	}
}

// viewsOf asks each of some stores what it knows of the cluster.
func (c *Client) viewsOf(ctx context.Context, status *seampb.StatusResponse, stores []uint64) ([]*seampb.RoutesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, anyWithin)
	defer cancel()
	views := make([]*seampb.RoutesResponse, len(stores))
	var all errgroup.Group
	all.SetLimit(askedAtOnce)
	for i, store := range stores {
		all.Go(func() error {
			resp, err := call(c, Addr(status, store), func(conn *grpc.ClientConn) (*seampb.RoutesResponse, error) {
				return seampb.NewKVClient(conn).Routes(ctx, &seampb.RoutesRequest{Everyone: true})
			})
			views[i] = &seampb.RoutesResponse{Addresses: resp.GetAddresses(), GuessedNow: resp.GetGuessedNow()}
			return err
		})
	}
	return views, all.Wait()
}

// checkAgreement asks each survivor who the others are. The command may reach both a stray copy
// and real nodes that keep it out, and would then give it the place of its original in their lineage.
func (c *Client) checkAgreement(ctx context.Context, status *seampb.StatusResponse, lost []uint64) error {
	stores := survivors(status, lost)
	views, err := c.viewsOf(ctx, status, stores)
	if err != nil {
		return err
	}
	listed, incarnations := known(status), map[uint64]uint64{}
	for i, view := range views {
		for _, a := range view.Addresses {
			first := cmp.Or(incarnations[a.Store], a.Incarnation)
			incarnations[a.Store] = first
			switch {
			case !slices.Contains(listed, a.Store):
				return fmt.Errorf("%w: %s knows of store %d at %s, and the endpoint does not: try again, or use another",
					ErrSurvivorsDisagree, Addr(status, stores[i]), a.Store, a.Addr)
			case slices.Contains(stores, a.Store) && (a.Addr != Addr(status, a.Store) || a.Incarnation != first):
				return fmt.Errorf("%w: store %d answers at %s, and %s knows another process for it, at %s: if one is a stray copy, stop that",
					ErrSurvivorsDisagree, a.Store, Addr(status, a.Store), Addr(status, stores[i]), a.Addr)
			}
		}
	}
	return nil
}

// beginLineage parts the survivors from every other store, before any is told who is gone.
//
// All are invited before one moves, and an invited store follows any peer that has. So a command that
// is interrupted leaves them all in one lineage, the old or the new. The lowest store moves first, and
// so decides between two commands that run at once.
func (c *Client) beginLineage(ctx context.Context, status *seampb.StatusResponse, lost []uint64, id uint64) ([]uint64, error) {
	survivors := survivors(status, lost)
	next := append(slices.Clone(status.Lineage), id)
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
		return nil, fmt.Errorf("nothing was rebuilt or given up yet, and the command can be run again: %w", err)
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
