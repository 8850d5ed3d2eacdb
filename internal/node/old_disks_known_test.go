//go:build knownbugs && system

package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The third node gets a payment from one range's leader, and never the record of its request ID from the other's.
// The other two are then put back on older disks, and an operator gives up what those have lost.
func TestRepeatPaysNothingTwiceAfterOldDisksAreAccepted(t *testing.T) {
	if knownbug.Shows(t, "accepted-old-disks") {
		return
	}
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	account, id := []byte("account"), "z/payment"
	must(t, s.client(all...).Split(ctx, []byte("z")))
	backups := []string{all[0].backUp(), all[1].backUp()}
	s.put("later", all...)
	all[2].hearGoOn(all[:2]...)
	s.awaitWhole(all...)

	c := s.client(all[:2]...)
	must(t, errors.Join(c.TransferLeader(ctx, account, all[0].node.StoreID()), c.TransferLeader(ctx, []byte(id), all[1].node.StoreID())))
	s.setCuts(func(a, b *machine, lane transport.Lane) bool {
		return lane == transport.Lane_TUNNEL || a == all[1] && b == all[2] || a == all[2] && b == all[1]
	})
	payment, dated := client.NewTxn().Add(account, 10), client.DatedRequestID(id, c.Now())
	_, err := c.Commit(ctx, payment, dated)
	must(t, err)

	s.isolate(all[2])
	s.kill(all[:2]...)
	for i, backup := range backups {
		all[i].replaceDisk(backup)
	}
	s.isolate()
	s.start(all[:2]...)
	all[1].accept()
	s.expect("later", all[2])
	c = s.client(all[2])
	_, err = c.Commit(ctx, payment, dated)
	balance, readErr := c.Get(ctx, account)
	if must(t, readErr); string(balance.Value) != "10" {
		t.Errorf("the repeat ends with %v, and leaves %s of a payment of 10", err, balance.Value)
	}
}
