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

// began reports whether one of some manifests is of a backup command's own moment, with no other between the two.
func (c command) began(n backup.Name, names []backup.Name) bool {
	const moment = 5 * time.Second
	return c.Action == startAction && time.Duration(n.Timestamp-c.Time).Abs() < moment &&
		!slices.ContainsFunc(names, func(o backup.Name) bool { return c.Time < o.Timestamp && o.Timestamp < n.Timestamp })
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
	asked, err := q.commandsBehind(ctx, names)
	if err != nil {
		return nobody, err
	} else if last := len(asked) - 1; last >= 0 && q.cluster.Records.Get(asked[last].key) == nil {
		if trail := commandsIn(q.cluster.Records); len(trail) > 0 && asked[last].Time < trail[0].Time {
			return forgotten, nil
		}
		return aCopy, nil
	}
	if q.knowsTime(n, names, asked) {
		return thisCluster, nil
	}
	reach, err := q.aliasReach()
	if n.Timestamp <= reach {
		return thisCluster, nil
	}
	return aCopy, err
}

// commandsBehind returns the commands of the last of some manifests, the latest last. Changes leave out the entries of those that they continue.
func (r *round) commandsBehind(ctx context.Context, names []backup.Name) (all []command, _ error) {
	through := names[len(names)-1].Timestamp
	for _, n := range slices.Backward(names) {
		if n.Timestamp > through {
			continue
		}
		found, err := r.commandsOf(ctx, n)
		if err != nil && !backup.Lost(err) {
			return nil, err
		} else if all = slices.Concat(found, all); n.Full() && len(found) > 0 {
			break
		}
		through = cmp.Or(n.Since, n.Timestamp)
	}
	return all, nil
}

// commandsOf returns the backup commands in a manifest. If a full one's trail has dropped them all, its latest command will do.
func (r *round) commandsOf(ctx context.Context, n backup.Name) ([]command, error) {
	if known, ok := r.commands.Load(n); ok {
		return known.([]command), nil
	}
	m, err := backup.ReadNamed(ctx, r.bucket, n)
	if r.moved(); err != nil {
		return nil, err
	}
	all := commandsIn(m.System)
	found := slices.DeleteFunc(slices.Clone(all), func(c command) bool { return c.Action != startAction })
	if len(found) == 0 && n.Full() {
		found = all[max(len(all)-1, 0):]
	}
	r.commands.Store(n, found)
	return found, nil
}

// knowsTime reports whether the cluster wrote to the place when the last of some manifests ended.
func (q *inquiry) knowsTime(n backup.Name, names []backup.Name, asked []command) bool {
	at, own := n.Timestamp, q.reachOf(q.to)
	if at <= own || q.authors.Began(at) || slices.ContainsFunc(q.earlier, func(j *seampb.BackupJob) bool {
		return at == j.Latest || at == j.Full.GetTimestamp() || at == j.Changes.GetTimestamp()
	}) {
		return true
	}
	// Otherwise a command must have led here, wherever its name leads now. A job that left no times was idle, and so wrote nothing more.
	return slices.ContainsFunc(asked, func(c command) bool {
		return c.began(n, names) || at <= q.reachOf(c.Detail) && slices.ContainsFunc(names, func(first backup.Name) bool {
			return first.Full() && first.Timestamp > own && c.began(first, names)
		})
	})
}

// reachOf returns how far an earlier release had taken some jobs.
func (q *inquiry) reachOf(names ...string) (reach int64) {
	for _, j := range q.earlier {
		if slices.Contains(names, j.To) {
			reach = max(reach, j.Latest)
		}
	}
	return reach
}

// probeAliases returns the reach of the jobs whose names lead to the place now.
func (q *inquiry) probeAliases(ctx context.Context) (int64, error) {
	own := max(q.latest, q.reachOf(q.to))
	ahead := slices.DeleteFunc(slices.Clone(q.earlier), func(j *seampb.BackupJob) bool { return j.Latest <= own })
	names, err := q.aliases(ctx, q.bucket, q.to, &seampb.BackupJobs{Jobs: ahead})
	return q.reachOf(names...), err
}
