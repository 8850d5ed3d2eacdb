package backupapi

// A place whose mount has gone is an empty folder on another disk, and nodes that share a machine all see that one.
// So a job remembers the file system of its place, and begins anew only there (R42).

import (
	"cmp"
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
	return s.callsTo(to).do(ctx, func() error {
		lost := place.LostMount(to, foldersOf(jobs.GetJobs()))
		if lost == "" {
			return nil
		} else if _, err := os.Stat(to); err == nil {
			return nil
		}
		return fmt.Errorf("other backups are on %s, which %s lacks, so a mount is missing; if it is gone on purpose, create the folder first", lost, s.cfg.Addr)
	})
}

// foldersOf has the newest backup's first.
func foldersOf(jobs []*seampb.BackupJob) (folders []*seampb.UsedFolder) {
	for _, j := range slices.SortedFunc(slices.Values(jobs), func(a, b *seampb.BackupJob) int { return cmp.Compare(b.Latest, a.Latest) }) {
		folders = append(folders, place.Used(j.To, j.Mount, false))
	}
	return folders
}

// maxArchiveFolders keeps their record small.
const maxArchiveFolders = 32

// ListFolders does for an archival what a job's record does for a backup.
func (s *Service) ListFolders(ctx context.Context, req *seampb.ListFoldersRequest) (*seampb.UsedFolders, error) {
	grant, all := certs.GrantIn(ctx), new(seampb.UsedFolders)
	if err := grant.AwaitJudgment(ctx); err != nil {
		return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
	} else if err := grant.Allows(keys.Prefix(req.Prefix), true); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	} else if len(req.Add.GetMount()) > place.MaxMount {
		return nil, status.Errorf(codes.InvalidArgument, "a mount has at most %d bytes", place.MaxMount)
	}
	added := &seampb.UsedFolder{Archive: req.Add.GetArchive(), Parent: req.Add.GetParent(), Mount: req.Add.GetMount()} // with no unknown fields
	return all, s.cfg.System.Update(ctx, func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		all.Reset()
		if err := all.UnmarshalVT(c.Records.Get(system.ArchiveFoldersKey)); err != nil {
			return nil, err
		} else if req.Add == nil || s.cfg.Version() < version.Five || slices.ContainsFunc(all.Folders, added.EqualVT) {
			all.Folders = append(all.Folders, foldersOf(c.Backups)...)
			return nil, nil
		}
		others := slices.DeleteFunc(all.Folders, func(f *seampb.UsedFolder) bool { return f.Archive == added.Archive })
		all.Folders = append([]*seampb.UsedFolder{added}, others[:min(len(others), maxArchiveFolders-1)]...)
		return []*seampb.SystemUpdate_Put{c.Records.Replace(system.ArchiveFoldersKey, wire.Encode(all))}, nil
	})
}
