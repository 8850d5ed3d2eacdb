package backupapi

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/node/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
)

func TestStoppedJobOfAnEarlierReleaseIsNoCopy(t *testing.T) {
	dir := t.TempDir()
	place, _ := backup.Open(dir)
	writeFull(t, place, 15, 0)
	for stopped, fork := range map[string]bool{dir: false, t.TempDir(): true} {
		r := roundIn(clusterWith{
			jobs:  []*seampb.BackupJob{{To: "/p", Epoch: 1, Since: 10, Changes: &seampb.BackupRound{Timestamp: 20}}},
			entry: &seampb.AuditEntry{Time: 16, Action: stopAction, Detail: stopped},
		}, backup.Name{Since: 10, Timestamp: 20})
		r.bucket = place
		if err := r.requireAlone(t.Context()); (err != nil) != fork {
			t.Errorf("with a stop of %s, the round in %s ends in %v", stopped, dir, err)
		}
	}
}

// The job began a round under this release, which never reached the place, and was stopped at 16.
func TestStopDoesNotHideACopyOfAnEarlierRelease(t *testing.T) {
	job, authors, stop := &seampb.BackupJob{To: "/p", Latest: 10}, new(backup.Authors), &seampb.AuditEntry{Time: 16, Action: stopAction, Detail: "/p"}
	c := &system.Copy{Backups: []*seampb.BackupJob{job}}
	for _, stoppedAt := range []int64{0, stop.Time} {
		puts, err := saveEarlier(c, stoppedAt)
		if err != nil {
			t.Fatal(err)
		}
		job.Changes = &seampb.BackupRound{Timestamp: 14}
		authors.Note(3, "/p", 14)
		c.Records, _ = c.Records.Apply(&seampb.SystemUpdate{Puts: append(puts, c.Records.Replace(system.AuthorsKey, wire.Encode(authors)))})
	}
	authors.Note(1, "/p", 20)
	for at, fork := range map[int64]backup.Fork{5: 0, 12: 10, 14: 0, 15: 10, 17: 10} { // an earlier release may have finished that round
		job := &seampb.BackupJob{To: "/p", Epoch: 1, Full: &seampb.BackupRound{Timestamp: 20}}
		r, code := roundIn(clusterWith{jobs: []*seampb.BackupJob{job}, authors: authors, entry: stop, earlier: c.Records.Get(system.EarlierJobsKey)}, backup.Name{Timestamp: 20}), codes.OK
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
	}{{known, 0, codes.OK, 0}, {unknown, 0, codes.AlreadyExists, 9}, {unknown, 47 << 10, codes.AlreadyExists, 9}} {
		job := &seampb.BackupJob{To: "/p", Epoch: 1, Full: &seampb.BackupRound{Timestamp: 20}}
		r := roundIn(clusterWith{jobs: []*seampb.BackupJob{job}, earlier: wire.Encode(&seampb.BackupJobs{Jobs: []*seampb.BackupJob{{To: "/p", Latest: 15}}}), entry: &seampb.AuditEntry{Time: 1, Detail: strings.Repeat("x", c.trail)}}, backup.Name{Timestamp: 20})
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

func TestUnsignedManifestNeedsTheClustersCommandAndTime(t *testing.T) {
	const minute = int64(time.Minute)
	entry := func(at int64, action, place string) *seampb.SystemRecord {
		return &seampb.SystemRecord{Key: fmt.Sprint(systemapi.Admin, at), Value: wire.Encode(&seampb.AuditEntry{Time: at * minute, Action: action, Detail: place})}
	}
	manifest := func(since, at int64, trail ...*seampb.SystemRecord) *backup.Manifest {
		since, at = since*minute, at*minute
		return &backup.Manifest{Cluster: "c", Since: since, Timestamp: at, Spans: []*backup.Span{{Since: since, Timestamp: at}}, System: trail}
	}
	type place = []*backup.Manifest
	other := t.TempDir() // a name that leads elsewhere now
	start, stop, setting := entry(12, startAction, other), entry(16, stopAction, other), entry(11, "config set", "")
	for name, c := range map[string]struct {
		place place
		trail system.Records
		own   bool
	}{
		"another name's":                {place{manifest(0, 12, start), manifest(12, 15)}, system.Records{start, stop}, true},
		"after that name's stop":        {place{manifest(0, 12, start), manifest(12, 17)}, system.Records{start, stop}, false},
		"a copy's changes":              {place{manifest(10, 15, start)}, system.Records{start, stop}, false},
		"a copy's full backup":          {place{manifest(0, 15, start)}, system.Records{start, stop}, false},
		"a copy's command in changes":   {place{manifest(0, 12, start), manifest(12, 13, entry(13, startAction, other)), manifest(13, 15)}, system.Records{start, stop}, false},
		"the trail has dropped it":      {place{manifest(0, 12, start)}, system.Records{stop}, false},
		"a job that was pushed out":     {place{manifest(0, 12, start)}, system.Records{start}, true},
		"another began meanwhile":       {place{manifest(0, 12, start, entry(13, startAction, "/q"))}, system.Records{start, entry(13, startAction, "/q")}, true},
		"another began later":           {place{manifest(0, 12, start), manifest(12, 15, entry(13, startAction, "/q"))}, system.Records{start, entry(13, startAction, "/q"), stop}, true},
		"a job that a copy has lost":    {place{manifest(0, 12, start), manifest(12, 15)}, system.Records{start}, false},
		"both trails have dropped it":   {place{manifest(0, 12, setting)}, system.Records{setting, entry(16, stopAction, "/p")}, true},
		"a copy's trail has dropped it": {place{manifest(0, 12, setting)}, nil, false},
	} {
		for _, job := range []string{"old", "stopped", "new"} {
			cluster := clusterWith{jobs: []*seampb.BackupJob{{To: "/p", Epoch: 1, Full: &seampb.BackupRound{Timestamp: 20 * minute}}}, trail: c.trail}
			if job == "old" {
				cluster.jobs[0] = addingChanges(10*minute, 20*minute)
			} else if job == "stopped" {
				cluster.earlier = wire.Encode(&seampb.BackupJobs{Jobs: []*seampb.BackupJob{{To: "/p", Latest: 10 * minute}}})
			}
			r := roundIn(cluster, backup.Name{Since: cluster.jobs[0].Since, Timestamp: 20 * minute})
			for _, m := range c.place {
				if err := backup.WriteManifest(t.Context(), r.bucket, m); err != nil {
					t.Fatal(err)
				}
			}
			err := r.requireAlone(t.Context())
			if fork, _ := backup.ReadFork(t.Context(), r.bucket); (err == nil) != c.own || (fork == 0) != c.own {
				t.Errorf("%s: the %s job ends in %v, and leaves the fork %d", name, job, err, fork)
			}
		}
	}
}

func TestCommandBeginsOnlyItsNextManifest(t *testing.T) {
	c, names := command{AuditEntry: &seampb.AuditEntry{Time: 11, Action: startAction}}, []backup.Name{{Timestamp: 10}, {Timestamp: 12}, {Since: 12, Timestamp: 14}}
	if !c.began(names[1], names) || c.began(names[2], names) {
		t.Error("it goes by the moment alone, or by a backup that came just before")
	}
}
