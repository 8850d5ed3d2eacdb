package clienttest

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func coordinatedBy(t *testing.T, cluster *testcluster.Cluster, node int) int {
	resp, err := http.Get("http://" + cluster.Node(node).HTTPAddr() + "/metrics")
	check(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	check(t, err)
	n, err := strconv.Atoi(string(regexp.MustCompile(`(?m)^seam_txn_coordinated_total (\d+)`).FindSubmatch(text)[1]))
	check(t, err)
	return n
}

// The client that pays sends nothing but transactions, so only their answers can teach it the routes.
func TestSpreadTransactionsComeToTheLeaderOfTheirRequestID(t *testing.T) {
	t.Parallel()
	const inARow = 50
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 3, Settings: func(s *settings.Settings) { s.TxnSpreadFrom = 1 }}), t.Context()
	cluster.WaitHealthy()
	dial := func() *client.Client {
		c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
		check(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	admin, payer := dial(), dial()
	check(t, admin.Split(ctx, []byte("j")))
	paid, last := 0, int64(0)
	pay := func() {
		got, err := payer.Commit(ctx, client.NewTxn().Add([]byte("fee"), 1), client.RequestID(fmt.Sprint("j/", paid)))
		if check(t, err); got.Timestamp <= last {
			t.Fatalf("payment %d is at %d, after %d", paid, got.Timestamp, last)
		}
		paid, last = paid+1, got.Timestamp
	}
	for _, leader := range []int{2, 1} {
		for tries, took := 0, 0; took < inARow; tries++ {
			if tries == 100 {
				t.Fatalf("the leader has run only %d of the last %d", took, inARow)
			}
			_ = admin.TransferLeader(ctx, []byte("j"), cluster.Node(leader).StoreID()) // it may be moved back, or not be ready
			before := coordinatedBy(t, cluster, leader)
			for range inARow {
				pay()
			}
			took = coordinatedBy(t, cluster, leader) - before
		}
	}
	cluster.Kill(0) // the sequencer
	for range inARow {
		pay()
	}
	got, err := admin.Get(ctx, []byte("fee"))
	if check(t, err); string(got.Value) != strconv.Itoa(paid) {
		t.Errorf("%d fees came to %s", paid, got.Value)
	}
}
