package etcdapi_test

import (
	"strconv"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Scripts keep a revision in a double. Some print it, as jq does, and some convert it back, as Node's etcd3 does.
func TestRevisionsSurviveADouble(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "m")
	c := dial(t, cluster.Endpoints()...)
	survives := func(what string, revision int64) {
		t.Helper()
		if n := float64(revision); int64(n) != revision || strconv.FormatFloat(n, 'f', -1, 64) != strconv.FormatInt(revision, 10) {
			t.Fatalf("the revision of %s is %d", what, revision)
		}
	}
	for i := range 10 {
		value := strconv.Itoa(i)
		txn, err := c.Txn(ctx).Then(clientv3.OpPut("a", "old"), clientv3.OpPut("z", "old")).Commit()
		check(t, err)
		survives("a Txn", txn.Header.Revision)
		put, err := c.Put(ctx, "a", value)
		check(t, err)
		survives("a Put", put.Header.Revision)
		for off, want := range map[int64]string{-1: "old", 0: value, 1: value} { // one that comes in is not rounded
			got, err := c.Get(ctx, "a", clientv3.WithRev(put.Header.Revision+off))
			if check(t, err); string(got.Kvs[0].Value) != want {
				t.Errorf("%+d from a put, there is %v", off, got.Kvs)
			}
		}
		for what, options := range map[string][]clientv3.OpOption{"a get": nil, "a list": {clientv3.WithFromKey()}, "a follower read": {clientv3.WithSerializable()}} {
			got, err := c.Get(ctx, "a", options...)
			check(t, err)
			survives(what, got.Header.Revision)
		}
		status, err := c.Status(ctx, cluster.Endpoints()[0])
		check(t, err)
		survives("Status", status.Header.Revision)
	}
}
