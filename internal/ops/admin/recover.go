package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

// recoverTimeout is how long a recovery goes on while it gets nowhere.
const recoverTimeout = time.Minute

// ErrNoSurvivor is a recovery's refusal to start a span empty.
var ErrNoSurvivor = errors.New("no replica is left")

// PlanRecovery says what would have to be rebuilt if some stores were lost, and which writes could
// go with them. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context, lost []uint64) (*inquiry.Recovery, *seampb.StatusResponse, error) {
	return c.plan(ctx, lost, &seampb.InspectRequest{Transactions: true})
}

func (c *Client) plan(ctx context.Context, lost []uint64, ask *seampb.InspectRequest) (*inquiry.Recovery, *seampb.StatusResponse, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	canvass, err := c.canvass(ctx, status, ask)
	if err != nil {
		return nil, nil, err
	}
	plan, err := inquiry.PlanRecovery(lost, canvass)
	return plan, status, err
}

// Recover declares some stores gone, and rebuilds every span that then has no majority.
// It starts a span empty only within those that it is allowed to. It returns once every
// range has confirmed its descriptor, and is safe to repeat.
func (c *Client) Recover(ctx context.Context, lost []uint64, mayBeEmpty []keys.Span) error {
	plan, status, err := c.plan(ctx, lost, &seampb.InspectRequest{})
	if err == nil {
		err = c.awaitAgreement(ctx, status, lost)
	}
	var lineage []uint64 // nil until this command has begun one, which it does only to rebuild
	if err == nil && len(plan.Losses) > 0 {
		lineage, err = c.beginLineage(ctx, status, lost)
	}
	if err == nil {
		err = c.fence(ctx, status, lost)
	}
	if err != nil {
		return err
	}
	var before *inquiry.Recovery
	for left, movedAt := -1, time.Now(); ; sleep.For(ctx, pollEvery) {
		plan, status, err := c.plan(ctx, lost, &seampb.InspectRequest{})
		switch {
		case err != nil: // stores that rebuild stop answering for a moment
		case len(plan.Losses) == 0:
			if err = c.confirmAll(ctx); err == nil {
				return nil
			}
		case !plan.Same(before):
			err = errors.New("the ranges keep changing")
		case lineage == nil:
			return c.Recover(ctx, lost, mayBeEmpty)
		case !slices.Equal(status.Lineage, lineage):
			err = errors.New("a node that took no part in this recovery answers for the cluster")
		default:
			if err = c.rebuild(ctx, status, plan, lost, mayBeEmpty); errors.Is(err, ErrNoSurvivor) {
				return err
			}
			err, plan = cmp.Or(err, errors.New("the stores have not rebuilt every span: see their logs")), nil
		}
		if before = plan; plan != nil && len(plan.Losses) != left {
			left, movedAt = len(plan.Losses), time.Now()
		}
		if ctx.Err() != nil || time.Since(movedAt) > recoverTimeout {
			return fmt.Errorf("the recovery is not finished, and can be run again: %w", err)
		}
	}
}

func (c *Client) confirmAll(ctx context.Context) error {
	tiling, err := c.Confirm(ctx, keys.Span{})
	if err == nil {
		_, err = tiling.Ranges(keys.Span{})
	}
	return err
}

// fence has every other store record that the lost ones are gone, before anything is rebuilt.
func (c *Client) fence(ctx context.Context, status *seampb.StatusResponse, lost []uint64) error {
	var all errgroup.Group
	for _, n := range status.Nodes {
		if n.State != seampb.NodeStatus_GONE && !slices.Contains(lost, n.Store) {
			for _, store := range lost {
				all.Go(func() error {
					return untilMissed(ctx, func() error { return c.markGone(ctx, n.Addr, store, status) })
				})
			}
		}
	}
	return all.Wait()
}

func (c *Client) rebuild(ctx context.Context, status *seampb.StatusResponse, plan *inquiry.Recovery, lost []uint64, mayBeEmpty []keys.Span) error {
	for _, loss := range plan.Losses {
		if loss.Survivor == nil && !slices.ContainsFunc(mayBeEmpty, func(s keys.Span) bool { return s.Covers(loss.Span) }) {
			return fmt.Errorf("%w of %v", ErrNoSurvivor, loss.Span)
		}
	}
	requests, err := plan.Next(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if err == nil {
		err = c.sendRecover(ctx, status, plan.Copies(), lost)
	}
	if err != nil {
		return err
	}
	return c.sendRecover(ctx, status, requests, lost)
}

func (c *Client) sendRecover(ctx context.Context, status *seampb.StatusResponse, requests []*seampb.RecoverRequest, lost []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, recoverTimeout)
	defer cancel()
	var all errgroup.Group
	for _, req := range requests {
		req.Lost, req.Lineage = lost, status.Lineage
		all.Go(func() error {
			_, err := call(c, Addr(status, req.Store), func(conn *grpc.ClientConn) (*seampb.RecoverResponse, error) {
				return seampb.NewAdminClient(conn).Recover(ctx, req)
			})
			return err
		})
	}
	return all.Wait()
}
