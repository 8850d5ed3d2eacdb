package main

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

const hasEnded = `ended by "seam salvage"`

type salvageReport struct {
	Nodes      []listedNode
	Missing    []string
	SoundSpans int `json:"sound_spans"`
	Doubtful   []struct{ Start, End, Support, Until string }
	Done       bool
}

func (s shell) salvage(to string, flags ...string) salvageReport {
	s.Helper()
	return decode[salvageReport](s, "cluster nodes missing sound_spans doubtful transactions done", append([]string{"salvage", "--to", to}, flags...)...)
}

// supports lists how well each doubtful span is supported.
func (r salvageReport) supports() string {
	var all []string
	for _, d := range r.Doubtful {
		all = append(all, d.Support)
	}
	return strings.Join(all, " ")
}

// holds requires that the files in a folder have just some keys and values.
func (s shell) holds(dir string, want map[string]string) {
	s.Helper()
	bucket, err := backup.Open(dir)
	must(s.T, err)
	manifest, err := backup.ReadManifest(s.Context(), bucket)
	must(s.T, err)
	if kept, err := system.Decode(manifest.System); err != nil || !slices.Equal(kept.Settings, []string{"request.keep=48h"}) {
		s.Errorf("the files have the system records %v: %v", manifest.System, err)
	}
	got := map[string]string{}
	for _, span := range manifest.Spans {
		must(s.T, backup.ReadSpan(s.Context(), bucket, span, func(c *backup.Chunk) error {
			for _, v := range c.Versions {
				got[string(v.Key)] = string(v.Value)
			}
			return nil
		}))
	}
	if !maps.Equal(got, want) {
		s.Errorf("the files hold %v, want %v", got, want)
	}
}

// fill makes three ranges, and returns what all their replicas hold.
func (s shell) fill() map[string]string {
	s.ok("config", "set", "request.keep=48h")
	s.ok("range", "split", "f", "m")
	s.ok("put", "g", "kept")
	s.ok("transfer", "a", "z", "70", "--request-id", "rent")
	s.check()
	return map[string]string{"a": "-70", "g": "kept", "z": "70"}
}

func through(t *testing.T, n *local.Node) shell {
	return newShell(t, "SEAM_INSECURE=1", "SEAM_ENDPOINTS="+n.Addr)
}

// awaitOwnEnd waits until a node has itself ended. One that only hears from an ended peer refuses too, but not for good.
func awaitOwnEnd(t *testing.T, n *local.Node) {
	t.Helper()
	eventually(t, "a node that was away ended", func() bool {
		out, _, _ := through(t, n).run("status")
		return strings.Contains(out, hasEnded) && !strings.Contains(out, "says that")
	})
}

func TestSalvageFromOneSurvivor(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	want, dir := s.fill(), filepath.Join(t.TempDir(), "new folder")
	if plan := s.salvage(dir); plan.Done || plan.SoundSpans != 3 {
		t.Errorf("the plan of a healthy cluster is %+v", plan)
	}
	file := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, nil, 0o600))
	s.fails(1, "nothing was changed", "salvage", "--yes", "--to", filepath.Join(file, "folder"))
	s.prints("kept\n", "get", "g")

	a, b, survivor := c.Node(0), c.Node(1), c.Node(2)
	a.Kill()
	b.Kill()
	s.mentions("WRITES MAY BE MISSING AFTER", "salvage", "--to", dir)
	if r := s.salvage(dir, "--yes"); !r.Done || len(r.Nodes) != 1 || len(r.Missing) != 2 || r.supports() != "minority minority minority" {
		t.Errorf("the report is %+v", r)
	}
	s.holds(dir, want)
	s.mentions("seam restore --from '"+dir+"'", "salvage", "--to", dir, "--yes")

	// A run that was interrupted before its manifest goes on, even after a reboot, and keeps its files.
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	must(t, os.Remove(files[slices.IndexFunc(files, func(f string) bool { return !strings.HasSuffix(f, ".data") })]))
	survivor.Kill()
	must(t, survivor.ForgetSyncCounter())
	must(t, survivor.Start(t.Context()))
	s.salvage(dir, "--yes")
	if again, _ := filepath.Glob(filepath.Join(dir, "*")); !slices.Equal(again, files) {
		t.Errorf("the files were %v, and are %v", files, again)
	}
	s.mentions(hasEnded, "status")
	for _, call := range [][]string{{"get", "g"}, {"put", "g", "new"}, {"scan", "a", "z"}, {"transfer", "a", "z", "1"}} {
		s.fails(1, hasEnded, call...)
	}

	// The lost disks turn up. They are a majority, but hear that the cluster has ended, and make for a better salvage.
	must(t, a.Start(t.Context()))
	must(t, b.Start(t.Context()))
	awaitOwnEnd(t, a)
	awaitOwnEnd(t, b)
	s.fails(1, "choose another folder", "salvage", "--to", dir, "--yes")
	dir = t.TempDir()
	if r := s.salvage(dir, "--yes"); r.SoundSpans != 3 {
		t.Errorf("with all three disks, the report is %+v", r)
	}
	s.holds(dir, want)
}

// Only the dead disk and the rebooted one have the last writes.
func TestSalvageAfterADeathAndARebootLosesNothing(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	want, dir := s.fill(), t.TempDir()
	dead, rebooted, behind := c.Node(0), c.Node(1), c.Node(2)
	behind.Kill()
	s.ok("range", "merge", "a")
	s.ok("transfer", "a", "z", "5")
	want["a"], want["z"] = "-75", "75"
	dead.Kill()
	rebooted.Kill()
	must(t, rebooted.ForgetSyncCounter())
	must(t, rebooted.Start(t.Context()))
	must(t, behind.Start(t.Context()))
	if r := through(t, behind).salvage(dir, "--yes"); r.supports() != "unrecorded unrecorded" {
		t.Errorf("the report is %+v", r)
	}
	s.holds(dir, want)
}

// Only the dead disk and one other have the last write. That one fails in each way after the plan, and again once the cluster has ended.
func TestSalvageGoesWithoutNoDiskThatItsPlanHad(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	want, dir := s.fill(), t.TempDir()
	dead, newest, behind := c.Node(0), c.Node(1), c.Node(2)
	newest.Kill()
	older, err := newest.Copy()
	must(t, errors.Join(err, newest.Start(t.Context())))
	behind.Kill()
	want["g"] = "last"
	s.ok("put", "g", "last")
	dead.Kill()
	newest.Kill()
	latest, err := newest.Copy()
	must(t, errors.Join(err, newest.ForgetSyncCounter(), newest.Start(t.Context()), behind.Start(t.Context())))
	refuses := func() {
		t.Helper()
		s.fails(1, "the plan has changed", "salvage", "--to", dir, "--yes")
	}

	s.salvage(dir)
	newest.Kill()
	refuses()
	must(t, errors.Join(newest.Restore(older), newest.ForgetSyncCounter(), newest.Start(t.Context())))
	refuses()
	if out, _, _ := through(t, behind).run("status"); strings.Contains(out, hasEnded) {
		t.Fatal("a salvage that was refused has ended the cluster")
	}

	newest.Kill()
	must(t, errors.Join(newest.Restore(latest), newest.ForgetSyncCounter(), newest.Start(t.Context())))
	s.salvage(dir)
	s.salvage(dir, "--yes")
	must(t, os.Remove(filepath.Join(dir, "manifest-salvage"))) // as if it had been interrupted
	newest.Kill()
	refuses()
	must(t, errors.Join(newest.ForgetSyncCounter(), newest.Start(t.Context())))
	s.salvage(dir, "--yes")
	s.holds(dir, want)
}

func TestSalvageOfALoneNodesCopiedFolder(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 1})
	want, dir, n := s.fill(), t.TempDir(), c.Node(0)
	n.Kill()
	copied, err := n.Copy()
	must(t, err)
	must(t, n.Restore(copied))
	must(t, n.ForgetSyncCounter())
	must(t, n.Start(t.Context()))
	if r := s.salvage(dir, "--yes"); r.supports() != "unrecorded unrecorded unrecorded" {
		t.Errorf("the report is %+v", r)
	}
	s.holds(dir, want)
}

// An old copy of one folder is salvaged, by two commands at once, and restored. The other two originals then return.
func TestOriginalsThatReturnBesideARestoredClusterAnswerNoneOfItsClients(t *testing.T) {
	t.Parallel()
	old, s := startCluster(t, local.Config{Nodes: 3})
	want, dir, survivor := s.fill(), t.TempDir(), old.Node(0)
	survivor.Kill()
	copied, err := survivor.Copy()
	must(t, err)
	s.ok("put", "g", "only the originals have this")
	old.Node(1).Kill()
	old.Node(2).Kill()
	must(t, errors.Join(survivor.Restore(copied), survivor.ForgetSyncCounter(), survivor.Start(t.Context())))
	other := s.command("salvage", "--to", dir, "--yes")
	must(t, other.Start())
	if _, stderr, code := s.run("salvage", "--to", dir, "--yes"); other.Wait() != nil && code != 0 {
		t.Fatalf("both commands failed: %s", stderr)
	}
	s.holds(dir, want)

	restored, fresh := startCluster(t, local.Config{Nodes: 1})
	fresh.restore(dir)
	fresh.ok("open")
	db, err := client.New(client.Config{Endpoints: restored.Endpoints(), Insecure: true})
	must(t, err)
	defer db.Close()
	_, err = db.Put(t.Context(), []byte("g"), []byte("new"))
	must(t, err)

	survivor.Kill() // or the originals would hear from it that the cluster has ended
	must(t, errors.Join(old.Node(1).Start(t.Context()), old.Node(2).Start(t.Context())))
	eventually(t, "the originals served", func() bool {
		out, _, _ := through(t, old.Node(1)).run("get", "g")
		return strings.HasPrefix(out, "only")
	})
	fresh.prints("new\n", "get", "g")
	if got, err := db.Get(t.Context(), []byte("g")); err != nil || string(got.Value) != "new" {
		t.Errorf("the new cluster's client got %q, %v", got.Value, err)
	}
	must(t, survivor.Start(t.Context()))
	s.salvage(t.TempDir(), "--yes")
	through(t, old.Node(1)).fails(1, hasEnded, "get", "g")
	awaitOwnEnd(t, old.Node(1))
}

// The survivor had rebooted, so the others' ranges have no record of it, and they do not end on its word.
func TestLostDisksThatTurnUpBesideAnEndedNodeServeNobody(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.fill()
	a, b, survivor := c.Node(0), c.Node(1), c.Node(2)
	a.Kill()
	b.Kill()
	survivor.Kill()
	must(t, errors.Join(survivor.ForgetSyncCounter(), survivor.Start(t.Context())))
	s.salvage(t.TempDir(), "--yes")

	must(t, errors.Join(a.Start(t.Context()), b.Start(t.Context())))
	for _, call := range [][]string{{"put", "g", "new"}, {"get", "g"}, {"transfer", "a", "z", "1"}} {
		through(t, survivor).fails(1, hasEnded, call...)
	}
	for _, n := range []*local.Node{a, b} {
		eventually(t, "a node that was away heard of the end", func() bool {
			out, _, _ := through(t, n).run("status")
			return strings.Contains(out, hasEnded)
		})
	}
	if out, _, code := through(t, a).run("put", "g", "new", "--timeout", "2s"); code == 0 {
		t.Errorf("the old cluster took a write: %s", out)
	}
}

func TestSecondSalvageKeepsTheDoubtOfTheFirst(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3})
	s.fill()
	c.Node(0).Kill()
	c.Node(1).Kill()
	dir := t.TempDir()
	first := s.salvage(dir, "--yes")

	_, restored := startCluster(t, local.Config{Nodes: 1})
	restored.restore(dir)
	restored.ok("doubt", "clear", "m", "")
	second := restored.salvage(t.TempDir(), "--yes")
	if second.SoundSpans != 1 || !slices.Equal(second.Doubtful, first.Doubtful[:2]) {
		t.Errorf("the first report is %+v, and after its last span was cleared the second is %+v", first, second)
	}
}

func TestSalvageIsNotTakenAsDoneOnceAStoreIsMended(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 1})
	want, dir, n := s.fill(), t.TempDir(), c.Node(0)
	move := func(from, to string) {
		n.Kill()
		must(t, os.RemoveAll(filepath.Join(n.Dir, to)))
		must(t, os.Rename(filepath.Join(n.Dir, from), filepath.Join(n.Dir, to)))
		must(t, n.Start(t.Context()))
	}
	move("store/log", "mislaid")
	s.salvage(dir, "--yes")
	s.salvage(dir, "--yes")

	move("mislaid", "store/log")
	s.fails(1, "choose another folder", "salvage", "--to", dir, "--yes")
	dir = t.TempDir()
	s.salvage(dir, "--yes")
	s.holds(dir, want)
}

// The first range has the records of a span delete, which was one piece, and of a transfer that lists no keys. Only the last is in doubt.
func TestNoRecordAnswersForKeysThatAnotherRangeMayHaveLost(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	wide, narrow := []string{"del-range", "k", "p", "--request-id", "wide"}, []string{"del-range", "k", "l", "--request-id", "narrow"}
	s.ok("transfer", "a", "z", "1", "--request-id", "before")
	intact, err := strconv.ParseInt(decode[struct{ Timestamp string }](s, "timestamp", "put", "b", "1").Timestamp, 10, 64)
	must(t, err)
	s.ok(wide...)
	s.ok(narrow...)
	s.ok("transfer", "a", "z", "1", "--request-id", "after")
	s.ok("put", "b", "2", "--request-id", "put")
	s.ok("range", "split", "m")
	dir := t.TempDir()
	s.salvage(dir, "--yes")
	bucket, err := backup.Open(dir)
	must(t, err)
	manifest, err := backup.ReadManifest(t.Context(), bucket)
	must(t, err)
	manifest.Spans = withoutEffects(t, bucket, manifest.Spans, "before", "after")
	manifest.Spans[1].Doubtful, manifest.Spans[1].Intact = true, intact
	must(t, bucket.Delete(t.Context(), manifest.Name().File()))
	must(t, backup.WriteManifest(t.Context(), bucket, manifest))

	c, restored := startCluster(t, local.Config{Nodes: 1})
	restored.restore(dir)
	restored.ok("open")
	app, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer app.Close()
	expect := func(key, id string, want client.RequestState) {
		t.Helper()
		got, err := app.TransactionStatus(t.Context(), client.RequestID(id))
		if key != "" {
			got, err = app.RequestStatus(t.Context(), []byte(key), client.RequestID(id))
		}
		if err != nil || got.State != want {
			t.Errorf("%s is %v, want %v: %v", id, got.State, want, err)
		}
	}
	expect("", "before", client.RequestApplied)
	expect("b", "put", client.RequestApplied)
	expect("", "after", client.RequestUnknown)
	expect("k", "wide", client.RequestUnknown)
	restored.fails(4, "a salvage may have lost", wide...)
	restored.mentions("deleted the span", narrow...)

	restored.ok("doubt", "clear", "", "")
	expect("", "after", client.RequestApplied)
	expect("k", "wide", client.RequestApplied)
	restored.mentions("deleted the span", wide...)
}

// withoutEffects writes some spans again, with the records of some transactions as they were before cluster version 3: with no list of their keys.
func withoutEffects(t *testing.T, bucket backup.Bucket, spans []*backup.Span, ids ...string) []*backup.Span {
	stripped := 0
	rewrite := func(w *backup.Writer, chunk *backup.Chunk) {
		for _, v := range chunk.Versions {
			must(t, w.Put(v))
		}
		for _, r := range chunk.Records {
			if fingerprint, answer, _ := steps.OpenRecord(r.Data); slices.Contains(ids, string(r.Key)) {
				var outcome seampb.Outcome
				must(t, outcome.UnmarshalVT(answer))
				outcome.Effects, stripped = nil, stripped+1
				r.Data = steps.AppendRecord(nil, fingerprint, &outcome)
			}
			must(t, w.PutRecord(mvcc.Record{Key: r.Key, ID: mvcc.RecordID{Kind: mvcc.NamedRecord, ID: [16]byte(r.Id)}, Timestamp: r.Timestamp, Data: r.Data}))
		}
	}
	written, err := backup.WriteFile(t.Context(), bucket, "older.data", func(w *backup.Writer) error {
		for _, s := range spans {
			w.Begin(s)
			must(t, backup.ReadSpan(t.Context(), bucket, s, func(chunk *backup.Chunk) error { rewrite(w, chunk); return nil }))
		}
		return nil
	})
	if must(t, err); stripped != len(ids) {
		t.Fatalf("the files have %d records of %v", stripped, ids)
	}
	return written
}
