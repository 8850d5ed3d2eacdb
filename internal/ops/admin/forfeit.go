package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

// ErrNodeAway is the refusal to give up writes behind a node's back. It would be left out of the new lineage.
var ErrNodeAway = errors.New(`every node must be up before writes are given up. Bring it back, or declare it gone ` +
	`with "seam node remove --force", or with "seam range recover" if that is refused`)

// forfeit gives the node at addr an operator's word to go on without what old disks have lost. That can divide
// transactions as a recovery does, so it is one, in which no store is lost and every range gets a gap.
//
// The lineage comes first. So no range goes on by the word under a leader that does not know of
// the gap, even if the command is interrupted.
func (c *Client) forfeit(ctx context.Context, addr string) (*seampb.InitResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, recoverTimeout)
	defer cancel()
	r, status, err := c.gather(ctx, addr)
	if err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if len(r.shown.Losses) > 0 {
		if err := r.rebuildStranded(ctx, status); err != nil {
			return nil, err
		}
		status.Lineage = r.side.lineage
	}
	lineage, err := r.beginLineage(ctx, status, nil, seampb.ForfeitID(r.now()))
	if err != nil {
		return nil, err
	}
	// The stores have restarted, and take a moment to find that they still wait.
	for began := time.Now(); ; {
		resp, err := c.initAt(ctx, addr, &seampb.InitRequest{Force: true, Lineage: lineage})
		switch code := Code(err); {
		case resp.GetNeedsForfeit():
			return nil, errors.New("the node is in another lineage than the command began, so it gave up nothing: run it again")
		case code != codes.Unavailable && code != codes.AlreadyExists:
			return resp, err
		case time.Since(began) > missedWithin && code == codes.AlreadyExists && len(r.shown.Losses) > 0:
			return &seampb.InitResponse{Cluster: status.Cluster, Accepted: true}, nil // all that waited was rebuilt
		case time.Since(began) > missedWithin || !sleep.For(ctx, pollEvery):
			return nil, fmt.Errorf(`the node has not taken the word, so run the command again if "seam status" still asks for it: %v`, err)
		}
	}
}

// gather makes sure that all the stores answer and are one cluster, reads their clocks, and finds the stranded ranges.
func (c *Client) gather(ctx context.Context, addr string) (*recovery, *seampb.StatusResponse, error) {
	status, err := call(c, addr, func(conn *grpc.ClientConn) (*seampb.StatusResponse, error) {
		return seampb.NewAdminClient(conn).Status(ctx, &seampb.StatusRequest{})
	})
	if err != nil {
		return nil, nil, err
	}
	r := &recovery{Client: &Client{c.pool, &side{status.Cluster, status.Lineage}}}
	canvass, err := r.canvass(ctx, status, &seampb.InspectRequest{Brief: true})
	if err != nil {
		return nil, nil, err
	}
	for _, n := range canvass.Nodes {
		switch {
		case n.State == seampb.NodeStatus_GONE || canvass.Answers[n.Store] != nil:
		case n.Addr == "":
			return nil, nil, fmt.Errorf(`store %d is known only by its ID. If any node logs "keeping out a node", stop that first, and empty its folder: %w`, n.Store, ErrNodeAway)
		default:
			return nil, nil, fmt.Errorf("store %d (%s) does not answer, and %w", n.Store, n.Addr, ErrNodeAway)
		}
	}
	if err := r.awaitAgreement(ctx, status, nil); err != nil {
		return nil, nil, err
	}
	if r.shown, err = r.planForfeit(ctx); err != nil {
		return nil, nil, err
	}
	if span, empty := r.shown.Empty(); empty {
		return nil, nil, fmt.Errorf(`%w of %v: run "seam range recover" first, with no node named`, ErrNoSurvivor, span)
	}
	return r, status, r.readClocks(ctx, status)
}

// planForfeit gives ranges a while to catch up, or to find that they wait.
func (c *Client) planForfeit(ctx context.Context) (*inquiry.Recovery, error) {
	var before *inquiry.Recovery
	for began := time.Now(); ; {
		plan, _, err := c.planBy(ctx, inquiry.PlanForfeit, false)
		if err != nil {
			return nil, err
		}
		if err = plan.Settled(before); err == nil {
			return plan, nil
		} else if before != nil && time.Since(began) > missedWithin || !sleep.For(ctx, pollEvery) {
			return nil, fmt.Errorf("%w: make sure that all nodes reach each other, and try again", err)
		}
		before = plan
	}
}

// rebuildStranded is a recovery of its own, in which no store is lost. It ends before the forfeit
// begins, so the ranges that it replaces are still waiting, and take no write meanwhile.
func (r *recovery) rebuildStranded(ctx context.Context, status *seampb.StatusResponse) error {
	lineage, err := r.beginLineage(ctx, status, nil, seampb.RecoveryID(rand.Uint64()))
	if err != nil {
		return err
	}
	r.Client = &Client{r.pool, &side{status.Cluster, lineage}}
	return r.finish(ctx, r.shown.Again, func(plan *inquiry.Recovery, _ *seampb.StatusResponse) error { return plan.Replaced() })
}
