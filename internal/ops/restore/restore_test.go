package restore

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/storage/backup"
)

func TestFilesFromAnotherTimeZoneSetNoClusterAhead(t *testing.T) {
	const now = int64(100 * time.Hour)
	for lead, want := range map[time.Duration]time.Duration{0: 0, time.Minute: time.Minute, time.Hour: 0} {
		cfg := Config{Manifest: new(backup.Manifest), Now: now, Reached: now - int64(time.Minute), Lead: lead}
		if got := time.Duration(cfg.historyAfter() - now); got != want {
			t.Errorf("with files that are %v early, history begins %v ahead", lead, got)
		}
	}
}
