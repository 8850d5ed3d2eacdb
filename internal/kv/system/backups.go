package system

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A backup job is a record that says what is wanted of a place, and how far the nodes have got. It changes only
// together with its pin, which keeps the history that it has yet to copy. The pin moves only once a manifest is durable (R42).
const (
	// BackupsKey is polled for too.
	BackupsKey = "backups"
	// AuthorsKey has a backup.Authors, which outlasts the jobs.
	AuthorsKey = "authors"
	// EarlierJobsKey says how far an earlier release had taken each job.
	EarlierJobsKey = "earlier-jobs"
	// ArchiveFoldersKey has a seampb.UsedFolders, of 5 KiB at most. A restore takes it along.
	ArchiveFoldersKey = "archive-folders"
	// MaxBackups bounds the jobs under way, and the idle ones that have a pin. That keeps the record small.
	MaxBackups = 16

	// FollowEvery is how old a following job's latest backup is when it begins the next.
	FollowEvery = 2 * time.Second
	// A following job writes a full backup once a restore would read far more changes than data.
	minChainBytes, chainBytesPerFullByte = 1 << 30, 2
	// A manifest's requests take as long as manifestBytes of data, so many small ones count too. A restore holds them all, which sets the most.
	manifestBytes, minChainLength, maxChainLength = 2 << 20, 5000, 50_000

	// leastPin is how long a job that is at work keeps its history, after it last got on.
	leastPin = 10 * time.Minute
	// pinRenewal is how much later a pin must end to be worth changing. Whoever else changes the pins has to try again.
	pinRenewal = time.Minute
	byBackup   = "a backup"
)

// ErrTooManyBackups refuses a new place.
var ErrTooManyBackups = fmt.Errorf(`%d backups are under way already, which is the most: end one with "seam backup stop"`, MaxBackups)

// Backup returns a copy of a place's job, or nil.
func (c *Copy) Backup(to string) *seampb.BackupJob {
	return (&seampb.BackupJobs{Jobs: c.Backups}).To(to).CloneVT()
}

// Schedule has a job begin whatever is due, at a time of the cluster's clock.
func (c *Copy) Schedule(j *seampb.BackupJob, now int64) {
	if j.Reached() < c.GCLimit() {
		j.BreakChain()
	}
	if j.Full.GetTimestamp() < c.GCLimit() {
		j.Full = nil
	}
	due := j.Wanted > j.Latest || j.Follow && now-j.Covered() >= int64(FollowEvery)
	if j.Ahead != 0 && j.Follow {
		due = now-j.Ahead >= int64(partialEvery)
	}
	round := &seampb.BackupRound{Timestamp: seampb.Round(max(now, j.Wanted, j.Covered()+1, j.Ahead+1))}
	if j.Since != 0 && j.Changes == nil && due {
		j.Changes = round
	}
	worth := max(minChainBytes, chainBytesPerFullByte*j.FullBytes)
	long := j.ChainBytes >= worth || int64(j.ChainLength) >= min(max(worth/manifestBytes, minChainLength), maxChainLength)
	switch wanted := j.WantedFull > j.LatestFull; {
	case j.Full != nil, j.Ahead != 0:
	case j.Since == 0 && (due || wanted):
		j.Full, j.Progressed = round, now
	case j.Since != 0 && (wanted && j.Since >= j.WantedFull || j.Follow && long):
		// It is of a time that the changes have reached, and they go on meanwhile.
		j.Full, j.ChainLength, j.ChainBytes = &seampb.BackupRound{Timestamp: j.Since}, 0, 0
	}
}

func pinName(to string) string { return fmt.Sprintf("backup-%08x", uint32(xxhash.Sum64String(to))) }

// Uncopied is the time after which some backup has yet to copy what was written.
func (c *Copy) Uncopied() int64 {
	if i := slices.IndexFunc(c.Pins, func(p *seampb.Pin) bool { return p.By == byBackup }); i >= 0 {
		return c.Pins[i].Timestamp
	}
	return math.MaxInt64
}

// pinFor returns nil if the job has no history to keep, or has kept it for long enough.
func (c *Copy) pinFor(j *seampb.BackupJob, now int64) *seampb.Pin {
	from, lasts := j.Reached(), j.Pin
	if j.Full != nil {
		from = j.Full.Timestamp
	}
	if j.Active() {
		lasts = max(lasts, int64(leastPin))
	}
	p := &seampb.Pin{Name: pinName(j.To), Timestamp: from, Created: j.Progressed, Expires: min(j.Progressed+lasts, from+int64(MaxPinAge)), By: byBackup}
	old := c.Pin(p.Name)
	switch later := time.Duration(p.Expires - old.GetExpires()); {
	case from == 0 || from < c.GCLimit() || p.Expires <= now:
		return nil
	case old.GetTimestamp() == from && 0 <= later && later < pinRenewal:
		return old
	}
	return p
}

// PutBackup returns the puts that save a job and move its pin. A new one may push out the job that has been idle
// for longest, of those that have no pin: a pin is a promise that the next backup leaves no gap. If
// MaxBackups other places have that promise, a job that does not follow is given none, and its Pin is set to 0.
func (c *Copy) PutBackup(j *seampb.BackupJob, now int64) ([]*seampb.SystemUpdate_Put, error) {
	var active, promised int
	var spare []*seampb.BackupJob
	for _, other := range c.Backups {
		pinned := c.Pin(pinName(other.To)) != nil
		if pinned && other.Pin > 0 {
			promised++
		}
		if other.Active() {
			active++
		} else if !pinned {
			spare = append(spare, other)
		}
	}
	replaced := j.To
	switch {
	case c.Backup(j.To) != nil, len(c.Backups) < MaxBackups:
	case active >= MaxBackups, len(spare) == 0 && len(c.Backups) >= 2*MaxBackups:
		return nil, ErrTooManyBackups
	case len(spare) > 0:
		replaced = slices.MinFunc(spare, func(a, b *seampb.BackupJob) int { return cmp.Compare(a.Progressed, b.Progressed) }).To
	}
	if promised >= MaxBackups && !j.Follow && c.Pin(pinName(j.To)) == nil {
		j.Pin = 0
	}
	jobs, pins := c.withoutBackup(replaced)
	if p := c.pinFor(j, now); p != nil {
		pins = append(pins, p)
	}
	return c.withBackups(append(jobs, j), pins), nil
}

// DropBackup returns the puts that forget a job, and end its pin.
func (c *Copy) DropBackup(to string) []*seampb.SystemUpdate_Put {
	return c.withBackups(c.withoutBackup(to))
}

func (c *Copy) withoutBackup(to string) ([]*seampb.BackupJob, []*seampb.Pin) {
	return slices.DeleteFunc(slices.Clone(c.Backups), func(j *seampb.BackupJob) bool { return j.To == to }),
		slices.DeleteFunc(slices.Clone(c.Pins), func(p *seampb.Pin) bool { return p.Name == pinName(to) })
}

func (c *Copy) withBackups(jobs []*seampb.BackupJob, pins []*seampb.Pin) []*seampb.SystemUpdate_Put {
	slices.SortFunc(jobs, func(a, b *seampb.BackupJob) int { return cmp.Compare(a.To, b.To) })
	slices.SortStableFunc(pins, func(a, b *seampb.Pin) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return []*seampb.SystemUpdate_Put{c.Records.Replace(BackupsKey, wire.Encode(&seampb.BackupJobs{Jobs: jobs})), c.withPins(pins, c.Horizon)}
}
