package staging

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/mvcc"
)

// slowCompactions holds every compaction's output until it is released.
type slowCompactions struct {
	vfs.FS
	released chan struct{}
}

func (fs slowCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-fs.released
	}
	return fs.FS.Create(name, category)
}

func TestSnapshotsAreRefusedBeforeWritesAre(t *testing.T) {
	fs := slowCompactions{vfs.NewMem(), make(chan struct{})}
	a, chunks := openArea(t, fs, 1<<20), export(t, 3)
	defer close(fs.released)
	for installed := 0; ; installed++ {
		s, err := a.Begin(everything, 15_000)
		if errors.Is(err, ErrBacklog) {
			break
		}
		check(t, err)
		for _, chunk := range chunks {
			check(t, s.Add(chunk))
		}
		check(t, s.Finish())
		check(t, s.Install(everything, []mvcc.MetaWrite{{Key: []byte("range"), Value: []byte("new")}}))
		if a.engine.Overloaded() || installed > 200 {
			t.Fatalf("after %d snapshots, overloaded is %v and none was refused", installed, a.engine.Overloaded())
		}
	}
	s, err := a.Begin(everything, 100) // too small to add a table
	check(t, err)
	s.Discard()
}
