package systemapi_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestTrailHasWhatWasDeletedAndNotWhatWasClaimed(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true}), t.Context()
	stream := must(seampb.NewKVClient(c.Conn(0)).Stream(ctx))
	for i, span := range [][2]string{{"a", "b"}, {"c", "d"}} {
		eventually(t, "a span is deleted as a part of everything", func() bool {
			_ = stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{{
				Write:  &seampb.Write{Key: []byte(span[0]), Mutation: &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: []byte(span[1])}, Nonce: uint64(i + 1), Born: time.Now().UnixNano()},
				PartOf: &seampb.SpanDelete{Id: 7},
			}}})
			return must(stream.Recv()).Responses[0].Error == nil
		})
	}
	decoys := client.NewTxn()
	for i := range 1000 {
		key := fmt.Appendf(nil, "decoy/%0100d", i)
		decoys.DeleteSpan(key, key)
	}
	at := must(kv.Commit(ctx, decoys.DeleteSpan([]byte("e"), []byte("f")))).Timestamp
	_, _ = kv.Commit(ctx, client.NewTxn().If([]byte("k"), client.VersionIs(1)).DeleteSpan([]byte("not"), []byte("run")).Else().DeleteSpan([]byte("g"), []byte("h")))
	_, _ = kv.Commit(ctx, client.NewTxn().DeleteSpan([]byte("not"), []byte("paid")).Add([]byte("k"), -1, client.Floor(0)))

	var details []string
	for _, e := range must(seampb.NewSystemClient(c.Conn(0)).AuditTrail(ctx, &seampb.AuditTrailRequest{})).Entries {
		if strings.Contains(e.Action, "span delete") {
			details = append(details, e.Detail)
		}
		if e.Detail == `["e", "f")` && e.Time != at {
			t.Errorf("the delete was at %d, and its entry is at %d", at, e.Time)
		}
	}
	if got := strings.Join(details, " "); got != `["a", "b") ["c", "d") ["e", "f") ["g", "h")` {
		t.Errorf("the trail has %.1000s", got)
	}
}

// Each kill comes sooner than the node writes to the trail.
func TestKilledNodeLosesNoEntry(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true}), t.Context()
	must(kv.DeleteSpan(ctx, []byte("a"), []byte("b")))
	c.Kill(0)
	c.Restart(0)
	must(kv.Commit(ctx, client.NewTxn().Put([]byte("k"), nil).DeleteSpan([]byte("c"), []byte("d"))))
	c.Kill(0)
	c.Restart(0)
	eventually(t, "both are in the trail", func() bool {
		trail, _ := seampb.NewSystemClient(c.Conn(0)).AuditTrail(ctx, &seampb.AuditTrailRequest{})
		var details string
		for _, e := range trail.GetEntries() {
			details += e.Detail
		}
		return strings.Contains(details, `["a", "b")`) && strings.Contains(details, `["c", "d")`)
	})
}

func TestFloodOfDeletesIsCountedAndCovered(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true}), t.Context()
	const transactions, spans = 6, 120 // whose entries are more than a node holds, and fewer than the trail does
	var wg sync.WaitGroup
	for i := range transactions {
		wg.Go(func() {
			txn := client.NewTxn()
			for j := range spans {
				txn.DeleteSpan(fmt.Appendf(nil, "%d/%03d/", i, j), fmt.Appendf(nil, "%d/%03d0", i, j))
			}
			must(kv.Commit(ctx, txn))
		})
	}
	wg.Wait()
	counted := 0
	for _, e := range must(seampb.NewSystemClient(c.Conn(0)).AuditTrail(ctx, &seampb.AuditTrailRequest{})).Entries {
		if n := 1; strings.Contains(e.Action, "span delete") {
			_, _ = fmt.Sscan(e.Detail, &n) // which a single span leaves at 1
			counted += n
		}
	}
	if counted != transactions*spans {
		t.Errorf("the trail has %d of %d", counted, transactions*spans)
	}
}

func TestTrailHasEachActionOnceAndNoRepeat(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true}), t.Context()
	for range 2 {
		must(c.Admin(0).Drain(ctx, &seampb.DrainRequest{}))
		must(c.Admin(0).Drain(ctx, &seampb.DrainRequest{Cancel: true}))
		must(kv.Commit(ctx, client.NewTxn().DeleteSpan([]byte("a"), []byte("b")), client.RequestID("atomic")))
		must(kv.DeleteSpan(ctx, []byte("c"), []byte("d"), client.RequestID("by pieces")))
		must(0, kv.Split(ctx, []byte("m")))
		must(kv.Merge(ctx, []byte("a")))
	}
	revision := must(kv.Put(ctx, []byte("k"), nil)).Timestamp
	must(pb.NewKVClient(c.Conn(0)).Compact(ctx, &pb.CompactionRequest{Revision: revision}))

	counts := map[string]int{}
	for _, e := range must(seampb.NewSystemClient(c.Conn(0)).AuditTrail(ctx, &seampb.AuditTrailRequest{})).Entries {
		counts[e.Action+" "+e.Detail]++
	}
	drain := "drain " + c.Endpoints()[0]
	for line, want := range map[string]int{
		drain: 2, drain + " cancel:true": 2, `span delete ["a", "b")`: 1, fmt.Sprint("compact revision ", revision): 1,
		`span delete ["c", "d")`: 1, `range split "m"`: 2, `range merge "a"`: 2,
	} {
		if counts[line] != want {
			t.Errorf("the trail should have %s %d times: %v", line, want, counts)
		}
	}
}

func TestTrailHasADrainAfterEachRestart(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, testcluster.Config{Nodes: 1}), t.Context()
	for drains := 1; drains <= 2; drains++ {
		c.Kill(0)
		c.Restart(0)
		c.WaitHealthy()
		must(c.Admin(0).Drain(ctx, &seampb.DrainRequest{}))
		entries := must(seampb.NewSystemClient(c.Conn(0)).AuditTrail(ctx, &seampb.AuditTrailRequest{})).Entries
		if entries = slices.DeleteFunc(entries, func(e *seampb.AuditEntry) bool { return e.Action != "drain" }); len(entries) != drains {
			t.Fatalf("after %d drains, the trail has %v", drains, entries)
		}
	}
}
