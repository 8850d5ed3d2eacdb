//go:build knownbugs

package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/knownbug"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestDatedSpanDeleteKeepsItsAnswerThoughABusyKeyIsInItsSpan(t *testing.T) {
	if knownbug.Shows(t, "span-delete-over-a-busy-key") { // every time
		return
	}
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) {
		s.RangeMaxBytes, s.RequestMaxBytes = 8<<10, 16<<10
	}})
	ctx, c, house := t.Context(), connect(t, cluster.Endpoints(), nil), []byte("house")
	must(t, c.Split(ctx, house))
	id := client.DatedRequestID("close", c.Now())
	for i, began := 0, time.Now(); time.Since(began) < 30*time.Second; i++ {
		if _, err := c.DeleteSpan(ctx, []byte("c"), []byte("j"), id); err != nil {
			t.Fatalf("after %v, its repeat gets %v", time.Since(began), err)
		}
		_, err := c.Add(ctx, house, 1, client.DatedRequestID(fmt.Sprint(i), c.Now()))
		must(t, err)
		time.Sleep(10 * time.Millisecond)
	}
}
