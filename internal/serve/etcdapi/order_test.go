package etcdapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestTxnsEventsComeInTheOrderOfItsOperations(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "o/m05", "o/y")
	c := dial(t, cluster.Endpoints()...)
	// Of these, one range deletes its few one by one, and the other writes a tombstone.
	var span []string
	fill := []clientv3.Op{clientv3.OpPut("o/d", "")}
	for i := range 80 {
		span = append(span, fmt.Sprintf("o/m%02d", i))
		fill = append(fill, clientv3.OpPut(span[i], ""))
	}
	_, err := c.Txn(ctx).Then(fill...).Commit()
	check(t, err)
	never := []clientv3.Cmp{clientv3.Compare(clientv3.Version("o/a"), ">", 0)}
	txn, err := c.Txn(ctx).Then(
		clientv3.OpPut("o/z", ""),
		clientv3.OpTxn(never, []clientv3.Op{clientv3.OpDelete("o/d")}, []clientv3.Op{clientv3.OpPut("o/x", "")}),
		clientv3.OpDelete("o/m00"), clientv3.OpDelete("o/m70", clientv3.WithRange("o/n")), clientv3.OpPut("o/w", ""),
		clientv3.OpDelete("o/m", clientv3.WithPrefix()), clientv3.OpDelete("o/m03"), clientv3.OpDelete("o/d"), clientv3.OpPut("o/a", ""),
	).Commit()
	check(t, err)
	resp := <-c.Watch(ctx, "o/", clientv3.WithPrefix(), clientv3.WithRev(txn.Header.Revision))
	check(t, resp.Err())
	var got []string
	for _, e := range resp.Events {
		got = append(got, string(e.Kv.Key))
	}
	if want := slices.Concat([]string{"o/z", "o/x", "o/m00"}, span[70:], []string{"o/w"}, span[1:70], []string{"o/d", "o/a"}); !slices.Equal(got, want) {
		t.Errorf("the events are of %v, want %v", got, want)
	}
}

func TestDeleteOfSeveralRangesIsOneRevision(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "o/m")
	c := dial(t, cluster.Endpoints()...)
	for range 5 {
		_, err := c.Txn(ctx).Then(clientv3.OpPut("o/a", ""), clientv3.OpPut("o/z", "")).Commit()
		check(t, err)
		gone, err := c.Delete(ctx, "o/", clientv3.WithPrefix())
		check(t, err)
		before, err := c.Get(ctx, "o/", clientv3.WithPrefix(), clientv3.WithRev(gone.Header.Revision-1))
		if check(t, err); gone.Deleted != 2 || len(before.Kvs) != 2 {
			t.Fatalf("it deleted %d keys, and the revision before has %v", gone.Deleted, before.Kvs)
		}
	}
}

// The answers are those of etcd 3.7.5.
func TestTxnPutsAKeyAfterDeletingToTheEnd(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "m")
	c := dial(t, cluster.Endpoints()...)
	_, err := c.Txn(ctx).Then(clientv3.OpPut("k", "old"), clientv3.OpPut("z", "old")).Commit()
	check(t, err)
	txn, err := c.Txn(ctx).If(clientv3.Compare(clientv3.Version("k"), "=", 1)).Then(
		clientv3.OpDelete("b", clientv3.WithFromKey()), clientv3.OpPut("n", ""), clientv3.OpPut("k", "new", clientv3.WithPrevKV()),
	).Commit()
	if check(t, err); txn.Responses[0].GetResponseDeleteRange().Deleted != 2 || txn.Responses[2].GetResponsePut().PrevKv != nil {
		t.Errorf("got %v", txn)
	}
	resp := <-c.Watch(ctx, "a", clientv3.WithFromKey(), clientv3.WithRev(txn.Header.Revision), clientv3.WithPrevKV())
	var got []string
	for _, e := range resp.Events {
		got = append(got, fmt.Sprintf("%v %s %d %v %q", e.Type, e.Kv.Key, e.Kv.Version, e.IsCreate(), e.PrevKv.GetValue()))
	}
	if want := []string{`DELETE k 0 false "old"`, `DELETE z 0 false "old"`, `PUT n 1 true ""`, `PUT k 1 true ""`}; !slices.Equal(got, want) {
		t.Errorf("the events are %q (%v)", got, resp.Err())
	}
}

// As in etcd, only a watch sees the puts.
func TestTxnDeletesToTheEndAfterPuttingAKey(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), patient(t)
	split(t, cluster, "m")
	c, wipe := dial(t, cluster.Endpoints()...), clientv3.OpDelete("b", clientv3.WithFromKey())
	for _, test := range []struct {
		ops  []clientv3.Op
		want string
	}{
		{[]clientv3.Op{clientv3.OpPut("n", "new"), clientv3.OpPut("k", "", clientv3.WithIgnoreValue())},
			"PUT n=new v1, PUT k=old v2 was old, DELETE k= v0 was old, DELETE n= v0"},
		{[]clientv3.Op{wipe, clientv3.OpPut("k", strings.Repeat("large", 1<<16)), clientv3.OpPut("b", "")},
			"DELETE k= v0 was old, PUT k=largelar v1, PUT b= v1, DELETE b= v0, DELETE k= v0 was old"},
	} {
		put(t, c, "k", "old")
		txn, err := c.Txn(ctx).Then(append(test.ops, wipe, clientv3.OpGet("k"))...).Commit()
		check(t, err)
		left, err := c.Get(ctx, "a", clientv3.WithFromKey(), clientv3.WithRev(txn.Header.Revision))
		check(t, err)
		if r := txn.Responses[len(test.ops):]; r[0].GetResponseDeleteRange().Deleted != 2 || r[1].GetResponseRange().Count+left.Count != 0 {
			t.Errorf("got %v, and %d keys are left", r, left.Count)
		}
		expectEvents(t, c.Watch(ctx, "a", clientv3.WithFromKey(), clientv3.WithRev(txn.Header.Revision), clientv3.WithPrevKV()), txn.Header.Revision, test.want)
	}
}

func TestRevisionThatTheNodeCannotHoldComesWholeAndInOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves too many bytes for the race detector")
	}
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) { s.NodeMemory = 256 << 20 }})
	c, ctx, value := dial(t, cluster.Endpoints()...), patient(t), strings.Repeat("v", 1<<20)
	var ops []clientv3.Op
	var want, got []string
	for _, prefix := range []string{"y", "x"} {
		ops, want = append(ops, clientv3.OpPut(prefix+"z", ""), clientv3.OpDelete(prefix+"/", clientv3.WithPrefix())), append(want, prefix+"z 0")
		for i := range 16 { // the smallest node holds 24 MiB
			key := fmt.Sprintf("%s/%02d", prefix, i)
			put(t, c, key, value)
			want = append(want, fmt.Sprint(key, " ", len(value)))
		}
	}
	txn, err := c.Txn(ctx).Then(ops...).Commit()
	check(t, err)
	next := put(t, c, "x", "1")
	watch := c.Watch(ctx, "x", clientv3.WithFromKey(), clientv3.WithRev(txn.Header.Revision), clientv3.WithPrevKV())
	resp := <-watch
	for _, e := range resp.Events {
		got = append(got, fmt.Sprintf("%s %d", e.Kv.Key, len(e.PrevKv.GetValue())))
	}
	if !slices.Equal(got, want) || resp.Header.Revision != txn.Header.Revision {
		t.Fatalf("the events are %q (%v)", got, resp.Err())
	}
	expectEvents(t, watch, next, "PUT x=1 v1")
}
