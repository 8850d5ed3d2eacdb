package clienttest

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func clientOf(t *testing.T, endpoints ...string) *client.Client {
	c, err := client.New(client.Config{Endpoints: endpoints, Insecure: true})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestOneKeyOnACluster(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{}), t.Context()
	c, key := clientOf(t, cluster.Endpoints()[0]), []byte("key")
	one, large := []byte("1"), bytes.Repeat([]byte("x"), client.MaxValueSize)
	// Until a node has a fresh copy of the pins, one might cover the timestamp, and so it serves the read (R38).
	for _, addr := range cluster.Endpoints() {
		for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(10 * time.Millisecond) {
			if _, err := c.Do(ctx, client.OpGet(key, client.At(1), client.PreferNode(addr))); errors.Is(err, client.ErrTooOld) {
				break
			}
		}
	}
	for i, step := range []struct {
		op       client.Op
		want     error
		previous []byte // nil if absent
	}{
		{client.OpCompareAndSwap(key, nil, one), client.ErrConditionFailed, nil},
		{client.OpPutIfAbsent(key, one), nil, nil},
		{client.OpPutIfAbsent(key, large, client.WithPrevious()), client.ErrConditionFailed, one},
		{client.OpAdd(key, -2, client.Floor(0), client.WithPrevious()), client.ErrBelowFloor, one},
		{client.OpAdd(key, 1<<63-1), client.ErrInvalid, nil},
		{client.OpCompareAndSwap(key, one, large, client.WithPrevious()), nil, one},
		{client.OpAdd(key, 1), client.ErrInvalid, nil},
		{client.OpCompareAndSwap(key, large, large, client.WithPrevious()), nil, large},
		{client.OpDelete(key, client.If(client.VersionIs(2)), client.WithPrevious()), client.ErrConditionFailed, large},
		{client.OpGet(key, client.At(1)), client.ErrTooOld, nil},
		{client.OpGet(key, client.At(time.Now().Add(time.Hour).UnixNano())), client.ErrFuture, nil},
		{client.OpDelete(key, client.RequestID("a"), client.WithPrevious()), nil, large},
		{client.OpDelete(key, client.RequestID("a"), client.WithPrevious()), nil, large},
		{client.OpPut(key, one, client.RequestID("a")), client.ErrInvalid, nil},
		{client.OpGet(key), nil, nil},
	} {
		got, err := c.Do(ctx, step.op)
		if !errors.Is(err, step.want) || got.Found != (step.previous != nil) || !bytes.Equal(got.Value, step.previous) {
			t.Fatalf("step %d found %v, %.10q: %v", i, got.Found, got.Value, err)
		}
	}
}

// awaitReplica returns once a node's replica of a key has reached a timestamp. A write waits only for a majority.
func awaitReplica(t *testing.T, c *client.Client, addr string, key []byte, at int64) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; {
		_, err := c.Get(t.Context(), key, client.AtConfirmed(at), client.OnNode(addr))
		if err == nil {
			return
		} else if !strings.Contains(err.Error(), "has not reached the timestamp") || time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestRangesOnACluster(t *testing.T) {
	t.Parallel()
	const ranges = 40
	cluster, ctx := testcluster.Start(t, testcluster.Config{}), t.Context()
	c, stale := clientOf(t, cluster.Endpoints()...), clientOf(t, cluster.Endpoints()...)
	nth := func(i int) []byte { return fmt.Appendf(nil, "%03d", i) }
	for i := range 5 * ranges {
		_, err := stale.Put(ctx, nth(i), nth(i))
		check(t, err)
		if i%5 == 0 && i > 0 {
			check(t, c.Split(ctx, nth(i)))
		}
	}
	if page, err := stale.Scan(ctx, nil, nil); err != nil || len(page.Items) != 5*ranges {
		t.Fatalf("scanned %d keys: %v", len(page.Items), err)
	}

	list, err := c.Ranges(ctx, nil, nil)
	if err != nil || len(list) != ranges {
		t.Fatalf("%d ranges: %v", len(list), err)
	}
	r := list[3]
	want, err := c.Digest(ctx, r.Start, r.End)
	check(t, err)
	for _, replica := range r.Replicas {
		awaitReplica(t, c, replica.Addr, r.Start, want.Timestamp)
		got, err := c.Digest(ctx, r.Start, r.End, client.AtConfirmed(want.Timestamp), client.OnNode(replica.Addr))
		if err != nil || got != want || got.Count != 5 {
			t.Errorf("%s has %+v, and the leader %+v: %v", replica.Addr, got, want, err)
		}
		check(t, c.TransferLeader(ctx, r.Start, replica.Store))
	}

	// A named delete must not run again, whatever has become of its ranges.
	deleted, err := c.DeleteSpan(ctx, nth(12), nth(33), client.RequestID("archive"))
	check(t, err)
	_, err = c.Put(ctx, nth(22), nil)
	check(t, err)
	check(t, c.Split(ctx, nth(21)))
	if merged, err := c.Merge(ctx, nth(12)); err != nil || !bytes.Equal(merged.End, nth(20)) {
		t.Fatalf("merged into %+v: %v", merged, err)
	}
	if again, err := stale.DeleteSpan(ctx, nth(12), nth(33), client.RequestID("archive")); err != nil || again != deleted {
		t.Errorf("deleted at %d, and again at %d: %v", deleted, again, err)
	}
	if count, _, err := stale.Count(ctx, nth(10), nth(35)); err != nil || count != 5 {
		t.Errorf("%d keys are left: %v", count, err)
	}
}

// A request ID belongs to the key at which its span starts, and says nothing of those at which later pieces do.
func TestSpanDeleteIsNotTakenForAPieceOfAnother(t *testing.T) {
	c, key := books(t)
	ctx, id := t.Context(), client.RequestID("archive")
	must(c.Put(ctx, key("t"), nil, id))
	first, err := c.DeleteSpan(ctx, key("a"), key("z"), id)
	check(t, err)
	must(c.Put(ctx, key("p"), nil))
	if again := must(c.DeleteSpan(ctx, key("a"), key("z"), id)); again != first || !must(c.Get(ctx, key("p"))).Found {
		t.Errorf("the delete at %d ran again, at %d", first, again)
	}
	must(c.DeleteSpan(ctx, key("h"), key("z"), id))
	if must(c.Get(ctx, key("p"))).Found {
		t.Error("the delete of another span was acknowledged, and its key is still there")
	}
}

// An export may take nearly all of history.keep, even if the writers stopped a while before it began.
func TestExportHasAllOfTheHistory(t *testing.T) {
	t.Parallel()
	const keep = 10 * time.Second
	brief := func(s *settings.Settings) { s.HistoryKeep, s.RangeMergeAfter = keep, time.Hour }
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: brief}), t.Context()
	c := clientOf(t, cluster.Endpoints()...)
	check(t, c.Split(ctx, []byte("m")))
	for name, end := range map[string][]byte{"one range": []byte("b"), "two": nil} {
		for _, option := range []client.ReadOption{client.Snapshot(), {}} {
			must(c.Commit(ctx, client.NewTxn().Put([]byte("a"), nil).Put([]byte("z"), nil)))
			time.Sleep(keep / 10)
			began := time.Now()
			for page, err := range c.Pages(ctx, nil, end, option) {
				if check(t, err); began.Sub(time.Unix(0, page.Timestamp)) >= keep/10 {
					t.Errorf("%s: the export begins at a timestamp that is %v old", name, began.Sub(time.Unix(0, page.Timestamp)))
				}
			}
		}
	}
}

func TestNodesRelayOnRequest(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{}), t.Context()
	c := clientOf(t, cluster.Endpoints()...)
	var last client.Result
	for _, key := range []string{"a", "b", "c", "d"} {
		check(t, c.Split(ctx, []byte(key)))
		var err error
		last, err = c.Put(ctx, []byte(key), nil)
		check(t, err)
	}
	first, err := c.Describe(ctx, nil)
	check(t, err)
	conn, err := grpc.NewClient(first.Leader.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer conn.Close()
	stream, err := seampb.NewKVClient(conn).Stream(ctx)
	check(t, err)
	read := &seampb.Read{Shape: seampb.Read_COUNT, Mode: seampb.Read_AT, Timestamp: last.Timestamp, Confirmed: true, Relay: true}
	check(t, stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{{Read: read}}}))
	batch, err := stream.Recv()
	check(t, err)
	if resp := batch.Responses[0]; resp.Count != 4 || len(resp.Resume) > 0 {
		t.Errorf("got %v", resp)
	}
}

func TestAddsApplyOnceWhileNodesDie(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{}), t.Context()
	c, key := clientOf(t, cluster.Endpoints()...), []byte("counter")
	var stop atomic.Bool
	var added atomic.Int64
	var totals sync.Map
	var wg sync.WaitGroup
	for range 32 {
		wg.Go(func() {
			for !stop.Load() {
				r, err := c.Add(ctx, key, 1)
				if _, seen := totals.LoadOrStore(r.Total, true); err != nil || seen {
					t.Errorf("an add gave %d: %v", r.Total, err)
					return
				}
				added.Add(1)
			}
		})
	}
	progress := func() {
		for goal := added.Load() + 200; added.Load() < goal && !t.Failed(); {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for i := range 3 {
		progress()
		cluster.Kill(i)
		progress()
		cluster.Restart(i)
		cluster.WaitHealthy()
	}
	stop.Store(true)
	wg.Wait()
	if got, err := c.Get(ctx, key); err != nil || string(got.Value) != strconv.FormatInt(added.Load(), 10) {
		t.Errorf("%d adds made %s: %v", added.Load(), got.Value, err)
	}
}

func TestDatedWriteNeverAppliesTwice(t *testing.T) {
	t.Parallel()
	brief := func(s *settings.Settings) { s.RequestKeep = time.Second }
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: brief}), t.Context()
	c, key := clientOf(t, cluster.Endpoints()...), []byte("balance")
	id := client.DatedRequestID("rent", c.Now())
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		r, err := c.Add(ctx, key, 70, id)
		if errors.Is(err, client.ErrUnknownOutcome) {
			break
		}
		if err != nil || r.Total != 70 || time.Now().After(deadline) {
			t.Fatalf("got %d, %v", r.Total, err)
		}
	}
	if r, err := c.Get(ctx, key); err != nil || string(r.Value) != "70" {
		t.Errorf("the key holds %q (%v)", r.Value, err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestArchivalSparesAnEntryThatCameAfterItsScan(t *testing.T) {
	t.Parallel()
	c, ctx := clientOf(t, testcluster.Start(t, testcluster.Config{Nodes: 1}).Endpoints()...), t.Context()
	start, end := []byte("j/"), []byte("j0")
	check(t, c.Split(ctx, []byte("j/2")))
	must(c.Put(ctx, []byte("j/1"), nil))
	for _, late := range []bool{true, false} {
		scanned := must(c.Scan(ctx, start, end))
		if late {
			must(c.Put(ctx, []byte("j/3"), nil))
		}
		_, err := c.Commit(ctx, client.NewTxn().IfSpan(start, end, client.NotPutSince(scanned.Timestamp)).DeleteSpan(start, end))
		if left := len(must(c.Scan(ctx, start, end)).Items); late && (left != 2 || !errors.Is(err, client.ErrConditionFailed)) || !late && (left != 0 || err != nil) {
			t.Errorf("with a late entry: %v; %d are left after %v", late, left, err)
		}
	}
}
