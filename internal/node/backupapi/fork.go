package backupapi

// Copies of the nodes' folders have the cluster's ID and its jobs, and must not mix their state with the real backups.
// A round looks for their manifests before it writes its own, and again afterwards. So of two that race, one sees the other (R42).

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/node/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
)

func authorsIn(c *system.Copy) (*backup.Authors, error) {
	authors := new(backup.Authors)
	return authors, authors.UnmarshalVT(c.Records.Get(system.AuthorsKey))
}

// noteAuthor returns the put, if one is needed, after which the cluster vouches for the manifests of a job's rounds.
// An owner that only takes over a round needs none, so a job that goes from node to node pushes out no author.
func noteAuthor(c *system.Copy, j *seampb.BackupJob) ([]*seampb.SystemUpdate_Put, error) {
	authors, err := authorsIn(c)
	if err != nil || len(j.Rounds()) == 0 || authors.For(j.To, system.BackupReach(j)) != nil {
		return nil, err
	}
	authors.Note(uint32(j.Epoch), j.To, system.BackupReach(j))
	return []*seampb.SystemUpdate_Put{c.Records.Replace(system.AuthorsKey, wire.Encode(authors))}, nil
}

// requireAlone fails with AlreadyExists unless the cluster has written the manifests that follow the job's latest.
// If the job has none, that goes for the place's newest, whose author has looked further back.
func (r *round) requireAlone(ctx context.Context) error {
	if r.after == 0 && r.latest != 0 { // a full backup of a time that the changes have reached
		return nil
	}
	later, err := backup.ListLater(ctx, r.bucket, r.latest)
	if err != nil || !slices.ContainsFunc(later, func(n backup.Name) bool { return n != r.name }) {
		return err
	}
	q, err := r.inquire(ctx)
	if err != nil {
		return err
	}
	stranger, verdict := -1, ""
	for i, n := range slices.Backward(later) {
		by, err := q.originOf(ctx, n)
		if r.moved(); err != nil {
			return err
		} else if by == aCopy {
			stranger, verdict = i, writtenByACopy(n)
		} else if by == forgotten { // it may be a copy's, so a restore must ask too
			stranger, verdict = i, cmp.Or(verdict, "the cluster no longer knows whether it wrote "+n.File()+" there, or a copy of it did; back it up to a new place")
		} else if by != nobody && r.latest == 0 {
			break
		}
	}
	if stranger < 0 && r.latest == 0 {
		if stranger, err = q.strangeBase(ctx, later); err != nil {
			return err
		} else if stranger >= 0 {
			verdict = writtenByACopy(later[stranger])
		}
	}
	if stranger < 0 {
		return nil
	}
	fork := backup.ForkBefore(later[:stranger], later[stranger:])
	if err := min(fork, backup.Fork(cmp.Or(r.latest, r.after, r.name.Timestamp))).Record(ctx, r.bucket); err != nil {
		return err
	}
	return status.Error(codes.AlreadyExists, verdict)
}

func writtenByACopy(n backup.Name) string {
	return "a copy of this cluster has written " + n.File() + " there, or this is the copy; back the real one up to a new place"
}

// An inquiry has what the cluster knew after a round had listed its place.
type inquiry struct {
	*round
	authors *backup.Authors
	trail   system.Records
	// reach is a time after which none of the job's other manifests ends.
	reach int64
	// aliasReach returns the same for the cluster's other jobs in the place, which a command has yet to join.
	aliasReach func() (int64, error)
	// stopped is when a job of this name was last stopped. An older job may have taken the name since.
	stopped int64
	// earlier is the stopped job of this name, if an earlier release ran it.
	earlier *seampb.BackupJob
}

func (r *round) inquire(ctx context.Context) (*inquiry, error) {
	c, err := r.cfg.System.Read(ctx, system.BackupsKey, system.AuthorsKey, system.StoppedKey, string(systemapi.Admin))
	if err != nil {
		return nil, err
	}
	j, q := c.Backup(r.to), &inquiry{round: r, trail: c.Records.Under(string(systemapi.Admin)), reach: cmp.Or(r.after, r.name.Timestamp)}
	if j.GetEpoch() != r.epoch || !slices.ContainsFunc(j.Rounds(), func(own *seampb.BackupRound) bool { return nameOf(j, own) == r.name }) {
		return nil, status.Error(codes.Unavailable, errDeposed.Error()) // the job itself has gone on, so this round can judge nothing
	}
	for _, own := range j.Rounds() {
		q.reach = max(q.reach, own.After) // it may just have been joined with another
	}
	for _, j := range stoppedJobs(c) {
		if j.To == r.to {
			q.stopped = max(q.stopped, j.Latest)
		}
	}
	earlier, err := earlierJobs(c)
	if err != nil {
		return nil, err
	}
	q.earlier = earlier.To(r.to)
	vouched := min(q.reach, cmp.Or(q.earlier.GetLatest(), q.reach))
	q.aliasReach = sync.OnceValues(func() (reach int64, _ error) {
		ahead := slices.DeleteFunc(append(stoppedJobs(c), c.Backups...), func(j *seampb.BackupJob) bool { return system.BackupReach(j) <= vouched })
		names, err := r.aliases(ctx, r.bucket, r.to, &seampb.BackupJobs{Jobs: ahead})
		for _, j := range ahead {
			if slices.Contains(names, j.To) {
				reach = max(reach, system.BackupReach(j))
			}
		}
		return reach, err
	})
	q.authors, err = authorsIn(c)
	return q, err
}

const startAction, stopAction = "backup", "backup stop"

// stoppedJobs goes by the audit trail, which is all that a job of an earlier release leaves behind.
func stoppedJobs(c *system.Copy) (jobs []*seampb.BackupJob) {
	for _, record := range c.Records.Under(string(systemapi.Admin)) {
		if e := new(seampb.AuditEntry); e.UnmarshalVT(record.Value) == nil && e.Action == stopAction {
			jobs = append(jobs, &seampb.BackupJob{To: e.Detail, Latest: e.Time})
		}
	}
	return jobs
}

// An origin is who has written a manifest.
type origin int

const (
	// nobody is that of the round's own, and of one that has been lost.
	nobody origin = iota
	thisCluster
	aCopy
	forgotten
)

func (q *inquiry) originOf(ctx context.Context, n backup.Name) (origin, error) {
	if n == q.name {
		return nobody, nil
	}
	m, err := backup.ReadNamed(ctx, q.bucket, n)
	if backup.Lost(err) {
		return nobody, nil
	} else if err != nil {
		return nobody, err
	}
	whileIdle := q.earlier.GetLatest() < n.Timestamp && n.Timestamp <= q.earlier.GetProgressed()
	switch w := q.authors.Of(m); {
	case q.authors.Disown(m), q.neverAskedFor(m), w != nil && w.WritesTo(q.to) && n.Timestamp > max(q.reach, q.stopped): // a copy of a running machine has the same author
		return aCopy, nil
	case w == nil && m.Author != 0:
		return forgotten, nil
	case w != nil, n.Timestamp <= q.reach && !whileIdle:
		return thisCluster, nil
	}
	// An earlier release names no author, so only the times can tell.
	reach, err := q.aliasReach()
	if n.Timestamp <= reach {
		return thisCluster, nil
	}
	return aCopy, err
}
