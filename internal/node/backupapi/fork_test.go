package backupapi

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/node/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
)

func writeFull(t *testing.T, b backup.Bucket, at int64, author uint32) {
	if err := backup.WriteManifest(t.Context(), b, &backup.Manifest{Cluster: "c", Timestamp: at, Spans: []*backup.Span{{Timestamp: at}}, Author: author}); err != nil {
		t.Fatal(err)
	}
}

// firstRound is a new job's, at the time 20 and under the author 1.
func firstRound(authors *backup.Authors, others ...*seampb.BackupJob) *round {
	authors.Note(1, "/p", 20)
	job := &seampb.BackupJob{To: "/p", Epoch: 1, Full: &seampb.BackupRound{Timestamp: 20}}
	return roundIn(clusterWith{jobs: append(others, job), authors: authors}, backup.Name{Timestamp: 20})
}

func (r *round) requireEnd(t *testing.T, err error, code codes.Code, fork backup.Fork) {
	t.Helper()
	if left, _ := backup.ReadFork(t.Context(), r.bucket); status.Code(err) != code || left != fork {
		t.Errorf("it ends in %v and leaves the fork %d, and not %v and %d", err, left, code, fork)
	}
}

type overtaken struct {
	backup.Bucket
	file string
	by   func()
}

func (b overtaken) Create(ctx context.Context, name string, write func(io.Writer) error) error {
	if name == b.file {
		b.by()
	}
	return b.Bucket.Create(ctx, name, write)
}

func TestCopyThatWritesBetweenTheLookAndTheManifestIsSeen(t *testing.T) {
	for _, at := range []int64{15, 25} {
		r, place := firstRound(new(backup.Authors)), backup.InMemory()
		if err := backup.Claim(t.Context(), place, "c"); err != nil {
			t.Fatal(err)
		}
		r.spans, r.bucket = []*backup.Span{{Timestamp: 20}}, overtaken{place, r.name.File(), func() { writeFull(t, place, at, 3) }}
		r.requireEnd(t, r.finish(t.Context()), codes.AlreadyExists, backup.Fork(min(at-1, 20)))
	}
}

func TestPlaceOfAForgottenAuthorIsForked(t *testing.T) {
	for _, forgotten := range []int64{10, 15} {
		authors := &backup.Authors{Forgotten: forgotten}
		authors.Note(5, "/p", 5)
		r := firstRound(authors)
		writeFull(t, r.bucket, 5, 5)
		writeFull(t, r.bucket, 10, 3)
		writeFull(t, r.bucket, 15, 3)
		r.requireEnd(t, r.requireAlone(t.Context()), codes.AlreadyExists, 5)
	}
}

func TestJobThatTakesAStoppedJobsNameAcceptsItsManifests(t *testing.T) {
	for _, c := range []struct {
		stopped string
		at      int64
		code    codes.Code
		fork    backup.Fork
	}{{"/p", 16, codes.OK, 0}, {"/p", 14, codes.AlreadyExists, 10}, {"/q", 16, codes.AlreadyExists, 10}} {
		authors := new(backup.Authors)
		authors.Note(3, "/p", 15)
		r := roundIn(clusterWith{
			jobs:    []*seampb.BackupJob{{To: "/p", Epoch: 1, Since: 10, Changes: &seampb.BackupRound{Timestamp: 20, After: 10}}},
			authors: authors,
			entry:   &seampb.AuditEntry{Time: c.at, Action: stopAction, Detail: c.stopped},
		}, backup.Name{Since: 10, Timestamp: 20})
		writeFull(t, r.bucket, 15, 3)
		r.requireEnd(t, r.requireAlone(t.Context()), c.code, c.fork)
	}
}

func TestCopyOfARunningOwnerIsSeen(t *testing.T) {
	r := firstRound(new(backup.Authors))
	r.latest, r.after = 10, 10
	writeFull(t, r.bucket, 15, 1)
	r.requireEnd(t, r.requireAlone(t.Context()), codes.AlreadyExists, 10)
}

func TestSlowPlaceUnderAnotherNameIsNotForked(t *testing.T) {
	const earlierRelease = 0
	for author, want := range map[uint32]codes.Code{3: codes.OK, earlierRelease: codes.Aborted} {
		synctest.Test(t, func(t *testing.T) {
			authors, link := new(backup.Authors), t.TempDir()
			authors.Note(3, link, 30)
			r := firstRound(authors, &seampb.BackupJob{To: link, Latest: 30})
			r.calls.Store(link, new(calls)) // which has no slot for a call
			writeFull(t, r.bucket, 30, author)
			r.requireEnd(t, r.requireAlone(t.Context()), want, 0)
		})
	}
}

func TestStoppedJobOfAnEarlierReleaseIsNoCopy(t *testing.T) {
	dir := t.TempDir()
	place, _ := backup.Open(dir)
	writeFull(t, place, 15, 0)
	for stopped, fork := range map[string]bool{dir: false, t.TempDir(): true} {
		r := roundIn(clusterWith{
			jobs:  []*seampb.BackupJob{{To: "/p", Epoch: 1, Since: 10, Changes: &seampb.BackupRound{Timestamp: 20, After: 10}}},
			entry: &seampb.AuditEntry{Time: 16, Action: stopAction, Detail: stopped},
		}, backup.Name{Since: 10, Timestamp: 20})
		r.bucket = place
		if err := r.requireAlone(t.Context()); (err != nil) != fork {
			t.Errorf("with a stop of %s, the round in %s ends in %v", stopped, dir, err)
		}
	}
}

func TestCopyWhoseParentsWerePrunedRecordsAFork(t *testing.T) {
	job := &seampb.BackupJob{To: "/p", Epoch: 1, Since: 10, Changes: &seampb.BackupRound{Timestamp: 40, After: 10}}
	r := roundBesideALaterBackup(t, job, backup.Name{Since: 10, Timestamp: 40})
	r.restsOn = []string{backup.Name{Timestamp: 10}.File()}
	r.requireEnd(t, r.checkPlace(t.Context()), codes.AlreadyExists, 10)
}

func TestStopDoesNotHideACopyOfAnEarlierRelease(t *testing.T) {
	puts, err := dropJob(&system.Copy{Backups: []*seampb.BackupJob{{To: "/p", Latest: 10}}}, "/p", 16)
	if err != nil {
		t.Fatal(err)
	}
	for at, fork := range map[int64]backup.Fork{5: 0, 15: 10, 17: 0} {
		job := &seampb.BackupJob{To: "/p", Epoch: 1, Full: &seampb.BackupRound{Timestamp: 20}}
		r, code := roundIn(clusterWith{jobs: []*seampb.BackupJob{job}, stopped: puts[len(puts)-1].Value}, backup.Name{Timestamp: 20}), codes.OK
		if fork != 0 {
			code = codes.AlreadyExists
		}
		writeFull(t, r.bucket, 10, 0)
		writeFull(t, r.bucket, at, 0)
		r.requireEnd(t, r.requireAlone(t.Context()), code, fork)
	}
}

func TestImagesOlderThanTheJobLeaveAnEarlierReleasesBackups(t *testing.T) {
	const known, unknown = string(systemapi.Admin), string(systemapi.Admin) + "1"
	for _, c := range []struct {
		key   string
		trail int
		code  codes.Code
		fork  backup.Fork
	}{{known, 0, codes.OK, 0}, {unknown, 0, codes.AlreadyExists, 9}, {unknown, 47 << 10, codes.OK, 0}} {
		job := &seampb.BackupJob{To: "/p", Epoch: 1, Full: &seampb.BackupRound{Timestamp: 20}}
		r := roundIn(clusterWith{jobs: []*seampb.BackupJob{job}, entry: &seampb.AuditEntry{Time: 1, Detail: strings.Repeat("x", c.trail)}}, backup.Name{Timestamp: 20})
		for _, m := range []*backup.Manifest{
			{Timestamp: 10, System: system.Records{{Key: c.key, Value: wire.Encode(&seampb.AuditEntry{Action: "backup"})}}},
			{Since: 10, Timestamp: 15},
		} {
			m.Cluster, m.Spans = "c", []*backup.Span{{Since: m.Since, Timestamp: m.Timestamp}}
			if err := backup.WriteManifest(t.Context(), r.bucket, m); err != nil {
				t.Fatal(err)
			}
			r.requireEnd(t, r.requireAlone(t.Context()), c.code, c.fork)
		}
	}
}
