package backupapi

// A place whose mount has gone is an empty folder on another disk, and nodes that share a machine all see that one.
// So a job remembers the file system of its place, and begins anew only there (R42).

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

// maxMount keeps a job's record small.
const maxMount = 80

// mountOf counts as a call to the place, since it may hang like any other.
func (s *Service) mountOf(ctx context.Context, to string) (mount string, err error) {
	err = s.callsTo(to).do(ctx, func() error {
		mount = place.Mount(to)
		return nil
	})
	return strings.ToValidUTF8(mount[max(len(mount)-maxMount, 0):], ""), err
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
