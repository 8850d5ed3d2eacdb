package system

import (
	"cmp"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// JoinBackups makes one job of those that a place has under the name that a command gives, and under its other names.
// The job takes the given name, since another may come to mean something else, unless it is under way and is not asked to follow.
// It is to be put in the returned copy, which lacks the other names.
func (c *Copy) JoinBackups(to string, aliases []string, follow bool) (*Copy, *seampb.BackupJob) {
	all := slices.DeleteFunc(slices.Clone(c.Backups), func(j *seampb.BackupJob) bool { return j.To != to && !slices.Contains(aliases, j.To) })
	if len(all) == 0 {
		return c, &seampb.BackupJob{To: to}
	}
	rest, joined := *c, slices.MaxFunc(all, func(a, b *seampb.BackupJob) int { return cmp.Compare(a.Latest, b.Latest) }).CloneVT()
	kept, following := joined.To, false
	for _, j := range all {
		if j.Active() && !follow && !following {
			to, following = j.To, j.Follow
		}
		if j.To == kept {
			continue
		}
		if j.Active() {
			joined.Follow, joined.Failed, joined.Pin = joined.Follow || j.Follow, false, max(joined.Pin, j.Pin)
			joined.Wanted, joined.WantedFull = max(joined.Wanted, j.Wanted), max(joined.WantedFull, j.WantedFull)
		}
	}
	for _, j := range all {
		if j.To != to {
			rest.Backups, rest.Pins = rest.withoutBackup(j.To)
		}
	}
	if joined.To != to {
		joined.To, joined.Owner, joined.Epoch = to, "", 0
	}
	return &rest, joined
}
