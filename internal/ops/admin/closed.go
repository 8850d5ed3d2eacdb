package admin

import (
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/backup"
)

// StandbyTrouble has a sentence if a standby is not keeping up at a time of its cluster's clock. The record may be nil.
func StandbyTrouble(r *seampb.Standby, now int64) string {
	switch behind := time.Duration(now - r.GetChecked()); {
	case r == nil:
	case !r.Follows():
		return `It is being opened: if "seam open" has ended, run it again.`
	case r.Error != "":
		return "It is FAILING: " + r.Error
	case behind > time.Minute:
		return fmt.Sprintf(`It has been BEHIND for %.0fs: see that "seam restore --follow" is running.`, behind.Seconds())
	}
	return ""
}

// Successors has a sentence for each place whose mark says that another cluster has replaced this one.
func Successors(status *seampb.StatusResponse) (lines []string) {
	for _, j := range status.System.GetBackups() {
		if j.Replaced {
			lines = append(lines, fmt.Sprintf(`REPLACED: another cluster has taken over, so this one refuses applications. If that was a mistake, delete the file %q in %s, and back up there.`,
				backup.ReplacedMark(status.Cluster), j.To))
		}
	}
	return lines
}
