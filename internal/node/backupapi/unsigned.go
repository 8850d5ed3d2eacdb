package backupapi

// A manifest of an earlier release names no author. It is the cluster's only if a job's record names its very time,
// or the operator does. Without that proof the cluster adds nothing to the place, so no restore or prune there changes (R42).

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/node/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
)

// requireProof is for a place that lacks the job's latest manifest, and so can get only a full one. It fails with AlreadyExists if the newest there is not the cluster's.
func (r *round) requireProof(ctx context.Context) error {
	names, err := backup.ListManifests(ctx, r.bucket)
	if err != nil || len(names) == 0 || slices.ContainsFunc(names, func(n backup.Name) bool { return n.Timestamp == r.latest }) {
		return err
	}
	q, err := r.inquire(ctx)
	if err != nil {
		return err
	}
	for i, n := range slices.Backward(names) {
		by, err := q.originOf(ctx, n, names[:i])
		if r.moved(); by == unproven {
			return status.Errorf(codes.AlreadyExists, "an earlier release wrote the latest backup there, and this cluster has no record of it; "+
				"back up to a new place or, if this is the real cluster and no drill wrote there, create the empty file %s there", backup.AdoptionOf(n))
		} else if by == aCopy {
			return status.Error(codes.AlreadyExists, writtenByACopy(n))
		} else if err != nil || by != nobody {
			return err
		}
	}
	return nil
}

// originOfUnsigned blames a copy only if the place went on without a job that the cluster has a record of.
// The audit trail proves nothing, but a command that it lacks is reason enough for a fork.
func (q *inquiry) originOfUnsigned(ctx context.Context, n backup.Name, earlier []backup.Name) (origin, error) {
	continuesAStop := func(n backup.Name) bool {
		return !n.Full() && slices.ContainsFunc(q.earlier, func(j *seampb.BackupJob) bool { return j.Since == n.Since })
	}
	switch p, err := q.proof(); {
	case err != nil:
		return nobody, err
	case n.Timestamp <= p.through:
		return thisCluster, nil
	case n.Timestamp > cmp.Or(q.latest, q.name.Timestamp), p.written, continuesAStop(n), slices.ContainsFunc(earlier, continuesAStop):
		return aCopy, nil
	}
	key, err := q.commandBehind(ctx, append(slices.Clip(earlier), n))
	if key != "" && q.cluster.Records.Get(key) == nil {
		return forgotten, nil
	}
	return unproven, err
}

// commandBehind returns the audit key of the latest backup command in some manifests, or "". Changes leave out the entries of those that they continue.
func (q *inquiry) commandBehind(ctx context.Context, names []backup.Name) (string, error) {
	for _, n := range slices.Backward(names) {
		key, read := q.commands[n]
		if !read {
			m, err := backup.ReadNamed(ctx, q.bucket, n)
			if q.moved(); err != nil && !backup.Lost(err) {
				return "", err
			}
			for _, r := range system.Records(m.GetSystem()).Under(string(systemapi.Admin)) {
				if e := new(seampb.AuditEntry); e.UnmarshalVT(r.Value) == nil && e.Action == startAction {
					key = r.Key
				}
			}
			q.commands[n] = key
		}
		if key != "" || n.Full() {
			return key, nil
		}
	}
	return "", nil
}

// A proof is what a place shows of its cluster.
type proof struct {
	// through is the time of the last manifest there that the cluster's records name, or that the operator has adopted.
	through int64
	// written is set if the round's own manifest is there, signed. Whatever is unproven has then come since the round looked.
	written bool
}

// findProof lists the place after the records were read, and so finds all that they name.
func (q *inquiry) findProof(ctx context.Context) (p proof, err error) {
	if p.through, err = backup.Adopted(ctx, q.bucket); err != nil {
		return p, err
	}
	names, err := backup.ListManifests(ctx, q.bucket)
	if slices.Contains(names, q.name) {
		own, err := backup.ReadNamed(ctx, q.bucket, q.name)
		if err != nil && !backup.Lost(err) {
			return p, err
		}
		p.written = err != nil || own.Author != 0
	}
	named := map[int64]bool{q.latest: true}
	for _, j := range slices.Concat(q.cluster.Backups, q.earlier) {
		named[j.Latest], named[j.Full.GetTimestamp()], named[j.Changes.GetTimestamp()] = true, true, true
	}
	for _, n := range names {
		if (named[n.Timestamp] || q.authors.Began(n.Timestamp)) && (n != q.name || !p.written) {
			p.through = max(p.through, n.Timestamp)
		}
	}
	return p, err
}

// maxEarlier is twice as many jobs as a cluster can have.
const maxEarlier = 4 * system.MaxBackups

// earlierJobs returns each job's Latest and rounds, as an earlier release last left them. If this release has stopped one, Since is where its chain ended.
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

// saveEarlier returns the put, if any, that must go with a change to the jobs, so that their proof outlasts them. A stop gives its job.
func saveEarlier(c *system.Copy, stopped *seampb.BackupJob) ([]*seampb.SystemUpdate_Put, error) {
	jobs, err := earlierJobs(c)
	excess := len(jobs) - maxEarlier
	saved := &seampb.BackupJobs{Jobs: slices.DeleteFunc(jobs, func(j *seampb.BackupJob) bool {
		drop := excess > 0 && c.Backup(j.To) == nil
		if drop {
			excess--
		}
		return drop
	})}
	if j := saved.To(stopped.GetTo()); stopped != nil && j != nil {
		j.Since = max(stopped.Since, stopped.Changes.GetTimestamp())
	}
	value := wire.Encode(saved)
	if err != nil || bytes.Equal(value, c.Records.Get(system.EarlierJobsKey)) {
		return nil, err
	}
	return []*seampb.SystemUpdate_Put{c.Records.Replace(system.EarlierJobsKey, value)}, nil
}
