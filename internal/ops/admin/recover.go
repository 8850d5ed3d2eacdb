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

const (
	// recoverTimeout is how long a recovery goes on while it gets nowhere.
	recoverTimeout = time.Minute
	// clockMargin is how far a lost range's time may have been ahead of the cluster's clock.
	clockMargin = 500 * time.Millisecond
)

// ErrNoSurvivor is a recovery's refusal to start a span empty.
var ErrNoSurvivor = errors.New("no replica is left")

// ErrOldDisks ends a recovery that has done all that it can.
var ErrOldDisks = errors.New(`the nodes are declared gone, and nothing is left to rebuild, but some ranges wait for old disks: do as "seam status" says`)

// errSoleVoter does too.
var errSoleVoter = errors.New("the nodes are declared gone, and nothing is left to rebuild, but the only voter of some ranges waits")

// PlanRecovery says what would have to be rebuilt if some stores were lost, and which writes could
// go with them. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context, lost []uint64) (*inquiry.Recovery, *seampb.StatusResponse, error) {
	c, err := c.takeSide(ctx)
	if err != nil {
		return nil, nil, err
	}
	return c.plan(ctx, lost, true)
}

func (c *Client) plan(ctx context.Context, lost []uint64, transactions bool) (*inquiry.Recovery, *seampb.StatusResponse, error) {
	return c.planBy(ctx, planFor(lost), transactions)
}

// A planner says what a canvass shows to need rebuilding.
type planner func(*inquiry.Canvass) (*inquiry.Recovery, error)

func planFor(lost []uint64) planner {
	return func(c *inquiry.Canvass) (*inquiry.Recovery, error) { return inquiry.PlanRecovery(lost, c) }
}

func (c *Client) planBy(ctx context.Context, planner planner, transactions bool) (*inquiry.Recovery, *seampb.StatusResponse, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	canvass, err := c.canvass(ctx, status, &seampb.InspectRequest{Remnants: true, Transactions: transactions})
	if err != nil {
		return nil, nil, err
	}
	plan, err := planner(canvass)
	return plan, status, err
}

// Recover declares some stores gone, and rebuilds every span that then has no majority. It stops
// rather than lose more than a plan that was shown. Without one it makes its own, in which no span may
// start empty. It returns once every range has confirmed its descriptor, and is safe to repeat.
func (c *Client) Recover(ctx context.Context, lost []uint64, shown *inquiry.Recovery) error {
	c, err := c.takeSide(ctx)
	if err != nil {
		return err
	}
	plan, status, err := c.plan(ctx, lost, false)
	if err != nil {
		return err
	}
	if span, empty := plan.Empty(); shown == nil && empty {
		return fmt.Errorf("%w of %v", ErrNoSurvivor, span)
	}
	r := &recovery{Client: c, lost: lost, shown: cmp.Or(shown, plan)}
	if err = r.shown.Allows(plan); err == nil && !slices.Equal(r.shown.Lineage(), status.Lineage) {
		err = fmt.Errorf("%w: there has been another recovery", inquiry.ErrPlanChanged)
	}
	if err == nil {
		err = c.awaitAgreement(ctx, status, lost)
	}
	if err == nil && len(r.shown.Losses) > 0 {
		err = r.readClocks(ctx, status)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if len(r.shown.Losses) > 0 {
		lineage, err := c.beginLineage(ctx, status, lost, seampb.RecoveryID(rand.Uint64()))
		if err != nil {
			return err
		}
		r.Client = &Client{c.pool, &side{status.Cluster, lineage}}
	}
	if err := r.fence(ctx, status, lost); err != nil {
		return err
	}
	return r.finish(ctx, planFor(lost), func(_ *inquiry.Recovery, status *seampb.StatusResponse) error {
		err := r.confirmAll(ctx)
		if err != nil && slices.ContainsFunc(status.Nodes, waitsForOldDisks) {
			return ErrOldDisks
		}
		if i := slices.IndexFunc(status.Nodes, waitsAlone); err != nil && i >= 0 {
			return fmt.Errorf(`%w: %s. Start the nodes that it waits for. If there are none, run "seam init --force --endpoints %s", `+
				`but first see "The only voter waits" in docs/operations.md`, errSoleVoter, status.Nodes[i].Doubt, status.Nodes[i].Addr)
		}
		return err
	})
}

// A recovery is one run of Recover.
type recovery struct {
	*Client
	lost  []uint64
	shown *inquiry.Recovery
	// present was the time at readAt, when the lost stores had stopped.
	present int64
	readAt  time.Time
}

// readClocks comes before any store restarts, and is left for a moment with only its own clock.
func (r *recovery) readClocks(ctx context.Context, status *seampb.StatusResponse) error {
	r.readAt = time.Now()
	views, err := r.viewsOf(ctx, status, survivors(status, r.lost))
	if err != nil {
		return err
	}
	var clocks []int64
	for _, view := range views {
		clocks = append(clocks, view.GuessedNow)
	}
	r.present, err = inquiry.Present(clocks, r.readAt.UnixNano())
	return err
}

// now is later than any timestamp that the lost stores gave out.
func (r *recovery) now() int64 { return r.present + int64(max(time.Since(r.readAt), clockMargin)) }

// finish plans and rebuilds, until nothing is left to rebuild and done agrees.
func (r *recovery) finish(ctx context.Context, planner planner, done func(*inquiry.Recovery, *seampb.StatusResponse) error) error {
	var before *inquiry.Recovery
	for left, movedAt := -1, time.Now(); ; sleep.For(ctx, pollEvery) {
		plan, status, err := r.planBy(ctx, planner, false)
		switch {
		case err != nil: // stores that rebuild stop answering for a moment
		case len(plan.Losses) == 0:
			err = done(plan, status)
			if waits := errors.Is(err, ErrOldDisks) || errors.Is(err, errSoleVoter); err == nil || waits && time.Since(movedAt) > confirmWithin {
				return err
			}
		case !plan.Same(before):
			err = errors.New("the ranges keep changing")
		default:
			if err = r.shown.Allows(plan); err == nil { // a store that has just restarted can make a range seem lost
				err, plan = cmp.Or(r.rebuild(ctx, status, plan), errors.New("the stores have not rebuilt every span: see their logs")), nil
			}
		}
		if before = plan; plan != nil && len(plan.Losses) != left {
			left, movedAt = len(plan.Losses), time.Now()
		}
		if stuck := time.Since(movedAt); ctx.Err() != nil || stuck > recoverTimeout || stuck > confirmWithin && errors.Is(err, inquiry.ErrPlanChanged) {
			return fmt.Errorf("the recovery is not finished, and can be run again: %w", err)
		}
	}
}

func waitsForOldDisks(n *seampb.NodeStatus) bool {
	return n.State == seampb.NodeStatus_LIVE && len(n.OldDisks) > 0
}

func waitsAlone(n *seampb.NodeStatus) bool {
	return n.State == seampb.NodeStatus_LIVE && n.Doubt != ""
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

func (r *recovery) rebuild(ctx context.Context, status *seampb.StatusResponse, plan *inquiry.Recovery) error {
	requests, err := plan.Next(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if err == nil {
		err = r.send(ctx, status, plan.Copies())
	}
	if err != nil {
		return err
	}
	return r.send(ctx, status, requests)
}

func (r *recovery) send(ctx context.Context, status *seampb.StatusResponse, requests []*seampb.RecoverRequest) error {
	ctx, cancel := context.WithTimeout(ctx, recoverTimeout)
	defer cancel()
	var all errgroup.Group
	for _, req := range requests {
		req.Lost, req.Lineage, req.Now = r.lost, r.side.lineage, r.now()
		all.Go(func() error {
			_, err := call(r.Client, Addr(status, req.Store), func(conn *grpc.ClientConn) (*seampb.RecoverResponse, error) {
				return seampb.NewAdminClient(conn).Recover(ctx, req)
			})
			return err
		})
	}
	return all.Wait()
}
