package backupapi

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	// A file ends after about fileBytes, which S3 takes from memory.
	fileBytes = 24 << 20
	// paceBurst is about a page.
	paceBurst = 256 << 10
	// The changes of a period this short are not paced: they must be copied as fast as they are made.
	recentPeriod = time.Minute
)

// A tempo says how long a node works on one file, how long it has before another is asked too, and how long the owner has before it gives way.
type tempo struct {
	paced               bool
	slice, hedge, stall time.Duration
}

func tempoOf(n backup.Name) tempo {
	if !n.Full() && n.Timestamp-n.Since <= int64(recentPeriod) {
		return tempo{slice: 500 * time.Millisecond, hedge: 1500 * time.Millisecond, stall: 30 * time.Second}
	}
	return tempo{paced: true, slice: 2 * time.Second, hedge: 10 * time.Second, stall: 5 * time.Minute}
}

// Copy writes some of a backup's keys, from this node's replicas where it has them.
func (s *Service) Copy(ctx context.Context, req *CopyRequest) (*CopyResponse, error) {
	st, err := s.cfg.Store()
	if err != nil || s.cfg.ClusterID() != req.Cluster {
		return nil, status.Errorf(codes.Unavailable, "the node is not running in cluster %s", req.Cluster)
	}
	bucket, err := s.open(req.To)
	if err != nil {
		return nil, classify(err)
	}
	name := backup.Name{Since: req.Since, Timestamp: req.Timestamp}
	tempo, began, copied := tempoOf(name), time.Now(), 0
	s.pace.SetLimit(rate.Limit(st.Settings().BackupRate))
	spans, err := backup.Copy{Name: name, Read: s.cfg.Cluster.ReadChanges, Enough: func(page *seampb.Changes) bool {
		size := page.SizeVT()
		s.copied.Add(uint64(size))
		for owed := size; tempo.paced && owed > 0 && s.pace.WaitN(ctx, min(owed, paceBurst)) == nil; {
			owed -= paceBurst
		}
		copied += size
		return copied >= fileBytes || time.Since(began) >= tempo.slice
	}}.To(client.AsAdmin(ctx), bucket, keys.Span{Start: req.Start, End: req.End}, rand.Text()[:16])
	return &CopyResponse{Spans: spans}, classify(err)
}

// Copied counts the bytes that the node has read for backups.
func (s *Service) Copied() uint64 { return s.copied.Load() }

// classify says by a code what would help: patience, a full backup, or an operator.
func classify(err error) error {
	code := codes.FailedPrecondition
	switch _, classified := status.FromError(err); {
	case classified:
		return err
	case errors.Is(err, client.ErrTooOld):
		code = codes.OutOfRange
	case client.IsRetryable(err), errors.Is(err, client.ErrClosed), errors.Is(err, client.ErrFuture),
		errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		code = codes.Unavailable
	}
	return status.Error(code, err.Error())
}
