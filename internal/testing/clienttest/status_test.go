package clienttest

import (
	"errors"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestOldTransferIsNotCalledAbsentAtOneOfItsAccounts(t *testing.T) {
	t.Parallel()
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
	if got := must(c.RequestStatus(ctx, []byte("fees"), id)); got.State != client.RequestAbsent {
		t.Errorf("its fee, which is yet to be paid under the same ID, has the status %v", got)
	}
}

func TestTransactionThatLeavesNoVersionIsNotCalledAbsentAtItsKey(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	for name, txn := range map[string]*client.Txn{
		"delete":   client.NewTxn().Delete(key("b")),
		"span":     client.NewTxn().DeleteSpan(key("a"), key("c")),
		"declined": client.NewTxn().Transfer(key("b"), key("z"), 5, client.Floor(0)),
	} {
		ctx, id := t.Context(), client.RequestID(string(key(name)))
		must(c.Put(ctx, key("b"), []byte("1")))
		if _, err := c.Commit(ctx, txn, id); (err != nil) != (name == "declined") {
			t.Fatal(name, err)
		}
		if got, err := c.RequestStatus(ctx, key("b"), id); err == nil && got.State == client.RequestAbsent {
			t.Errorf("the transaction %q is absent", name)
		}
	}
}

func TestSingleWriteIsNotCalledAbsentForWantOfItsKey(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	ctx, id := t.Context(), client.RequestID(string(key("fee")))
	must(c.Add(ctx, key("a"), 1, id))
	for _, none := range [][]byte{nil, {}} {
		if got, err := c.RequestStatus(ctx, none, id); !errors.Is(err, client.ErrInvalid) || got.State != client.RequestUnknown {
			t.Errorf("without its key, the status is %v (%v)", got, err)
		}
	}
	if got := must(c.RequestStatus(ctx, nil, id, client.FromStart())); got.State != client.RequestAbsent {
		t.Errorf("a span delete that was never sent has the status %v", got)
	}
	if got := must(c.TransactionStatus(ctx, id)); got.State != client.RequestAbsent {
		t.Errorf("a transfer that shares the ID, and is yet to be paid, has the status %v", got)
	}
}
