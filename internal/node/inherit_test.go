package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestNodeIsNotReadyUntilItsInheritedReplicasHaveMatched(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	c.WaitHealthy()
	c.Stop(2)
	must(t, os.WriteFile(filepath.Join(c.Dir(2), "store", "UNCOMPARED"), nil, 0o600))
	c.Restart(2)
	for began := time.Now(); c.Node(2).Ready() != nil; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal(c.Node(2).Ready())
		}
	}
	if c.Node(2).Withholds() {
		t.Error("the node is ready, and withholds a replica")
	}
}
