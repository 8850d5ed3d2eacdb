package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

const (
	pollEvery = 250 * time.Millisecond
	// missedWithin is how long gossip may take to miss a node that has just stopped.
	missedWithin = 10 * time.Second
	// droppedWithin is how long ranges that can change their members may take to drop a store that is gone.
	droppedWithin = time.Minute
	// markCopies is how many other nodes record a removal, so that it outlasts any two.
	markCopies = 3
)

var (
	brief        = &seampb.InspectRequest{Brief: true}
	errCalledOff = errors.New("the removal was called off")
)

// inquire has every range confirm its descriptor, and asks the stores what they are doing.
func (c *Client) inquire(ctx context.Context, req *seampb.InspectRequest) (*inquiry.Tiling, *inquiry.Canvass, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	canvass, err := c.canvass(ctx, status, req)
	if err != nil {
		return nil, nil, err
	}
	tiling, err := c.Confirm(ctx, keys.Span{})
	return tiling, canvass, err
}

// MayStop returns nil if every range would go on serving without a node. It waits a
// few seconds for other replicas to catch up.
func (c *Client) MayStop(ctx context.Context, node *seampb.NodeStatus) error {
	// It is the address that gets drained and stopped, so the answer must be about its store.
	if other := c.inspectNode(ctx, node, brief).GetStore(); other != 0 && other != node.Store {
		return fmt.Errorf("%s now runs store %d, not %d", node.Addr, other, node.Store)
	}
	for began := time.Now(); ; sleep.For(ctx, pollEvery) {
		if err := c.mayStopNow(ctx, node); err == nil || errors.Is(err, inquiry.ErrOthersDrain) || ctx.Err() != nil || time.Since(began) > answerWithin {
			return err
		}
	}
}

// mayStopNow asks only the node's own ranges, so that one which is lost elsewhere holds up no restart.
func (c *Client) mayStopNow(ctx context.Context, node *seampb.NodeStatus) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	canvass, err := c.canvass(ctx, status, brief)
	if err != nil {
		return err
	}
	hints, err := c.routes(ctx)
	if err != nil {
		return err
	}
	spans := inquiry.Concerning(node.Store, c.inspectNode(ctx, node, new(seampb.InspectRequest)), hints.Routes)
	tiling, err := c.Confirm(ctx, spans...)
	if err != nil {
		return err
	}
	return inquiry.MayStop(node.Store, spans, tiling, canvass)
}

// excuse keeps a range that is lost elsewhere from holding up the removal of a node that answers.
func (c *Client) excuse(ctx context.Context, node *seampb.NodeStatus, tiling *inquiry.Tiling) error {
	if len(tiling.Gaps(keys.Span{})) == 0 {
		return nil
	}
	hints, err := c.routes(ctx)
	if err == nil {
		tiling.Excuse(node.Store, c.inspectNode(ctx, node, new(seampb.InspectRequest)), hints.Routes)
	}
	return err
}

// Drain moves leaders off the node at addr, or lets them return.
func (c *Client) Drain(ctx context.Context, addr string, req *seampb.DrainRequest) (*seampb.DrainResponse, error) {
	return call(c, addr, func(conn *grpc.ClientConn) (*seampb.DrainResponse, error) {
		return seampb.NewAdminClient(conn).Drain(ctx, req)
	})
}

func (c *Client) markAt(ctx context.Context, addr string, req *seampb.RemoveRequest) error {
	ctx, cancel := context.WithTimeout(ctx, anyWithin)
	defer cancel()
	req.Cluster = c.knownCluster()
	_, err := call(c, addr, func(conn *grpc.ClientConn) (*seampb.RemoveResponse, error) {
		return seampb.NewAdminClient(conn).Remove(ctx, req)
	})
	return err
}

// mark records a step of a removal at the node itself if it answers, so that it is the
// first to know, and otherwise at an endpoint. Only one node is asked: its refusal stands.
func (c *Client) mark(ctx context.Context, node *seampb.NodeStatus, req *seampb.RemoveRequest) error {
	req.Store = node.Store
	if node.Addr != "" && c.inspectNode(ctx, node, brief).GetStore() == node.Store {
		return c.markAt(ctx, node.Addr, req)
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	return c.markAt(ctx, Addr(status, status.Store), req)
}

// Stay calls off a removal. A forced one that was left unfinished may have its mark on a node that is silent.
// So every node that answers records the end of the write-off, which makes that mark void wherever the two meet.
func (c *Client) Stay(ctx context.Context, node *seampb.NodeStatus) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	canvass, err := c.canvass(ctx, status, new(seampb.InspectRequest))
	if err != nil {
		return err
	}
	forced, err := inquiry.MayCallOff(node.Store, canvass)
	if forced { // most voters get the entry for the audit trail first
		if canvass, err = c.canvass(ctx, status, &seampb.InspectRequest{CallOff: node.Store}); err == nil {
			_, err = inquiry.MayCallOff(node.Store, canvass)
		}
	}
	if err == nil {
		err = c.mark(ctx, node, &seampb.RemoveRequest{Cancel: true, WriteOff: forced})
	}
	if err != nil || !forced {
		return err
	}
	var all errgroup.Group
	for _, n := range canvass.Nodes {
		if canvass.Answers[n.Store] != nil {
			all.Go(func() error {
				return c.markAt(ctx, n.Addr, &seampb.RemoveRequest{Store: node.Store, Cancel: true, WriteOff: true})
			})
		}
	}
	if err := all.Wait(); err != nil {
		return fmt.Errorf("not every node has recorded that the removal is called off, so repeat the command: %w", err)
	}
	return nil
}

// Leave sets a node's replicas moving off it, unless they have nowhere to go.
func (c *Client) Leave(ctx context.Context, node *seampb.NodeStatus) error {
	if node.Leaving || node.State == seampb.NodeStatus_GONE {
		return nil
	}
	// Removing nobody fails either way, but tells a caller with no right to it that first.
	if err := c.mark(ctx, &seampb.NodeStatus{}, &seampb.RemoveRequest{}); Code(err) == codes.PermissionDenied {
		return err
	}
	tiling, canvass, err := c.inquire(ctx, brief)
	if err == nil {
		err = c.excuse(ctx, node, tiling)
	}
	if err == nil {
		err = inquiry.MayLeave(node.Store, tiling, canvass)
	}
	if err == nil {
		err = c.mark(ctx, node, &seampb.RemoveRequest{})
	}
	if err != nil {
		return err
	}
	// Another operator may have counted on this node meanwhile.
	again, err := c.canvass(ctx, &seampb.StatusResponse{Nodes: canvass.Nodes}, brief)
	if err != nil {
		return err
	}
	canvass.Answers = again.Answers
	if err := inquiry.MayLeave(node.Store, tiling, canvass); err != nil {
		return errors.Join(err, c.mark(ctx, node, &seampb.RemoveRequest{Cancel: true}))
	}
	return nil
}

// Retire waits until the ranges confirm that a leaving node holds nothing, and ends its
// removal. It tells progress how many replicas are left. If ctx ends first, it returns
// what it was waiting for.
func (c *Client) Retire(ctx context.Context, node *seampb.NodeStatus, progress func(left uint32)) error {
	for waiting := error(nil); ; sleep.For(ctx, pollEvery) {
		over, err := c.tryRetire(ctx, node, progress)
		if over {
			return err
		}
		if waiting == nil || ctx.Err() == nil {
			waiting = err
		}
		if ctx.Err() != nil {
			return waiting
		}
	}
}

func (c *Client) tryRetire(ctx context.Context, node *seampb.NodeStatus, progress func(left uint32)) (over bool, _ error) {
	status, err := c.Status(ctx)
	if err != nil {
		return false, err
	}
	answer := c.inspectNode(ctx, node, brief)
	if answer.GetStore() == node.Store && !answer.Leaving {
		if slices.ContainsFunc(status.Nodes, func(n *seampb.NodeStatus) bool { return n.Store == node.Store && n.Leaving }) {
			return false, errors.New("the node does not say that it is leaving") // one that is just back has yet to hear
		}
		return true, errCalledOff
	}
	for _, n := range status.Nodes {
		if n.Store == node.Store && n.Replicas > 0 {
			if err := inquiry.MayEverLeave(node, status); err != nil && answer.GetStore() == node.Store {
				return true, err
			}
			progress(n.Replicas)
			return false, fmt.Errorf("the node still has replicas of %d ranges", n.Replicas)
		}
	}
	if answer.GetStore() != node.Store {
		if err := c.allKnowLeaving(ctx, node.Store, status); err != nil {
			return err == errCalledOff, err
		}
	}
	// The node has just said that it is leaving, or else all that could give it a replica have.
	tiling, err := c.Confirm(ctx, keys.Span{})
	if err == nil {
		err = c.excuse(ctx, node, tiling)
	}
	if err == nil {
		err = inquiry.MayRetire(node.Store, tiling)
	}
	if err != nil {
		return false, err
	}
	if now := c.inspectNode(ctx, node, brief); now.GetStore() != answer.GetStore() {
		return false, errors.New("the node has just restarted")
	}
	req := &seampb.RemoveRequest{Store: node.Store, Retire: true, Known: append(known(status), tiling.Stores()...)}
	if err := c.mark(ctx, node, req); err != nil {
		return Code(err) == codes.FailedPrecondition, err
	}
	if err := c.spreadMark(ctx, status, req); err != nil {
		return false, err
	}
	if other := answer.GetStore(); other != 0 && other != node.Store {
		return true, fmt.Errorf("store %d is removed, but %s now runs store %d, which may hold replicas: remove that too before you shut it down", node.Store, node.Addr, other)
	}
	return true, nil
}

func (c *Client) allKnowLeaving(ctx context.Context, store uint64, status *seampb.StatusResponse) error {
	stays := func(n *seampb.NodeStatus) bool {
		return n.Store == store && !n.Leaving && n.State != seampb.NodeStatus_GONE
	}
	if slices.ContainsFunc(slices.Concat(status.Nodes, status.Departed), stays) {
		return errCalledOff
	}
	canvass, err := c.canvass(ctx, status, brief)
	if err != nil {
		return err
	}
	return inquiry.AllKnowLeaving(store, canvass)
}

// known returns every store in a status. The node that records a removal may not have heard
// of those on whose word it was decided, and must not hear of it without them (R19).
func known(status *seampb.StatusResponse) (stores []uint64) {
	for _, n := range slices.Concat(status.Nodes, status.Departed) {
		stores = append(stores, n.Store)
	}
	return stores
}

// spreadMark has other nodes record a removal too. The first may be lost or shut down before it has
// told any, and then surveys would wait for the store, or another removal would count on it.
func (c *Client) spreadMark(ctx context.Context, status *seampb.StatusResponse, req *seampb.RemoveRequest) (failure error) {
	told := 0
	for _, n := range status.Nodes {
		if n.State != seampb.NodeStatus_LIVE || n.Leaving || n.Store == req.Store {
			continue
		}
		if err := c.markAt(ctx, n.Addr, req); err != nil {
			failure = err
		} else if told++; told == markCopies {
			return nil
		}
	}
	return failure
}
