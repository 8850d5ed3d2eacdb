package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

const (
	// probedRanges is how many bulk ranges a drill probes beside the ledger's.
	probedRanges = 20
	// forgotten is how many of the ledger's writes a disk is made to forget, at least.
	forgotten = 2000
)

// throughOutage plays a story on three nodes during a run of the ledger, whose
// requests may fail. Its answers must be right, and it must lose no write.
func throughOutage(story func(r *run, a, b, c *local.Node) error) Script {
	return Script{nodes: 3, settings: []string{neverMerge}, play: func(r *run) error {
		if err := r.carve(probedRanges, 100); err != nil {
			return err
		}
		t, err := r.startLedger(r.ledgerOf(50))
		if err != nil {
			return err
		}
		nodes := r.cluster.Nodes()
		err = inOrder(
			func() error { return story(r, nodes[0], nodes[1], nodes[2]) },
			r.heal,
			func() error { return await(r.ctx, drillLimit, r.rebuilt) },
			func() error { return r.awaitWrites(nodes...) },
		)
		t.stop()
		return errors.Join(err, r.heal(), t.wait())
	}}
}

// awaitWrites waits until the given nodes have answered more of the ledger's writes.
func (r *run) awaitWrites(nodes ...*local.Node) error {
	const writes = "seam_writes_total"
	return await(r.ctx, drillLimit, r.reaches(nodes, writes, r.total(nodes, writes)+forgotten))
}

// returnsDrill gives each node in turn a disk that has forgotten. At the end
// the majority is the two that were restored.
func returnsDrill() Script {
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		return r.underLedger(r.ledgerOf(100), func(t *traffic) error {
			nodes := r.cluster.Nodes()
			round := func(n *local.Node, how string, lose func(backup string) error) error {
				backup, err := r.backUp(n)
				if err := errors.Join(err, r.awaitWhole(), r.awaitWrites(nodes...)); err != nil {
					return err
				}
				r.kill(n)
				began := r.now()
				if err := errors.Join(lose(backup), r.start(n), await(r.ctx, drillLimit, r.rebuilt)); err != nil {
					return err
				}
				r.measure("%v came back %s, and was whole after %v; %s", n, how, rounded(r.now()-began), t.since(began))
				return nil
			}
			a, b, c := nodes[0], nodes[1], nodes[2]
			return inOrder(
				func() error { return round(a, "empty", func(string) error { return a.Wipe() }) },
				func() error { return round(b, "with an old disk", b.Restore) },
				func() error {
					return round(c, "rebooted, with an old disk", func(backup string) error { return errors.Join(c.Restore(backup), r.reboot(c)) })
				},
				func() error { r.kill(a); return r.awaitWrites(b, c) },
				func() error { return r.start(a) },
			)
		})
	}}
}

// forgetfulDrill is forgetfulScript with the ledger's writes at stake.
func forgetfulDrill(wiped, rebooted bool) func() Script {
	return func() Script {
		return throughOutage(func(r *run, a, b, c *local.Node) error {
			r.isolate(c)
			backup, err := r.backUp(a)
			return inOrder(
				func() error { return errors.Join(err, r.writeAll(probedRanges), r.awaitWrites(a, b)) },
				func() error { return r.forget(a, b, backup, wiped, rebooted) },
				func() error {
					return r.expectRefusal(probedRanges, 15*time.Second, r.etcd[0], r.etcd[2], r.goClients[0])
				},
				func() error { return r.timeReturn("the healed cluster", probedRanges, b) },
			)
		})
	}
}

func restartDrill() Script {
	return throughOutage(func(r *run, a, b, c *local.Node) error {
		r.kill(c)
		return inOrder(
			func() error { return r.awaitWrites(a, b) },
			func() error { r.kill(a); return r.timeReturn("two of three", probedRanges, a) },
			func() error { return r.awaitWrites(a, b) },
			func() error { r.kill(a, b); return r.reboot(a, b, c) },
			func() error { return r.timeReturn("the rebooted cluster", probedRanges, a, b, c) },
		)
	})
}

// undecidedDrill reboots B while A is away, which only an operator can tell from
// a restored disk. A then returns, although it was declared gone.
func undecidedDrill() Script {
	return throughOutage(func(r *run, a, b, c *local.Node) error {
		r.kill(a)
		return inOrder(
			func() error { return r.awaitWrites(b, c) },
			func() error { r.kill(b); return errors.Join(r.reboot(b), r.start(b)) },
			func() error {
				return r.expectRefusal(probedRanges, 10*time.Second, r.etcd[1], r.etcd[2], r.goClients[0])
			},
			func() error { return await(r.ctx, settleLimit, r.namesAwaited(b, a)) },
			func() error {
				began := r.now()
				err := errors.Join(r.seam(r.ctx, nil, "node", "remove", "--force", a.Addr), r.writeAll(probedRanges))
				r.measure("every range took a write %v after %v was declared gone", rounded(r.now()-began), a)
				return errors.Join(err, r.awaitWrites(b, c))
			},
		)
	})
}

// namesAwaited is the condition that `seam status` says for whom a node waits.
func (r *run) namesAwaited(waiter, awaited *local.Node) func(context.Context) error {
	return func(ctx context.Context) error {
		var status struct {
			Nodes []struct {
				Addr       string
				WaitingFor []string `json:"waiting_for"`
			}
		}
		err := r.seam(ctx, &status, "status")
		for _, n := range status.Nodes {
			if n.Addr == waiter.Addr && len(n.WaitingFor) == 1 && n.WaitingFor[0] == awaited.Addr {
				return nil
			}
		}
		return errors.Join(err, expect(false, "the status does not say that %v waits for %v: %+v", waiter, awaited, status))
	}
}
