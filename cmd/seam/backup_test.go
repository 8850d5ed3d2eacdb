package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
	impl "github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

type backupResult struct {
	Timestamp       string
	Bytes           int
	Full, Following bool
}

// backup allows the lines of progress that a slow machine brings.
func (s shell) backup(to string, flags ...string) (r backupResult) {
	s.Helper()
	out, stderr, code := s.run(append([]string{"backup", "--json", "--to", to}, flags...)...)
	if code != 0 || json.Unmarshal([]byte(out), &r) != nil {
		s.Fatalf("seam backup: exit %d\n%s%s", code, out, stderr)
	}
	return r
}

func (s shell) feeding(stdin string) shell {
	s.stdin = stdin
	return s
}

func (s shell) importJournal(entries int) {
	var rows strings.Builder
	for i := range entries {
		fmt.Fprintf(&rows, `{"key":"journal/%05d","value":"%-100d"}`+"\n", i, i)
	}
	if _, stderr, code := s.feeding(rows.String()).run("import", "-"); code != 0 {
		s.Fatal(stderr)
	}
}

// undoAMistake backs up before and after a span delete, and brings the span back in both ways.
func undoAMistake(t *testing.T, place string, start func(nodes int) shell) {
	s := start(3)
	s.ok("config", "set", "history.keep=7m")
	s.ok("add", "n", "5", "--request-id", "once")
	s.ok("range", "split", "journal/00500", "n")
	s.importJournal(1000)
	full := s.backup(place)

	paid := decode[item](s, "timestamp", "transfer", "a", "z", "70", "--request-id", "rent")
	before := s.ok("scan", "", "", "--json")
	s.ok("del-range", "--prefix", "journal/")
	s.ok("transfer", "a", "z", "1", "--request-id", "later")
	s.ok("put", "journal/00007", "written since")
	if changes := s.backup(place); !full.Full || changes.Full || changes.Bytes > full.Bytes/3 {
		t.Errorf("the backups were %+v and %+v", full, changes)
	}
	s.mentions("The backup to "+place+" is ", "status")
	s.mentions("Nothing is damaged", "backup", "verify", place)
	s.mentions(full.Timestamp, "backup", "list", place)

	at := fmt.Sprint(paid.Timestamp)
	s.mentions(`{"written":1,"kept":0,"timestamp":"`, "restore", "--from", place, "--prefix", "journal/", "--as", "copy/", "--json")
	s.prints(`{"written":999,"kept":1,"timestamp":"`+at+"\"}\n", "restore", "--from", place, "--prefix", "journal/", "--at", at, "--json")
	s.prints("written since\n", "get", "journal/00007")
	s.mentions("999 ", "get", "journal/00999")
	s.fails(3, "no key began with", "restore", "--from", place, "--prefix", "jrnl/")

	s = start(1)
	s.fails(1, "backups of cluster", "backup", "--to", place)
	s.fails(1, "it begins at "+full.Timestamp, "restore", "--from", place, "--at", "-1h")
	if r := s.restore(place, "--at", at); r.Keys != 1003 || !r.Open {
		t.Errorf("the result is %+v", r)
	}
	s.prints(before, "scan", "", "", "--json")
	s.mentions("7m", "config", "get", "history.keep")
	s.prints("5\n", "add", "n", "5", "--request-id", "once")
	s.ok("transfer", "a", "z", "70", "--request-id", "rent")
	s.ok("transfer", "a", "z", "1", "--request-id", "later")
	s.prints("71\n", "get", "z")
	s.check()
}

func TestBackupUndoesAMistake(t *testing.T) {
	t.Parallel()
	undoAMistake(t, filepath.Join(t.TempDir(), "my backups"), func(nodes int) shell {
		_, s := startCluster(t, local.Config{Nodes: nodes})
		return s
	})
}

func TestBackupNeedsAnAdmin(t *testing.T) {
	t.Parallel()
	certs, app, dir := t.TempDir(), t.TempDir(), t.TempDir()
	newShell(t).ok("certs", "--dir", certs, "localhost")
	s := newShell(t, "SEAM_CERTS="+certs, "SEAM_ENDPOINTS="+localtest.Start(t, local.Config{Nodes: 3, Certs: certs}).Node(0).Addr)
	for _, name := range []string{"ca.crt", "client.crt", "client.key"} {
		must(t, os.Link(filepath.Join(certs, name), filepath.Join(app, name)))
	}
	s.fill()
	s.fails(1, "admin certificate", "backup", "--to", dir, "--certs", app)
	s.backup(dir)
	s.fails(1, "admin certificate", "backup", "stop", dir, "--certs", app)
	s.mentions(" backup ", "audit")
}

func TestBackupIsFullOnceItsFilesOrItsHistoryAreGone(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1, Settings: []string{"history.keep=1s"}})
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, nil, 0o600))
	s.fails(1, "not a directory", "backup", "--to", filepath.Join(file, "backup"))
	s.fails(2, "up to 24h", "backup", "--to", dir, "--pin", "25h")
	s.fails(2, "gs:// is not supported", "backup", "--to", "gs://bucket")
	s.fails(3, "no backup to", "backup", "stop", dir)
	s.fails(1, "holds no files", "backup", "list", dir)

	s.ok("put", "a", "1")
	first := s.backup(dir)
	s.backup(dir)
	must(t, os.Remove(filepath.Join(dir, "manifest-"+first.Timestamp+"-full")))
	second := s.backup(dir)
	nightly := s.backup(dir, "--pin", "0") // though its history is all there
	s.prints("[]\n", "pin", "list", "--json")
	s.ok("del", "a")
	eventually(t, "the history was collected", func() bool {
		_, stderr, _ := s.run("pin", "create", "probe", "--at", nightly.Timestamp, "--ttl", "1s")
		s.run("pin", "drop", "probe")
		return strings.Contains(stderr, "no longer kept")
	})
	third := s.backup(dir)
	if !second.Full || !nightly.Full || !third.Full {
		t.Errorf("the backups were %+v, %+v and %+v", second, nightly, third)
	}
	s.fails(1, "is missing", "backup", "verify", dir)
	s.ok("backup", "prune", dir, "--before", "-1ns")
	s.ok("backup", "verify", dir)
	s.prints(fmt.Sprintf(`[{"from":%q,"to":%[1]q,"full":[%[1]q]}]`+"\n", third.Timestamp), "backup", "list", dir, "--json")
}

func TestFollowingOutlastsItsCommandAndItsOwner(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	dir := t.TempDir()
	follow := s.command("backup", "--to", dir, "--follow", "--json")
	out, err := follow.StdoutPipe()
	must(t, err)
	must(t, follow.Start())
	var job struct{ Owner string }
	for lines, n := bufio.NewScanner(out), 0; n < 2; n++ {
		lines.Scan()
		must(t, json.Unmarshal(lines.Bytes(), &job))
	}
	must(t, follow.Process.Signal(os.Interrupt))
	must(t, follow.Wait())

	var survivor *local.Node
	for _, n := range c.Nodes() {
		if n.Addr == job.Owner {
			n.Kill()
		} else {
			survivor = n
		}
	}
	written := decode[item](s, "timestamp", "put", "a", "after the kill")
	eventually(t, "the backup had the write", func() bool {
		stretches := decode[[]struct {
			To int64 `json:",string"`
		}](s, "from to", "backup", "list", dir)
		return len(stretches) == 1 && stretches[0].To >= written.Timestamp
	})
	if r := s.backup(dir, "--full"); !r.Following {
		t.Errorf("the result is %+v", r)
	}
	metrics, err := survivor.Metrics(t.Context())
	if err != nil || metrics["seam_backup_age_seconds"] <= 0 || metrics["seam_backup_follow_lag_seconds"] <= 0 {
		t.Error("the metrics show no backup", err)
	}
	s.ok("backup", "prune", dir, "--before", "-1ns")
	s.ok("backup", "stop", dir)
	s.prints("[]\n", "pin", "list", "--json")

	_, s = startCluster(t, local.Config{Nodes: 1})
	s.restore(dir)
	s.prints("after the kill\n", "get", "a")
}

// Each node has another folder at this path.
func TestBackupRefusesAFolderThatTheNodesDoNotShare(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("it needs /proc")
	}
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	_, s := startCluster(t, local.Config{Nodes: 3, Prepare: func(n *local.Node, cmd *exec.Cmd) { cmd.Dir = dirs[n.Index] }})
	s.importJournal(100)
	split := []string{"range", "split"}
	for i := range 40 {
		split = append(split, fmt.Sprintf("journal/%05d", 2*i+1))
	}
	s.ok(split...)
	if _, stderr, code := s.run("backup", "--to", "/proc/self/cwd/backup"); code != 1 || !strings.Contains(stderr, "do not share the place") {
		t.Errorf("exit %d: %s", code, stderr)
	}
	eventually(t, "status said so", func() bool { return strings.Contains(s.ok("status"), "BACKUP FAILING") })
	for _, dir := range dirs {
		if found, _ := filepath.Glob(filepath.Join(dir, "backup", "manifest-*")); len(found) > 0 {
			t.Error("it wrote", found)
		}
	}
}

// unloadable is a restore that is interrupted before its first load.
type unloadable struct{ *backup.Image }

func (unloadable) Load(context.Context, keys.Span) error { return io.ErrClosedPipe }

func TestInterruptedRestoreGoesOnOnlyAtItsOwnTime(t *testing.T) {
	t.Parallel()
	_, old := startCluster(t, local.Config{Nodes: 1})
	c, s := startCluster(t, local.Config{Nodes: 1})
	dir := t.TempDir()
	earlier := old.backup(dir).Timestamp
	old.ok("put", "a", "first")
	begun := old.backup(dir).Timestamp
	bucket, err := backup.Open(dir)
	must(t, err)
	image, err := backup.Find(t.Context(), bucket, 0)
	must(t, err)
	db, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer db.Close()
	if _, err := restore.Run(t.Context(), restore.Config{Manifest: image.Outline(), Send: (*impl.Client)(db).AskLeader, Files: unloadable{image}}); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatal(err)
	}
	old.ok("put", "a", "second")
	s.fails(1, "--at "+begun, "restore", "--from", dir, "--at", old.backup(dir).Timestamp)
	s.fails(1, "--at "+begun, "restore", "--from", dir, "--at", earlier)
	s.fails(1, "--at "+begun, "restore", "--from", dir)
	s.restore(dir, "--at", begun)
	s.prints("first\n", "get", "a")
}

func TestExportAndImportKeepEveryByte(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("put", "--escaped", `bin\x00\xff`, `\xfe\x0a`)
	s.ok("put", "text", "C:\\xfiles\\new \"é\" <&>\n")
	s.ok("put", "void", "")
	s.importJournal(5000)
	values := func() (all string) {
		for _, i := range decode[[]item](s, "key", "scan", "", "") {
			all += i.Key + "=" + i.Value + "\n"
		}
		return all
	}
	before, exported, file := values(), s.ok("export", "", ""), filepath.Join(t.TempDir(), "all.jsonl")
	at := fmt.Sprint(decode[item](s, "timestamp", "put", "w", "later").Timestamp)
	s.ok("del-range", "a", "x")
	s.prints(exported, "export", "", "w", "--at", at)
	must(t, os.WriteFile(file, []byte(exported+"\n{\"key\":\"x\"}\n"), 0o600))
	s.fails(2, `line 5005: it has no "value"; nothing was written`, "import", file)
	s.prints("0\n", "scan", "", "", "--count")
	must(t, os.WriteFile(file, []byte(exported), 0o600))
	if _, stderr, code := s.run("import", file); code != 0 || values() != before {
		t.Fatal("the import differs from what was exported", stderr)
	}
	twice := `{"key":"void","value":1}` + "\n" + `{"key":"void","value":2}`
	s.feeding(twice).prints(`{"written":0,"kept":2}`+"\n", "import", "-", "--json")
	s.feeding(twice+"\noops").fails(2, "line 3", "import", "-", "--overwrite")
	s.prints("2\n", "get", "void")
	s.fails(2, "no such file", "import", file+"x")
}
