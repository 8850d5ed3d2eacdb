package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
	impl "github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

const awaitsOpen = `only administrators until "seam open"`

type restoreResult struct {
	Keys     int
	Open     bool
	Doubtful []struct{ Start, End string }
}

// restore allows the lines of progress that a slow machine brings.
func (s shell) restore(from string, flags ...string) (r restoreResult) {
	s.Helper()
	out, stderr, code := s.run(append([]string{"restore", "--json", "--from", from}, flags...)...)
	if code != 0 || json.Unmarshal([]byte(out), &r) != nil {
		s.Fatalf("seam restore: exit %d\n%s%s", code, out, stderr)
	}
	return r
}

// refusesApplications requires that each API says why, with an error that invites a retry.
func refusesApplications(t *testing.T, n *local.Node, why string) {
	t.Helper()
	c, err := client.New(client.Config{Endpoints: []string{n.Addr}, Insecure: true})
	must(t, err)
	defer c.Close()
	_, get := c.Get(t.Context(), []byte("a"))
	_, put := c.Put(t.Context(), []byte("a"), []byte("1"))
	_, _, count := c.Count(t.Context(), nil, nil)
	for _, err := range []error{get, put, count} {
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), why) {
			t.Errorf("the Go client got %v", err)
		}
	}

	conn, err := grpc.NewClient("passthrough:///"+n.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	must(t, err)
	defer conn.Close()
	kv := etcdserverpb.NewKVClient(conn)
	_, get = kv.Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte("a")})
	_, put = kv.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("a")})
	for _, err := range []error{get, put} {
		if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), why) {
			t.Errorf("an etcd client got %v", err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if resp, err := kv.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("a"), Serializable: true}); err == nil {
		t.Errorf("a follower read got %v", resp)
	}

	resp, err := http.Post(n.URL()+"/v1/transfer", "application/json", strings.NewReader(`{"from":"a","to":"z","amount":"70","request_id":"rent"}`))
	must(t, err)
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a transfer over HTTP got %s: %s", resp.Status, body)
	}
}

func TestRestoreOfASalvage(t *testing.T) {
	t.Parallel()
	old, s := startCluster(t, local.Config{Nodes: 3})
	s.ok("config", "set", "history.keep=7m")
	s.ok("add", "n", "5", "--request-id", "once")
	s.fill()
	dir, before := t.TempDir(), s.ok("scan", "", "", "--json")
	old.Node(0).Kill()
	old.Node(1).Kill()
	s.salvage(dir, "--yes")

	c, s := startCluster(t, local.Config{Nodes: 4})
	s.ok("put", "a", "a trial")
	s.fails(1, "not empty", "restore", "--from", dir)
	s.prints("a trial\n", "get", "a")
	s.ok("del", "a") // which is later than the version that is restored
	if r := s.restore(dir); r.Keys != 4 || r.Open || fmt.Sprint(r.Doubtful) != "[{ }]" {
		t.Errorf("the result is %+v", r)
	}
	s.prints(before, "scan", "", "", "--json")
	s.mentions("7m", "config", "get", "history.keep")
	s.mentions("CLOSED", "status")
	s.mentions("3 doubtful spans", "doubt", "report")
	refusesApplications(t, c.Node(1), awaitsOpen)
	s.check()
	s.fails(1, "may have lost some", "restore", "--from", dir, "--prefix", "lost/")

	s.ok("put", "g", "corrected")
	s.restore(dir)
	s.ok("transfer", "a", "z", "70", "--request-id", "rent")
	s.prints("5\n", "add", "n", "5", "--request-id", "once")
	s.ok("transfer", "a", "z", "1")
	s.fails(4, "unknown", "transfer", "a", "z", "2", "--request-id", "perhaps paid")
	s.ok("doubt", "clear", "--prefix", "p")
	s.prints(`[{"start":"","end":"p"},{"start":"q","end":""}]`+"\n", "doubt", "list", "--json")
	s.ok("transfer", "a", "z", "2", "--request-id", "perhaps paid")
	s.fails(4, "unknown", "add", "n", "5", "--request-id", "twice")

	s.mentions("is open", "open")
	s.mentions("is open", "open")
	s.fails(1, "already been restored", "restore", "--from", dir)
	eventually(t, "the audit trail had the restore and the opening", func() bool {
		trail := s.ok("audit")
		return strings.Contains(trail, " restore ") && strings.Contains(trail, " open ")
	})
	app, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer app.Close()
	for key, want := range map[string]string{"a": "-73", "g": "corrected", "n": "5", "z": "73"} {
		if got, err := app.Get(t.Context(), []byte(key)); err != nil || string(got.Value) != want {
			t.Errorf("%s is %+v, %v; want %s", key, got, err, want)
		}
	}
	s.fails(1, "not doubtful alike", "range", "merge", "p")
	s.ok("doubt", "clear", "", "p")
	s.ok("range", "merge", "a")
	s.mentions("3 doubtful spans", "doubt", "report")
	s.check()
}

// writtenData is the data file of writeBackup.
var writtenData = backup.Name{Timestamp: 9}.DataPrefix() + "data"

// writeBackup makes files with so many spans of so many keys each.
func writeBackup(t *testing.T, spans, each int, value string) (dir string) {
	dir = t.TempDir()
	bucket, err := backup.Open(dir)
	must(t, err)
	m := &backup.Manifest{Cluster: "old " + value[:1], Timestamp: 9}
	m.Spans, err = backup.WriteFile(t.Context(), bucket, writtenData, func(w *backup.Writer) error {
		bounds := make([][]byte, spans+1)
		for i := 1; i < spans; i++ {
			bounds[i] = fmt.Appendf(nil, "%03d", i)
		}
		for i := range spans * each {
			if i%each == 0 {
				w.Begin(&backup.Span{Start: bounds[i/each], End: bounds[i/each+1], Timestamp: 9})
			}
			w.Put(&seampb.Item{Key: fmt.Appendf(nil, "%03d/%06d", i/each, i), Value: []byte(value), Created: 1, Modified: 2, Version: 2})
		}
		return nil
	})
	must(t, errors.Join(err, backup.WriteManifest(t.Context(), bucket, m)))
	return dir
}

func TestRestoreRefusesBadFilesAndThenTakesGoodOnes(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	dir, other := writeBackup(t, 3, 10, "v"), writeBackup(t, 3, 10, "w")
	data := filepath.Join(dir, writtenData)
	sound, err := os.ReadFile(data)
	must(t, err)
	foreign, err := os.ReadFile(filepath.Join(other, writtenData))
	must(t, err)
	for _, bad := range [][]byte{foreign, sound[:len(sound)-1], append([]byte{^sound[0]}, sound[1:]...)} {
		must(t, os.WriteFile(data, bad, 0o600))
		s.fails(1, "data: the file is damaged", "restore", "--from", dir)
	}
	must(t, os.Remove(data))
	s.fails(1, "data: no such file", "restore", "--from", dir)
	s.fails(1, "holds no files", "restore", "--from", t.TempDir())
	s.fails(1, "no such file", "restore", "--from", filepath.Join(dir, "elsewhere"))
	s.fails(2, "empty", "restore", "--from", "")
	s.fails(1, "no report", "doubt", "report")
	s.fails(1, "has not been restored", "open")
	s.fails(3, "", "get", "000/000000")

	must(t, os.WriteFile(data, sound, 0o600))
	if r := s.restore(dir); r.Keys != 30 || !r.Open {
		t.Errorf("the result is %+v", r)
	}
	s.fails(1, "another backup", "restore", "--from", other)
	s.prints("v\n", "get", "002/000029")
	s.fails(1, "older than the kept history", "get", "002/000029", "--at", "5")
}

// Of two commands at once, the slower loads a chunk after the faster has finished.
func TestLoadThatAnotherRestoreHasOvertakenSucceedsAndChangesNothing(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 1})
	dir := writeBackup(t, 1, 10, "v")
	s.restore(dir)
	s.ok("range", "split", "000/000005")
	s.ok("del", "000/000007")
	bucket, err := backup.Open(dir)
	must(t, err)
	image, err := backup.Find(t.Context(), bucket, 0)
	must(t, err)
	db, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer db.Close()
	slower := restore.Loader{Image: image, Backup: image.Outline().ID(), Send: (*impl.Client)(db).AskLeader}
	must(t, slower.Load(t.Context(), keys.Span{}))
	if slower.Backup++; slower.Load(t.Context(), keys.Span{}) == nil {
		t.Error("another backup's load succeeded")
	}
	s.prints("9\n", "scan", "", "", "--count")
}

func TestRestoreOutlastsItsCommandAndANode(t *testing.T) {
	t.Parallel()
	const spans, each = 40, 5000
	c, s := startCluster(t, local.Config{Nodes: 3, Settings: []string{"range.max-bytes=256KiB", "range.min-bytes=64KiB"}})
	dir := writeBackup(t, spans, each, strings.Repeat("v", 50))
	loaded := func() (bytes int64) {
		for _, r := range s.ranges() {
			bytes += int64(r.LiveBytes)
		}
		return bytes
	}
	first := s.command("restore", "--from", dir)
	must(t, first.Start())
	eventually(t, "the load began", func() bool { return loaded() > 0 })
	first.Process.Kill()
	first.Wait()

	second, before := s.command("restore", "--from", dir), loaded()
	var complaint strings.Builder
	second.Stderr = &complaint
	must(t, second.Start())
	done := make(chan error, 1)
	go func() { done <- second.Wait() }()
	eventually(t, "the load went on", func() bool { return len(done) > 0 || loaded() > before+1<<20 })
	c.Node(0).Kill()
	if err := <-done; err != nil && !strings.Contains(complaint.String(), "already been restored") {
		t.Fatal(err, complaint.String())
	}
	must(t, c.Node(0).Start(t.Context()))
	s.prints(fmt.Sprintln(spans*each), "scan", "", "", "--count")
	s.check()
}

func TestRestoreKeepsTheOldClientsOut(t *testing.T) {
	t.Parallel()
	oldCerts, newCerts, dir := t.TempDir(), t.TempDir(), t.TempDir()
	start := func(certs string) shell {
		newShell(t).ok("certs", "--dir", certs, "localhost")
		return newShell(t, "SEAM_CERTS="+certs, "SEAM_ENDPOINTS="+localtest.Start(t, local.Config{Nodes: 1, Certs: certs}).Node(0).Addr)
	}
	s := start(oldCerts)
	s.fill()
	s.salvage(dir, "--yes")
	s = start(oldCerts)
	s.fails(1, "trusts the old one's certificate authority", "restore", "--from", dir)
	s.restore(dir, "--old-nodes-are-gone")

	s = start(newCerts)
	app := t.TempDir()
	for _, name := range []string{"ca.crt", "client.crt", "client.key"} {
		must(t, os.Link(filepath.Join(newCerts, name), filepath.Join(app, name)))
	}
	s.fails(1, "admin certificate", "restore", "--from", dir, "--certs", app)
	s.restore(dir)
	s.ok("transfer", "a", "z", "1", "--request-id", "new")
	s.fails(1, awaitsOpen, "get", "g", "--certs", app)
	s.fails(1, awaitsOpen, "transfer", "a", "z", "1", "--certs", app)
	s.fails(1, "admin certificate", "open", "--certs", app)
	s.ok("open")
	s.prints("71\n", "get", "z", "--certs", app)
}
