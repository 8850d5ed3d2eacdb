package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

// mountedPlace is another folder for each node, unless its link "mount" leads to the one that they share.
const mountedPlace = "/proc/self/cwd/mount/place"

// startMounted returns the place as others reach it, and each node's link.
func startMounted(t *testing.T, nodes int) (c *local.Cluster, s shell, place string, mounts []string) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs /proc")
	}
	shared := t.TempDir()
	for i := range nodes {
		mounts = append(mounts, filepath.Join(t.TempDir(), "mount"))
		must(t, os.Symlink(shared, mounts[i]))
	}
	c, s = startCluster(t, local.Config{Nodes: nodes, Prepare: func(n *local.Node, cmd *exec.Cmd) { cmd.Dir = filepath.Dir(mounts[n.Index]) }})
	return c, s, filepath.Join(shared, "place"), mounts
}

// repoint changes a link in one step.
func repoint(t *testing.T, link, target string) {
	must(t, errors.Join(os.Symlink(target, link+".new"), os.Rename(link+".new", link)))
}

type backupJob struct{ To, Owner, Error string }

func (s shell) backupJobs() []backupJob {
	return decode[struct{ Backups []backupJob }](s, "backups", "status").Backups
}

type stretch struct {
	From, To string
	Full     []string
}

func (s shell) stretches(place string) []stretch {
	return decode[[]stretch](s, "from to", "backup", "list", place)
}

// restores requires the latest time of a place to have a key's value.
func (s shell) restores(place, key, value string) {
	s.Helper()
	s.ok("del-range", "--prefix", "restored/")
	s.ok("restore", "--from", place, "--prefix", key, "--as", "restored/")
	s.prints(value+"\n", "get", "restored/")
}

func TestBackupPassesToANodeThatHasThePlace(t *testing.T) {
	t.Parallel()
	for name, instead := range map[string]string{"an empty mount point": t.TempDir(), "nothing that can be written": os.DevNull} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, s, place, mounts := startMounted(t, 3)
			s.backup(mountedPlace, "--follow", "--detach")
			owner := -1
			eventually(t, "the job had an owner", func() bool {
				owner = slices.Index(c.Endpoints(), s.backupJobs()[0].Owner)
				return owner >= 0
			})
			repoint(t, mounts[owner], instead)
			s.ok("put", "a", "paid")
			s.backup(mountedPlace, "--endpoints", c.Endpoints()[(owner+1)%3])
			s.restores(place, "a", "paid")
			if list := s.stretches(place); len(list) != 1 || len(list[0].Full) != 1 {
				t.Errorf("the place has %v", list)
			}
		})
	}
}

// A copy of the place has all that the owner looks for, so only the other nodes can tell.
func TestBackupIsNotConfirmedInOneNodesCopyOfThePlace(t *testing.T) {
	t.Parallel()
	_, s, place, mounts := startMounted(t, 3)
	s.backup(mountedPlace)
	for _, mount := range mounts {
		own := t.TempDir()
		must(t, os.CopyFS(filepath.Join(own, "place"), os.DirFS(place)))
		repoint(t, mount, own)
	}
	if _, stderr, code := s.run("backup", "--to", mountedPlace); code != 1 || !strings.Contains(stderr, "do not share the place") {
		t.Errorf("exit %d: %s", code, stderr)
	}
}

func TestFollowingWaitsForAMissingMountAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	_, s, place, mounts := startMounted(t, 1)
	s.backup(mountedPlace, "--follow", "--detach")
	repoint(t, mounts[0], t.TempDir())
	s.ok("put", "a", "paid")
	eventually(t, "status said so", func() bool { return strings.Contains(s.backupJobs()[0].Error, "a mount is missing") })
	s.fails(1, "a mount is missing", "backup", "--to", mountedPlace)
	repoint(t, mounts[0], filepath.Dir(place))
	s.backup(mountedPlace)
	s.restores(place, "a", "paid")
	if list := s.stretches(place); len(list) != 1 {
		t.Errorf("the place has %v", list)
	}
}

func TestAPlaceHasOneJobUnderAllItsNames(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir, link, copied := t.TempDir(), filepath.Join(t.TempDir(), "link"), t.TempDir()
	must(t, os.Symlink(dir, link))
	s.backup(dir)
	if next, jobs := s.backup(link), s.backupJobs(); next.Full || len(jobs) != 1 || jobs[0].To != link {
		t.Errorf("the backup was %+v, and the jobs are %v", next, jobs)
	}
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	s.backup(copied)
	s.backup(dir, "--follow", "--detach")
	s.backup(link)
	if jobs := s.backupJobs(); len(jobs) != 2 || !slices.ContainsFunc(jobs, func(j backupJob) bool { return j.To == dir }) {
		t.Errorf("the jobs are %v", jobs)
	}
	s.ok("backup", "stop", link)
	if jobs := s.backupJobs(); len(jobs) != 1 || jobs[0].To != copied {
		t.Errorf("the jobs are %v", jobs)
	}
}

// Two jobs come to share a place, as two that an older version has made may.
func TestTwoJobsOfAPlaceAreJoined(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	must(t, os.Symlink(t.TempDir(), link))
	s.backup(dir, "--follow", "--detach")
	s.backup(link, "--follow", "--detach")
	repoint(t, link, dir)
	eventually(t, "both jobs had gone on there", func() bool {
		full, _ := filepath.Glob(filepath.Join(dir, "manifest-*-full"))
		all, _ := filepath.Glob(filepath.Join(dir, "manifest-*"))
		return len(full) > 1 && len(all) > slices.Index(all, full[1])+3
	})
	if status := s.ok("status"); strings.Count(status, "follows the cluster") != 2 {
		t.Error(status)
	}
	s.ok("put", "a", "paid")
	if next, jobs := s.backup(link, "--full"), s.backupJobs(); !next.Following || len(jobs) != 1 {
		t.Errorf("the backup was %+v, and the jobs are %v", next, jobs)
	}
	s.restores(dir, "a", "paid")
}

func TestFirstBackupNeedsNoMountOnTheNodeThatIsAsked(t *testing.T) {
	t.Parallel()
	for _, instead := range []string{t.TempDir(), os.DevNull} {
		c, s, place, mounts := startMounted(t, 3)
		s.fails(1, "not a directory", "backup", "--to", os.DevNull+"/place")
		repoint(t, mounts[0], instead)
		s.ok("put", "a", "paid")
		s.backup(mountedPlace, "--endpoints", c.Endpoints()[0])
		s.restores(place, "a", "paid")
	}
}

func TestACommandBeginsAnewWhereAFollowersPlaceWasMovedAside(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 3})
	dir := filepath.Join(t.TempDir(), "place")
	s.ok("put", "a", "paid")
	s.backup(dir, "--follow", "--detach")
	must(t, os.Rename(dir, dir+".old"))
	s.backup(dir, "--follow", "--detach")
	s.restores(dir, "a", "paid")
}

// To a copy of a cluster's folders, the place has gone on as it does here.
func TestAnOldCopyOfAClusterAddsNothingToItsBackups(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.backup(dir)
	bucket, err := backup.Open(dir)
	must(t, err)
	m, err := backup.ReadManifest(t.Context(), bucket)
	must(t, err)
	m.Since, m.Timestamp = m.Timestamp, m.Timestamp+1
	m.Spans = []*backup.Span{{Since: m.Since, Timestamp: m.Timestamp}}
	must(t, backup.WriteManifest(t.Context(), bucket, m))
	for _, flag := range []string{"--pin=1h", "--full"} {
		if _, stderr, code := s.run("backup", "--to", dir, flag); code != 1 || !strings.Contains(stderr, "a copy of this cluster") {
			t.Errorf("exit %d: %s", code, stderr)
		}
	}
	must(t, os.Remove(filepath.Join(dir, fmt.Sprint("fork-", m.Since))))
	if list := s.stretches(dir); len(list) != 1 || list[0].To != fmt.Sprint(m.Timestamp) {
		t.Errorf("the place has %v", list)
	}
}

// To a machine whose clock is a month ahead, the backups of this hour look like these.
func TestPruneCountsBackFromTheLatestBackup(t *testing.T) {
	t.Parallel()
	dir, month := t.TempDir(), time.Now().AddDate(0, -1, 0).UnixNano()
	bucket, err := backup.Open(dir)
	must(t, err)
	for _, age := range []time.Duration{200 * time.Hour, time.Hour, 0} {
		at := month - int64(age)
		must(t, backup.WriteManifest(t.Context(), bucket, &backup.Manifest{Cluster: "c", Timestamp: at, Spans: []*backup.Span{{Timestamp: at}}}))
	}
	newShell(t).mentions("Deleted 1 file.", "backup", "prune", dir, "--before", "-168h")
}

func TestRestoreTakesTheTimesThatListPrints(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.ok("put", "a", "1")
	s.backup(dir)
	_, row, _ := strings.Cut(s.ok("backup", "list", dir), "\n")
	for i, at := range strings.Fields(row)[:4] {
		s.ok("restore", "--from", dir, "--prefix", "a", "--as", fmt.Sprint(i), "--at", at)
	}
}

func TestBackupOutlastsS3ThatIsBusy(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"--follow", "--detach"}} {
		server := fakes3.Start(false)
		t.Cleanup(server.Close)
		_, s := startCluster(t, local.Config{Nodes: 1, Prepare: func(_ *local.Node, cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), fakes3.Env...) }})
		s.env = append(s.env, fakes3.Env...)
		s.ok("put", "a", "paid")
		server.Fail(func(r *http.Request) fakes3.Fault {
			if strings.Contains(r.URL.Path, "/data-") {
				return fakes3.SlowDown
			}
			return fakes3.None
		})
		backup := s.command(append([]string{"backup", "--to", server.Place("ledger")}, flags...)...)
		must(t, backup.Start())
		eventually(t, "status said so", func() bool { return strings.Contains(s.ok("status"), "BACKUP FAILING") })
		server.Fail(nil)
		must(t, backup.Wait())
		s.restores(server.Place("ledger"), "a", "paid")
	}
}

// The nodes share a machine, and so all see the empty mount point. A link stands in for the mount.
func TestBackupDoesNotBeginAnewOnAnotherFileSystem(t *testing.T) {
	t.Parallel()
	share, bare, mount := inMemoryFolder(t), t.TempDir(), filepath.Join(t.TempDir(), "mount")
	_, s := startCluster(t, local.Config{Nodes: 3})
	to := filepath.Join(mount, "ledger")
	must(t, os.Symlink(share, mount))
	s.backup(to)
	repoint(t, mount, bare)
	s.fails(1, "a mount is missing", "backup", "--to", to)
	if files, _ := os.ReadDir(bare); len(files) > 0 {
		t.Errorf("it has written %v", files)
	}
	repoint(t, mount, share)
	if s.backup(to).Full {
		t.Error("it has left a gap")
	}
	must(t, os.RemoveAll(to))
	s.warns("finds it empty", "backup", "--to", to)
	repoint(t, mount, bare)
	s.ok("backup", "stop", to)
	s.ok("backup", "--to", to)
}

// inMemoryFolder is on another file system than the test's other folders.
func inMemoryFolder(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "share")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	if place.Mount(dir) == place.Mount(t.TempDir()) {
		t.Skip("it needs two file systems")
	}
	return dir
}

// The first archival has the share mounted, in a namespace of its own.
func TestArchiveDoesNotBeginAnewBeneathALostMount(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	share, mount := t.TempDir(), t.TempDir()
	mounted := func(args ...string) *exec.Cmd {
		return exec.Command("unshare", append([]string{"-rm", "sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`, share, mount}, args...)...)
	}
	if out, err := mounted("true").CombinedOutput(); err != nil {
		t.Skipf("it needs a namespace: %s", out)
	}
	s.ok("put", "j/1", "first")
	plain := s.command("archive", "--prefix", "j/", "--to", filepath.Join(mount, "day1"))
	first := mounted(append([]string{plain.Path}, plain.Args[1:]...)...)
	first.Env = plain.Env
	if out, err := first.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s.ok("put", "j/2", "second")
	for _, to := range []string{"day1", "day2", "."} {
		s.fails(1, "a mount is missing", "archive", "--prefix", "j/", "--to", filepath.Join(mount, to))
	}
	s.prints("second\n", "get", "j/2")
	must(t, os.WriteFile(filepath.Join(mount, "archive"), nil, 0o600))
	s.prints("Archived 1 key.\n", "archive", "--prefix", "j/", "--to", mount)
}
