package admin

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
)

// Backups calls a method of the backups' service, on the first endpoint that answers.
func Backups[Request any](ctx context.Context, c *Client, method func(seampb.BackupsClient, context.Context, Request, ...grpc.CallOption) (*seampb.BackupJobs, error), req Request) (*seampb.BackupJobs, error) {
	addr, err := c.firstToAnswer(ctx)
	if err != nil {
		return nil, err
	}
	return call(c, addr, func(conn *grpc.ClientConn) (*seampb.BackupJobs, error) {
		return method(seampb.NewBackupsClient(conn), ctx, req)
	})
}

// Widen returns a client that has every node of the cluster for an endpoint, and so outlasts those that it was given.
func (c *Client) Widen(ctx context.Context) (*Client, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	wide := &Client{creds: c.creds, conns: map[string]*grpc.ClientConn{}, cluster: status.Cluster}
	wide.endpoints = append(wide.endpoints, c.endpoints...)
	for _, n := range status.Nodes {
		if n.State == seampb.NodeStatus_LIVE {
			wide.endpoints = append(wide.endpoints, n.Addr)
		}
	}
	return wide, nil
}

// ArchiveFolders calls ListFolders on the first endpoint that answers. A node of an earlier release knows of none.
func (c *Client) ArchiveFolders(ctx context.Context, req *seampb.ListFoldersRequest) ([]*seampb.UsedFolder, error) {
	all, err := callAny(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*seampb.UsedFolders, error) {
		all, err := seampb.NewArchivesClient(conn).ListFolders(ctx, req)
		if status.Code(err) == codes.Unimplemented {
			return nil, nil
		}
		return all, err
	})
	return all.GetFolders(), err
}
