package backupapi

// A place whose mount has gone is an empty folder on another disk, and nodes that share a machine all see that one.
// So a job remembers the file system of its place, and begins anew only there (R42).

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

// mountOf counts as a call to the place, since it may hang like any other.
func (s *Service) mountOf(ctx context.Context, to string) (mount string, err error) {
	err = s.callsTo(to).do(ctx, func() error {
		mount = place.Mount(to)
		return nil
	})
	return mount, err
}

// requireMount fails if a place is on another file system than before, and lacks the job's newest full backup.
func (s *Service) requireMount(ctx context.Context, b backup.Bucket, to, before string, latestFull int64) error {
	now, err := s.mountOf(ctx, to)
	if err != nil || before == "" || now == before {
		return err
	} else if _, err := b.Size(ctx, backup.Name{Timestamp: latestFull}.File()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf(`its backups were on %s, and %s finds it without them on %s, so a mount is missing; if it was moved on purpose, run "seam backup stop" and back up again`, before, s.cfg.Addr, now)
}

// requireMounts is requireMount for a command. It also makes no new place's folder beneath the missing mount of another job's.
func (s *Service) requireMounts(ctx context.Context, b backup.Bucket, to string, jobs *seampb.BackupJobs) error {
	if own := jobs.To(to); own.GetMount() != "" {
		return s.requireMount(ctx, b, to, own.Mount, own.LatestFull)
	}
	var mounts []string
	for _, j := range jobs.GetJobs() {
		mounts = append(mounts, j.Mount)
	}
	return s.callsTo(to).do(ctx, func() error {
		lost := place.LostMount(to, mounts)
		if lost == "" {
			return nil
		} else if _, err := os.Stat(to); err == nil {
			return nil
		}
		return fmt.Errorf("other backups are on %s, which %s lacks, so a mount is missing; if it is gone on purpose, create the folder first", lost, s.cfg.Addr)
	})
}

// maxArchiveMounts keeps their record small.
const maxArchiveMounts = 16

// ListMounts does for an archival what a job's record does for a backup.
func (s *Service) ListMounts(ctx context.Context, req *seampb.ListMountsRequest) (*seampb.Mounts, error) {
	grant, all := certs.GrantIn(ctx), new(seampb.Mounts)
	if err := grant.AwaitJudgment(ctx); err != nil {
		return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
	} else if err := grant.Allows(keys.Prefix(req.Prefix), true); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	} else if len(req.Add) > place.MaxMount {
		return nil, status.Errorf(codes.InvalidArgument, "a mount has at most %d bytes", place.MaxMount)
	} else if s.cfg.Version() < version.Five {
		return all, nil
	}
	return all, s.cfg.System.Update(ctx, func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		all.Reset()
		if err := all.UnmarshalVT(c.Records.Get(system.ArchiveMountsKey)); err != nil || req.Add == "" || slices.Contains(all.Mounts, req.Add) {
			return nil, err
		}
		others := slices.DeleteFunc(all.Mounts, func(mount string) bool { return place.MountPoint(mount) == place.MountPoint(req.Add) })
		all.Mounts = append([]string{req.Add}, others[:min(len(others), maxArchiveMounts-1)]...)
		return []*seampb.SystemUpdate_Put{c.Records.Replace(system.ArchiveMountsKey, wire.Encode(all))}, nil
	})
}
