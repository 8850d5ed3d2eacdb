package node

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

// restoreService is the node's part in "seam restore": it reads the files, and sends their data to the ranges.
type restoreService struct {
	restore.UnimplementedRestoreServer
	n *Node
}

// with runs fn on the files that a request names, and says by the code whether another try could help.
func (s restoreService) with(req *restore.Request, fn func(restore.Loader) error) error {
	if in := s.n.instance.Load(); in == nil || in.members().ClusterID() != req.Cluster {
		return status.Errorf(codes.Unavailable, "the node is not running in cluster %s", req.Cluster)
	}
	bucket, err := backup.Open(req.From)
	if err == nil {
		err = fn(restore.Loader{Bucket: bucket, Backup: req.Backup, Send: s.n.client.AskLeader})
	}
	switch {
	case err == nil:
		return nil
	case client.IsRetryable(err), errors.Is(err, client.ErrUnknownOutcome), errors.Is(err, client.ErrClosed),
		errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return status.Error(codes.Unavailable, err.Error())
	}
	return status.Errorf(codes.FailedPrecondition, "cannot restore from %s: %v", req.From, err)
}

func (s restoreService) Describe(ctx context.Context, req *restore.Request) (*restore.Description, error) {
	d := new(restore.Description)
	if s.n.certs != nil {
		d.Authorities = s.n.certs.Authorities()
	}
	return d, s.with(req, func(l restore.Loader) error {
		switch m, err := backup.ReadManifest(ctx, l.Bucket); {
		case req.Backup == 0:
			d.Manifest = m
			return err
		case err != nil:
			return fmt.Errorf("%w; every node must see the same files there", err)
		case m.ID() != req.Backup:
			return errors.New("another node sees another backup there")
		}
		return nil
	})
}

func (s restoreService) Verify(ctx context.Context, req *restore.Request) (*restore.Response, error) {
	if req.Span == nil {
		return nil, status.Error(codes.InvalidArgument, "the request names no span")
	}
	return &restore.Response{}, s.with(req, func(l restore.Loader) error { return l.Verify(ctx, req.Span) })
}

func (s restoreService) Load(ctx context.Context, req *restore.Request) (*restore.Response, error) {
	return &restore.Response{}, s.with(req, func(l restore.Loader) error { return l.Load(ctx, req.Span, int(req.Chunk)) })
}

func (n *Node) closedForRestore() bool {
	in := n.instance.Load()
	return in != nil && in.store.Stats().Closed > 0
}
