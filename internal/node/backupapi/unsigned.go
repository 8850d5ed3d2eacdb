package backupapi

// A manifest of an earlier release names no author, but it has its writer's audit entries, each under a random key.
// A copy writes because of a command of its own, which the cluster's trail lacks, or because it has a job that was under way,
// and so goes on beyond that job's times. A manifest is thus the cluster's if both its command and its time are (R42).

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/node/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
)

const startAction, stopAction = "backup", "backup stop"

// A command is an entry in the trail of admin actions.
type command struct {
	key string
	*seampb.AuditEntry
}

// ledTo reports whether a backup command's job has written one of a place's manifests after some time, wherever its name leads now.
// A new job's first is a full one of the command's own moment.
func (c command) ledTo(names []backup.Name, after int64) bool {
	const moment = 5 * time.Second
	return c.GetAction() == startAction && slices.ContainsFunc(names, func(n backup.Name) bool {
		return n.Full() && n.Timestamp > after && time.Duration(n.Timestamp-c.Time).Abs() < moment
	})
}

// commandsIn returns the oldest first.
func commandsIn(records system.Records) (commands []command) {
	for _, r := range records.Under(string(systemapi.Admin)) {
		if e := new(seampb.AuditEntry); e.UnmarshalVT(r.Value) == nil {
			commands = append(commands, command{r.Key, e})
		}
	}
	return commands
}

func (q *inquiry) originOfUnsigned(ctx context.Context, n backup.Name, earlier []backup.Name) (origin, error) {
	names := append(slices.Clip(earlier), n)
	asked, err := q.commandBehind(ctx, names)
	if err != nil {
		return nobody, err
	} else if asked.key != "" && q.cluster.Records.Get(asked.key) == nil {
		if trail := commandsIn(q.cluster.Records); len(trail) > 0 && asked.Time < trail[0].Time {
			return forgotten, nil
		}
		return aCopy, nil
	}
	own := q.reachBefore(n.Timestamp)
	if n.Timestamp <= own || asked.ledTo(names, own) && n.Timestamp <= q.reachOf(asked.Detail) {
		return thisCluster, nil
	}
	reach, err := q.aliasReach()
	if n.Timestamp <= reach {
		return thisCluster, nil
	}
	return aCopy, err
}

// commandBehind returns the command of the last of some manifests. Changes leave out the entries of those that they continue.
// It finds none for changes that go on from the job's own.
func (r *round) commandBehind(ctx context.Context, names []backup.Name) (command, error) {
	through := names[len(names)-1].Timestamp
	for _, n := range slices.Backward(names) {
		if n.Timestamp > through {
			continue
		} else if c, err := r.commandOf(ctx, n); c.key != "" || err != nil && !backup.Lost(err) {
			return c, err
		}
		through = cmp.Or(n.Since, n.Timestamp)
	}
	return command{}, nil
}

// commandOf returns the latest backup command in a manifest. If a full one's trail has dropped them all, any other command will do.
func (r *round) commandOf(ctx context.Context, n backup.Name) (latest command, _ error) {
	if known, ok := r.commands.Load(n); ok {
		return known.(command), nil
	}
	m, err := backup.ReadNamed(ctx, r.bucket, n)
	if r.moved(); err != nil {
		return latest, err
	}
	for _, c := range commandsIn(m.System) {
		if c.Action == startAction || n.Full() && latest.GetAction() != startAction {
			latest = c
		}
	}
	r.commands.Store(n, latest)
	return latest, nil
}

// reachBefore returns how far the jobs of this name had got by some time. A new one knows of no limit, unless an earlier release's was stopped.
func (q *inquiry) reachBefore(at int64) int64 {
	reach := cmp.Or(q.after, q.name.Timestamp)
	for _, own := range q.cluster.Backup(q.to).Rounds() {
		reach = max(reach, own.After) // it may just have been joined with another
	}
	if stopped := q.earlier.To(q.to); stopped != nil && at <= stopped.Progressed {
		return min(reach, stopped.Latest)
	}
	return reach
}

// otherJobs includes the stopped ones. If an earlier release has stopped one, only the audit trail tells of it.
func (q *inquiry) otherJobs() []*seampb.BackupJob {
	jobs := slices.Concat(q.cluster.Backups, q.earlier.Jobs)
	for _, c := range commandsIn(q.cluster.Records) {
		if c.Action == stopAction {
			jobs = append(jobs, &seampb.BackupJob{To: c.Detail, Latest: c.Time})
		}
	}
	return slices.DeleteFunc(jobs, func(j *seampb.BackupJob) bool { return j.To == q.to })
}

// reachOf returns a time after which no manifest of some other jobs ends.
func (q *inquiry) reachOf(names ...string) (reach int64) {
	for _, j := range q.otherJobs() {
		if slices.Contains(names, j.To) {
			reach = max(reach, system.BackupReach(j))
		}
	}
	return reach
}

// probeAliases returns the reach of the jobs whose names lead to the place now.
func (q *inquiry) probeAliases(ctx context.Context) (int64, error) {
	vouched := q.reachBefore(0)
	ahead := slices.DeleteFunc(q.otherJobs(), func(j *seampb.BackupJob) bool { return system.BackupReach(j) <= vouched })
	names, err := q.aliases(ctx, q.bucket, q.to, &seampb.BackupJobs{Jobs: ahead})
	return q.reachOf(names...), err
}
