//go:build knownbugs

package backupapi

import (
	"testing"

	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The earlier release wrote the backup at 12 through a link, and stopped that job.
func TestStoppedJobOfAnotherNameIsNoCopy(t *testing.T) {
	if knownbug.Shows(t, "upgrade-link-moved-on") {
		return
	}
	r := fullRoundBeside(t, clusterWith{}, 10, 10)
	writeFull(t, r.bucket, 12, 0)
	err := r.checkPlace(t.Context())
	if fork, _ := backup.ReadFork(t.Context(), r.bucket); fork != 0 {
		t.Errorf("it ends in %v, and leaves the fork %d", err, fork)
	}
}
