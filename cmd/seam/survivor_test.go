package main

import (
	"strconv"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

// Each node has answered the read before all are killed. Each then returns alone.
func TestLoneSurvivorReadsUpToTheLastWriteAfterARestart(t *testing.T) {
	cluster, _ := startCluster(t, local.Config{Nodes: 3})
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	must(t, err)
	defer c.Close()
	put, err := c.Put(t.Context(), []byte("k"), []byte("v"))
	must(t, err)
	for _, n := range cluster.Nodes() {
		eventually(t, "a replica had the write", func() bool {
			_, err := c.Get(t.Context(), []byte("k"), client.At(put.Timestamp), client.OnNode(n.Addr))
			return err == nil
		})
	}
	for _, n := range cluster.Nodes() {
		n.Kill()
	}
	for _, n := range cluster.Nodes() {
		must(t, n.Start(t.Context()))
		alone := newShell(t, "SEAM_INSECURE=1", "SEAM_ENDPOINTS="+n.Addr)
		if out, why, _ := alone.run("get", "k", "--at", strconv.FormatInt(put.Timestamp, 10), "--timeout", "2s"); out != "v\n" {
			t.Errorf("%s answered %q: %s", n.Name, out, why)
		}
		n.Kill()
	}
}
