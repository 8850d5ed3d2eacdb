package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

// round finds a standby's. A request with no backup asks what there is, and any other loads a part of that.
func (s *restoreService) round(ctx context.Context, run *restoreRun, req *restore.Request) (l foundImage, _ error) {
	want := restore.Want{Since: req.Since, At: req.At, Whole: req.Whole}
	bucket, err := run.open(req)
	if err != nil {
		return l, err
	}
	if req.Survey {
		l.Reach, err = backup.Survey(ctx, bucket, req.Since)
		return l, err
	}
	if req.Backup == 0 {
		found, tail, err := restore.FindRound(ctx, bucket, want)
		if l.Loader = found; err == nil {
			l.Reach, err = tail.Reach(ctx, found.Through)
		}
		return l, err
	}
	if req.Whole && req.Version < version.Five { // it would not heed a difference
		return l, errors.New(tooOld("compare a standby with a full backup"))
	}
	run.mu.Lock()
	defer run.mu.Unlock()
	if run.want != want {
		found, _, err := restore.FindRound(ctx, bucket, want)
		if err != nil {
			return l, err
		} else if found.Whole != want.Whole || found.Through != want.At {
			return l, errors.New("this node does not see the round's manifests; every node must see the same files there")
		}
		found.WillScan(keys.Span{}, s.openScratch)
		run.image.Swap(found.Image).Close()
		run.want, run.round = want, found
	}
	l.Loader = run.round
	l.Backup, l.Send, l.EndOf = req.Backup, s.send, func(key []byte) []byte { return s.n.directory.Lookup(key).GetRange().GetEnd() }
	return l, nil
}

func tooOld(to string) string {
	return fmt.Sprintf("this command is too old to %s, so use that of release %s", to, version.Release)
}

func (s *restoreService) Swap(ctx context.Context, req *restore.SwapRequest) (*restore.SwapResponse, error) {
	if _, err := s.Ping(ctx, &restore.Request{Cluster: req.Cluster}); err != nil {
		return nil, err
	}
	opens := req.Was.Follows() && req.Next != nil && !req.Next.Follows()
	if opens && req.Version < version.Five && s.n.clusterVersion() >= version.Five { // it may not have looked at the place
		return nil, status.Error(codes.FailedPrecondition, tooOld("open this standby"))
	}
	now, err := s.n.system.SwapStandby(ctx, req.Was, req.Next, req.System)
	if err == nil && now.GetState() != req.Was.GetState() {
		s.n.system.Poll(ctx)
	}
	return &restore.SwapResponse{Standby: now}, err
}

func (s scrape) standby(n *Node, r *seampb.Standby) {
	var lag, behind time.Duration
	if now := n.timeForAges(); r != nil {
		lag, behind = time.Duration(max(now-r.Through, 0)), time.Duration(max(now-r.Checked, 0))
	}
	s.flag("standby", "Whether the cluster is a standby that has yet to be opened.", r != nil)
	s.gauge("standby_lag_seconds", "How old a standby's data is. It grows to ten minutes while nothing is written to the cluster that it follows.", lag.Seconds())
	s.gauge("standby_behind_seconds", "How long ago a standby last had all that its backup had.", behind.Seconds())
}
