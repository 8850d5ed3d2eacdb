//go:build knownbugs

package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The third node gets a payment from one range's leader, and neither the record of its request ID nor any news of the
// other's. That one is then put back on an older disk, which looks like a reboot, and the first is declared gone.
func TestRepeatPaysNothingTwiceAfterAForcedRemovalBesideAnUnseenRestore(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, "removal-beside-a-restore") {
		return
	}
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	dead, restored, third := all[0], all[1], all[2]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	account, id := []byte("account"), "z/payment"
	must(t, s.client(all...).Split(ctx, []byte("z")))
	restored.kill()
	s.setCuts(func(a, b *machine, lane transport.Lane) bool {
		return lane == transport.Lane_TUNNEL || a == third && (b == restored || onlyGossip(lane))
	})
	backup := restored.backUp()

	c := s.client(dead, restored)
	must(t, errors.Join(c.TransferLeader(ctx, account, dead.node.StoreID()), c.TransferLeader(ctx, []byte(id), restored.node.StoreID())))
	dated := client.DatedRequestID(id, c.Now())
	pay := func() error {
		_, err := c.Commit(ctx, client.NewTxn().Add(account, 10), dated)
		return err
	}
	must(t, pay())
	eventually(t, "the third node to have the payment", func() bool {
		got, err := s.operator(third).Read(ctx, third.addr, &seampb.Read{Key: account, Mode: seampb.Read_RECENT})
		return err == nil && string(got.Item.GetValue()) == "10"
	})

	gone := storesOf(dead)
	s.isolate(third)
	s.kill(dead, restored)
	restored.replaceDisk(backup)
	s.isolate()
	s.start(restored)
	s.removeByForce(gone, third)
	s.expect("old", third)
	c = s.client(third)
	err := pay()
	balance, readErr := c.Get(ctx, account)
	if must(t, readErr); string(balance.Value) != "10" {
		t.Errorf("a payment of 10, and a repeat that ends with %v, leave %s", err, balance.Value)
	}
}
