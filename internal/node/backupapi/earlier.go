package backupapi

// An earlier release records no authors, so only its jobs' times vouch for its manifests.
// They are saved before this release changes any job, and no round or stop of this release moves them (R42).

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// maxEarlier is twice as many jobs as a cluster can have.
const maxEarlier = 4 * system.MaxBackups

// earlierJobs returns each job's Latest and rounds, as an earlier release last left them. If that has stopped one, only
// the audit trail tells of it. They account for all the stops up to a time, which is saved as the Progressed of a job with no name.
func earlierJobs(c *system.Copy) (jobs []*seampb.BackupJob, accounted int64, _ error) {
	saved := new(seampb.BackupJobs)
	authors, err := authorsIn(c)
	if err == nil {
		err = saved.UnmarshalVT(c.Records.Get(system.EarlierJobsKey))
	}
	if err != nil {
		return nil, 0, err
	}
	note := func(to string, latest int64) *seampb.BackupJob {
		j := saved.To(to)
		if j == nil {
			j = &seampb.BackupJob{To: to}
			saved.Jobs = append(saved.Jobs, j)
		}
		j.Latest = max(j.Latest, latest)
		return j
	}
	accounted = saved.To("").GetProgressed()
	for _, stop := range commandsIn(c.Records) {
		if stop.Action == stopAction && stop.Time > accounted {
			note(stop.Detail, stop.Time)
		}
	}
	for _, j := range c.Backups {
		if reach := max(j.Latest, j.Full.GetTimestamp(), j.Changes.GetTimestamp()); reach > authors.Forgotten && !authors.Began(reach) && authors.For(j.To, reach) == nil {
			earlier := note(j.To, j.Latest)
			earlier.Full, earlier.Changes = j.Full.CloneVT(), j.Changes.CloneVT()
		}
	}
	return slices.DeleteFunc(saved.Jobs, func(j *seampb.BackupJob) bool { return j.To == "" }), accounted, nil
}

// saveEarlier returns the put, if any, that must go with a change to the jobs. A stop gives its time, and must have read the trail.
func saveEarlier(c *system.Copy, stoppedAt int64) ([]*seampb.SystemUpdate_Put, error) {
	jobs, accounted, err := earlierJobs(c)
	excess := len(jobs) - maxEarlier
	jobs = slices.DeleteFunc(jobs, func(j *seampb.BackupJob) bool {
		drop := excess > 0 && c.Backup(j.To) == nil
		if drop {
			excess--
		}
		return drop
	})
	if accounted = max(accounted, stoppedAt); accounted != 0 {
		jobs = append(jobs, &seampb.BackupJob{Progressed: accounted})
	}
	value := wire.Encode(&seampb.BackupJobs{Jobs: jobs})
	if err != nil || bytes.Equal(value, c.Records.Get(system.EarlierJobsKey)) {
		return nil, err
	}
	return []*seampb.SystemUpdate_Put{c.Records.Replace(system.EarlierJobsKey, value)}, nil
}
