// Package baselines opens data folders that earlier releases saved.
package baselines

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/sim/disk"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// archives only grows. Never replace one or take it out: users have folders like it.
var archives = []struct {
	name, sum string
	has       []string
}{
	{"9dd52c34/killed", "aa39abb3a05d8ed8", []string{"holds", "decisions", "open merges", "frozen ranges", "staged files", "unapplied entries"}},
	{"9dd52c34/recovered", "6d39da080cd09609", []string{"replicas with gaps", "replicas with traces"}},
	{"9dd52c34/forced", "f5e8b7c7d3691d8f", []string{"replicas with gaps", "replicas with traces"}},
}

func TestNoArchiveIsMissingOrChanged(t *testing.T) {
	for _, a := range archives {
		data, err := os.ReadFile("testdata/" + a.name + ".tar.zst")
		if sum := fmt.Sprintf("%.8x", sha256.Sum256(data)); err != nil || sum != a.sum {
			t.Errorf("%s has the sum %s, want %s (error %v)", a.name, sum, a.sum, err)
		}
	}
	if found, _ := filepath.Glob("testdata/*/*.tar.zst"); len(found) != len(archives) {
		t.Errorf("not all of %v are in the list", found)
	}
}

// forever keeps the archives' history and request IDs, however old they have become.
const forever = 50 * 365 * 24 * time.Hour

// start runs three nodes on the folders in dir, at new addresses and as after a reboot.
func start(t *testing.T, fs vfs.FS, dir string) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Config{NoInit: true, Prepare: func(i int, cfg *node.Config) {
		cfg.FS, cfg.Dir = fs, path.Join(dir, []string{"node0", "node1", "node2", "left-out"}[i])
		cfg.Settings.HistoryKeep, cfg.Settings.RequestKeep, cfg.Settings.RangeMergeAfter = forever, forever, forever
		cfg.Settings.RangeCheckEvery = time.Second
	}})
}

func TestOldFoldersOpenWhole(t *testing.T) {
	for _, a := range archives[:1] {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			want := unpack(t, a.name, vfs.Default, dir)
			for _, what := range a.has {
				if want.Found[what] == 0 {
					t.Errorf("the folders have no %s", what)
				}
			}
			c := start(t, nil, dir)
			c.WaitHealthy()
			want.verify(t, c.Endpoints())
		})
	}
}

var crashEvery = flag.Int("crash-every", 131, "cut the power at every so many steps of an upgrade")

// All three nodes share one disk here, so that they lose their power at the same step.
func TestPowerCutDuringAnUpgradeIsHarmless(t *testing.T) {
	const steps = 600
	for step := *crashEvery / 2; step < steps; step += *crashEvery {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			d := disk.New()
			want := unpack(t, archives[0].name, d, "/data")
			d.Set(&disk.Trap{After: step, Loss: disk.Loss{Power: true, Luck: float64(step%2) / 2, Seed: uint64(step)}})
			c := start(t, d, "/data")
			if d.Wreck() == nil {
				c.WaitHealthy()
			}
			for i := range 3 {
				c.Kill(i)
			}
			if wreck := d.Wreck(); wreck != nil {
				d = wreck
			}
			c = start(t, d, "/data")
			c.WaitHealthy()
			want.verify(t, c.Endpoints())
		})
	}
}
