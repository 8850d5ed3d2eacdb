package seampb

import (
	"slices"
	"strings"
)

// To returns a place's job, or nil.
func (all *BackupJobs) To(place string) *BackupJob {
	if i := slices.IndexFunc(all.GetJobs(), func(j *BackupJob) bool { return j.To == place }); i >= 0 {
		return all.Jobs[i]
	}
	return nil
}

// Active reports whether the job needs an owner.
func (j *BackupJob) Active() bool {
	return !j.Failed && (j.Follow || j.Wanted > j.Latest || j.WantedFull > j.LatestFull || j.Full != nil)
}

// BreakChain makes the job's next backup a full one.
func (j *BackupJob) BreakChain() {
	j.Since, j.Parent, j.Changes, j.Ahead, j.Lacking = 0, "", nil, 0, nil
}

// Reached is the time at which the job's next round of changes begins, or 0.
func (j *BackupJob) Reached() int64 { return max(j.Since, j.Ahead) }

// Finish takes a round whose manifest is durable under a name.
func (j *BackupJob) Finish(round *BackupRound, manifest string) {
	if round == j.Changes {
		j.Since, j.Changes, j.ChainLength, j.ChainBytes = round.Timestamp, nil, j.ChainLength+1, j.ChainBytes+round.Bytes
		j.Ahead, j.Lacking = 0, nil
	} else if j.Full, j.LatestFull, j.FullBytes = nil, round.Timestamp, round.Bytes; j.Since == 0 {
		j.Since, j.ChainLength, j.ChainBytes = round.Timestamp, 0, 0
	}
	if j.Full == nil { // or the error may be that one's
		j.Error = ""
	}
	if j.Latest, j.Takeovers = max(j.Latest, round.Timestamp), 0; j.Since == round.Timestamp {
		j.Parent, j.LatestBytes = manifest, round.Bytes
	}
}

// Pass ends a round of changes that has written nothing.
func (j *BackupJob) Pass() {
	if j.Unchanged, j.Changes, j.Takeovers = j.Changes.Timestamp, nil, 0; j.Full == nil {
		j.Error = ""
	}
}

// Covered is the time through which the place has every write. It can restore only up to Latest.
func (j *BackupJob) Covered() int64 {
	if j.Latest == 0 {
		return 0
	}
	return max(j.Latest, j.Unchanged)
}

// Rounds returns those that are under way.
func (j *BackupJob) Rounds() []*BackupRound {
	return slices.DeleteFunc([]*BackupRound{j.Full, j.Changes}, func(r *BackupRound) bool { return r == nil })
}

// guardPrefix makes a place's name into one that an earlier release refuses. That would ignore the recipients, and write clear text.
const guardPrefix = "age:"

// Guard returns the name by which a request that has e names its place.
func (e *Encryption) Guard(place string) string {
	if e == nil {
		return place
	}
	return guardPrefix + place
}

// Unguard undoes Guard.
func (e *Encryption) Unguard(name string) string {
	if e == nil {
		return name
	}
	return strings.TrimPrefix(name, guardPrefix)
}

// RecipientBytes is the length of all the recipients.
func (e *Encryption) RecipientBytes() (n int) {
	for _, r := range e.GetRecipients() {
		n += len(r)
	}
	return n
}

// WithoutKeys returns jobs as they may leave the nodes.
func WithoutKeys(jobs []*BackupJob) []*BackupJob {
	jobs = slices.Clone(jobs)
	for i, j := range jobs {
		if j.Encryption != nil {
			jobs[i] = j.CloneVT()
			jobs[i].Encryption.WritersKey = ""
		}
	}
	return jobs
}
