package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/storage/backup"
)

// These tests lose one disk of a range, beside another that has rebooted, or only looks as if it had.

// expectStranded waits until a forced removal is refused for want of a safe quorum, and fails the test if it goes ahead.
func (s *site) expectStranded(lost uint64, endpoints ...*machine) {
	s.t.Helper()
	operator := s.operator(endpoints...)
	eventually(s.t, "a refusal that names salvage", func() bool {
		err := operator.DeclareGone(s.t.Context(), &seampb.NodeStatus{Store: lost})
		if err == nil {
			s.t.Error("the forced removal went ahead")
		}
		return err == nil || strings.Contains(err.Error(), "seam salvage")
	})
}

// expectSalvaged ends the cluster by a salvage, and fails the test unless the files have a value of k.
func (s *site) expectSalvaged(value string, endpoints ...*machine) {
	t, ctx, dir := s.t, s.t.Context(), s.t.TempDir()
	t.Helper()
	run, err := s.operator(endpoints...).FindSurvivors(ctx, dir)
	must(t, err)
	must(t, run.End(ctx))
	result, err := run.Export(ctx, func(string, int, int) {})
	must(t, err)
	must(t, run.Finish(ctx, result, nil))
	files, err := backup.Open(dir)
	must(t, err)
	manifest, err := backup.ReadManifest(ctx, files)
	must(t, err)
	var got []byte
	for _, span := range manifest.Spans {
		must(t, backup.ReadSpan(ctx, files, span, func(chunk *backup.Chunk) error {
			for _, item := range chunk.Versions {
				if string(item.Key) == "k" {
					got = slices.Clone(item.Value)
				}
			}
			return nil
		}))
	}
	if string(got) != value {
		t.Errorf("the salvage has %q, and should have %q", got, value)
	}
}

// awaitDropped waits until no range names a store that is gone.
func (m *machine) awaitDropped(store uint64) {
	m.site.t.Helper()
	eventually(m.site.t, "the ranges to drop a store", func() bool { return m.countsAsGone(store) })
}

func TestRepeatPaysNothingTwiceAfterAForcedRemovalBesideAnUnseenRestore(t *testing.T) {
	t.Parallel()
	for name, unchecked := range map[string]bool{"by the command": false, "by a mark that it sent before the restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			removeBesideAnUnseenRestore(t, unchecked)
		})
	}
}

// The third node gets a payment from one range's leader, and neither the record of its request ID nor any news of the
// other's. That one is then put back on an older disk, which looks like a reboot, and the first is to be declared gone.
func removeBesideAnUnseenRestore(t *testing.T, unchecked bool) {
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	dead, restored, third := all[0], all[1], all[2]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	account, id := []byte("account"), "z/payment"
	everyone := s.client(all...)
	transfer := func(via *client.Client, key []byte, m *machine) {
		eventually(t, "a transfer of leadership", func() bool { return via.TransferLeader(briefly(t), key, m.node.StoreID()) == nil })
	}
	must(t, everyone.Split(ctx, []byte("z")))
	for _, m := range []*machine{third, restored, dead} { // which shows that each has both ranges
		transfer(everyone, account, m)
		transfer(everyone, []byte(id), m)
	}
	restored.kill()
	s.isolate(third)
	old := restored.backUp()

	// The third gets its one link only once its logs are behind. If it won an election, it would know of no live node to hand over to.
	c := s.client(dead, restored)
	transfer(c, account, dead)
	transfer(c, []byte(id), restored)
	dated := client.DatedRequestID(id, c.Now())
	pay := func() error {
		_, err := c.Commit(ctx, client.NewTxn().Add(account, 10), dated)
		return err
	}
	must(t, pay())
	s.setCuts(func(a, b *machine, lane transport.Lane) bool {
		return lane == transport.Lane_TUNNEL || a == third && (b == restored || onlyGossip(lane))
	})
	eventually(t, "the third node to have the payment", func() bool {
		_ = c.TransferLeader(briefly(t), account, dead.node.StoreID()) // it gets nothing from the other
		got, err := s.operator(third).Read(ctx, third.addr, &seampb.Read{Key: account, Mode: seampb.Read_RECENT})
		return err == nil && string(got.Item.GetValue()) == "10"
	})

	gone := dead.node.StoreID()
	s.isolate(third)
	s.kill(dead, restored)
	restored.replaceDisk(old)
	s.isolate()
	s.start(restored)
	if unchecked {
		third.markGone(gone)
	} else {
		s.expectStranded(gone, third)
	}
	c = s.client(third)
	ctx, cancel = context.WithTimeout(t.Context(), 2*electionsWait)
	defer cancel()
	if err := pay(); err == nil {
		balance, _ := c.Get(t.Context(), account)
		t.Errorf("a payment of 10 and its repeat leave %s", balance.Value)
	}
}

// markGone is the last step of a forced removal, without its checks. The other nodes may have stopped since they saved its audit entry.
func (m *machine) markGone(store uint64) {
	t := m.site.t
	eventually(t, "the mark to be taken", func() bool {
		return m.node.RemoveOnceAudited(t.Context(), &seampb.RemoveRequest{Store: store, Force: true}) == nil
	})
}
