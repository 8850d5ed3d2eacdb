//go:build knownbugs

package backupapi

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Under the earlier release, the drill's job reached 15 on a mount of its own.
func TestDrillThatWentOnElsewhereLeavesAnEarlierReleasesBackups(t *testing.T) {
	if knownbug.Shows(t, "upgrade-rehearsal-with-own-mount") {
		return
	}
	r := roundIn(clusterWith{
		jobs:    []*seampb.BackupJob{{To: "/p", Epoch: 1, Full: &seampb.BackupRound{Timestamp: 20}}},
		earlier: wire.Encode(&seampb.BackupJobs{Jobs: []*seampb.BackupJob{{To: "/p", Latest: 15}}}),
	}, backup.Name{Timestamp: 20})
	writeFull(t, r.bucket, 12, 0)
	r.requireEnd(t, r.requireAlone(t.Context()), codes.AlreadyExists, 11)
}
