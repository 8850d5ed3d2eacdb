package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

var largeNodes = flag.Int("nodes", 24, "the size of TestLargeCluster's cluster")

// More nodes than are within each other's reach: ranges spread over them, and
// then have to move back together to merge, in a storm.
func TestLargeCluster(t *testing.T) {
	t.Parallel()
	s := settings.Default()
	s.NodeMemory, s.LogMaxBytes, s.LogMaxEntries = 1<<20, 64<<10, 16
	s.RangeMergeAfter, s.NodeDeadAfter = 25*time.Second, 5*time.Second
	keys := make([]string, *largeNodes)
	for i := range keys {
		keys[i] = fmt.Sprintf("k%04d", i)
	}
	c := New(Config{Seed: 1, Nodes: *largeNodes, Workers: 1, Zones: 3, Settings: s, Keys: keys})
	for _, key := range keys {
		c.require(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte(key)}})
	}
	c.RunFor(20 * time.Second)
	holders := 0
	for _, n := range c.running() {
		holders += min(1, len(n.Store().Replicas()))
	}
	t.Logf("%d ranges on %d of %d nodes at %v", len(c.Ranges()), holders, len(c.Nodes), c.now)

	c.runStorm(newStorm(c, make(map[*identity]*disk.Disk)), 20*time.Second)
	counts := c.Close()
	t.Logf("%v", counts)
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	if holders < len(c.Nodes)/4 || counts.Stores["merges"] == 0 {
		t.Errorf("only %d nodes held replicas, and there were %d merges", holders, counts.Stores["merges"])
	}
}
