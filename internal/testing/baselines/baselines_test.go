// Package baselines opens data folders that earlier releases saved.
package baselines

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cli"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/sim/disk"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// archives are named for their release's commit (package releases), and the list only grows. Never replace one or take it out: users have folders like it.
var archives = []struct {
	name, sum string
	// has is empty if the archive has a place, and so tests of its own.
	has []string
}{
	{"9dd52c34/killed", "aa39abb3a05d8ed8", []string{"holds", "decisions", "open merges", "frozen ranges", "staged files", "unapplied entries"}},
	{"9dd52c34/frozen", "34c6cb7e82a4c1bc", []string{"holds", "decisions", "open merges", "frozen ranges", "unapplied entries"}},
	{"9dd52c34/recovered", "6d39da080cd09609", []string{"replicas with gaps", "replicas with traces"}},
	{"9dd52c34/forced", "f5e8b7c7d3691d8f", []string{"replicas with gaps", "replicas with traces"}},
	{"ef3e152a/spans", "baa168adf3a9aa08", []string{"locks", "span locks", "batches", "open merges", "frozen ranges", "unapplied entries"}},
	{"ef3e152a/following", "99d16750999679bb", nil},
	{"ef3e152a/backups", "ffc940edf9655abe", nil},
	{"ef3e152a/salvaged", "1d9be19c6f8297d5", nil},
	{"0ef29376/spans", "3dadad9377633018", []string{"locks", "span locks", "batches", "open merges", "frozen ranges", "unapplied entries"}},
	{"0ef29376/growing", "cfc009a4c2a5af77", []string{"pairs of learners", "pairs of new voters"}},
	{"0ef29376/upgraded", "13fcaa3bde4d4ff8", []string{"batches", "unapplied entries"}},
	{"0ef29376/unfinished", "84f4122e7c3c46d6", []string{"batches", "unapplied entries"}},
	{"0ef29376/following", "adad543e92d40930", nil},
	{"0ef29376/backups", "cf281c7c8503bf73", nil},
	{"0ef29376/salvaged", "a3440fff0d17c73e", nil},
	{"a7c05e38/spans", "f363854398630fd7", []string{"locks", "span locks", "add locks", "batches", "open merges", "frozen ranges", "unapplied entries", "value files", "log files with shelves"}},
	{"a7c05e38/growing", "b82881b38a6e3e55", []string{"pairs of learners", "pairs of new voters"}},
	{"a7c05e38/upgraded", "386fb689d6b1e044", []string{"batches", "unapplied entries"}},
	{"a7c05e38/unfinished", "f58ae337b44810e7", []string{"batches", "unapplied entries"}},
	{"a7c05e38/stopped", "ddaf618c488a0732", []string{"farewells", "value files", "log files with shelves"}},
	{"a7c05e38/following", "091a637bd670d4c3", nil},
	{"a7c05e38/backups", "6e7e3dc274105f50", nil},
	{"a7c05e38/salvaged", "1084eb3595f1fc62", nil},
	{"a7c05e38/encrypted", "92b218c46aba320c", nil},
	{"a7c05e38/standby", "ac2d1321f3e29399", nil},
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

// start runs a node on each folder in dir, at new addresses and as after a reboot.
func start(t *testing.T, fs vfs.FS, dir string, requestKeep time.Duration) *testcluster.Cluster {
	return startChecking(t, fs, dir, requestKeep, time.Second)
}

func startChecking(t *testing.T, fs vfs.FS, dir string, requestKeep, checkEvery time.Duration) *testcluster.Cluster {
	nodes := 3
	if _, err := os.Stat(dir + "/node4"); fs == nil && err == nil {
		nodes = 5
	}
	return testcluster.Start(t, testcluster.Config{Nodes: nodes, NoInit: true, Prepare: func(i int, cfg *node.Config) {
		cfg.FS, cfg.Dir = fs, path.Join(dir, fmt.Sprint("node", i))
		cfg.Settings.HistoryKeep, cfg.Settings.RequestKeep, cfg.Settings.RangeMergeAfter = forever, requestKeep, forever
		cfg.Settings.RangeCheckEvery = checkEvery
	}})
}

func TestOldFoldersOpenWhole(t *testing.T) {
	for _, a := range archives {
		if a.has == nil {
			continue
		}
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			want := unpack(t, a.name, vfs.Default, dir)
			for _, what := range a.has {
				if want.Found[what] == 0 {
					t.Errorf("the folders have no %s", what)
				}
			}
			c := start(t, nil, dir, forever)
			c.WaitHealthy()
			want.verify(t, c.Endpoints())
			requireEqualReplicas(t, c, want.Found["replicas"])
		})
	}
}

// requireEqualReplicas waits for some of the ranges' own checks, which also compare records and holds.
// One node was far behind, so it has applied by the frozen code what the others had by the original.
func requireEqualReplicas(t *testing.T, c *testcluster.Cluster, checks int) {
	sum := func(name string) (n int) {
		for i := range c.Endpoints() {
			m, err := local.Metrics(t.Context(), &http.Transport{DisableKeepAlives: true}, "http://"+c.Node(i).HTTPAddr())
			if _, found := m[name]; err != nil || !found {
				t.Fatalf("no %s (error %v)", name, err)
			}
			n += int(m[name])
		}
		return n
	}
	c.WaitStatus("consistency checks", func(*seampb.StatusResponse) bool { return sum("seam_comparisons_total") >= checks })
	if n := sum("seam_disagreements_total"); n > 0 {
		t.Errorf("replicas were found to differ %d times", n)
	}
}

func TestRecoveryOlderThanRequestKeepLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	want := unpack(t, "9dd52c34/forced", vfs.Default, dir)
	c := start(t, nil, dir, time.Minute)
	c.WaitHealthy()
	db, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true, Timeout: time.Minute})
	must(t, err)
	defer db.Close()
	for _, q := range want.Requests {
		if !q.Lost {
			continue
		} else if q.Date == 0 {
			q.ID, q.Lost, q.Timestamp = q.ID+" anew", false, 0
		}
		if timestamp, err := q.send(t.Context(), db); !q.answered(timestamp, err) {
			t.Errorf("%+v got error %v", q, err)
		}
	}
}

func TestStatusShowsDoubtUntilItIsCleared(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	unpack(t, "9dd52c34/forced", vfs.Default, dir)
	c := start(t, nil, dir, forever)
	c.WaitStatus("every range to be in doubt", func(s *seampb.StatusResponse) bool {
		return len(s.Findings) == 1 && s.Findings[0].Effect == seampb.Finding_IN_DOUBT && s.Findings[0].Count == s.Ranges
	})
	for _, run := range []struct {
		args []string
		want string
	}{{[]string{"status"}, `IN DOUBT: .* "seam doubt list"`}, {[]string{"doubt", "clear", "", ""}, "no longer in doubt"}} {
		var out strings.Builder
		code := cli.Main(append(run.args, "--insecure", "--endpoints", c.Endpoints()[0]), &out, &out)
		if code != 0 || !regexp.MustCompile(run.want).MatchString(out.String()) {
			t.Fatalf("seam %q exits with %d, and prints %s", run.args, code, &out)
		}
	}
	c.WaitStatus("no finding", func(s *seampb.StatusResponse) bool { return len(s.Findings) == 0 })
}

func TestFolderThatARecoveryLeftOutStaysOut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	want := unpack(t, "9dd52c34/recovered", vfs.Default, dir)
	c := start(t, nil, dir, forever)
	c.WaitHealthy()
	n, err := node.Start(node.Config{Dir: dir + "/left-out", Listen: "127.0.0.1:0", Join: c.Endpoints(), Insecure: true, Logger: slog.New(slog.DiscardHandler)})
	if err == nil {
		defer n.Close()
		select {
		case err = <-n.Failed():
		case <-time.After(time.Minute):
		}
	}
	if !errors.Is(err, membership.ErrLeftBehind) {
		t.Errorf("the node that was left out: %v", err)
	}
	want.verify(t, c.Endpoints())
}

// The program of 9dd52c34 refuses a folder, untouched, if the fifth byte of CLUSTER is above 2.
func firstReleaseOpens(t *testing.T, fs vfs.FS) bool {
	f, err := fs.Open("/data/node0/CLUSTER")
	must(t, err)
	defer f.Close()
	cluster, err := io.ReadAll(f)
	must(t, err)
	return cluster[4] <= 2
}

func TestFirstReleaseIsShutOutBeforeTheStoreChanges(t *testing.T) {
	t.Parallel()
	saved := disk.New()
	unpack(t, "9dd52c34/forced", saved, "/data")
	for step := range 30 {
		d := saved.Crash(disk.Loss{})
		d.Set(&disk.Trap{After: step})
		n, err := node.Start(node.Config{FS: d, Dir: "/data/node0", Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler)})
		must(t, err)
		must(t, n.Close())
		_, before := saved.Usage("/data/node0/store")
		if _, after := d.Wreck().Usage("/data/node0/store"); after != before {
			if firstReleaseOpens(t, d.Wreck()) {
				t.Errorf("by step %d the store has changed, and CLUSTER has not", step)
			}
			return
		}
	}
	t.Error("the store never changed")
}

// The guide of 9dd52c34 says to start a new program like this, so that the old one can return.
func TestMaxVersionKeepsAnOldFolderAsItIs(t *testing.T) {
	t.Parallel()
	d := disk.New()
	unpack(t, "9dd52c34/killed", d, "/data")
	cfg := node.Config{FS: d, Dir: "/data/node0", Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler), Settings: settings.Default()}
	cfg.Settings.NodeMaxVersion = 1
	n, err := node.Start(cfg)
	if err == nil {
		n.Close()
	}
	if !errors.Is(err, membership.ErrVersion) || !firstReleaseOpens(t, d) {
		t.Errorf("the error is %v, and 9dd52c34 opens the folder: %v", err, firstReleaseOpens(t, d))
	}
}

var crashEvery = flag.Int("crash-every", 131, "cut the power at every so many steps of an upgrade")

// All three nodes share one disk here, so that they lose their power at the same step.
func TestPowerCutDuringAnUpgradeIsHarmless(t *testing.T) {
	const steps = 600
	for step := *crashEvery / 2; step < steps; step += *crashEvery {
		for _, archive := range []string{archives[step/2%2].name, []string{"ef3e152a/spans", "0ef29376/unfinished"}[step/2%2], "a7c05e38/spans"} {
			t.Run(fmt.Sprint(archive, "/", step), func(t *testing.T) { cutPowerDuringAnUpgrade(t, archive, step) })
		}
	}
}

func cutPowerDuringAnUpgrade(t *testing.T, archive string, step int) {
	t.Parallel()
	d := disk.New()
	want := unpack(t, archive, d, "/data")
	d.Set(&disk.Trap{After: step, Loss: disk.Loss{Power: true, Luck: float64(step%2) / 2, Seed: uint64(step)}})
	c := start(t, d, "/data", forever)
	if d.Wreck() == nil {
		c.WaitHealthy()
	}
	for i := range 3 {
		c.Kill(i)
	}
	if wreck := d.Wreck(); wreck != nil {
		d = wreck
	}
	c = start(t, d, "/data", forever)
	c.WaitHealthy()
	want.verify(t, c.Endpoints())
}
