//go:build !race

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/system"
)

// The cluster has had one key, which is deleted. The files are of a time after that.
// The node has heard of the restore, as "seam restore" requires, but its replica has missed all of it.
func TestUsedNodeThatMissedARestoreDeniesNoKey(t *testing.T) {
	t.Parallel()
	c := New(Config{Nodes: 3, Settings: settings.Default(), Still: true, Pins: true, Keys: []string{"a", "z"}})
	defer c.Close()
	c.Settle()
	c.unjudged(mutate("z", &seampb.Mutation{Kind: seampb.Mutation_PUT}), progressLimit, nil).Wait()
	at := c.unjudged(mutate("z", &seampb.Mutation{Kind: seampb.Mutation_DELETE}), progressLimit, nil).Wait().Timestamp
	c.RunFor(3 * time.Second)
	c.Partition(c.Nodes[:2], c.Nodes[2:])
	c.RunFor(10 * time.Second)
	if err := errors.Join(c.restoreWith(makeUpFiles(t, 1, at), nil, nil), c.asAdmin().Open(t.Context(), 1)); err != nil {
		t.Fatal(err)
	}
	n := c.Nodes[2]
	announce := &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{system.Records{}.Replace(system.RestoredKey, []byte{1})}}
	c.askSystem(&seampb.SystemOp{Update: announce}, func(system.Records, bool) {})
	c.RunFor(20 * time.Second) // its polls are a client's, which no partition stops
	for range 2 {
		if r := n.Ask(&seampb.Request{Read: &seampb.Read{Key: []byte("k01"), Mode: seampb.Read_AT, Timestamp: at}}).Wait(); r.Error == nil && len(r.Items) == 0 {
			t.Errorf("a restored key is absent at the backup's time:%s", fields(r))
		}
		n.Crash(Kill)
		n.Start()
		c.RunFor(time.Second)
	}
}
