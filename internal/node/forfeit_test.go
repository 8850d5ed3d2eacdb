package node_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/ops/admin"
)

// These tests are of what "seam init --force" leaves behind when it gives up writes.

// The third node gets two payments from one range's leader, and never the records of their request IDs from the other's.
// The other two are then put back on older disks, and an operator gives up what those have lost.
func TestRepeatPaysNothingTwiceAfterOldDisksAreAccepted(t *testing.T) {
	t.Parallel()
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
	pay := func(id client.WriteOption) error {
		_, err := c.Commit(ctx, client.NewTxn().Add(account, 10), id)
		return err
	}
	dated, undated := client.DatedRequestID(id, c.Now()), client.RequestID(id+"/undated")
	must(t, errors.Join(pay(dated), pay(undated)))
	lost, err := c.Put(ctx, []byte("z/lost"), []byte("seen"))
	must(t, err)
	eventually(t, "the third node to have the payments", func() bool {
		got, err := s.operator(all[2]).Read(ctx, all[2].addr, &seampb.Read{Key: account, Mode: seampb.Read_RECENT})
		return err == nil && string(got.Item.GetValue()) == "20"
	})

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
	if got, err := c.Get(ctx, []byte("z/lost"), client.At(lost.Timestamp)); !errors.Is(err, client.ErrTooOld) {
		t.Errorf("a read from before the word gives %q, %v", got.Value, err)
	}
	for _, id := range []client.WriteOption{dated, undated} {
		if err := pay(id); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("a repeat ends with %v", err)
		}
	}
	must(t, errors.Join(pay(client.RequestID("z/new")), pay(client.DatedRequestID("z/new/dated", c.Now()))))
	balance, err := c.Get(ctx, account)
	if must(t, err); string(balance.Value) != "40" {
		t.Errorf("four payments of 10 leave %s", balance.Value)
	}
}

// The old disk is kept, as it may be the best that some range has.
func TestRecoveryOfADeadNodeBesideAnOldDiskLeadsToTheWord(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	dead := storesOf(all[1])
	all[0].replaceDisk(s.leaveThirdBehind(all)[0])
	all[1].kill()
	s.isolate()
	s.start(all[0])
	all[2].awaitNode("the old disk to be reported", func(n *seampb.NodeStatus) bool { return len(n.OldDisks) > 0 })
	if err := s.operator(all[2]).Recover(t.Context(), dead, nil); !errors.Is(err, admin.ErrOldDisks) {
		t.Fatalf("the recovery gave %v", err)
	}
	all[0].accept()
	s.expect("later", all[2])
}

// The other store may hold ranges that have lost nothing.
func TestWordForASoleVoterThatKnowsAnotherStoreIsAForfeit(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	founder := s.found(1)[0]
	other := s.add(1, founder)[0]
	s.setCuts(func(_, _ *machine, lane transport.Lane) bool { return lane == transport.Lane_BULK }) // so it gets no replica
	s.start(other)
	eventually(t, "the other to join", func() bool { return len(founder.status().GetNodes()) == 2 && len(other.status().GetNodes()) == 2 })
	founder.replaceDisk(founder.backUp())
	s.start(founder)
	founder.awaitDoubt("is a copy")
	_, err := s.operator(founder).Init(t.Context(), true)
	must(t, err)
	s.expect("old", other)
	if era, _ := seampb.LastForfeit(other.status().Lineage); era == 0 {
		t.Error("no range is told of the word")
	}
}

// All three voters are put back to before a split. A fourth node, with no replica, remembers the halves.
func TestRangeThatSplitAfterItsBackupsIsRebuiltByTheWord(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	voters := s.found(3)
	witness := s.add(1, voters...)[0]
	s.setCuts(func(_, _ *machine, lane transport.Lane) bool { return lane == transport.Lane_BULK }) // so it gets no replica
	s.start(witness)
	all := append(voters, witness)
	for _, m := range all {
		eventually(t, "the fourth node to join", func() bool { return len(m.status().GetNodes()) == 4 })
	}
	backups := []string{voters[0].backUp(), voters[1].backUp(), voters[2].backUp()}
	must(t, s.client(voters...).Split(t.Context(), []byte("c")))
	half, err := s.client(voters...).Describe(t.Context(), []byte("k"))
	must(t, err)
	witness.hearGoOn(voters...)
	eventually(t, "the fourth node to hear of the split", func() bool { return witness.status().GetRanges() == 2 })
	for i, m := range voters {
		m.replaceDisk(backups[i])
	}
	s.isolate()
	for _, m := range voters {
		s.start(m) // in turn, or the fourth would keep them out as a copy of the cluster
		m.awaitNode("the fourth node", func(n *seampb.NodeStatus) bool {
			return n.Store == witness.node.StoreID() && n.State == seampb.NodeStatus_LIVE
		})
	}
	for _, m := range voters {
		m.awaitNode("its wait to be reported", func(n *seampb.NodeStatus) bool { return n.Store == m.node.StoreID() && len(n.OldDisks) > 1 })
	}
	voters[0].accept()
	_, err = s.operator(voters[1]).Init(t.Context(), true) // three old disks need two words, unless all that waited was rebuilt
	t.Log(err)
	s.awaitWhole(all...)
	now, err := s.client(voters...).Describe(t.Context(), []byte("k"))
	if must(t, err); now.Generation <= half.Generation {
		t.Errorf("generation %d holds keys that %d has held", now.Generation, half.Generation)
	}
	s.expect("old", witness)
	s.put("new", witness)
	s.expect("new", voters...)
}

// A node that joined after the backups keeps them out, and would go on serving whatever it has a majority of.
func TestWordIsRefusedWhileANodeThatTheBackupsNeverKnewIsLeftOut(t *testing.T) {
	t.Parallel()
	s, voters, _, backups := stoppedWithWitnesses(t, 0)
	later := s.add(1, voters...)[0]
	all := append(slices.Clone(voters), later)
	s.start(all...)
	s.awaitWhole(all...)
	s.put("new", all...)
	later.hearGoOn(voters...)

	s.isolate(later)
	s.kill(voters...) // with no reboot, so that the backups know that they are old
	for i, m := range voters {
		m.dir = backups[i]
	}
	s.start(voters...)
	voters[0].awaitNode("the old disks to be reported", func(n *seampb.NodeStatus) bool { return len(n.OldDisks) > 0 })
	s.isolate()
	eventually(t, "the backups to hear of the later node", func() bool { return len(voters[0].status().GetDeparted()) > 0 })
	eventually(t, "the word to be refused", func() bool {
		answer, err := s.operator(voters[0]).Init(t.Context(), true)
		if answer.GetAccepted() {
			t.Fatal("the word was taken")
		}
		return errors.Is(err, admin.ErrNodeAway)
	})
}
