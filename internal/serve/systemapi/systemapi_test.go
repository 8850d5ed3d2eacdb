package systemapi_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cli"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/sim"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

func connect(t *testing.T, config client.Config) *client.Client {
	kv := must(client.New(config))
	t.Cleanup(func() { kv.Close() })
	return kv
}

// seam runs a command, checks its exit code, and returns all that it printed.
func seam(t *testing.T, c *testcluster.Cluster, exit int, args ...string) string {
	t.Helper()
	var out strings.Builder
	if code := cli.Main(append(args, "--insecure", "--endpoints", strings.Join(c.Endpoints(), ",")), &out, &out); code != exit {
		t.Fatalf("seam %q: exit %d with %s", args, code, &out)
	}
	return strings.TrimSpace(out.String())
}

func expect(t *testing.T, got string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(got, part) {
			t.Errorf("no %q in:\n%s", part, got)
		}
	}
}

func TestSettingsChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) {
		if i == 2 {
			cfg.Settings = must(settings.Parse([]string{"node.memory=256MiB", "history.keep=2m"}))
		}
	}})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true}), t.Context()
	for i := range 40 {
		must(kv.Put(ctx, fmt.Append(nil, "k", i), make([]byte, 1000)))
	}
	seam(t, c, 0, "config", "set", "range.max-bytes=8192", "history.keep = 1h", "range.merge-after=1s")
	eventually(t, "the range splits", func() bool { return len(must(kv.Ranges(ctx, nil, nil))) >= 5 })

	expect(t, seam(t, c, 2, "config", "set", "request.keep=1h", "range.min-bytes=1MiB"), "is above range.max-bytes (8KiB)")
	expect(t, seam(t, c, 2, "config", "set", "request.keep=1h", "node.memory=1GiB"), "restart the node with --set")
	expect(t, seam(t, c, 2, "config", "set", "replicas=4"), "3 replicas or 5")
	expect(t, seam(t, c, 0, "config", "get", "request.keep"), "24h")
	override := "history.keep is 1h for the cluster, but --set makes it 2m on " + c.Endpoints()[2]
	expect(t, seam(t, c, 0, "config", "get", "history.keep"), override)
	eventually(t, "status shows the override", func() bool { return strings.Contains(seam(t, c, 0, "status"), override) })

	must(kv.DeleteSpan(ctx, nil, nil, client.FromStart(), client.ToEnd()))
	eventually(t, "one range is left", func() bool { return len(must(kv.Ranges(ctx, nil, nil))) == 1 })
	if keys := seam(t, c, 0, "scan", "", ""); keys != "" {
		t.Errorf("an emptied cluster has %q", keys)
	}
	expect(t, seam(t, c, 0, "config", "get", "range.max-bytes"), "8KiB")
	expect(t, seam(t, c, 0, "config", "reset", "range.max-bytes"), "64MiB")

	seam(t, c, 0, "config", "set", "node.dead-after=1s")
	hasIt := func(s *seampb.StatusResponse) bool { return slices.Contains(s.System.Settings, "node.dead-after=1s") }
	c.WaitStatus("every node has the setting", hasIt)
	c.Kill(2)
	c.WaitStatus("a node is dead", func(s *seampb.StatusResponse) bool {
		return slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return n.State == seampb.NodeStatus_DEAD })
	})
	c.Kill(1)
	c.Restart(0)
	c.WaitStatus("a node that is alone has its saved copy", func(s *seampb.StatusResponse) bool { return hasIt(s) && s.System.Stale })
}

func TestPinOutlastsCollectionAndFaults(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true}), t.Context()
	seam(t, c, 0, "config", "set", "history.keep=1s", "log.max-entries=8", "range.merge-after=1s")
	write := func(value string) {
		for key := range byte(30) {
			must(kv.Put(ctx, []byte{'a' + key}, []byte(value)))
		}
	}
	write("first")
	// A GC threshold rises only in steps of seconds. With no garbage before the pin, none stops just short of it.
	pinned := client.NewTxn()
	for key := range byte(30) {
		pinned.Put([]byte{'a' + key}, []byte("pinned"))
	}
	at := must(kv.Commit(ctx, pinned)).Timestamp
	expect(t, seam(t, c, 0, "pin", "create", "month end", "--at", fmt.Sprint(at)), fmt.Sprint(at))
	expect(t, seam(t, c, 3, "pin", "create", "month end"), "has that name already")
	expect(t, seam(t, c, 2, "pin", "create", "long", "--ttl", "25h"), "from 1s to 24h")
	if now := must(strconv.ParseInt(seam(t, c, 0, "pin", "create", "brief", "--ttl", "1s"), 10, 64)); now < at {
		t.Errorf("a pin of the present is at %d, after a write at %d", now, at)
	}

	c.Kill(2)
	seam(t, c, 0, "range", "split", "f", "p")
	write("later")
	must(kv.DeleteSpan(ctx, []byte("c"), nil, client.ToEnd()))
	c.Restart(2)
	c.Restart(0)
	threshold := func() int64 { return must(kv.Describe(ctx, nil)).GCThreshold }
	defer func() { t.Logf("the threshold is %v past the pin", time.Duration(threshold()-at)) }()
	eventually(t, "the ranges merge, and collection gets to the pin", func() bool { return threshold() >= at && len(must(kv.Ranges(ctx, nil, nil))) == 1 })
	c.WaitHealthy()
	for i := range 3 {
		var resp *pb.RangeResponse
		eventually(t, "each replica answers", func() (ok bool) {
			var err error
			resp, err = pb.NewKVClient(c.Conn(i)).Range(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: at, Serializable: true})
			if err != nil && status.Code(err) != codes.Unavailable {
				t.Fatal(err)
			}
			return err == nil
		})
		if got := strings.Count(resp.String(), `"pinned"`); got != 30 || len(resp.Kvs) != 30 {
			t.Errorf("node %d has %v at the pin", i, resp)
		}
	}
	expect(t, seam(t, c, 0, "get", "z", "--at", fmt.Sprint(at)), "pinned")
	expect(t, seam(t, c, 1, "pin", "create", "late", "--at", fmt.Sprint(at-1)), "no longer kept")
	eventually(t, "the brief pin expires", func() bool { return !strings.Contains(seam(t, c, 0, "pin", "list"), "brief") })
	expect(t, seam(t, c, 0, "status"), `the oldest "month end"`)

	seam(t, c, 0, "pin", "drop", "month end")
	seam(t, c, 3, "pin", "drop", "month end")
	eventually(t, "collection goes on", func() bool { return threshold() > at })
	if _, err := kv.Get(ctx, []byte("z"), client.At(at)); !errors.Is(err, client.ErrTooOld) {
		t.Errorf("after the pin: %v", err)
	}
}

func dial(t *testing.T, c *testcluster.Cluster, i int, role certs.Role) *grpc.ClientConn {
	conn := must(grpc.NewClient(c.Endpoints()[i], grpc.WithTransportCredentials(credentials.NewTLS(c.TLS(role))), grpc.WithNoProxy()))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func trailOf(ctx context.Context, admin seampb.SystemClient) (text string) {
	for _, e := range must(admin.AuditTrail(ctx, &seampb.AuditTrailRequest{})).Entries {
		text += fmt.Sprintln(e.By+":", e.Action, e.Detail)
	}
	return text
}

func TestAuditTrailNamesWhoDeleted(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Secure: true})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints(), TLS: c.TLS(certs.Client)}), t.Context()
	operator := connect(t, client.Config{Endpoints: c.Endpoints(), TLS: c.TLS(certs.Admin)})
	for i, key := range []string{"b", "c", "d"} {
		if err := errors.Join(operator.Split(ctx, []byte(key)), operator.TransferLeader(ctx, []byte(key), c.Node(i).StoreID())); err != nil {
			t.Fatal(err)
		}
	}
	must(kv.DeleteSpan(ctx, []byte("a"), []byte("e")))
	want := []string{`seam client: span delete ["a", "e")`, `seam admin: range split "b"`}
	for i := range 3 {
		conn, key := dial(t, c, i, certs.Client), func(s string) []byte { return fmt.Append(nil, s, i) }
		must(pb.NewKVClient(conn).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key("f"), RangeEnd: key("g")}))
		must(pb.NewKVClient(conn).Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key("a")}}},
			{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key("h"), RangeEnd: key("i")}}},
		}}))
		want = append(want, fmt.Sprintf(`seam client: span delete ["f%d", "g%[1]d")`, i), fmt.Sprintf(`seam client: transaction with a span delete ["h%d", "i%[1]d")`, i))
	}
	admin, trail := seampb.NewSystemClient(dial(t, c, 0, certs.Admin)), ""
	defer func() { t.Log(trail) }()
	eventually(t, "all are in the trail", func() bool {
		trail = trailOf(ctx, admin)
		return !slices.ContainsFunc(want, func(line string) bool { return !strings.Contains(trail, line) })
	})
	if strings.Contains(trail, `["b", `) {
		t.Error("a piece has an entry of its own")
	}
}

func TestOnlyAdminsAndNodesReachIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Secure: true})
	ctx, user, admin := t.Context(), dial(t, c, 0, certs.Client), dial(t, c, 0, certs.Admin)
	if _, err := seampb.NewSystemClient(user).ListPins(ctx, &seampb.ListPinsRequest{}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a client lists pins: %v", err)
	}
	send := func(conn *grpc.ClientConn, req *seampb.Request) *seampb.Error {
		stream := must(seampb.NewKVClient(conn).Stream(ctx))
		_ = stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{req}})
		return must(stream.Recv()).Responses[0].Error
	}
	for _, conn := range []*grpc.ClientConn{user, admin} {
		op := &seampb.RangeOp{Kind: seampb.RangeOp_SYSTEM, System: &seampb.SystemOp{Prefixes: []string{""}}}
		expect(t, send(conn, &seampb.Request{RangeOp: op}).GetMessage(), "only nodes")
	}
	eventually(t, "a span is deleted in another's name", func() bool {
		return send(user, &seampb.Request{
			Write: &seampb.Write{Key: []byte("a"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: []byte("b")}, Nonce: 1, Born: time.Now().UnixNano()},
			Actor: &seampb.Actor{Name: "another"}, PartOf: &seampb.SpanDelete{Start: []byte("x"), End: []byte("y")},
		}) == nil
	})
	expect(t, trailOf(ctx, seampb.NewSystemClient(admin)), `seam client: span delete ["a", "b")`)
}

func TestTrailIsBoundedAndImported(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	kv, ctx, admin := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true}), t.Context(), seampb.NewSystemClient(c.Conn(0))
	seam(t, c, 0, "config", "set", "history.keep=1h")
	records := []*seampb.SystemRecord{
		{Key: "settings", Value: wire.Encode(&seampb.ClusterSettings{Assignments: []string{"history.keep=5m", "request.keep=48h"}})},
		{Key: "pins", Value: wire.Encode(&seampb.Pins{Pins: []*seampb.Pin{{Name: "old"}}})},
		{Key: "audit/admin/1", Value: wire.Encode(&seampb.AuditEntry{Action: "long ago"})},
	}
	for range 2 {
		expect(t, fmt.Sprint(must(admin.Import(ctx, &seampb.ImportRequest{Nonce: 7, Records: records})).Assignments), "[history.keep=1h request.keep=48h]")
	}
	expect(t, seam(t, c, 0, "pin", "list", "--json"), "[]")
	for i := range 500 {
		start := fmt.Appendf(nil, "%03d/%0400d", i, rand.Int())
		if must(kv.DeleteSpan(ctx, start, []byte("the end"))); i%25 == 0 {
			trailOf(ctx, admin)
		}
	}
	trail := seam(t, c, 0, "audit")
	expect(t, trail, "long ago", "history.keep=1h", `["499/`, `"the end"`)
	if strings.Contains(trail, `["000/`) || strings.Count(trail, "import") != 1 {
		t.Errorf("the oldest delete is still there, or the import is not there once:\n%.2000s", trail)
	}
}

func TestArchivalDoesNotPushOutAnotherCallersDelete(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Secure: true})
	ctx, admin := t.Context(), seampb.NewSystemClient(dial(t, c, 0, certs.Admin))
	operator := connect(t, client.Config{Endpoints: c.Endpoints(), TLS: c.TLS(certs.Admin)})
	archiver := connect(t, client.Config{Endpoints: c.Endpoints(), TLS: c.TLS(certs.Client)})
	must(operator.DeleteSpan(ctx, []byte("acct/"), []byte("acct0")))
	for i := range 500 {
		start := fmt.Appendf(nil, "%03d/%0400d", i, 0)
		if must(archiver.DeleteSpan(ctx, start, append(start, 'z'))); i%25 == 0 {
			trailOf(ctx, admin)
		}
	}
	trail := trailOf(ctx, admin)
	for span, want := range map[string]bool{`["acct/", "acct0")`: true, `["499/`: true, `["000/`: false} {
		if strings.Contains(trail, span) != want {
			t.Errorf("%s is in the trail: %v", span, !want)
		}
	}
}

func TestOtherRangesServeWithoutTheFirst(t *testing.T) {
	t.Parallel()
	config := sim.Config{Seed: 1, Nodes: 3, Pins: true, Still: true, Settings: settings.Default(), Keys: []string{"z"}}
	config.Settings.HistoryKeep, config.Settings.RangeMergeAfter, config.Settings.NodeMemory = time.Second, time.Hour, 1<<20
	c := sim.New(config)
	defer c.Close()
	do := func(req *seampb.Request) *seampb.Response {
		resp := c.Do(req, 20*time.Second, nil).Wait()
		if resp.Error != nil || c.Err() != nil {
			t.Fatal(req, resp, c.Err())
		}
		return resp
	}
	do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte("m")}})
	// lag overwrites a key for 40 seconds, and returns how far collection is then behind.
	lag := func() time.Duration {
		for range 40 {
			do(&seampb.Request{Write: &seampb.Write{Key: []byte("z"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT}}})
			c.RunFor(time.Second)
		}
		return time.Duration(c.Clock() - do(&seampb.Request{RangeOp: &seampb.RangeOp{Key: []byte("z")}}).Replica.GcThreshold)
	}
	before := lag()
	c.Drop(func(p sim.Packet) bool {
		return slices.ContainsFunc(p.Batch.Messages, func(m *wire.Message) bool { return m.Range == 1 })
	})
	during := lag()
	c.Heal()
	if after := lag(); before > 20*time.Second || during < 40*time.Second || after > 20*time.Second {
		t.Errorf("collection was %v behind, then %v without the first range, and then %v", before, during, after)
	}
}

// A write spares its own entries, so a trail can be over its room. A restore depends on its import.
func TestTrailsThatAreOverTheirRoomAreImported(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	ctx, admin := t.Context(), seampb.NewSystemClient(c.Conn(0))
	for nonce := range uint64(2) { // the second meets full trails
		var records []*seampb.SystemRecord
		for trail, count := range map[string]int{"admin": 130, "range": 80, "delete": 330} {
			for left := count; left >= 0; left-- {
				entry := &seampb.AuditEntry{Action: fmt.Sprintf("<%s %d %d>", trail, nonce, left), Detail: strings.Repeat("x", 400)}
				records = append(records, &seampb.SystemRecord{Key: fmt.Sprintf("audit/%s/%d-%d", trail, nonce, left), Value: wire.Encode(entry)})
			}
		}
		if _, err := admin.Import(ctx, &seampb.ImportRequest{Nonce: 1 + nonce, Records: records}); err != nil {
			t.Fatal(err)
		}
	}
	expect(t, seam(t, c, 0, "audit"), "<admin 1 0>", "<range 1 0>", "<delete 1 0>")
}
