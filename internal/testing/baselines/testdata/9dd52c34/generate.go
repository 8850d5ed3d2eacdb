// This program saved the archives beside it. It builds only within commit 9dd52c34:
//
//	out=$PWD/internal/testing/baselines/testdata/9dd52c34 old=$(mktemp -d)
//	git archive 9dd52c34 | tar -x -C $old && cd $old
//	mkdir cmd/generate && cp $out/generate.go cmd/generate
//	go build -o seam ./cmd/seam && go run ./cmd/generate $old/seam $out killed frozen recovered forced
//
// It needs Linux, tar and zstd. Each run saves other bytes, so do not replace the archives.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// These three are described in ../../contents_test.go.
type contents struct {
	Found    map[string]int
	Requests []*request
	Versions []version
	Final    map[string]string
}

type request struct {
	Kind, ID, Key  string
	Other          string `json:",omitempty"`
	Amount         int64  `json:",omitempty"`
	Date           int64  `json:",omitempty"`
	Timestamp      int64  `json:",omitempty"`
	Declined, Lost bool   `json:",omitempty"`
}

type version struct {
	Key, Value                     string
	At, Modified, Created, Version int64
}

type run struct {
	*local.Cluster
	db *client.Client
	mu sync.Mutex
	contents
}

var ctx = context.Background()

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T { check(err); return v }

func main() {
	for _, name := range os.Args[3:] {
		for !generate(name) {
		}
	}
}

func generate(name string) bool {
	r := &run{contents: contents{Final: map[string]string{}}}
	r.Cluster = must(local.Start(ctx, local.Config{
		Binary: os.Args[1], Nodes: 3, Port: 10600,
		Settings: []string{"history.keep=1h", "range.merge-after=1h", "log.max-entries=1000", "snapshot.rate=2MiB", "node.memory=512MiB", "log.max-bytes=64MiB"},
		// The folders remember their peers' addresses, so these are ones that no test listens on.
		Advertise: func(n *local.Node) (string, error) {
			n.Listen = strings.Replace(n.Listen, "127.0.0.1", "127.13.13.255", 1)
			return n.Listen, nil
		},
	}))
	defer r.Close()
	r.connect()
	defer func() { r.db.Close() }()
	for _, key := range []string{"account/2", "account/4", "account/6", "doc/", "doc/1/5", "id/", "lost/", "merging/", "snapshot/"} {
		check(r.db.Split(ctx, []byte(key)))
	}
	r.work(1, "id/")
	nodes := map[string]func() []*local.Node{"killed": r.killed, "frozen": r.frozen, "recovered": r.recovered, "forced": r.forced}[name]()
	if nodes == nil {
		return false
	}
	r.Found = survey(nodes[:3])
	log.Print(name, r.Found, len(r.Requests), len(r.Versions))
	out := filepath.Join(r.Dir(), "out")
	check(os.Mkdir(out, 0o755))
	for i, n := range nodes {
		check(os.Rename(n.Dir, filepath.Join(out, []string{"node0", "node1", "node2", "left-out"}[i])))
	}
	check(os.WriteFile(filepath.Join(out, "contents.json"), must(json.MarshalIndent(r.contents, "", " ")), 0o644))
	check(exec.Command("tar", "-I", "zstd -19 --long=27", "--owner=0", "--group=0", "-cf", filepath.Join(os.Args[2], name+".tar.zst"), "-C", out, ".").Run())
	return true
}

func (r *run) connect() {
	if r.db != nil {
		r.db.Close()
	}
	r.db = must(client.New(client.Config{Endpoints: r.Endpoints(), Timeout: 30 * time.Second}))
	check(r.db.Connect(ctx))
}

func account() string { return fmt.Sprint("account/", rand.IntN(8)) }

// send gives a request its ID, and every other one a date.
func (r *run) send(ctx context.Context, prefix string, q *request) (err error) {
	r.mu.Lock()
	q.ID = fmt.Sprint(prefix, len(r.Requests))
	r.Requests = append(r.Requests, q)
	r.mu.Unlock()
	id := client.RequestID(q.ID)
	if rand.IntN(2) == 0 {
		q.Date = r.db.Now()
		id = client.DatedRequestID(q.ID, q.Date)
	}
	var one client.Result
	var many client.TxnResult
	switch key, other := []byte(q.Key), []byte(q.Other); q.Kind {
	case "transfer":
		many, err = r.db.Commit(ctx, client.NewTxn().Transfer(key, other, q.Amount, client.Floor(-1e6)), id)
	case "add":
		one, err = r.db.Add(ctx, key, q.Amount, id)
	case "put":
		one, err = r.db.Put(ctx, key, other, id)
	case "delete-span":
		one.Timestamp, err = r.db.DeleteSpan(ctx, key, other, id)
	case "archive":
		many, err = r.db.Commit(ctx, client.NewTxn().DeleteSpan(key, other).Add([]byte("account/archived"), 1), id)
	}
	if q.Declined = errors.Is(err, client.ErrBelowFloor); q.Declined {
		return nil
	} else if err == nil {
		q.Timestamp = max(one.Timestamp, many.Timestamp)
	}
	return err
}

func (r *run) transfer(ctx context.Context, prefix string) error {
	q := &request{Kind: "transfer", Key: account(), Other: account(), Amount: 1 + rand.Int64N(1000)}
	if q.Key == q.Other {
		return nil
	}
	return r.send(ctx, prefix, q)
}

// work makes every kind of write, and notes what the keys held at their timestamps.
func (r *run) work(round int, prefix string) {
	first := len(r.Requests)
	var wg sync.WaitGroup
	for range 8 {
		wg.Go(func() {
			for range 6 {
				check(r.transfer(ctx, prefix))
			}
			check(r.send(ctx, prefix, &request{Kind: "add", Key: account(), Amount: 7}))
		})
	}
	wg.Wait()
	doc := func(i int) string { return fmt.Sprintf("doc/%d/%02d", round, i) }
	for i := range 100 {
		r.note(doc(i), must(r.db.Put(ctx, []byte(doc(i)), []byte("first"))).Timestamp)
	}
	check(r.db.Split(ctx, []byte(doc(70))))
	r.note(doc(0), must(r.db.Delete(ctx, []byte(doc(0)))).Timestamp)
	for i := range 4 {
		check(r.send(ctx, prefix, &request{Kind: "transfer", Key: "account/0", Other: "account/7", Amount: 1e9}))
		check(r.send(ctx, prefix, &request{Kind: "delete-span", Key: doc(5), Other: doc(55)}))
		check(r.send(ctx, prefix, &request{Kind: "archive", Key: doc(65), Other: doc(75)}))
		for _, at := range []int{5, 52, 65, 72} { // a delete that was repeated would take these
			check(r.send(ctx, prefix, &request{Kind: "put", Key: doc(at), Other: fmt.Sprint("again ", i)}))
		}
	}
	for _, q := range r.Requests[first:] {
		if !q.Declined {
			r.note(q.Key, q.Timestamp)
			r.note(q.Key, q.Timestamp-1)
		}
	}
	clear(r.Final)
	for item, err := range r.db.Iterate(ctx, []byte("a"), []byte("e")) {
		check(err)
		r.Final[string(item.Key)] = string(item.Value)
	}
}

func (r *run) note(key string, at int64) {
	got := must(r.db.Get(ctx, []byte(key), client.At(at)))
	r.Versions = append(r.Versions, version{key, string(got.Value), at, got.Modified, got.Created, got.Version})
}

// killed leaves the third node with half a snapshot, and a whole round of entries behind the others. Those die under load.
func (r *run) killed() []*local.Node {
	behind := r.Node(2)
	behind.Kill()
	for i := range 1500 {
		key, value := fmt.Sprint("snapshot/", min(i, 24)), []byte("small")
		if i < 24 {
			value = bytes.Repeat([]byte{'a' + byte(i)}, 256<<10)
		}
		must(r.db.Put(ctx, []byte(key), value))
	}
	time.Sleep(15 * time.Second) // for the log to be truncated
	check(behind.Start(ctx))
	for began := time.Now(); staged(behind) == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			log.Panic("no snapshot was staged")
		}
	}
	behind.Kill()
	r.work(2, "id/")
	for item, err := range r.db.Iterate(ctx, []byte("snapshot/"), []byte("t")) {
		check(err)
		r.Final[string(item.Key)] = string(item.Value)
	}
	return r.dieUnderLoad("merging/", "merging/right", func(f map[string]int) bool { return f["logged merges"] > 0 })
}

// frozen dies while two accounts are frozen for a merge that no log has decided.
func (r *run) frozen() []*local.Node {
	return r.dieUnderLoad("account/4", "account/6", func(f map[string]int) bool { return f["logged merges"] == 0 && f["open merges"] >= 2 })
}

func (r *run) dieUnderLoad(left, right string, wanted func(found map[string]int) bool) []*local.Node {
	first := len(r.Requests)
	load, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() {
			for r.transfer(load, "id/") == nil {
			}
		})
	}
	wg.Go(func() {
		for load.Err() == nil {
			r.db.Split(load, []byte(right))
			r.db.Merge(load, []byte(left))
		}
	})
	ripe := r.killWhenRipe(wanted)
	stop()
	wg.Wait()
	for _, q := range r.Requests[first:] {
		for key, delta := range map[string]int64{q.Key: -q.Amount, q.Other: q.Amount} {
			r.Final[key] = fmt.Sprint(must(strconv.ParseInt(r.Final[key], 10, 64)) + delta)
		}
	}
	if !ripe {
		return nil
	}
	return r.Nodes()
}

func (r *run) killWhenRipe(wanted func(found map[string]int) bool) (ripe bool) {
	defer r.each((*local.Node).Kill)
	for range 12 {
		time.Sleep(time.Duration(10+rand.IntN(20)) * time.Millisecond)
		r.each((*local.Node).Pause)
		time.Sleep(20 * time.Millisecond)
		f := survey(r.Nodes())
		if log.Print(f); min(f["holds"], f["decisions"], f["open merges"], f["frozen ranges"], f["unapplied entries"]) > 0 && wanted(f) {
			return true
		}
		r.each((*local.Node).Resume)
	}
	return false
}

func (r *run) each(do func(*local.Node)) {
	for _, n := range r.Nodes() {
		do(n)
	}
}

// lose makes transfers that the recovery which follows will lose. It also ends the history.
func (r *run) lose() {
	first := len(r.Requests)
	for range 12 {
		check(r.transfer(ctx, "lost/"))
	}
	for _, q := range r.Requests[first:] {
		q.Lost = true
	}
	r.Versions = nil
}

// recovered loses two disks, and rebuilds every range from a third that was behind.
func (r *run) recovered() []*local.Node {
	time.Sleep(3 * time.Second)
	r.Node(2).Kill()
	r.lose()
	r.each((*local.Node).Kill)
	check(r.Node(2).Start(ctx))
	r.insist("range", "recover", r.Node(0).Addr, r.Node(1).Addr, "--yes", "--endpoints", r.Node(2).Addr)
	must(r.Add(ctx))
	must(r.Add(ctx))
	r.finish(r.Node(4))
	return append(r.Nodes()[2:], r.Node(0))
}

// forced puts every folder back from a copy, and gives up what those have lost.
func (r *run) forced() []*local.Node {
	time.Sleep(3 * time.Second)
	r.each((*local.Node).Kill)
	copies := map[*local.Node]string{}
	r.each(func(n *local.Node) { copies[n] = must(n.Copy()) })
	r.each(func(n *local.Node) { check(n.Start(ctx)) })
	r.lose()
	r.each((*local.Node).Kill)
	r.each(func(n *local.Node) { check(errors.Join(n.Restore(copies[n]), n.Start(ctx))) })
	r.each(func(n *local.Node) {
		time.Sleep(8 * time.Second)
		out, err := r.Run(ctx, "init", "--force", "--endpoints", n.Addr)
		log.Print(string(out), err)
	})
	r.finish(r.Node(2))
	return r.Nodes()
}

func (r *run) finish(behind *local.Node) {
	check(r.WaitReplicated(ctx))
	r.insist("check")
	time.Sleep(5 * time.Second)
	r.connect()
	behind.Kill()
	r.work(2, "id/")
	r.each((*local.Node).Kill)
}

func (r *run) insist(args ...string) {
	for {
		_, err := r.Run(ctx, args...)
		if err == nil {
			return
		}
		log.Print(err)
		time.Sleep(2 * time.Second)
	}
}

func staged(n *local.Node) int {
	return len(must(filepath.Glob(filepath.Join(n.Dir, "store/staging/*"))))
}

// survey counts what is in some nodes' folders, by opening copies.
func survey(nodes []*local.Node) map[string]int {
	found := map[string]int{}
	count := func(what string, is bool) {
		if is {
			found[what]++
		}
	}
	for _, n := range nodes {
		disk := vfs.NewMem()
		must(vfs.Clone(vfs.Default, disk, filepath.Join(n.Dir, "store"), "/store"))
		logs := must(raftlog.Open(disk, "/store/log", raftlog.Options{SegmentBytes: 1 << 20, MarkPath: "/store/SYNCED"}))
		engine := must(mvcc.Open(disk, "/store/state", mvcc.Options{}))
		found["staged files"] += staged(n)
		for _, l := range logs.Ranges() {
			scan := func(kind byte, fn func([]byte)) {
				key := []byte{kind}
				for shift := 56; shift >= 0; shift -= 8 {
					key = append(key, byte(l.ID()>>shift))
				}
				check(engine.ScanMeta(key, func(_, value []byte) error { fn(value); return nil }))
			}
			scan('l', func(value []byte) {
				var s wire.RangeState
				check(s.UnmarshalVT(value))
				count("open merges", s.Merge != nil)
				count("frozen ranges", s.Frozen != nil)
			})
			scan(mvcc.Restless, func(value []byte) {
				var p wire.Progress
				check(p.UnmarshalVT(value))
				found["unapplied entries"] += max(int(l.LastIndex())-int(p.Index), 0)
				count("replicas with gaps", len(p.Lost) > 0)
				count("replicas with traces", len(p.Traces) > 0)
				count("replicas", true)
				for i := p.Index + 1; i <= l.LastIndex(); i++ {
					count("logged merges", must(raftgroup.ChangeIn(must(l.Entries(nil, i, i+1, 0))[0])).GetCommit() != nil)
				}
			})
			scan(mvcc.Fleeting, func(value []byte) {
				count("holds", value[0] == 'h')
				count("decisions", value[0] == 'd')
			})
		}
		check(errors.Join(engine.Close(), logs.Close()))
	}
	return found
}
