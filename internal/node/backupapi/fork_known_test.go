//go:build knownbugs

package backupapi

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/node/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestImagesWithALongTrailLeaveAnEarlierReleasesBackups(t *testing.T) {
	if knownbug.Shows(t, "upgrade-images-older-than-the-job") {
		return
	}
	r := roundIn(clusterWith{
		jobs:  []*seampb.BackupJob{{To: "/p", Epoch: 1, Full: &seampb.BackupRound{Timestamp: 20}}},
		entry: &seampb.AuditEntry{Time: 1, Detail: strings.Repeat("x", 33<<10)}, // too little to have been trimmed
	}, backup.Name{Timestamp: 20})
	asked := system.Records{{Key: string(systemapi.Admin) + "1", Value: wire.Encode(&seampb.AuditEntry{Time: 9, Action: startAction})}}
	if err := backup.WriteManifest(t.Context(), r.bucket, &backup.Manifest{Cluster: "c", Timestamp: 10, Spans: []*backup.Span{{Timestamp: 10}}, System: asked}); err != nil {
		t.Fatal(err)
	}
	r.requireEnd(t, r.requireAlone(t.Context()), codes.AlreadyExists, 9)
}

func TestBackupThroughALinkThatHasMovedIsNoCopy(t *testing.T) {
	if knownbug.Shows(t, "upgrade-link-moved-on") {
		return
	}
	r := roundIn(clusterWith{
		jobs:  []*seampb.BackupJob{{To: "/p", Epoch: 1, Since: 10, Changes: &seampb.BackupRound{Timestamp: 20, After: 10}}},
		entry: &seampb.AuditEntry{Time: 16, Action: stopAction, Detail: t.TempDir()}, // the name leads elsewhere now
	}, backup.Name{Since: 10, Timestamp: 20})
	writeFull(t, r.bucket, 15, 0)
	r.requireEnd(t, r.requireAlone(t.Context()), codes.OK, 0)
}

// The round wrote its manifest and then saw a drill's. The operator has deleted that, and the fork.
func TestOwnManifestAfterARaceIsNoCopy(t *testing.T) {
	if knownbug.Shows(t, "own-manifest-after-a-race") {
		return
	}
	job := &seampb.BackupJob{To: "/p", Epoch: 1, Latest: 10, Begun: 20, Full: &seampb.BackupRound{Timestamp: 20, After: 10}}
	report{ended: true, err: status.Error(codes.AlreadyExists, "a copy")}.record(job, job.Full, 25)
	job.Full = &seampb.BackupRound{Timestamp: 30}
	noteBegun(job)
	authors := new(backup.Authors)
	authors.Note(1, "/p", 30)
	r := roundIn(clusterWith{jobs: []*seampb.BackupJob{job}, authors: authors}, backup.Name{Timestamp: 30})
	r.latest, r.after = job.Latest, job.Full.After
	writeFull(t, r.bucket, 20, 1)
	r.requireEnd(t, r.requireAlone(t.Context()), codes.OK, 0)
}
