package backupapi

// A manifest of an earlier release names no author. It is the cluster's only if a job's record names its very time,
// or the operator does. Without that proof a round records a fork, as for a copy's (R42).

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
)

// findProof returns the time of the place's last manifest that the cluster's records name, or that the operator has adopted.
// It lists the place after the records were read, and so finds all that they name.
// This release's rounds that are not known to have succeeded count only if unconfirmed is set, since one that lost a race leaves its manifest too.
func (q *inquiry) findProof(ctx context.Context, unconfirmed bool) (int64, error) {
	names, err := backup.ListManifests(ctx, q.bucket)
	if i := slices.Index(names, q.name); i >= 0 { // the round's own must not vouch for one that has raced with it
		if own, err := backup.ReadHead(ctx, q.bucket, q.name); err != nil && !backup.Lost(err) {
			return 0, err
		} else if err != nil || own.Author != 0 {
			names = slices.Delete(names, i, i+1)
		}
	}
	through, named := q.adopted, map[int64]bool{q.latest: true}
	for _, j := range slices.Concat(q.cluster.Backups, q.earlier) {
		named[j.Latest] = true
		for _, r := range j.Rounds() {
			named[r.Timestamp] = named[r.Timestamp] || unconfirmed || slices.Contains(q.earlier, j)
		}
	}
	for _, n := range names {
		if named[n.Timestamp] || unconfirmed && q.authors.Began(n.Timestamp) {
			through = max(through, n.Timestamp)
		}
	}
	return through, err
}

// needsAdoption ends a job, even if it follows. The mark is the same for every copy, so a drill that waited for it would take the place.
func needsAdoption(n backup.Name) error {
	return status.Errorf(codes.AlreadyExists, "an earlier release wrote backups there that this cluster has no record of; "+
		"if this is the real cluster and no drill wrote there, create the empty file %s there and start the backup again, and otherwise back up to a new place", backup.AdoptionOf(n))
}

// maxEarlier is twice as many jobs as a cluster can have.
const maxEarlier = 4 * system.MaxBackups

// earlierJobs returns each job's Latest and rounds, as an earlier release last left them.
func earlierJobs(c *system.Copy) ([]*seampb.BackupJob, error) {
	saved := new(seampb.BackupJobs)
	authors, err := authorsIn(c)
	if err == nil {
		err = saved.UnmarshalVT(c.Records.Get(system.EarlierJobsKey))
	}
	if err != nil {
		return nil, err
	}
	for _, j := range c.Backups {
		if reach := max(j.Latest, j.Full.GetTimestamp(), j.Changes.GetTimestamp()); reach > authors.Forgotten && !authors.Began(reach) && authors.For(j.To, reach) == nil {
			if saved.To(j.To) == nil {
				saved.Jobs = append(saved.Jobs, &seampb.BackupJob{To: j.To})
			}
			earlier := saved.To(j.To)
			earlier.Latest, earlier.Full, earlier.Changes = max(earlier.Latest, j.Latest), j.Full.CloneVT(), j.Changes.CloneVT()
		}
	}
	return saved.Jobs, nil
}

// saveEarlier returns the put, if any, that must go with a change to the jobs, so that their proof outlasts them.
func saveEarlier(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
	jobs, err := earlierJobs(c)
	excess := len(jobs) - maxEarlier
	saved := &seampb.BackupJobs{Jobs: slices.DeleteFunc(jobs, func(j *seampb.BackupJob) bool {
		drop := excess > 0 && c.Backup(j.To) == nil
		if drop {
			excess--
		}
		return drop
	})}
	value := wire.Encode(saved)
	if err != nil || bytes.Equal(value, c.Records.Get(system.EarlierJobsKey)) {
		return nil, err
	}
	return []*seampb.SystemUpdate_Put{c.Records.Replace(system.EarlierJobsKey, value)}, nil
}
