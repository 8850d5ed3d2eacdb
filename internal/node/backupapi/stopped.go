package backupapi

// A job of an earlier release names no author, so only its times tell its manifests from a copy's. They outlast a stop (R42).

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// maxStopped is as many jobs as a cluster can have at an upgrade.
const maxStopped = 2 * system.MaxBackups

// earlierJobs returns the stopped ones. Each wrote nothing after its Latest, and was stopped at its Progressed.
func earlierJobs(c *system.Copy) (*seampb.BackupJobs, error) {
	all := new(seampb.BackupJobs)
	return all, all.UnmarshalVT(c.Records.Get(system.StoppedKey))
}

// dropJob returns the puts that stop a job.
func dropJob(c *system.Copy, to string, now int64) ([]*seampb.SystemUpdate_Put, error) {
	puts, reach := c.DropBackup(to), system.BackupReach(c.Backup(to))
	if authors, err := authorsIn(c); err != nil || reach == 0 || authors.For(to, reach) != nil {
		return puts, err
	}
	all, err := earlierJobs(c)
	all.Jobs = slices.DeleteFunc(all.Jobs, func(j *seampb.BackupJob) bool { return j.To == to })
	all.Jobs = append(all.Jobs[max(len(all.Jobs)+1-maxStopped, 0):], &seampb.BackupJob{To: to, Latest: reach, Progressed: now})
	return append(puts, c.Records.Replace(system.StoppedKey, wire.Encode(all))), err
}
