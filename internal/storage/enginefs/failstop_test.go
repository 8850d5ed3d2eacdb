package enginefs

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type fullDisk struct{ vfs.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestRefusedTableIsNotRemembered(t *testing.T) {
	var backoff Backoff
	room := Space{KeepFree: func() int64 { return 1 }, Admit: func() error { return nil }}
	fs := newFailStopFS(spaceFS{fullDisk{vfs.NewMem()}, "", room, &backoff}, NewFailure(func(error) {}), &backoff)
	if _, err := fs.Create("000099.sst", forCompaction); err == nil || len(fs.unlisted) > 0 {
		t.Errorf("a refused table gave %v, and left %v", err, fs.unlisted)
	}
}
