package backupapi

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"sync/atomic"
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
	// A file ends with the key that takes it past fileBytes.
	fileBytes = 24 << 20
	// paceBurst is about a page.
	paceBurst = 256 << 10
	// The changes of a period this short are not paced, and nor are any of a job that follows: they must be copied faster than they are made.
	recentPeriod = time.Minute
)

// A tempo says how long a node works on one file, how long it has before another is asked too, and how long the owner has before it gives way.
type tempo struct {
	// A long round is worth taking up where an earlier attempt has left it.
	long                bool
	slice, hedge, stall time.Duration
}

func tempoOf(n backup.Name) tempo {
	if !n.Full() && n.Timestamp-n.Since <= int64(recentPeriod) {
		return tempo{slice: 500 * time.Millisecond, hedge: 1500 * time.Millisecond, stall: 30 * time.Second}
	}
	return tempo{long: true, slice: 2 * time.Second, hedge: 10 * time.Second, stall: 5 * time.Minute}
}

func (req *CopyRequest) paced() bool {
	name := backup.Name{Since: req.Since, Timestamp: req.Timestamp}
	return name.Full() || tempoOf(name).long && !req.Following
}

// Copy writes some of a backup's keys, from this node's replicas where it has them.
func (s *Service) Copy(ctx context.Context, req *CopyRequest) (*CopyResponse, error) {
	st, err := s.cfg.Store()
	if err != nil || s.cfg.ClusterID() != req.Cluster {
		return nil, notRunningIn(req.Cluster)
	}
	bucket, err := s.openFor(req.To, req.Encryption)
	if err == nil && req.Claimed {
		if _, err = bucket.Size(ctx, backup.OwnerFile); errors.Is(err, fs.ErrNotExist) {
			err = errors.New("it does not see the place's files, so the nodes do not share the place")
		}
	}
	if err != nil {
		return nil, classify(err)
	}
	var idleSince atomic.Pointer[time.Time]
	s.copies.Store(req.Id, &idleSince)
	defer s.copies.Delete(req.Id)
	name := backup.Name{Since: req.Since, Timestamp: req.Timestamp}
	tempo, began, copied := tempoOf(name), time.Now(), 0
	idleSince.Store(&began)
	agreed := agreedReader{ask: s.cfg.Cluster.ReadChanges, logger: s.cfg.Logger}
	read := func(ctx context.Context, read *seampb.Read) (*seampb.Changes, error) {
		if page := idlePage(req.Idle, read); page != nil {
			return page, nil
		}
		page, err := agreed.read(ctx, read)
		if err == nil && req.Base != 0 && req.Base <= page.Suspect {
			return nil, status.Error(codes.DataLoss, "a replica that the backup may have read was found wrong, so a new full one is being written")
		}
		return page, err
	}
	spans, err := backup.Copy{Name: name, Read: read, Enough: func(page *seampb.Changes) bool {
		size := page.SizeVT()
		s.copied.Add(uint64(size))
		idleSince.Store(nil)
		s.pace.SetLimit(rate.Limit(st.Settings().BackupRate))
		for owed := size; req.paced() && owed > 0 && s.pace.WaitN(ctx, min(owed, paceBurst)) == nil; {
			owed -= paceBurst
		}
		idleSince.Store(new(time.Now()))
		copied += size
		return copied >= fileBytes || time.Since(began) >= tempo.slice
	}}.To(client.AsAdmin(ctx), bucket, keys.Span{Start: req.Start, End: req.End}, rand.Text()[:16])
	return &CopyResponse{Spans: spans}, classify(err)
}

// Progress tells a copy that is long from one that is stuck.
func (s *Service) Progress(_ context.Context, req *ProgressRequest) (*ProgressResponse, error) {
	idleSince, found := s.copies.Load(req.Id)
	if !found {
		return nil, status.Error(codes.NotFound, "no such copy is under way")
	} else if since := idleSince.(*atomic.Pointer[time.Time]).Load(); since != nil {
		return &ProgressResponse{Idle: int64(time.Since(*since))}, nil
	}
	return &ProgressResponse{}, nil
}

func notRunningIn(cluster string) error {
	return status.Errorf(codes.Unavailable, "the node is not running in cluster %s", cluster)
}

// Copied counts the bytes that the node has read for backups.
func (s *Service) Copied() uint64 { return s.copied.Load() }

// classify says by a code what would help: patience with the cluster or with the place, a full backup, or an operator.
func classify(err error) error {
	code := codes.FailedPrecondition
	switch _, classified := status.FromError(err); {
	case classified:
		return err
	case errors.Is(err, client.ErrTooOld):
		code = codes.OutOfRange
	case errors.Is(err, backup.ErrAway):
		code = codes.Aborted
	case client.IsRetryable(err), errors.Is(err, client.ErrClosed), errors.Is(err, client.ErrFuture),
		errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		code = codes.Unavailable
	}
	return status.Error(code, err.Error())
}
