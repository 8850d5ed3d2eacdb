package backupapi

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
	"github.com/seamkv/seam/internal/testing/fakes3"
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

// The trail may have dropped the stop.
func TestJobThatTakesAStoppedJobsNameAcceptsItsManifests(t *testing.T) {
	for _, c := range []struct {
		through int64
		code    codes.Code
		fork    backup.Fork
	}{{15, codes.OK, 0}, {14, codes.AlreadyExists, 10}, {16, codes.AlreadyExists, 10}} {
		authors := new(backup.Authors)
		authors.Note(3, "/p", 12)
		authors.Note(3, "/p", c.through)
		r := roundIn(clusterWith{jobs: []*seampb.BackupJob{addingChanges(10, 20)}, authors: authors}, backup.Name{Since: 10, Timestamp: 20})
		writeFull(t, r.bucket, 12, 3)
		writeFull(t, r.bucket, 15, 3)
		r.requireEnd(t, r.requireAlone(t.Context()), c.code, c.fork)
	}
}

func addingChanges(since, at int64) *seampb.BackupJob {
	return &seampb.BackupJob{To: "/p", Epoch: 1, Since: since, Changes: &seampb.BackupRound{Timestamp: at}}
}

func TestCopyOfARunningOwnerIsSeen(t *testing.T) {
	authors := new(backup.Authors)
	authors.Note(1, "/p", 10)
	r := firstRound(authors)
	r.latest = 10
	writeFull(t, r.bucket, 15, 1)
	r.requireEnd(t, r.requireAlone(t.Context()), codes.AlreadyExists, 10)
}

// The round wrote its manifest and then saw that of a copy of its running owner. The operator has deleted the fork.
func TestOwnManifestAfterARaceIsNoCopy(t *testing.T) {
	job := &seampb.BackupJob{To: "/p", Epoch: 1, Latest: 10, Full: &seampb.BackupRound{Timestamp: 20}}
	report{ended: true, err: status.Error(codes.AlreadyExists, "a copy")}.record(job, job.Full, 25)
	job.Full = &seampb.BackupRound{Timestamp: 30}
	authors := new(backup.Authors)
	authors.Note(3, "/p", 10)
	authors.Note(3, "/p", 20)
	authors.Note(1, "/p", 30)
	r := roundIn(clusterWith{jobs: []*seampb.BackupJob{job}, authors: authors}, backup.Name{Timestamp: 30})
	r.latest = job.Latest
	writeFull(t, r.bucket, 20, 3)
	r.requireEnd(t, r.requireAlone(t.Context()), codes.OK, 0)
	writeFull(t, r.bucket, 15, 3)
	r.requireEnd(t, r.requireAlone(t.Context()), codes.AlreadyExists, 10)
}

// Its full backup is of a time that another job's changes had reached.
func TestEachRoundOfAJoinedJobHasAnAuthor(t *testing.T) {
	authors, job := new(backup.Authors), addingChanges(15, 20)
	authors.Note(1, "/p", 10)
	job.Full = &seampb.BackupRound{Timestamp: 15}
	puts, err := noteAuthor(&system.Copy{Records: system.Records{{Key: system.AuthorsKey, Value: wire.Encode(authors)}}}, job)
	if authors.Reset(); err != nil || authors.UnmarshalVT(puts[0].Value) != nil || authors.For("/p", 15) == nil || authors.For("/p", 20) == nil {
		t.Error(authors, err)
	}
}

func TestManifestDisownsStrangersSinceItsPlacesLast(t *testing.T) {
	r, m := firstRound(&backup.Authors{Forgotten: 18}), &backup.Manifest{Timestamp: 20}
	writeFull(t, r.bucket, 5, 5)
	c, err := r.cfg.System.Read(t.Context())
	if err != nil || r.sign(t.Context(), c, m) != nil || m.Authors.Disown(&backup.Manifest{Timestamp: 5, Author: 5}) || !m.Authors.Disown(&backup.Manifest{Timestamp: 6, Author: 3}) {
		t.Error(m, err)
	}
}

func TestSlowPlaceUnderAnotherNameIsNotForked(t *testing.T) {
	const earlierRelease = 0
	for _, author := range []uint32{3, earlierRelease} {
		synctest.Test(t, func(t *testing.T) {
			authors, link := new(backup.Authors), t.TempDir()
			if author != earlierRelease {
				authors.Note(author, link, 30)
			}
			r := firstRound(authors, &seampb.BackupJob{To: link, Latest: 30})
			r.calls.Store(link, new(calls)) // which has no slot for a call
			writeFull(t, r.bucket, 25, author)
			writeFull(t, r.bucket, 30, author)
			r.requireEnd(t, r.requireAlone(t.Context()), codes.OK, 0)
		})
	}
}

func TestCopyWhoseParentsWerePrunedRecordsAFork(t *testing.T) {
	job := &seampb.BackupJob{To: "/p", Epoch: 1, Since: 10, Changes: &seampb.BackupRound{Timestamp: 40}}
	r := roundBesideALaterBackup(t, job, backup.Name{Since: 10, Timestamp: 40})
	r.restsOn = []string{backup.Name{Timestamp: 10}.File()}
	r.requireEnd(t, r.checkPlace(t.Context()), codes.AlreadyExists, 10)
}

// The cluster's own author had rounds at 10 and 12, and gave the second up. Whoever wrote at 15, it was not this cluster.
// If it has no record of 5, then 10 may have lost a race with that.
func TestArchivedManifestIsJudgedByItsName(t *testing.T) {
	for _, setting := range fakes3.Env {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	for _, want := range []struct {
		first, last int64
		code        codes.Code
		fork        backup.Fork
	}{{5, 10, codes.OK, 0}, {5, 15, codes.AlreadyExists, 10}, {4, 10, codes.AlreadyExists, 4}} {
		server := fakes3.Start(false)
		defer server.Close()
		authors := new(backup.Authors)
		authors.Note(2, "/p", want.first)
		authors.Note(3, "/p", 10)
		authors.Note(3, "/p", 12)
		r := firstRound(authors)
		var err error
		if r.bucket, err = place.Open(server.Place("p")); err != nil {
			t.Fatal(err)
		}
		for _, at := range slices.Compact([]int64{5, 10, want.last}) {
			writeFull(t, r.bucket, at, 3)
			server.Archive("p/"+backup.Name{Timestamp: at}.File(), "GLACIER")
		}
		r.requireEnd(t, r.requireAlone(t.Context()), want.code, want.fork)
	}
}

// The rounds at 20 and 30 found no changes, and wrote nothing.
func TestCopyOfAnIdleOwnerIsSeen(t *testing.T) {
	authors, job := new(backup.Authors), addingChanges(10, 20)
	job.Latest = 10
	authors.Note(1, "/p", 10)
	for _, next := range []int64{20, 30, 40} {
		if next > 20 {
			job.Pass()
			job.Changes = &seampb.BackupRound{Timestamp: next}
		}
		puts, err := noteAuthor(&system.Copy{Records: system.Records{{Key: system.AuthorsKey, Value: wire.Encode(authors)}}}, job)
		if authors.Reset(); err != nil || authors.UnmarshalVT(puts[0].Value) != nil {
			t.Fatal(err)
		}
	}
	r := roundIn(clusterWith{jobs: []*seampb.BackupJob{job}, authors: authors}, backup.Name{Since: 10, Timestamp: 40})
	r.latest = 10
	writeFull(t, r.bucket, 10, 1)
	writeFull(t, r.bucket, 15, 1)
	r.requireEnd(t, r.requireAlone(t.Context()), codes.AlreadyExists, 10)
}

// Two copies went on from 10 at once, and both failed. The operator deleted the fork, and neither manifest. This copy's is the later.
func TestManifestOfARaceDoesNotVouchForItsRival(t *testing.T) {
	for _, setting := range fakes3.Env {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	for _, c := range []struct {
		latest   int64  // 0 if the job has been stopped since
		author   uint32 // of this copy's manifest; the round's own is 1
		archived []int64
	}{
		{10, 5, nil}, {10, 5, []int64{15}}, {10, 5, []int64{10, 15, 17}}, {10, 1, []int64{15}}, {10, 1, []int64{10, 15, 17}},
		{0, 5, nil}, {0, 5, []int64{15}}, {0, 5, []int64{10, 15, 17}}, {0, 1, nil}, {0, 1, []int64{15}},
	} {
		for _, raced := range []bool{true, false} {
			server := fakes3.Start(false)
			defer server.Close()
			authors := new(backup.Authors)
			if authors.Note(3, "/p", 10); !raced {
				authors.Note(4, "/p", 15)
			}
			authors.Note(c.author, "/p", 17)
			own := &backup.Manifest{Cluster: "c", Timestamp: 17, Spans: []*backup.Span{{Timestamp: 17}}, Author: c.author, Authors: authors.CloneVT()}
			r := firstRound(authors)
			var err error
			if r.bucket, err = place.Open(server.Place("p")); err != nil {
				t.Fatal(err)
			} else if err := backup.WriteManifest(t.Context(), r.bucket, own); err != nil {
				t.Fatal(err)
			}
			writeFull(t, r.bucket, 10, 3)
			writeFull(t, r.bucket, 15, 4)
			for _, at := range c.archived {
				server.Archive("p/"+backup.Name{Timestamp: at}.File(), "GLACIER")
			}
			r.latest = c.latest
			if t.Log(c, raced); raced {
				r.requireEnd(t, r.requireAlone(t.Context()), codes.AlreadyExists, 10)
			} else {
				r.requireEnd(t, r.requireAlone(t.Context()), codes.OK, 0)
			}
		}
	}
}

// As above, but both of this copy's rounds wrote before either failed, and its record is of no help.
func TestNoNumberOfFailedRoundsVouchesForARival(t *testing.T) {
	for _, setting := range fakes3.Env {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	for _, archived := range [][]int64{nil, {15}, {15, 16}, {15, 16, 17}} {
		for _, job := range []string{"stopped", "stopped, in a new place", "stopped, beside another", "renamed", "kept its full round"} {
			for _, raced := range []bool{true, false} {
				server := fakes3.Start(false)
				defer server.Close()
				bucket, err := place.Open(server.Place("p"))
				if err != nil {
					t.Fatal(err)
				}
				authors, accepted, to, fork := new(backup.Authors), int64(1), "/p", backup.Fork(14)
				if job == "renamed" {
					to = "/link"
				} else if job == "stopped, beside another" {
					authors.Note(7, "/q", 18)
					authors.Note(7, "/q", 19)
				}
				if job != "stopped, in a new place" {
					authors.Note(3, to, 10)
					writeFull(t, bucket, 10, 3)
					accepted, fork = 10, 10
				}
				if writeFull(t, bucket, 15, 4); !raced {
					authors.Note(4, to, 15)
				}
				for _, at := range []int64{16, 17} {
					authors.Note(5, to, at)
					own := &backup.Manifest{Cluster: "c", Timestamp: at, Spans: []*backup.Span{{Timestamp: at}}, Author: 5, Authors: authors.CloneVT()}
					if own.Authors.Accepted = accepted; backup.WriteManifest(t.Context(), bucket, own) != nil {
						t.Fatal("it was not written")
					}
				}
				for _, at := range archived {
					server.Archive("p/"+backup.Name{Timestamp: at}.File(), "GLACIER")
				}
				r := firstRound(authors)
				if job == "kept its full round" || job == "renamed" {
					j := addingChanges(10, 20)
					j.Latest, j.Full = 10, &seampb.BackupRound{Timestamp: 17}
					r = roundIn(clusterWith{jobs: []*seampb.BackupJob{j}, authors: authors}, backup.Name{Since: 10, Timestamp: 20})
					r.latest = 10
				}
				r.bucket = bucket
				if t.Log(archived, job, raced); raced {
					r.requireEnd(t, r.requireAlone(t.Context()), codes.AlreadyExists, fork)
				} else {
					r.requireEnd(t, r.requireAlone(t.Context()), codes.OK, 0)
				}
			}
		}
	}
}

func TestManifestSaysHowFarItsRoundHadLooked(t *testing.T) {
	for _, earlier := range []int64{0, 10} {
		authors := new(backup.Authors)
		authors.Note(3, "/p", 10)
		r := firstRound(authors)
		if r.bucket = backup.InMemory(); backup.Claim(t.Context(), r.bucket, "c") == nil && earlier != 0 {
			writeFull(t, r.bucket, earlier, 3)
		}
		r.requireEnd(t, r.requireAlone(t.Context()), codes.OK, 0)
		writeFull(t, r.bucket, 15, 4)
		c, err := r.cfg.System.Read(t.Context())
		if m := (&backup.Manifest{Timestamp: 20}); err != nil || r.sign(t.Context(), c, m) != nil || m.Authors.Accepted != max(earlier, 1) {
			t.Error(m, err)
		}
	}
}
