package etcdapi_test

import (
	"cmp"
	"fmt"
	"slices"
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

// Each must count just the keys that those with earlier revisions have left in its span.
func TestCrowdOfDeletesWhoseSpansOverlapIsServed(t *testing.T) {
	t.Parallel()
	const keys, each = 100, 5
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "o/050")
	c := dial(t, cluster.Endpoints()...)
	puts := make([]clientv3.Op, keys)
	for i := range puts {
		puts[i] = clientv3.OpPut(fmt.Sprintf("o/%03d", i), "")
	}
	_, err := c.Txn(ctx).Then(puts...).Commit()
	check(t, err)
	type answer struct{ covers, deleted, revision int64 }
	var crowd errgroup.Group
	answers := make([]answer, keys*each)
	for i := range answers {
		crowd.Go(func() error {
			resp, err := c.Delete(ctx, "o/", clientv3.WithRange(fmt.Sprintf("o/%03d/%d", i/each, i)))
			if err == nil {
				answers[i] = answer{int64(i/each + 1), resp.Deleted, resp.Header.Revision}
			}
			return err
		})
	}
	check(t, crowd.Wait())
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.revision, b.revision) })
	var gone int64
	for _, a := range answers {
		if a.deleted != max(a.covers-gone, 0) {
			t.Fatalf("%+v followed the delete of the first %d keys", a, gone)
		}
		gone += a.deleted
	}
}
