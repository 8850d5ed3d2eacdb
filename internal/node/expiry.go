package node

import (
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/ops/expiry"
)

func (n *Node) startExpiry() {
	n.expiry.Config = expiry.Config{Client: n.client, Logger: n.cfg.Logger, View: n.expiryView, Witnessed: n.witnessed, Version: n.clusterVersion, Led: n.ledParts}
	n.wg.Go(func() { n.expiry.Run(n.ctx) })
	n.wg.Go(func() { n.expiry.KeepMarks(n.ctx) })
}

// expiryView goes by the wall clocks, since the cluster's own follows a range that was left in the future.
func (n *Node) expiryView() (*system.Copy, int64) {
	if in := n.instance.Load(); in != nil && !in.store.Ended() {
		if now, sure := in.store.WallTime(); sure && !in.store.SystemStale() {
			return in.store.System(), now
		}
	}
	return nil, 0
}

func (n *Node) witnessed() time.Duration {
	if in := n.instance.Load(); in != nil && !in.store.Ended() {
		return in.store.Witnessed()
	}
	return 0
}

func (n *Node) ledParts(span keys.Span) (parts []keys.Span) {
	in := n.instance.Load()
	for _, route := range n.directory.Span(span, 0) {
		if in != nil && route.Leader == in.id {
			parts = append(parts, route.Range.Span().Intersect(span))
		}
	}
	return parts
}
