//go:build knownbugs

package expiry_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/testing/knownbug"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// All keys are due. The first span has several pages of them, and the second has one key.
func TestLargeSpanHoldsUpNoOtherExpiry(t *testing.T) {
	if knownbug.Shows(t, "expiry-falls-behind") {
		return
	}
	const batches, each = 20, 1000
	_, c := start(t, testcluster.Config{Nodes: 1})
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	for batch := range batches {
		txn := client.NewTxn()
		for i := range each {
			txn.Put(fmt.Appendf(nil, "a/%02d/%04d", batch, i), nil)
		}
		_, err := c.Commit(ctx, txn)
		must(t, err)
	}
	small, err := c.Put(ctx, []byte("s/1"), nil)
	must(t, err)
	now := c.Now() + int64(time.Hour)
	s, held := sweeperOf(c), markedCopy(now, now)
	held.Policies = system.Policies{{End: []byte("b"), ExpireAfter: int64(time.Minute)}, {Start: []byte("s"), ExpireAfter: int64(time.Minute)}}
	s.View = func() (*system.Copy, int64) { return held, now }
	stopped := make(chan struct{})
	go func() { s.Run(ctx); close(stopped) }()
	defer func() { stop(); <-stopped }()
	earlier := 0
	for batch, err := range c.Watch(ctx, nil, nil, client.WatchOptions{After: small.Timestamp}) {
		must(t, err)
		for _, change := range batch.Changes {
			if string(change.Key) != "s/1" {
				earlier++
			} else if earlier > batches*each/2 {
				t.Fatalf("the small span's key went after %d of the large one's %d", earlier, batches*each)
			} else {
				return
			}
		}
	}
}
