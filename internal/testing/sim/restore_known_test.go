//go:build knownbugs && !race

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The cluster has had one key, which is deleted. The files are of a time after that.
func TestUsedNodeThatMissedARestoreDeniesNoKey(t *testing.T) {
	if knownbug.Shows(t, "used-node-misses-a-restore") { // every time
		return
	}
	c := emptyCluster(t)
	c.unjudged(mutate("z", &seampb.Mutation{Kind: seampb.Mutation_PUT}), progressLimit, nil).Wait()
	at := c.unjudged(mutate("z", &seampb.Mutation{Kind: seampb.Mutation_DELETE}), progressLimit, nil).Wait().Timestamp
	c.RunFor(3 * time.Second)
	c.Partition(c.Nodes[:2], c.Nodes[2:])
	c.RunFor(10 * time.Second)
	if err := errors.Join(c.restoreWith(makeUpFiles(t, 1, at), nil, nil), c.asAdmin().Open(t.Context(), 1)); err != nil {
		t.Fatal(err)
	}
	if r := c.Nodes[2].Ask(&seampb.Request{Read: &seampb.Read{Key: []byte("k01"), Mode: seampb.Read_AT, Timestamp: at}}).Wait(); r.Error == nil && len(r.Items) == 0 {
		t.Errorf("a restored key is absent at the backup's time:%s", fields(r))
	}
}
