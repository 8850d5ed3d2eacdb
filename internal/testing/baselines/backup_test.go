package baselines

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	versions "github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cli"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// seam runs a command, on a cluster unless that is nil. It must succeed, and print a match of want.
func seam(t *testing.T, c *testcluster.Cluster, want string, args ...string) {
	t.Helper()
	if c != nil {
		args = append(args, "--insecure", "--timeout", "2m", "--endpoints", strings.Join(c.Endpoints(), ","))
	}
	var out strings.Builder
	if code := cli.Main(args, &out, &out); code != 0 || !regexp.MustCompile(want).MatchString(out.String()) {
		t.Fatalf("seam %q exits with %d, and prints this, where %q is wanted:\n%s", args, code, want, &out)
	}
}

// requireRecords requires the settings, the policy and the audit trail that every archive has from release 0.2 on.
func requireRecords(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	seam(t, c, `snapshot.rate +77MiB +cluster`, "config", "get")
	seam(t, c, `doc/ +doc0 +3`, "policy", "list")
	seam(t, c, `77MiB`, "audit")
}

func restoredFrom(t *testing.T, place string, flags ...string) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.Settings.RequestKeep = forever }})
	seam(t, c, "Restored", append([]string{"restore", "--from", place}, flags...)...)
	requireRecords(t, c)
	return c
}

// forEachSaved runs a test on every archive whose name ends so.
func forEachSaved(t *testing.T, test func(t *testing.T, archive string), kinds ...string) {
	for _, a := range archives {
		if slices.Contains(kinds, path.Base(a.name)) {
			t.Run(a.name, func(t *testing.T) { test(t, a.name) })
		}
	}
}

// finishUpgrade requires a cluster to come to the oldest version by itself, and to the newest by the command.
func finishUpgrade(t *testing.T, c *testcluster.Cluster) {
	c.WaitStatus("the oldest version", func(s *seampb.StatusResponse) bool {
		return s.Version == versions.Oldest && !slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return n.NewestVersion != versions.Newest })
	})
	seam(t, c, fmt.Sprintf(`at version %d, .* "seam upgrade" takes it to version`, versions.Oldest), "status")
	seam(t, c, fmt.Sprint("is now at version ", versions.Newest), "upgrade")
}

func TestOldClusterKeepsItsRecordsThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	forEachSaved(t, testRecordsThroughAnUpgrade, "spans", "upgraded", "unfinished")
}

func testRecordsThroughAnUpgrade(t *testing.T, archive string) {
	t.Parallel()
	dir := t.TempDir()
	want := unpack(t, archive, vfs.Default, dir)
	c := start(t, nil, dir, forever)
	c.WaitHealthy()
	if made := time.Unix(0, want.Versions[0].At); time.Since(made) < 22*time.Hour { // no pin lasts over a day
		seam(t, c, "month-end", "pin", "list")
	}
	finishUpgrade(t, c)
	requireRecords(t, c)
	want.verify(t, c.Endpoints())
	requireEqualReplicas(t, c, want.Found["replicas"])
}

func TestFirstReleasesClusterGoesOnToTheNewestVersion(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	want := unpack(t, "9dd52c34/frozen", vfs.Default, dir)
	c := start(t, nil, dir, forever)
	c.WaitHealthy()
	finishUpgrade(t, c)
	want.verify(t, c.Endpoints())
}

func TestOldBackupsRestoreWhole(t *testing.T) {
	t.Parallel()
	forEachSaved(t, testRestores, "backups")
}

func testRestores(t *testing.T, archive string) {
	t.Parallel()
	dir := t.TempDir()
	want := unpack(t, archive, vfs.Default, dir)
	seam(t, nil, "Nothing is damaged", "backup", "verify", dir+"/place")
	for _, m := range want.Earlier {
		t.Run(fmt.Sprint(m.At), func(t *testing.T) {
			then := contents{Final: m.Final}
			then.Requests = want.Requests[:slices.IndexFunc(want.Requests, func(q request) bool { return q.Timestamp > m.At })]
			then.verify(t, restoredFrom(t, dir+"/place", "--at", fmt.Sprint(m.At)).Endpoints())
		})
	}
	seam(t, nil, "", "backup", "prune", dir+"/place", "--before", fmt.Sprint(want.Earlier[2].At))
	want.verify(t, restoredFrom(t, dir+"/place").Endpoints())
}

// The saved job writes to /proc/self/cwd/place.
func TestOldFollowingBackupGoesOn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the job's place is under /proc")
	}
	forEachSaved(t, testFollowing, "following")
}

func testFollowing(t *testing.T, archive string) {
	dir := t.TempDir()
	want := unpack(t, archive, vfs.Default, dir)
	t.Chdir(dir)
	c := start(t, nil, dir, forever)
	c.WaitHealthy()
	requireRecords(t, c)
	want.verify(t, c.Endpoints())
	requireEqualReplicas(t, c, want.Found["replicas"])

	db, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true, Timeout: time.Minute})
	must(t, err)
	defer db.Close()
	// Unpacked folders are copies. Once it is resumed, the job goes on from where it was, and follows with no further command.
	c.WaitStatus("the job to be paused", func(s *seampb.StatusResponse) bool { return strings.Contains(s.String(), "it is paused") })
	seam(t, c, "Backed up what had changed", "backup", "--to", "/proc/self/cwd/place")
	now, err := db.CoveringInstant(t.Context(), client.Span{})
	must(t, err)
	bucket, err := backup.Open(dir + "/place")
	must(t, err)
	c.WaitStatus("the backup to catch up", func(*seampb.StatusResponse) bool {
		image, err := backup.Find(t.Context(), bucket, 0)
		return err == nil && image.Outline().Timestamp >= now
	})
	seam(t, c, "", "backup", "stop", "/proc/self/cwd/place")
	want.Versions = nil // a restore has no history
	want.verify(t, restoredFrom(t, dir+"/place").Endpoints())
}

func TestOldSalvageKeepsItsDoubt(t *testing.T) { forEachSaved(t, testSalvaged, "salvaged") }

func testSalvaged(t *testing.T, archive string) {
	for name, open := range map[string]func(t *testing.T, dir string) *testcluster.Cluster{
		"files":   func(t *testing.T, dir string) *testcluster.Cluster { return restoredFrom(t, dir+"/place") },
		"folders": func(t *testing.T, dir string) *testcluster.Cluster { return start(t, nil, dir, forever) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			want := unpack(t, archive, vfs.Default, dir)
			c := open(t, dir)
			c.WaitHealthy()
			requireRecords(t, c)
			seam(t, c, cmp.Or(map[string]string{"a7c05e38": "15"}[path.Dir(archive)], "13")+" doubtful spans", "doubt", "report")
			db, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
			must(t, err)
			defer db.Close()
			if _, err := db.Get(t.Context(), []byte("account/0")); err == nil || !strings.Contains(err.Error(), "only administrators") {
				t.Errorf("before the cluster is open, a client's read gets the error %v", err)
			}
			seam(t, c, "", "open")
			want.verify(t, c.Endpoints())
		})
	}
}

func TestOldEncryptedBackupsAndArchivesOpenWhole(t *testing.T) {
	t.Parallel()
	forEachSaved(t, testEncrypted, "encrypted")
}

func testEncrypted(t *testing.T, archive string) {
	dir := t.TempDir()
	want, identity := unpack(t, archive, vfs.Default, dir), "--identity="+dir+"/identity"
	seam(t, nil, "Nothing is damaged", "backup", "verify", dir+"/place", identity)
	want.verify(t, restoredFrom(t, dir+"/place", identity).Endpoints())

	var out strings.Builder
	for _, flags := range [][]string{{"--from", dir + "/archive", "--prefix", "bulk/"}, {"--from", dir + "/encrypted-archive", "--prefix", "bulk/", identity}} {
		if code := cli.Main(append([]string{"archive", "cat"}, flags...), &out, &out); code != 0 {
			t.Fatalf("seam archive cat exits with %d: %.500s", code, &out)
		}
	}
	archived := map[string]string{}
	for line := range strings.Lines(out.String()) {
		var row struct{ Key, Value string }
		must(t, json.Unmarshal([]byte(line), &row))
		archived[row.Key] = row.Value
	}
	if len(archived) == 0 || !maps.Equal(archived, want.Archived) {
		t.Errorf("the archives have %d keys of %d, or other values", len(archived), len(want.Archived))
	}
}

// The saved standby follows /proc/self/cwd/place, and is a round behind it.
func TestOldStandbyCatchesUpAndOpens(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the standby's place is under /proc")
	}
	forEachSaved(t, testStandby, "standby")
}

func testStandby(t *testing.T, archive string) {
	dir := t.TempDir()
	want := unpack(t, archive, vfs.Default, dir)
	t.Chdir(dir)
	c := start(t, nil, dir, forever)
	c.WaitHealthy()
	seam(t, c, "", "open")
	requireRecords(t, c)
	want.verify(t, c.Endpoints())
}
