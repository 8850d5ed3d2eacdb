package etcdapi_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

func TestDeletesOfOnePrefixShareTransactions(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "o/m")
	c := dial(t, cluster.Endpoints()[0])
	put, err := c.Txn(ctx).Then(clientv3.OpPut("o/a", ""), clientv3.OpPut("o/z", "")).Commit()
	check(t, err)
	var crowd errgroup.Group
	answers := make([]*clientv3.DeleteResponse, 200)
	for i := range answers {
		crowd.Go(func() (err error) {
			answers[i], err = c.Delete(ctx, "o/", clientv3.WithPrefix())
			return err
		})
	}
	check(t, crowd.Wait())
	deleted, first := map[int64]int64{}, answers[0].Header.Revision
	for _, a := range answers {
		deleted[a.Header.Revision] += a.Deleted
		first = min(first, a.Header.Revision)
	}
	for revision, n := range deleted {
		if revision <= put.Header.Revision || revision == first && n != 2 || revision > first && n != 0 {
			t.Errorf("%d keys were deleted at %d, after a put at %d and a first delete at %d", n, revision, put.Header.Revision, first)
		}
	}
	if len(deleted) == len(answers) {
		t.Errorf("each of %d deletes waited for a transaction of its own", len(answers))
	}
}
