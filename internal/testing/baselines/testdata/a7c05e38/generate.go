// This program saved the archives beside it. It builds only within commit a7c05e38:
//
//	out=$PWD/internal/testing/baselines/testdata/a7c05e38 old=$(mktemp -d)
//	git archive a7c05e38 | tar -x -C $old && cd $old
//	mkdir cmd/generate && cp $out/generate.go cmd/generate
//	go build -o seam ./cmd/seam && go run ./cmd/generate $old/seam $out spans following backups salvaged growing upgraded unfinished stopped encrypted standby
//
// It needs Linux, tar and zstd. Each run saves other bytes, so do not replace the archives.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// These four are described in ../../contents_test.go.
type contents struct {
	Found    map[string]int
	Requests []*request
	Versions []version
	Final    map[string]string
	Earlier  []moment          `json:",omitempty"`
	Archived map[string]string `json:",omitempty"`
}

type moment struct {
	At    int64
	Final map[string]string
}

type request struct {
	Kind, ID, Key           string
	Other                   string `json:",omitempty"`
	Amount                  int64  `json:",omitempty"`
	Date                    int64  `json:",omitempty"`
	Timestamp               int64  `json:",omitempty"`
	Declined, Lost, Doubted bool   `json:",omitempty"`
}

type version struct {
	Key, Value                     string
	At, Modified, Created, Version int64
}

type run struct {
	*local.Cluster
	db *client.Client
	// out becomes the archive, and is where the nodes run.
	out string
	mu  sync.Mutex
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

// place is in the folder that a node runs in, so that a test can say where a saved job writes.
const place = "/proc/self/cwd/place"

func generate(name string) bool {
	r := &run{contents: contents{Final: map[string]string{}}, out: must(os.MkdirTemp("", "baseline"))}
	defer os.RemoveAll(r.out)
	check(os.Chdir(r.out))
	defer func() { r.db.Close(); r.Close() }()
	if name == "upgraded" || name == "unfinished" {
		r.resume()
	} else {
		r.begin(cmp.Or(map[string]int{"following": 600, "salvaged": 100, "growing": 600}[name], 3000))
	}
	if !map[string]func() bool{
		"spans": r.spans, "following": r.following, "backups": r.backups, "salvaged": r.salvaged,
		"growing": r.growing, "upgraded": r.upgraded, "unfinished": r.unfinished,
		"stopped": r.stopped, "encrypted": r.encrypted, "standby": r.standby,
	}[name]() {
		return false
	}
	if name != "backups" && name != "encrypted" {
		r.Found = survey(r.Nodes())
		for i, n := range r.Nodes() {
			check(os.Rename(n.Dir, fmt.Sprint("node", i)))
		}
		check(os.RemoveAll("before"))
	}
	log.Print(name, r.Found, len(r.Requests), len(r.Versions))
	check(os.WriteFile("contents.json", must(json.MarshalIndent(r.contents, "", " ")), 0o644))
	archive := filepath.Join(os.Args[2], name+".tar.zst")
	check(exec.Command("tar", "-I", "zstd -19 --long=27", "--owner=0", "--group=0", "-cf", archive, ".").Run())
	return must(os.Stat(archive)).Size() < 1<<20
}

// begin makes so many large puts among the rest. The usual number is enough for value files, and for frames of the log to get copies.
func (r *run) begin(puts int) {
	r.found(10600, "")
	for _, key := range []string{"account/2", "account/4", "account/6", "doc/", "doc/1/5", "id/", "live/", "live/5", "lost/", "merging/"} {
		check(r.db.Split(ctx, []byte(key)))
	}
	r.seam("config", "set", "snapshot.rate=77MiB", "request.max-bytes=1KiB")
	r.seam("policy", "set", "--prefix", "doc/", "--replicas", "3")
	r.seam("policy", "set", "--prefix", "session/", "--expire-after", "80000h")
	r.seam("cursor", "create", "warehouse", "--prefix", "doc/", "--ttl", "168h")
	r.work(1, "id/")
	for i := range puts {
		key, value := fmt.Sprint("bulk/", i%300), strings.Repeat(fmt.Sprint(i, " "), 250)
		must(r.db.Put(ctx, []byte(key), []byte(value)))
		r.Final[key] = value
	}
	r.each(func(n *local.Node) { check(errors.Join(n.Stop(ctx), n.Start(ctx), n.WaitReady(ctx))) }) // which leaves tables
	r.seam("pin", "create", "month-end", "--ttl", "23h")
}

// resume runs the folders of an archive of the release before, and settles what was under way in them.
func (r *run) resume() {
	check(os.Mkdir("before", 0o700))
	check(exec.Command("tar", "-I", "zstd --long=27", "-C", "before", "-xf", filepath.Join(os.Args[2], "../0ef29376/spans.tar.zst")).Run())
	check(json.Unmarshal(must(os.ReadFile("before/contents.json")), &r.contents))
	for i := 2; i >= 0; i-- {
		check(os.Rename(fmt.Sprint("before/node", i), fmt.Sprint("before/node", i+1)))
	}
	r.found(10600, filepath.Join(r.out, "before"))
	for _, q := range r.Requests {
		if q.Timestamp == 0 && !q.Declined {
			q.Timestamp = must(r.repeat(ctx, q))
		}
	}
}

func (r *run) found(port int, dir string) {
	r.Cluster = must(local.Start(ctx, local.Config{
		Binary: os.Args[1], Nodes: 3, Zones: 3, Port: port, Dir: dir,
		Settings: []string{"history.keep=8760h", "request.keep=8760h", "range.merge-after=8760h", "node.memory=512MiB", "log.max-bytes=64MiB"},
		// The folders remember their peers' addresses, so these are ones that no test listens on.
		Advertise: func(n *local.Node) (string, error) {
			n.Listen = strings.Replace(n.Listen, "127.0.0.1", "127.13.13.255", 1)
			return n.Listen, nil
		},
	}))
	r.connect()
}

func (r *run) seam(args ...string) { log.Printf("%q: %s", args, must(r.Run(ctx, args...))) }

func (r *run) connect() {
	if r.db != nil {
		r.db.Close()
	}
	r.db = must(client.New(client.Config{Endpoints: r.Endpoints(), Insecure: true, Timeout: 30 * time.Second}))
	check(r.db.Connect(ctx))
}

func account() string { return fmt.Sprint("account/", rand.IntN(8)) }

// send gives a request its ID, and every other one a date.
func (r *run) send(ctx context.Context, prefix string, q *request) (err error) {
	r.mu.Lock()
	q.ID = fmt.Sprint(prefix, len(r.Requests))
	r.Requests = append(r.Requests, q)
	r.mu.Unlock()
	if rand.IntN(2) == 0 {
		q.Date = r.db.Now()
	}
	q.Timestamp, err = r.repeat(ctx, q)
	if q.Declined = errors.Is(err, client.ErrBelowFloor); q.Declined {
		return nil
	}
	return err
}

func (r *run) repeat(ctx context.Context, q *request) (timestamp int64, err error) {
	id := client.RequestID(q.ID)
	if q.Date != 0 {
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
	case "statement":
		line := []client.Field{client.CommitTime(), client.Text(" "), client.BalanceOf(key), client.Text(" "), client.SequenceOf(key)}
		many, err = r.db.Commit(ctx, client.NewTxn().Add(key, q.Amount, client.MustExist()).PutEntry(other, line), id)
	case "branch":
		many, err = r.db.Commit(ctx, client.NewTxn().If(other, client.VersionIs(0)).Put(other, key).Else().Add(key, q.Amount), id)
		if errors.Is(err, client.ErrConditionFailed) {
			err = nil
		}
	}
	if err != nil {
		return 0, err
	}
	return max(one.Timestamp, many.Timestamp), nil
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
	for range 40 { // more than its request.max-bytes has room for
		check(r.send(ctx, prefix, &request{Kind: "add", Key: "account/busy", Amount: 3}))
	}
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
	for _, kind := range []string{"branch", "branch", "statement"} { // the second takes the other branch
		check(r.send(ctx, prefix, &request{Kind: kind, Key: "account/busy", Other: doc(100), Amount: 5}))
	}
	check(r.send(ctx, prefix, &request{Kind: "put", Key: doc(101), Other: strings.Repeat("a large value ", 1500)}))
	r.note(doc(102), must(r.db.Transact(ctx, &seampb.Txn{Ordered: true, Then: []*seampb.Step{ // as the etcd API sends
		{Kind: seampb.Step_PUT, Key: []byte(doc(103)), Value: []byte("ordered")},
		{Kind: seampb.Step_DELETE, Key: []byte(doc(80))},
		{Kind: seampb.Step_PUT, Key: []byte(doc(102)), Value: []byte("ordered")},
	}})).Timestamp)
	for _, q := range r.Requests[first:] {
		if !q.Declined {
			r.note(q.Key, q.Timestamp)
			r.note(q.Key, q.Timestamp-1)
		}
	}
	clear(r.Final)
	for item, err := range r.db.Iterate(ctx, []byte("a"), nil) {
		check(err)
		r.Final[string(item.Key)] = string(item.Value)
	}
}

func (r *run) note(key string, at int64) {
	got := must(r.db.Get(ctx, []byte(key), client.At(at)))
	r.Versions = append(r.Versions, version{key, string(got.Value), at, got.Modified, got.Created, got.Version})
}

// spans dies while a span is locked, an account has an add lock, and two accounts are frozen for a merge that no log has decided.
func (r *run) spans() bool {
	r.seam("config", "set", "txn.spread-from=1")
	return r.dieUnderLoad("account/4", "account/6", func(f map[string]int) bool {
		return f["span locks"] > 0 && f["add locks"] > 0 && f["logged merges"] == 0
	})
}

// following dies with a backup that follows, and with one node a whole round of entries behind.
func (r *run) following() bool {
	r.seam("backup", "--to", place, "--follow", "--detach", "--pin", "23h")
	r.Node(2).Kill()
	r.work(2, "id/")
	time.Sleep(20 * time.Second) // for the job to change hands, if it must, and add the changes
	return r.dieUnderLoad("merging/", "merging/right", func(f map[string]int) bool { return f["logged merges"] > 0 })
}

// backups leaves a full backup, changes, another full one, and more changes.
func (r *run) backups() bool {
	r.seam("backup", "--to", place)
	for round := 2; round <= 4; round++ {
		r.work(round, "id/")
		at := must(r.db.CoveringInstant(ctx, client.Span{}))
		r.Earlier = append(r.Earlier, moment{at, maps.Clone(r.Final)})
		check(r.transfer(ctx, "id/"))
		r.seam("backup", "--to", place, fmt.Sprint("--full=", round == 3))
	}
	r.work(5, "id/")
	r.seam("backup", "--to", place)
	r.Versions = nil
	return true
}

// salvaged loses two disks, and salvages a third that was behind. It keeps the files, and the cluster that they were restored to.
func (r *run) salvaged() bool {
	time.Sleep(3 * time.Second)
	r.Node(2).Kill()
	first := len(r.Requests)
	for range 12 {
		check(r.transfer(ctx, "lost/"))
	}
	r.each((*local.Node).Kill)
	check(r.Node(2).Start(ctx))
	time.Sleep(10 * time.Second)
	r.seam("salvage", "--to", place, "--yes")
	check(r.Close())
	r.found(10700, "")
	r.seam("restore", "--from", place)
	for i, q := range r.Requests {
		_, err := r.repeat(client.AsAdmin(ctx), q)
		q.Lost, q.Doubted = i >= first, errors.Is(err, client.ErrUnknownOutcome)
	}
	r.Versions = nil
	r.each((*local.Node).Kill)
	return true
}

// growing has five nodes, of which one was nearly removed. It dies as ranges take two more voters at once.
func (r *run) growing() bool {
	must(r.Add(ctx))
	must(r.Add(ctx))
	r.seam("node", "remove", r.Node(4).Addr, "--no-wait")
	r.seam("node", "remove", r.Node(4).Addr, "--cancel")
	r.seam("config", "set", "replicas=5")
	defer r.each((*local.Node).Kill)
	for range 60 {
		time.Sleep(time.Duration(5+rand.IntN(20)) * time.Millisecond)
		r.each((*local.Node).Pause)
		time.Sleep(20 * time.Millisecond)
		f := survey(r.Nodes())
		if log.Print(f); min(f["pairs of learners"], f["pairs of new voters"]) > 0 {
			return true
		}
		r.each((*local.Node).Resume)
	}
	return false
}

// upgraded has the tables and log entries of the release before, beneath those of cluster version 4.
func (r *run) upgraded() bool {
	r.seam("upgrade")
	r.work(2, "new/")
	r.each((*local.Node).Kill)
	return true
}

// unfinished is still at cluster version 3.
func (r *run) unfinished() bool {
	r.work(2, "new/")
	r.each((*local.Node).Kill)
	return true
}

// stopped has five nodes, which were stopped in turn, so that the first left farewells.
func (r *run) stopped() bool {
	must(r.Add(ctx))
	must(r.Add(ctx))
	time.Sleep(10 * time.Second)
	r.work(2, "id/")
	r.each(func(n *local.Node) { check(n.Stop(ctx)) })
	return true
}

// encrypted leaves an encrypted place, an archive in clear text and an encrypted one, and the identity of both.
func (r *run) encrypted() bool {
	identity := must(age.GenerateX25519Identity())
	check(os.WriteFile("identity", []byte(identity.String()+"\n"), 0o644))
	to := "--encrypt-to=" + identity.Recipient().String()
	r.seam("backup", "--to", place, to)
	r.Archived = maps.Clone(r.Final)
	maps.DeleteFunc(r.Archived, func(key, _ string) bool {
		return !strings.HasPrefix(key, "bulk/1") && !strings.HasPrefix(key, "bulk/2")
	})
	r.seam("archive", "--prefix", "bulk/1", "--to", filepath.Join(r.out, "archive"))
	r.seam("archive", "--prefix", "bulk/2", "--to", filepath.Join(r.out, "encrypted-archive"), to)
	r.work(2, "id/")
	r.seam("backup", "--to", place)
	r.Versions = nil
	return true
}

// standby leaves a standby that has applied some rounds, and a place that is a round ahead of it.
func (r *run) standby() bool {
	r.seam("backup", "--to", place)
	real := r.Cluster
	defer real.Close()
	r.found(10700, "")
	standby := r.Cluster
	following, stop := context.WithCancel(ctx)
	go standby.Run(following, "restore", "--from", place, "--follow")
	r.Cluster = real
	r.connect()
	for round := 2; round <= 4; round++ {
		if round == 4 {
			stop()
		}
		r.work(round, "id/")
		r.seam("backup", "--to", place)
		time.Sleep(8 * time.Second)
	}
	r.Cluster, r.Versions = standby, nil
	r.seam("status")
	r.each((*local.Node).Kill)
	return true
}

func (r *run) dieUnderLoad(left, right string, wanted func(found map[string]int) bool) bool {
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
		for i := 0; r.send(load, "id/", &request{Kind: "put", Key: fmt.Sprint("live/", i%10), Other: "entry"}) == nil; i++ {
			if r.send(load, "id/", &request{Kind: "archive", Key: "live/", Other: "live0"}) != nil {
				return
			}
		}
	})
	wg.Go(func() {
		for load.Err() == nil {
			r.db.Split(load, []byte(right))
			r.db.Merge(load, []byte(left))
		}
	})
	ripe := r.killWhenRipe(wanted)
	stop()
	wg.Wait()
	add := func(key string, delta int64) {
		r.Final[key] = fmt.Sprint(must(strconv.ParseInt(r.Final[key], 10, 64)) + delta)
	}
	for _, q := range r.Requests[first:] {
		switch q.Kind {
		case "transfer":
			add(q.Key, -q.Amount)
			add(q.Other, q.Amount)
		case "put":
			r.Final[q.Key] = q.Other
		case "archive":
			add("account/archived", 1)
			maps.DeleteFunc(r.Final, func(key, _ string) bool { return strings.HasPrefix(key, q.Key) })
		}
	}
	return ripe
}

func (r *run) killWhenRipe(wanted func(found map[string]int) bool) (ripe bool) {
	defer r.each((*local.Node).Kill)
	for range 25 {
		time.Sleep(time.Duration(10+rand.IntN(20)) * time.Millisecond)
		r.each((*local.Node).Pause)
		time.Sleep(20 * time.Millisecond)
		f := survey(r.Nodes())
		if log.Print(f); min(f["locks"], f["batches"], f["open merges"], f["frozen ranges"], f["unapplied entries"]) > 0 && wanted(f) {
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
		for _, name := range must(disk.List("/store/log")) {
			count("log files with shelves", name[0] >= '8' && strings.HasSuffix(name, ".log"))
		}
		check(filepath.WalkDir(n.Dir, func(name string, _ os.DirEntry, _ error) error {
			count("value files", strings.HasPrefix(filepath.Base(name), "VALUES-"))
			count("farewells", filepath.Base(name) == "FAREWELL")
			return nil
		}))
		logs := must(raftlog.Open(disk, "/store/log", raftlog.Options{SegmentBytes: 1 << 20, MarkPath: "/store/SYNCED"}))
		engine := must(mvcc.Open(disk, "/store/state", mvcc.Options{}))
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
				learners, joining := 0, 0
				for _, m := range s.Range.GetMembers() {
					if m.Learner {
						learners++
					} else if m.Joining {
						joining++
					}
				}
				count("pairs of learners", learners == 2)
				count("pairs of new voters", joining == 2)
			})
			scan(mvcc.Progress, func(value []byte) {
				var p wire.Progress
				check(p.UnmarshalVT(value))
				found["unapplied entries"] += max(int(l.LastIndex())-int(p.Index), 0)
				count("replicas in doubt", p.Doubt != 0)
				count("replicas", true)
				for i := p.Index + 1; i <= l.LastIndex(); i++ {
					count("logged merges", must(raftgroup.ChangeIn(must(l.Entries(nil, i, i+1, 0))[0])).GetCommit() != nil)
				}
			})
			scan(mvcc.Fleeting, func(value []byte) {
				record := must(locks.DecodeRecord(value, 0))
				count("batches", record.Kind() == locks.Batch)
				if record.Kind() == locks.Held {
					for l := range steps.Locks(record.List) {
						count("locks", true)
						count("add locks", l.Flags&steps.Adds != 0)
						count("span locks", strings.HasPrefix(string(l.Key), "live/"))
					}
				}
			})
		}
		check(errors.Join(engine.Close(), logs.Close()))
	}
	return found
}
