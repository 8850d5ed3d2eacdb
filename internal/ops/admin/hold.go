package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
	"github.com/seamkv/seam/internal/ops/restore"
)

// A Hold keeps a prune from the full backup that a restore reads, and from all that follows it.
type Hold struct {
	From string
	Base int64
	// ID is the same in each run of one restore.
	ID uint64
	// Since is the time that a standby has reached, or 0. Its hold takes the place of its earlier ones.
	Since int64
}

// Hold needs just one node that may write to the place.
func (c *Client) Hold(ctx context.Context, h Hold) error {
	return c.markPlace(ctx, h.request(), restore.RestoreClient.Hold)
}

// Release undoes that.
func (c *Client) Release(ctx context.Context, h Hold) error {
	return c.markPlace(ctx, h.request(), restore.RestoreClient.Release)
}

func (h Hold) request() *restore.Request {
	return &restore.Request{From: h.From, At: h.Base, Backup: h.ID, Since: h.Since}
}

// MarkReplaced has a cluster that backs up to a place stop serving, once it sees the place.
func (c *Client) MarkReplaced(ctx context.Context, place, cluster string) error {
	return c.markPlace(ctx, &restore.Request{From: place, Replaced: cluster}, restore.RestoreClient.MarkReplaced)
}

func (c *Client) markPlace(ctx context.Context, req *restore.Request, method loaderMethod[*restore.Response]) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	live := slices.DeleteFunc(status.Nodes, func(n *seampb.NodeStatus) bool { return n.State != seampb.NodeStatus_LIVE })
	if len(live) == 0 {
		return &Error{"the cluster", codes.Unavailable, "no node is live"}
	}
	req.Cluster = status.Cluster
	_, failures := hedge.First(ctx, len(live), anyWithin, func(ctx context.Context, i int) (*restore.Response, error) {
		ctx, cancel := context.WithTimeout(ctx, anyWithin) // a write may hang
		defer cancel()
		return call(c, live[i].Addr, func(conn *grpc.ClientConn) (*restore.Response, error) {
			return method(restore.NewRestoreClient(conn), ctx, req)
		})
	})
	if len(failures) == 0 {
		return nil
	}
	return failures[max(slices.IndexFunc(failures, func(err error) bool { return !MayPass(err) }), 0)]
}

// Hold takes the restore's own.
func (l *Loaders) Hold(ctx context.Context) error {
	return persist(ctx, func(ctx context.Context) error { return l.client.Hold(ctx, l.hold()) })
}

// Release undoes that.
func (l *Loaders) Release(ctx context.Context) error {
	return persist(ctx, func(ctx context.Context) error { return l.client.Release(ctx, l.hold()) })
}

func (l *Loaders) hold() Hold { return Hold{l.from, l.base, l.backup, l.since} }
