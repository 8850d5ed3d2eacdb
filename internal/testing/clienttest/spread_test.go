package clienttest

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func tickets(t *testing.T, cluster *testcluster.Cluster, node int) int {
	web := http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS(certs.Admin), DisableKeepAlives: true}}
	resp, err := web.Get("https://" + cluster.Node(node).HTTPAddr() + "/metrics")
	check(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	check(t, err)
	n, err := strconv.Atoi(string(regexp.MustCompile(`(?m)^seam_txn_tickets_total (\d+)`).FindSubmatch(text)[1]))
	check(t, err)
	return n
}

// R71. One of the nodes is the sequencer, and each is killed in turn.
func TestSpreadAddsStayInOrderAsTheirSequencerDies(t *testing.T) {
	t.Parallel()
	const inARow = 50
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 3, Secure: true, Settings: func(s *settings.Settings) {
		// Each node must go on leading a range. These are tiny, and would merge into one after a minute.
		s.TxnSpreadFrom, s.RangeMergeAfter = 1, time.Hour
	}}), t.Context()
	cluster.WaitHealthy()
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), TLS: cluster.TLS(certs.Admin)})
	check(t, err)
	defer c.Close()
	for i, key := range []string{"a", "j", "x"} { // only a leader coordinates
		check(t, c.Split(ctx, []byte(key)))
		_ = c.TransferLeader(ctx, []byte(key), cluster.Node(i).StoreID()) // or the balancer will
	}
	paid, last := 0, int64(0)
	pay := func() {
		got, err := c.Commit(ctx, client.NewTxn().Add([]byte("fee"), 1), client.RequestID(fmt.Sprint("j/", paid)))
		if check(t, err); got.Timestamp <= last {
			t.Fatalf("payment %d is at %d, after %d", paid, got.Timestamp, last)
		}
		paid, last = paid+1, got.Timestamp
	}
	for node := range 3 {
		for tickets(t, cluster, node) < inARow { // if it were refused them, its locks would only be exclusive
			if pay(); paid > 100*inARow {
				t.Fatalf("node %d gets no tickets", node)
			}
		}
	}
	for node := range 3 {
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
