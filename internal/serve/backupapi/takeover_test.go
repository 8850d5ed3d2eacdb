package backupapi

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/serve/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
)

type clusterWith struct {
	systemapi.Cluster
	jobs    []*seampb.BackupJob
	authors *backup.Authors
	entry   *seampb.AuditEntry
	earlier []byte
}

func (c clusterWith) System(context.Context, *seampb.SystemOp) ([]*seampb.SystemRecord, error) {
	return system.Records{
		{Key: string(systemapi.Admin), Value: wire.Encode(c.entry)},
		{Key: system.BackupsKey, Value: wire.Encode(&seampb.BackupJobs{Jobs: c.jobs})},
		{Key: system.AuthorsKey, Value: wire.Encode(c.authors)},
		{Key: system.EarlierJobsKey, Value: c.earlier},
	}, nil
}

func TestOnlyTheJobsCurrentRoundRecordsAFork(t *testing.T) {
	for what, job := range map[string]*seampb.BackupJob{
		"current":  {To: "/p", Epoch: 1, Since: 10, Changes: &seampb.BackupRound{Timestamp: 20}},
		"deposed":  {To: "/p", Epoch: 3, Since: 30},
		"given up": {To: "/p", Epoch: 1, Since: 30},
		"stopped":  {To: "/p"},
	} {
		r := roundBesideALaterBackup(t, job, backup.Name{Since: 10, Timestamp: 20})
		err := r.requireAlone(t.Context())
		if fork, _ := backup.ReadFork(t.Context(), r.bucket); err == nil || (fork != 0) != (what == "current") {
			t.Errorf("a round that is %s ends in %v, and leaves the fork %d", what, err, fork)
		}
	}
}

func TestRestartedOwnerTakesItsJobBackAtOnce(t *testing.T) {
	j, now := &seampb.BackupJob{Follow: true, Owner: "a", Beat: 1, Takeovers: 9}, time.Now()
	seen, byOwner := sighting{}.next(j, "a", now)
	_, again := seen.next(j, "a", now)
	_, byOther := sighting{}.next(j, "b", now)
	if !byOwner || again || byOther {
		t.Errorf("its owner takes it: %t, and again: %t, and another node: %t", byOwner, again, byOther)
	}
}

func TestFirstBackupGivesWayToALaterOne(t *testing.T) {
	job := &seampb.BackupJob{To: "/p", Epoch: 1, Full: &seampb.BackupRound{Timestamp: 20}}
	r := roundBesideALaterBackup(t, job, backup.Name{Timestamp: 20})
	err := r.requireAlone(t.Context())
	if fork, _ := backup.ReadFork(t.Context(), r.bucket); status.Code(err) != codes.AlreadyExists || fork != 20 {
		t.Errorf("it ends in %v, and leaves the fork %d", err, fork)
	}
}

func roundIn(cluster clusterWith, name backup.Name) *round {
	keyspace := systemapi.New(systemapi.Config{Cluster: cluster, FS: vfs.NewMem(), Store: func() (systemapi.Store, error) { return nil, nil }})
	s := New(Config{System: keyspace, ClusterID: func() string { return "c" }, Version: func() version.Version { return version.Newest }, Nodes: func() []*seampb.Address { return nil }})
	s.cfg.Store = func() (systemapi.Store, error) { return defaultStore{}, nil }
	return &round{Service: s, to: "/p", name: name, epoch: 1, latest: name.Since, bucket: backup.InMemory(), chain: new(chainWatch)}
}

func roundBesideALaterBackup(t *testing.T, job *seampb.BackupJob, name backup.Name) *round {
	r := roundIn(clusterWith{jobs: []*seampb.BackupJob{job}}, name)
	writeFull(t, r.bucket, 30, 0)
	return r
}

type defaultStore struct{ systemapi.Store }

func (defaultStore) Time() (int64, bool) { return 0, false }

func (defaultStore) Settings() *settings.Settings { return new(settings.Default()) }
