package node

import (
	"context"

	"github.com/seamkv/seam/api/seampb"
)

// A store rebuilds lost ranges as it opens, when none of its replicas is running. So
// the node restarts it for that, which its other ranges feel as a brief outage.

type rebuildOrder struct {
	*seampb.RecoverRequest
	done chan error
}

func (n *Node) rebuild(ctx context.Context, req *seampb.RecoverRequest) error {
	order := rebuildOrder{req, make(chan error, 1)}
	select {
	case n.orders <- order:
		return <-order.done
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return n.ctx.Err()
	}
}

func (n *Node) carryOut(in *instance, order rebuildOrder) error {
	n.cfg.Logger.Warn("restarting the store, to rebuild ranges that have lost their majority", "spans", len(order.Rebuilds))
	err := in.stop()
	if err == nil {
		n.rebuilding = order.RecoverRequest
		err = n.open()
		n.rebuilding = nil
	}
	order.done <- err
	return err
}
