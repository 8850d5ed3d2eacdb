//go:build knownbugs

package etcdapi_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A script that resumes a watch from there gets the last events again.
func TestOneCanBeAddedToARevisionInADouble(t *testing.T) {
	if knownbug.Shows(t, "revision-in-a-double") {
		return
	}
	put, err := dial(t, startCluster(t).Endpoints()[0]).Put(t.Context(), "k", "")
	if check(t, err); int64(float64(put.Header.Revision)+1) <= put.Header.Revision {
		t.Errorf("in a double, %d plus 1 is no later", put.Header.Revision)
	}
}

func TestTxnsEventsComeInTheOrderOfItsOperations(t *testing.T) {
	if knownbug.Shows(t, "etcd-event-order") {
		return
	}
	c, ctx := dial(t, startCluster(t).Endpoints()[0]), t.Context()
	txn, err := c.Txn(ctx).Then(clientv3.OpPut("o/z", ""), clientv3.OpPut("o/a", "")).Commit()
	check(t, err)
	got := <-c.Watch(ctx, "o/", clientv3.WithPrefix(), clientv3.WithRev(txn.Header.Revision))
	if check(t, got.Err()); string(got.Events[0].Kv.Key) != "o/z" {
		t.Errorf("the events are %v", got.Events)
	}
}
