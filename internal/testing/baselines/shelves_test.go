package baselines

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// neverStarted is the runtime of a store that is only opened and closed.
type neverStarted struct{ store.Runtime }

func (neverStarted) Wall() int64         { return time.Now().UnixNano() }
func (neverStarted) Mono() time.Duration { return 1 }
func (neverStarted) Wake(int)            {}

// A failed write of release 0.4 may have left nothing of a frame or its copy. Only the sync counter shows that nobody relied on it.
func TestFailedWriteThatSpoiledAFrameAndItsCopyCostsNoStore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	unpack(t, "a7c05e38/spans", vfs.Default, dir)
	dir += "/node0/store"
	synced, _, err := raftlog.Prove(vfs.Default, dir+"/"+store.LogFolder, "", nil, nil)
	must(t, err)
	shelved, _ := filepath.Glob(dir + "/" + store.LogFolder + "/[89a-f]*.log")
	for _, path := range shelved {
		data, err := os.ReadFile(path)
		must(t, err)
		const page, number = 4096, 8
		if frames := number + bytes.Index(data[number:], data[:number]); frames > page { // a frame begins with the file's number
			clear(data[page:frames])
		}
		must(t, os.WriteFile(path, data, 0))
	}
	for _, count := range []uint64{0, synced - 1, synced + 1, synced} {
		counted := func(uint64) uint64 { return count }
		proof := store.Prove(vfs.Default, dir, counted)
		s, err := store.Open(store.Config{
			FS: vfs.Default, Dir: dir, Settings: settings.Default(), Workers: 1, Runtime: neverStarted{}, Counted: counted,
			Cluster: func() *placement.Cluster { return placement.NewCluster(nil) }, Directory: directory.New(),
			Affiliation: store.Affiliation{Cluster: "LQFPHA3I5XTLIZJT"},
		})
		if err == nil {
			err = s.Close()
		}
		want := store.ErrCorrupt
		if count == synced {
			want = nil
		}
		if !errors.Is(err, want) || !errors.Is(proof, want) {
			t.Errorf("with %d syncs counted of %d, opening gives %v, and the proof %v", count, synced, err, proof)
		}
	}
}
