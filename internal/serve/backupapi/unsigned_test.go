package backupapi

import (
	"io"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
)

// fullRoundBeside is the one at the time 20 of a job that has reached latest. Its place has an earlier release's chain through some times.
func fullRoundBeside(t *testing.T, cluster clusterWith, latest int64, times ...int64) *round {
	cluster.jobs = append(cluster.jobs, &seampb.BackupJob{To: "/p", Epoch: 1, Latest: latest, Full: &seampb.BackupRound{Timestamp: 20}})
	cluster.authors = new(backup.Authors)
	cluster.authors.Note(1, "/p", 20)
	r, since := roundIn(cluster, backup.Name{Timestamp: 20}), int64(0)
	r.latest = latest
	if err := backup.Claim(t.Context(), r.bucket, "c"); err != nil {
		t.Fatal(err)
	}
	for _, at := range times {
		if err := backup.WriteManifest(t.Context(), r.bucket, &backup.Manifest{Cluster: "c", Since: since, Timestamp: at, Spans: []*backup.Span{{Since: since, Timestamp: at}}}); err != nil {
			t.Fatal(err)
		}
		since = at
	}
	return r
}

func savedJob(j *seampb.BackupJob) clusterWith {
	return clusterWith{earlier: wire.Encode(&seampb.BackupJobs{Jobs: []*seampb.BackupJob{j}})}
}

func TestUnprovenPlaceIsForkedUntilItIsAdopted(t *testing.T) {
	for name, c := range map[string]struct {
		cluster clusterWith
		latest  int64
	}{
		"no job, or one that was pushed out":  {},
		"stopped by the earlier release":      {cluster: clusterWith{entry: &seampb.AuditEntry{Time: 16, Action: "backup stop", Detail: "/p"}}},
		"went on with a mount of its own":     {cluster: savedJob(&seampb.BackupJob{To: "/p", Latest: 15})},
		"wrote only full backups on that one": {latest: 15},
		"a full backup beside its changes":    {latest: 20},
	} {
		t.Run(name, func(t *testing.T) {
			r := fullRoundBeside(t, c.cluster, c.latest, 10, 12)
			r.requireEnd(t, r.checkPlace(t.Context()), codes.AlreadyExists, 9)
			r.following = true // a drill that waited would go on once the real cluster was adopted
			r.requireEnd(t, classify(r.checkPlace(t.Context())), codes.AlreadyExists, 9)
			if err := r.bucket.Create(t.Context(), "adopt-0000000000000000012", func(io.Writer) error { return nil }); err != nil {
				t.Fatal(err)
			}
			r.requireEnd(t, r.checkPlace(t.Context()), codes.OK, 0)
			writeFull(t, r.bucket, 13, 0)
			r.requireEnd(t, r.checkPlace(t.Context()), codes.AlreadyExists, 12)
		})
	}
}

func TestAdoptionHidesNoCopyThatSignedItsBackups(t *testing.T) {
	r := fullRoundBeside(t, clusterWith{}, 0, 10, 12)
	r.requireEnd(t, r.checkPlace(t.Context()), codes.AlreadyExists, 9)
	if err := r.bucket.Create(t.Context(), "adopt-0000000000000000018", func(io.Writer) error { return nil }); err != nil {
		t.Fatal(err)
	}
	r.requireEnd(t, r.checkPlace(t.Context()), codes.OK, 0)
	writeFull(t, r.bucket, 14, 2)
	writeFull(t, r.bucket, 16, 2)
	r.requireEnd(t, r.checkPlace(t.Context()), codes.AlreadyExists, 12)
}

func TestJobOfAnyNameProvesTheManifestThatItNames(t *testing.T) {
	for _, j := range []*seampb.BackupJob{{To: "/link", Latest: 12}, {To: "/link", Latest: 10, Changes: &seampb.BackupRound{Timestamp: 12}}} {
		for _, cluster := range []clusterWith{{jobs: []*seampb.BackupJob{j}}, savedJob(j)} {
			for _, latest := range []int64{0, 5, 15} {
				r := fullRoundBeside(t, cluster, latest, 8, 10, 12)
				r.requireEnd(t, r.checkPlace(t.Context()), codes.OK, 0)
			}
		}
	}
}

func TestStopDoesNotHideACopyOfAnEarlierRelease(t *testing.T) {
	job := &seampb.BackupJob{To: "/p", Latest: 10, Since: 10, Changes: &seampb.BackupRound{Timestamp: 12}}
	puts, err := saveEarlier(&system.Copy{Backups: []*seampb.BackupJob{job}})
	if err != nil {
		t.Fatal(err)
	}
	r := fullRoundBeside(t, clusterWith{earlier: puts[0].Value}, 0, 10, 12)
	r.requireEnd(t, r.checkPlace(t.Context()), codes.OK, 0)
	r = fullRoundBeside(t, clusterWith{earlier: puts[0].Value}, 0, 10, 12, 15, 17)
	r.requireEnd(t, r.checkPlace(t.Context()), codes.AlreadyExists, 12)
}

func TestEarlierReleaseThatWritesDuringAFirstRoundIsACopy(t *testing.T) {
	r := fullRoundBeside(t, savedJob(&seampb.BackupJob{To: "/p", Latest: 10}), 0, 10, 12)
	writeFull(t, r.bucket, 20, 1)
	r.requireEnd(t, r.lookAgain(t.Context()), codes.AlreadyExists, 10)
}
