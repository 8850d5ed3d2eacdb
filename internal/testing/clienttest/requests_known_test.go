//go:build knownbugs

package clienttest

import (
	"errors"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/knownbug"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestOldTransferIsNotCalledAbsentAtOneOfItsAccounts(t *testing.T) {
	if knownbug.Shows(t, "old-transfer-is-absent") { // every time
		return
	}
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) { s.HistoryKeep = time.Second }})
	c, ctx, payer, id := clientOf(t, cluster.Endpoints()...), t.Context(), []byte("a"), client.RequestID("pay")
	paid := must(c.Commit(ctx, client.NewTxn().Transfer(payer, []byte("z"), 5), id))
	for err := error(nil); !errors.Is(err, client.ErrTooOld); time.Sleep(100 * time.Millisecond) {
		must(c.Add(ctx, payer, 1))
		_, err = c.Get(ctx, payer, client.AtConfirmed(paid.Timestamp))
	}
	if got, err := c.RequestStatus(ctx, payer, id); err == nil && got.State == client.RequestAbsent {
		t.Error("a transfer that was paid is absent")
	}
}
