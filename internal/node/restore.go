package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/serve/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

const (
	// imageKept is how long a node keeps what it has read for a restore that no longer gets on.
	imageKept = 10 * time.Minute
	// A load is sent again for loadPatience, since all of its part would be otherwise.
	loadPatience, loadPause = 30 * time.Second, 100 * time.Millisecond
)

// restoreService is the node's part in "seam restore": it reads the files, and sends their data to the ranges.
type restoreService struct {
	restore.UnimplementedRestoreServer
	n *Node
	// runs has a *restoreRun for each run of the command.
	runs sync.Map
}

type restoreRun struct {
	place place.Watch
	// find reads the manifests once.
	find func() (foundImage, error)
	// image is what that has found, or the last round's. advanced is set by each part that is done.
	image    atomic.Pointer[backup.Image]
	advanced atomic.Bool

	// A standby's run goes through many rounds, and keeps the last.
	mu    sync.Mutex
	want  restore.Want
	round restore.Loader
}

type foundImage struct {
	restore.Loader
	backup.Reach
}

func (s *restoreService) Ping(_ context.Context, req *restore.Request) (*restore.Response, error) {
	if s.n.clusterID() != req.Cluster {
		return nil, status.Errorf(codes.Unavailable, "the node is not running in cluster %s", req.Cluster)
	} else if run, ok := s.runs.Load(req.Run); ok && run.(*restoreRun).place.Hung() {
		return nil, status.Error(codes.Unavailable, "the backup's folder does not answer this node")
	}
	return &restore.Response{}, s.n.server.CutOff() // or its loads would wait out their patience
}

func (run *restoreRun) open(req *restore.Request) (backup.Bucket, error) {
	bucket, err := run.place.Open(req.From)
	if err != nil {
		return nil, err
	}
	return backup.WithIdentities(bucket, req.Identities)
}

// runOf begins a run, if the request is its first.
func (s *restoreService) runOf(req *restore.Request) *restoreRun {
	run := new(restoreRun)
	run.find = sync.OnceValues(func() (l foundImage, _ error) {
		bucket, err := run.open(req)
		if err != nil {
			return l, err
		}
		if l.Image, err = backup.Find(s.n.ctx, bucket, req.At); err == nil {
			l.WillScan(keys.Span{}, s.openScratch)
			run.image.Store(l.Image)
			l.Backup, l.Send = l.Outline().ID(), s.send
			l.Reach, err = backup.ReadReach(s.n.ctx, bucket, l.Outline().Timestamp)
		}
		if err == nil && req.At == 0 {
			l.Doubts = append(l.Doubts, l.LeftOut(l.Outline().Timestamp)...)
		}
		return l, err
	})
	first, known := s.runs.LoadOrStore(req.Run, run)
	if id := req.Run; !known {
		time.AfterFunc(imageKept, func() { s.forget(id, run) })
	}
	return first.(*restoreRun)
}

func (s *restoreService) loader(ctx context.Context, req *restore.Request) (foundImage, error) {
	run := s.runOf(req)
	if req.Since != 0 {
		return s.round(ctx, run, req)
	}
	l, err := run.find()
	if err != nil { // the next try must look again
		s.runs.CompareAndDelete(req.Run, run)
	}
	switch {
	case req.Backup == 0:
		return l, err
	case err != nil:
		return l, fmt.Errorf("%w; every node must see the same files there", err)
	case l.Backup != req.Backup:
		return l, errors.New("another node sees another backup there")
	default:
		return l, nil
	}
}

func (s *restoreService) openScratch() (backup.Scratch, error) { return s.n.scratch.Create() }

// forget keeps a run while it gets on, and for as long as its reads wait, so that Ping can tell if they hang.
func (s *restoreService) forget(id uint64, run *restoreRun) {
	if run.advanced.Swap(false) || run.place.Busy() {
		time.AfterFunc(imageKept, func() { s.forget(id, run) })
		return
	}
	s.runs.CompareAndDelete(id, run)
	run.image.Load().Close()
}

func (s *restoreService) send(ctx context.Context, req *seampb.Request) (*seampb.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, loadPatience)
	defer cancel()
	for {
		if resp, err := s.n.client.AskLeader(ctx, req); !errors.Is(err, client.ErrOverloaded) || !sleep.For(ctx, loadPause) {
			return resp, err
		}
	}
}

// with runs fn on the files that a request names, and says by the code whether another try could help.
func (s *restoreService) with(ctx context.Context, req *restore.Request, fn func(foundImage, keys.Span) error) error {
	if _, err := s.Ping(ctx, req); err != nil {
		return err
	}
	l, err := s.loader(ctx, req)
	if err == nil {
		err = fn(l, keys.Span{Start: req.Start, End: req.End})
	}
	_, lost := errors.AsType[*backup.Break](err)
	switch {
	case err == nil:
		return nil
	case lost && req.Survey: // which no other node's old copy of the place may hide
		return status.Errorf(codes.DataLoss, "cannot restore from %s: %v", req.From, err)
	case client.IsRetryable(err), errors.Is(err, client.ErrUnknownOutcome), errors.Is(err, client.ErrClosed), errors.Is(err, backup.ErrAway),
		errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return status.Error(codes.Unavailable, err.Error())
	}
	return status.Errorf(codes.FailedPrecondition, "cannot restore from %s: %v", req.From, err)
}

func (s *restoreService) Describe(ctx context.Context, req *restore.Request) (*restore.Description, error) {
	d := new(restore.Description)
	if s.n.certs != nil {
		d.Authorities = s.n.certs.Authorities()
	}
	return d, s.with(ctx, req, func(l foundImage, _ keys.Span) error {
		if l.Image == nil || req.Backup != 0 { // nothing is new to a standby, or another node has given the outline
			d.Reached, d.Fork, d.Doubts = l.Latest, int64(l.Fork), l.Doubts
		} else {
			d.Manifest, d.Reached, d.Base, d.Whole = l.Outline(), l.Latest, l.Base(), l.Whole
			records, redo, exact := l.System()
			if d.Inexact = !exact; len(redo) > 0 {
				d.Manifest.System, exact = systemapi.Redo(records, redo)
				d.Inexact = d.Inexact || !exact
			}
			if d.Manifest.Salvage == nil { // a salvage's ID depends on its records
				d.Manifest.System = systemapi.Trimmed(d.Manifest.System)
			}
			d.Lead, d.Fork, d.Doubts = max(int64(l.Lead), d.Manifest.Lead), int64(l.Fork.Before(d.Manifest.Timestamp)), l.Doubts
		}
		return nil
	})
}

func (s *restoreService) notePart(req *restore.Request, failure error) {
	if failure == nil {
		s.runOf(req).advanced.Store(true)
	}
}

func (s *restoreService) Verify(ctx context.Context, req *restore.Request) (count *backup.Count, _ error) {
	err := s.with(ctx, req, func(l foundImage, span keys.Span) (err error) {
		count, err = l.Verify(ctx, span)
		s.notePart(req, err)
		return err
	})
	return count, err
}

func (s *restoreService) Load(ctx context.Context, req *restore.Request) (*restore.Response, error) {
	resp := new(restore.Response)
	return resp, s.with(ctx, req, func(l foundImage, span keys.Span) error {
		err := l.Load(ctx, span)
		s.notePart(req, err)
		found, differs := errors.AsType[restore.Difference](err)
		if l.Whole {
			resp.Difference = new(string(found))
		}
		if differs {
			return nil
		}
		return err
	})
}

func (s *restoreService) Prospect(ctx context.Context, req *restore.Request) (*restore.Use, error) {
	if _, err := s.Ping(ctx, req); err != nil {
		return nil, err
	}
	used, err := s.n.system.Used(ctx)
	return &restore.Use{Used: used}, err
}

func (s *restoreService) Announce(ctx context.Context, req *restore.Request) (*restore.Response, error) {
	if _, err := s.Ping(ctx, req); err != nil {
		return nil, err
	}
	return &restore.Response{}, s.n.system.HearOfRestore(ctx)
}

func (s *restoreService) Hold(ctx context.Context, req *restore.Request) (*restore.Response, error) {
	return s.changeHold(ctx, req, func(h backup.Hold, b backup.Bucket) error {
		if req.Since != 0 {
			return h.Move(ctx, b, time.Now())
		}
		return h.Take(ctx, b, time.Now())
	})
}

func (s *restoreService) Release(ctx context.Context, req *restore.Request) (*restore.Response, error) {
	return s.changeHold(ctx, req, func(h backup.Hold, b backup.Bucket) error { return h.Release(ctx, b) })
}

func (s *restoreService) MarkReplaced(ctx context.Context, req *restore.Request) (*restore.Response, error) {
	if _, err := s.Ping(ctx, req); err != nil {
		return nil, err
	}
	bucket, err := place.Open(req.From)
	if err != nil {
		return nil, err
	}
	s.n.cfg.Logger.Info("admin action", "action", "MarkReplaced", "request", req.From, "by", certs.GrantIn(ctx).Name)
	return &restore.Response{}, backup.MarkReplaced(ctx, bucket, req.Replaced)
}

func (s *restoreService) changeHold(ctx context.Context, req *restore.Request, change func(backup.Hold, backup.Bucket) error) (*restore.Response, error) {
	if _, err := s.Ping(ctx, req); err != nil {
		return nil, err
	}
	bucket, err := place.Open(req.From)
	if err != nil {
		return nil, err
	}
	if req.Since != 0 {
		_, err = backup.ReadTail(ctx, bucket, req.Since)
	} else {
		_, err = bucket.Size(ctx, backup.Name{Timestamp: req.At}.File())
	}
	if err == nil { // or this node lacks the mount
		err = change(backup.Hold{At: req.At, By: fmt.Sprint(req.Cluster, req.Backup)}, bucket)
	}
	if errors.Is(err, backup.ErrAway) {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &restore.Response{}, err
}

func (n *Node) closedForRestore() bool {
	in := n.instance.Load()
	return in != nil && in.store.Restoring() > 0
}
