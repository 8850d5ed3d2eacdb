package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

func TestStandbyFollowsAnEncryptedBackup(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	standby, next := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	recipient, key := newKey(t, false)
	s.ok("config", "set", "history.keep=7m", "request.keep=30h")
	s.ok("policy", "set", "--prefix", "tmp/", "--expire-after", "240h")
	s.ok("put", "gone", "1")
	s.backup(dir, "--encrypt-to", recipient)
	next.ok("config", "set", "range.max-bytes=100MiB")
	next.fails(2, "neither", "restore", "--from", dir, "--follow", "--at", "-1s")
	next.fails(1, "identity", "restore", "--from", dir, "--follow")
	s.fails(1, "not empty", "restore", "--from", dir, "--follow", "--identity", key)

	follow := standby.Command(t.Context(), "restore", "--from", dir, "--follow", "--identity", key)
	must(t, follow.Start())
	awaitTime := func(at string) {
		eventually(t, "the standby reaches the backup's time", func() bool {
			return strings.Contains(strings.ReplaceAll(next.ok("status", "--json"), " ", ""), `"timestamp":"`+at)
		})
	}
	awaitTime(s.backup(dir).Timestamp)
	s.ok("del", "gone")
	s.ok("config", "set", "history.keep=8m", "range.max-bytes=200MiB")
	s.ok("config", "reset", "request.keep")
	s.ok("policy", "drop", "--prefix", "tmp/")
	awaitTime(s.backup(dir).Timestamp)
	must(t, follow.Process.Kill())
	_ = follow.Wait()
	next.fails(1, "standby", "get", "gone")
	next.fails(1, "--follow", "restore", "--from", dir, "--identity", key)
	if metrics, err := standby.Node(0).Metrics(t.Context()); err != nil || metrics["seam_standby"] != 1 || metrics["seam_standby_lag_seconds"] <= 0 {
		t.Error("the metrics show no standby:", err)
	}

	// Its mark keeps the changes that it lacks from a prune.
	s.ok("transfer", "a", "b", "5", "--request-id", "rent")
	s.backup(dir)
	first, err := filepath.Glob(filepath.Join(dir, "manifest-*"))
	must(t, err)
	s.backup(dir, "--full")
	s.warns("standby", "backup", "prune", dir, "--before", "-0s")
	if _, err := os.Stat(first[len(first)-1]); err != nil {
		t.Error(err)
	}

	next.fails(1, "--as-it-is", "open")
	next.ok("open", "--identity", key)
	next.ok("open")
	next.ok("transfer", "a", "b", "5", "--request-id", "rent")
	if got, want := next.ok("export", "a", "z"), s.ok("export", "a", "z"); got != want {
		t.Errorf("the standby has\n%s\nand not\n%s", got, want)
	}
	for name, want := range map[string]string{"history.keep": "8m", "range.max-bytes": "100", "request.keep": s.ok("config", "get", "request.keep")} {
		if got := next.ok("config", "get", name); !strings.Contains(got, want) {
			t.Errorf("%s is %s, not %s", name, got, want)
		}
	}
	if policies := next.ok("policy", "list"); strings.Contains(policies, "tmp/") {
		t.Error("it has kept a policy:", policies)
	}
	if marks, _ := filepath.Glob(filepath.Join(dir, "restoring-*")); len(marks) > 0 {
		t.Error("it has left", marks)
	}
	next.fails(1, "has ended this standby", "restore", "--from", dir, "--follow", "--identity", key)
}

// standBy returns a shell for a new standby of a place, which has all of that, and follows no further.
func standBy(t *testing.T, dir string, at string, prepare func(shell)) shell {
	_, next := startCluster(t, local.Config{Nodes: 1})
	prepare(next)
	next.followTo(dir, at)
	return next
}

func (s shell) followTo(dir, at string) {
	follow := s.command("restore", "--from", dir, "--follow")
	must(s.T, follow.Start())
	eventually(s.T, "the standby reaches the backup's time", func() bool {
		return strings.Contains(strings.ReplaceAll(s.ok("status", "--json"), " ", ""), `"timestamp":"`+at)
	})
	must(s.T, follow.Process.Kill())
	_ = follow.Wait()
}

func TestStandbyOfAClusterThatIsRestoredOpensOnlyAsItIs(t *testing.T) {
	t.Parallel()
	older, dir := t.TempDir(), t.TempDir()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("put", "acct/1", "100")
	s.backup(older)

	_, s = startCluster(t, local.Config{Nodes: 1})
	next := standBy(t, dir, s.backup(dir).Timestamp, func(shell) {})
	s.restore(older)
	s.ok("put", "acct/2", "5")
	s.backup(dir)
	next.fails(1, `"acct/1", and cannot become equal`, "open")
	eventually(t, "status says so", func() bool { return strings.Contains(next.ok("status"), "cannot become equal") })
	if _, stderr, code := next.run("restore", "--from", dir, "--follow"); code != 1 || !strings.Contains(stderr, "Make a new standby") {
		t.Errorf("following gave exit %d and %s", code, stderr)
	}
	next.warns("differs", "open", "--as-it-is")
	next.prints("", "export", "a", "z")
}

func TestWhatAnOperatorSetsOrEndsOnAStandbyPrevails(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("config", "set", "request.keep=48h", "history.keep=7m", "backup.rate=33MiB", "log.max-entries=900")
	for _, prefix := range []string{"before/", "dropped/", "ended/", "followed/", "same/"} {
		s.ok("policy", "set", "--prefix", prefix, "--expire-after", "720h")
	}
	next := standBy(t, dir, s.backup(dir).Timestamp, func(next shell) {
		next.ok("config", "set", "request.keep=48h", "range.max-bytes=100MiB")
		next.ok("policy", "set", "--prefix", "same/", "--expire-after", "720h")
		next.ok("policy", "set", "--prefix", "before/", "--expire-after", "0")
	})
	next.fails(1, "no history to pin", "pin", "create", "cutover", "--ttl", "1h")
	next.ok("config", "set", "backup.rate=33MiB")
	next.ok("config", "reset", "history.keep")
	next.ok("policy", "set", "--prefix", "ended/", "--expire-after", "0")
	next.ok("policy", "drop", "--prefix", "dropped/")
	s.ok("config", "set", "range.max-bytes=100MiB")
	next.followTo(dir, s.backup(dir).Timestamp)
	want := next.ok("config", "get") + next.ok("policy", "list")

	s.ok("config", "set", "request.keep=1h", "history.keep=8m", "backup.rate=44MiB", "range.max-bytes=200MiB", "log.max-entries=901")
	for _, prefix := range []string{"before/", "dropped/", "ended/", "same/"} {
		s.ok("policy", "set", "--prefix", prefix, "--expire-after", "10m")
	}
	s.backup(dir)
	next.ok("open")
	got := next.ok("config", "get") + next.ok("policy", "list")
	if got != strings.Replace(want, "900", "901", 1) || strings.Count(got, "720h") != 2 || strings.Contains(got, "7m") {
		t.Errorf("it has\n%s\nand was given\n%s", got, want)
	}

	_, restored := startCluster(t, local.Config{Nodes: 1})
	restored.ok("policy", "set", "--prefix", "before/", "--expire-after", "0")
	restored.restore(dir)
	if policies := restored.ok("policy", "list"); strings.Contains(policies, "before/") || !strings.Contains(policies, "ended/") {
		t.Error("the restored cluster has", policies)
	}
}

func second[T any](_ T, err error) error { return err }

// The command that followed took the time to be an hour later than it was.
func TestOpenLooksAtThePlaceWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startCluster(t, local.Config{Nodes: 1})
	cluster, next := startCluster(t, local.Config{Nodes: 1})
	next.followTo(dir, s.backup(dir).Timestamp)
	nodes := admin.New(cluster.Endpoints(), nil)
	defer nodes.Close()
	source, err := nodes.Standby(t.Context(), dir, nil)
	must(t, err)
	was, err := source.Swap(t.Context(), nil, nil, nil)
	must(t, err)
	checked := was.CloneVT()
	checked.Checked += int64(time.Hour)
	_, err = source.Swap(t.Context(), was, checked, nil)
	must(t, err)

	// The command of 0.4 would take its word, and names no version.
	conn, err := nodes.Conn(cluster.Endpoints()[0])
	must(t, err)
	opening := checked.CloneVT()
	opening.State = seampb.Standby_OPENING
	for _, err := range []error{
		second(restore.NewRestoreClient(conn).Swap(t.Context(), &restore.SwapRequest{Cluster: source.Cluster(), Was: checked, Next: opening})),
		second(restore.NewRestoreClient(conn).Load(t.Context(), &restore.Request{Cluster: source.Cluster(), From: dir, Backup: was.Backup, Since: 1, At: was.Through, Whole: true})),
	} {
		if err == nil || !strings.Contains(err.Error(), "too old") {
			t.Error("an old command got", err)
		}
	}

	s.ok("put", "last", "1")
	s.backup(dir)
	next.ok("open")
	next.mentions("1", "get", "last")
}

func TestOldClusterStopsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	old, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("put", "a", "100")
	mark := filepath.Join(dir, backup.ReplacedMark(decode[struct{ Cluster string }](s, "cluster", "status").Cluster))
	next := standBy(t, dir, s.backup(dir).Timestamp, func(shell) {})
	s.ok("backup", "--to", dir, "--follow", "--detach")
	if _, stderr, code := next.run("open"); code != 0 {
		t.Fatal(stderr)
	} else if _, err := os.Stat(mark); !os.IsNotExist(err) {
		t.Fatal("a rehearsal has left a mark:", err)
	}
	s.ok("put", "late", "1")

	if _, stderr, code := next.run("open", "--stop-old-cluster"); code != 0 {
		t.Fatal(stderr)
	}
	eventually(t, "the old cluster is replaced", func() bool { return strings.Contains(s.ok("status"), "REPLACED") })
	refuses := func() {
		app, err := client.New(client.Config{Endpoints: old.Endpoints(), Insecure: true})
		must(t, err)
		defer app.Close()
		_, read := app.Get(t.Context(), []byte("a"))
		_, write := app.Put(t.Context(), []byte("a"), nil)
		_, txn := app.Commit(t.Context(), client.NewTxn().Put([]byte("a"), nil).Put([]byte("b"), nil))
		for _, err := range []error{read, write, txn} {
			if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "replaced") {
				t.Error("an application got", err)
			}
		}
	}
	refuses()
	s.fails(1, "replaced", "put", "a", "1")
	s.mentions("1", "get", "late") // an operator can still fetch what the new cluster lacks
	s.backup(dir)

	must(t, os.Rename(dir, dir+".away"))
	old.Node(0).Kill()
	must(t, old.Node(0).Start(t.Context()))
	refuses()
	must(t, os.Rename(dir+".away", dir))
	must(t, os.Remove(mark))
	eventually(t, "it serves again", func() bool {
		_, _, code := s.run("put", "a", "1")
		return code == 0
	})
}

func TestRestoreEndsEarlierPinsAndMayStopTheOldCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("put", "a", "1")
	s.backup(dir)
	mark := filepath.Join(dir, backup.ReplacedMark(decode[struct{ Cluster string }](s, "cluster", "status").Cluster))
	_, s = startCluster(t, local.Config{Nodes: 1})
	s.ok("pin", "create", "early", "--ttl", "1h")
	s.warns("once its backup has seen the mark", "restore", "--from", dir, "--stop-old-cluster")
	if listed := s.ok("pin", "list"); strings.Contains(listed, "early") {
		t.Error("the restored cluster has", listed)
	}
	_, err := os.Stat(mark)
	must(t, err)
}

// A node asks the ranges with its own certificate, both to compare them and before it grants a pin.
func TestStandbyWithTLSIsComparedAndThenGrantsPinsAtEveryNode(t *testing.T) {
	t.Parallel()
	certs, dir := t.TempDir(), t.TempDir()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("put", "a", "1")
	newShell(t).ok("certs", "--dir", certs, "localhost")
	nodes := localtest.Start(t, local.Config{Nodes: 3, Certs: certs}).Endpoints()
	next := newShell(t, "SEAM_CERTS="+certs, "SEAM_ENDPOINTS="+strings.Join(nodes, ","))
	next.followTo(dir, s.backup(dir).Timestamp)
	s.ok("backup", "stop", dir)
	s.ok("put", "b", "2")
	s.backup(dir)
	next.ok("open")
	next.prints(s.ok("export", "a", "z"), "export", "a", "z")
	for _, node := range nodes {
		next.ok("pin", "create", node, "--ttl", "1h", "--endpoints", node)
	}
}

func TestAheadIsRefusedOnceAStandbyHasOpenedWithoutIt(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.ok("put", "a", "1")
	at := s.backup(dir).Timestamp
	forgot, gave := standBy(t, dir, at, func(shell) {}), standBy(t, dir, at, func(shell) {})
	forgot.ok("open")
	for range 2 {
		forgot.fails(1, "--ahead has changed nothing", "open", "--ahead", "10m")
	}
	gave.ok("open", "--ahead", "10m")
	gave.ok("open", "--ahead", "10m")
	gave.fails(1, "--ahead has changed nothing", "open", "--ahead", "30m")
}

// Release 0.4 left a whole round uncompared, so the opening needs the full backup's data.
func TestOpenNamesTheFileThatItsComparisonLacks(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	standby, next := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	s.ok("put", "a", "1")
	next.followTo(dir, s.backup(dir).Timestamp)
	c, err := client.New(client.Config{Endpoints: standby.Endpoints(), Insecure: true})
	must(t, err)
	defer c.Close()
	operator := admin.New(standby.Endpoints(), nil)
	defer operator.Close()
	nodes, err := operator.Standby(t.Context(), dir, nil)
	must(t, err)
	record, err := nodes.Swap(t.Context(), nil, nil, nil)
	must(t, err)
	wholeRound := &seampb.RestoreStep{Phase: seampb.Restoration_LOADED, Backup: record.Backup, Through: record.Aim}
	must(t, second(c.AskLeader(t.Context(), &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Restore: wholeRound}})))
	data, err := filepath.Glob(filepath.Join(dir, "data-*"))
	must(t, err)
	for _, path := range data {
		must(t, os.Remove(path))
	}
	next.fails(1, "data-", "open")
}
