package node_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// startWithLogDirs returns each node's last configuration too.
func startWithLogDirs(t *testing.T, nodes int) (*testcluster.Cluster, []node.Config) {
	root, configs := t.TempDir(), make([]node.Config, nodes)
	return testcluster.Start(t, testcluster.Config{Nodes: nodes, Prepare: func(i int, cfg *node.Config) {
		cfg.LogDir = filepath.Join(root, string(rune('a'+i)))
		must(t, os.MkdirAll(cfg.LogDir, 0o700))
		configs[i] = *cfg
	}}), configs
}

func logOf(t *testing.T, cfg node.Config) string {
	target, err := os.Readlink(filepath.Join(cfg.Dir, "store", "log"))
	must(t, err)
	return target
}

func TestNewNodeRefusesALogDirThatIsMissing(t *testing.T) {
	t.Parallel()
	cfg := node.Config{Dir: t.TempDir(), LogDir: filepath.Join(t.TempDir(), "log"), Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler)}
	n, err := node.Start(cfg)
	if err == nil {
		n.Close()
	}
	if _, absent := os.Stat(cfg.LogDir); absent == nil || err == nil || !strings.Contains(err.Error(), "mount that disk") {
		t.Fatalf("it started with %v, and the folder is absent: %v", err, absent)
	}
	must(t, os.Mkdir(cfg.LogDir, 0o700))
	n, err = node.Start(cfg)
	must(t, err)
	n.Close()
}

func TestLogMovesToARelativeLogDirAsTheRefusalSays(t *testing.T) {
	t.Parallel()
	cfg := node.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler)}
	must(t, os.MkdirAll(filepath.Join(cfg.Dir, "store", "log"), 0o700))
	cfg.LogDir = filepath.Join(strings.Repeat("../", 32), t.TempDir())
	n, err := node.Start(cfg)
	if err == nil {
		n.Close()
		t.Fatal("it started with its log in the store")
	}
	ln := regexp.MustCompile(`"ln -s (\S+) (\S+)"`).FindStringSubmatch(err.Error())
	if ln == nil || !filepath.IsAbs(ln[1]) {
		t.Fatalf("the refusal has no link that works from the store: %v", err)
	}
	must(t, os.Rename(ln[2], ln[1]))
	must(t, os.Symlink(ln[1], ln[2]))
	n, err = node.Start(cfg)
	must(t, err)
	n.Close()
}

func TestLogThatIsAwayIsRefusedAndNothingIsLost(t *testing.T) {
	t.Parallel()
	cluster, configs := startWithLogDirs(t, 1)
	cfg := configs[0]
	_, err := connect(t, cluster.Endpoints(), nil).Put(t.Context(), []byte("k"), []byte("v"))
	must(t, err)
	refused := func(cfg node.Config, want string) {
		t.Helper()
		if n, err := node.Start(cfg); err == nil {
			n.Close()
			t.Fatalf("it started, want %q", want)
		} else if !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want %q", err, want)
		}
	}
	twin := cfg
	twin.Dir = t.TempDir()
	must(t, os.Mkdir(filepath.Join(twin.Dir, "store"), 0o700))
	must(t, os.Symlink(logOf(t, cfg), filepath.Join(twin.Dir, "store", "log")))
	refused(twin, "in use by another node")

	cluster.Kill(0)
	refused(twin, "is that of the data folder "+cfg.Dir)
	twin.LogDir = ""
	refused(twin, "is that of the data folder "+cfg.Dir)
	must(t, os.Rename(cfg.LogDir, cfg.LogDir+".away"))
	refused(cfg, "is missing")
	must(t, os.MkdirAll(filepath.Join(cfg.LogDir, "log-OFANOTHERONE"), 0o700))
	refused(cfg, "is missing")
	must(t, os.RemoveAll(cfg.LogDir))
	must(t, os.Rename(cfg.LogDir+".away", cfg.LogDir))
	other := cfg
	other.LogDir = t.TempDir()
	refused(other, "not in --log-dir")
	log, link := logOf(t, cfg), filepath.Join(cfg.Dir, "store", "log")
	must(t, os.Remove(link)) // as a copy that skips links does
	refused(cfg, "the link to its log is missing")
	must(t, os.Symlink(log, link))

	cluster.Restart(0)
	if item, err := connect(t, cluster.Endpoints(), nil).Get(t.Context(), []byte("k")); err != nil || string(item.Value) != "v" {
		t.Fatalf("got %v, %v", item, err)
	}
}

// fullLogDisk has no room wherever a path leads into a folder.
type fullLogDisk struct {
	vfs.FS
	dir string
}

func (d fullLogDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if real, _ := filepath.EvalSymlinks(path); strings.HasPrefix(real, d.dir) {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 900 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func TestLogsDiskIsWatchedWithoutTheFlag(t *testing.T) {
	t.Parallel()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	restarted := false
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) {
		if cfg.LogDir = dir; restarted {
			cfg.LogDir, cfg.FS = "", fullLogDisk{vfs.Default, dir}
		}
	}})
	cluster.Stop(0)
	restarted = true
	cluster.Restart(0)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := connect(t, cluster.Endpoints(), nil).Put(ctx, []byte("k"), []byte("v")); err == nil || !strings.Contains(err.Error(), "full") {
		t.Fatalf("a write with the log's disk full: %v", err)
	}
}

// loseLogParity leaves the log's marks only their heads, since the rest is parity too.
func loseLogParity(t *testing.T, dir string) {
	must(t, os.RemoveAll(filepath.Join(dir, "store", "parity")))
	must(t, os.Truncate(filepath.Join(dir, "store", "SYNCED"), 8<<10))
}

func TestStaleOrSwappedLogIsNeverServedFrom(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]int{"stale": 2, "swapped": 1, "stale without parity": 2, "swapped without parity": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, configs := startWithLogDirs(t, 3)
			cluster.WaitHealthy()
			cluster.Kill(source)
			wrong := filepath.Join(t.TempDir(), "log")
			must(t, os.CopyFS(wrong, os.DirFS(logOf(t, configs[source]))))
			cluster.Restart(source)
			cluster.WaitHealthy()
			cluster.Stop(0) // so that the write is in both other logs, and the copy lacks something
			_, err := connect(t, cluster.Endpoints(), nil).Put(t.Context(), []byte("k"), []byte("v"))
			must(t, err)
			cluster.Restart(0)
			cluster.WaitHealthy()
			old := cluster.Node(2).StoreID()
			cluster.Stop(2)
			log := logOf(t, configs[2])
			must(t, os.RemoveAll(log))
			must(t, os.Rename(wrong, log))
			if strings.HasSuffix(name, "without parity") {
				loseLogParity(t, configs[2].Dir)
			}
			cluster.Restart(2)
			if name == "stale" { // parity may rebuild the one page that it lacks, and the store then drains first
				eventually(t, "a new store to run", func() bool { id := cluster.Node(2).StoreID(); return id != 0 && id != old })
			}
			eventually(t, "a store to run", func() bool { return cluster.Node(2).StoreID() != 0 })
			if _, err := os.Stat(filepath.Join(configs[2].Dir, "store.aside")); err != nil || logOf(t, configs[2]) == log {
				t.Fatalf("the store was not replaced: %v", err)
			}
		})
	}
}
