package node

import (
	"context"
	"math"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/serve/cursorapi"
)

func (n *Node) serveCursors() {
	n.cursors = cursorapi.New(cursorapi.Config{
		System: n.system, Cluster: n.client, Store: n.systemStore, ClusterID: n.clusterID, Version: n.clusterVersion, Logger: n.cfg.Logger,
		Kept: func() map[*seampb.Cursor]int64 {
			if in := n.instance.Load(); in != nil {
				return in.store.KeptByCursors()
			}
			return nil
		},
		Free: func() int64 {
			if usage := n.diskUsage(); usage.TotalBytes > 0 {
				return int64(usage.AvailBytes)
			}
			return math.MaxInt64 / 2
		},
	})
	seampb.RegisterCursorsServer(n.server.RPC(), n.cursors)
	n.wg.Go(func() { n.cursors.LimitBytes(n.ctx) })
}

func (n *Node) doCursors(ctx context.Context, req *seampb.CursorRequest) (*seampb.CursorResponse, error) {
	return n.cursors.Do(ctx, req)
}

func (s scrape) cursors(now int64, cursors []*seampb.Cursor, bytesUsed float64) {
	var oldest time.Duration
	var used float64
	for _, c := range cursors {
		oldest, used = max(oldest, time.Duration(now-c.Timestamp)), max(used, float64(now-c.Timestamp)/float64(c.Ttl))
	}
	s.gauge("cursors", "Cursors, which keep the history of their spans.", float64(len(cursors)))
	s.gauge("oldest_cursor_age_seconds", "How far back the oldest cursor keeps history.", oldest.Seconds())
	s.gauge("cursor_ttl_used_ratio", "The largest part of its ttl by which a cursor is behind. At 1 it ends, and its reader must begin with a new copy.", used)
	s.gauge("cursor_bytes_used_ratio", "The largest part of cursor.max-bytes that a cursor keeps on this node. If that stays above 1, it ends.", bytesUsed)
}
