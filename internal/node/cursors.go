package node

import (
	"context"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/serve/cursorapi"
)

func (n *Node) serveCursors() {
	n.cursors = cursorapi.New(cursorapi.Config{System: n.system, Cluster: n.client, Store: n.systemStore, ClusterID: n.clusterID, Version: n.clusterVersion})
	seampb.RegisterCursorsServer(n.server.RPC(), n.cursors)
}

func (n *Node) doCursors(ctx context.Context, req *seampb.CursorRequest) (*seampb.CursorResponse, error) {
	return n.cursors.Do(ctx, req)
}

func (s scrape) cursors(now int64, cursors []*seampb.Cursor) {
	var oldest time.Duration
	var used float64
	for _, c := range cursors {
		oldest, used = max(oldest, time.Duration(now-c.Timestamp)), max(used, float64(now-c.Timestamp)/float64(c.Ttl))
	}
	s.gauge("cursors", "Cursors, which keep the history of their spans.", float64(len(cursors)))
	s.gauge("oldest_cursor_age_seconds", "How far back the oldest cursor keeps history.", oldest.Seconds())
	s.gauge("cursor_ttl_used_ratio", "The largest part of its ttl by which a cursor is behind. At 1 it ends, and its reader must begin with a new copy.", used)
}
