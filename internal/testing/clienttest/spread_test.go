package clienttest

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// R71. One of the nodes is the sequencer, and each is killed in turn.
func TestSpreadAddsStayInOrderAsTheirSequencerDies(t *testing.T) {
	t.Parallel()
	const inARow = 50
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 3, Settings: func(s *settings.Settings) { s.TxnSpreadFrom = 1 }}), t.Context()
	cluster.WaitHealthy()
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	check(t, err)
	defer c.Close()
	check(t, c.Split(ctx, []byte("j")))
	paid, last := 0, int64(0)
	pay := func() {
		got, err := c.Commit(ctx, client.NewTxn().Add([]byte("fee"), 1), client.RequestID(fmt.Sprint("j/", paid)))
		if check(t, err); got.Timestamp <= last {
			t.Fatalf("payment %d is at %d, after %d", paid, got.Timestamp, last)
		}
		paid, last = paid+1, got.Timestamp
	}
	for node := range 3 {
		for range inARow {
			pay()
		}
		cluster.Kill(node)
		for range inARow {
			pay()
		}
		cluster.Restart(node)
		cluster.WaitHealthy()
	}
	got, err := c.Get(ctx, []byte("fee"))
	if check(t, err); string(got.Value) != strconv.Itoa(paid) {
		t.Errorf("%d fees came to %s", paid, got.Value)
	}
}
