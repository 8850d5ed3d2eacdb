package chaos

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

// forgotten is how many of the ledger's writes a disk is made to forget, at least.
const forgotten = 2000

// outage is three nodes that lose their majority for a time, under either load.
// Requests may fail, but answers must be right, and no write may be lost.
type outage struct {
	*run
	a, b, c *local.Node
	// ranges is how many bulk ranges are probed beside the load's.
	ranges int
	// vigil is how long a forgetful majority is watched.
	vigil time.Duration
	// commits waits until the given nodes have acknowledged more writes.
	commits func(nodes ...*local.Node) error
}

func outageScript(ranges int, vigil time.Duration, play func(outage) error) Script {
	return Script{nodes: 3, settings: []string{neverMerge}, play: func(r *run) error {
		if err := r.carve(ranges, 100); err != nil {
			return err
		}
		return play(outage{run: r, a: r.cluster.Node(0), b: r.cluster.Node(1), c: r.cluster.Node(2), ranges: ranges, vigil: vigil})
	}}
}

// recorded plays a story under the workload whose history the checker judges.
func recorded(story func(outage) error) func(full bool) Script {
	return func(full bool) Script {
		return outageScript(sized(full, 200, 8), sized(full, 30*time.Second, 5*time.Second), func(o outage) error {
			o.commits = func(...*local.Node) error { return o.writeAll(o.ranges) }
			o.startWorkload()
			return story(o)
		})
	}
}

// withLedger plays a story with the ledger's writes at stake.
func withLedger(story func(outage) error) func(full bool) Script {
	return oneSize(outageScript(20, 15*time.Second, func(o outage) error {
		o.commits = o.awaitWrites
		return o.duringLedger(o.ledgerOf(50), func(t *traffic) error {
			err := inOrder(
				func() error { return story(o) },
				o.heal,
				func() error { return await(o.ctx, rearrangeLimit, o.rebuilt) },
				func() error { return o.commits(o.a, o.b, o.c) },
			)
			t.stop()
			return errors.Join(err, o.heal())
		})
	}))
}

// awaitWrites waits until the given nodes have answered more of the ledger's writes.
func (r *run) awaitWrites(nodes ...*local.Node) error {
	const writes = "seam_writes_total"
	return await(r.ctx, rearrangeLimit, r.reaches(nodes, writes, r.total(nodes, writes)+forgotten))
}

// restart has A restart while C is dead, and then reboots all three.
func (o outage) restart() error {
	o.kill(o.c)
	return inOrder(
		func() error { return o.commits(o.a, o.b) },
		func() error { o.kill(o.a); return o.timeReturn("two of three", o.ranges, o.a) },
		func() error { return o.commits(o.a, o.b) },
		func() error { o.kill(o.a, o.b); return o.reboot(o.a, o.b, o.c) },
		func() error { return o.timeReturn("the rebooted cluster", o.ranges, o.a, o.b, o.c) },
	)
}

// forgetfulMajority has A and B acknowledge writes while C is cut off. Then A
// forgets them, and B is down. A and C are a majority that knows nothing of
// those writes, and must not serve.
func forgetfulMajority(wiped, rebooted bool) func(outage) error {
	return func(o outage) error {
		o.isolate(o.c)
		backup, err := o.backUp(o.a)
		if err != nil {
			return err
		}
		return inOrder(
			func() error { return o.writeAll(o.ranges) },
			func() error { return o.commits(o.a, o.b) },
			func() error { return o.forget(o.a, o.b, backup, wiped, rebooted) },
			func() error { return o.expectRefusal(o.ranges, o.vigil, o.etcd[0], o.etcd[2], o.goClients[0]) },
			func() error { return o.timeReturn("the healed cluster", o.ranges, o.b) },
		)
	}
}

// undecided reboots B while A is away, which nothing can tell from
// a restored disk. A cannot be declared gone, and then returns.
func (o outage) undecided() error {
	o.kill(o.a)
	return inOrder(
		func() error { return o.commits(o.b, o.c) },
		func() error { o.kill(o.b); return errors.Join(o.reboot(o.b), o.start(o.b)) },
		func() error { return o.expectRefusal(o.ranges, 10*time.Second, o.etcd[1], o.etcd[2], o.goClients[0]) },
		func() error { return await(o.ctx, settleLimit, o.namesAwaited(o.b, o.a)) },
		func() error {
			err := o.seam(o.ctx, nil, "node", "remove", "--force", o.a.Addr)
			return expect(strings.Contains(fmt.Sprint(err), "seam salvage"), "the forced removal ended with %v", err)
		},
		func() error { return o.timeReturn("the healed cluster", o.ranges, o.a) },
		func() error { return o.commits(o.b, o.c) },
	)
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

// timeReturn starts nodes, and measures how soon n bulk ranges take writes.
func (r *run) timeReturn(who string, n int, nodes ...*local.Node) error {
	began := r.now()
	if err := errors.Join(r.start(nodes...), r.writeAll(n)); err != nil {
		return fmt.Errorf("%s did not serve: %w", who, err)
	}
	r.measure("%s took writes to %d ranges %v after the start of %v", who, n, rounded(r.now()-began), nodes)
	return nil
}

// expectRefusal keeps trying writes and current reads of n bulk keys, and fails
// if any is answered. Follower reads may be, and are judged with the history.
func (r *run) expectRefusal(n int, vigil time.Duration, vias ...api) error {
	watching, stop := context.WithTimeout(r.ctx, vigil)
	defer stop()
	var refusals atomic.Int64
	const kinds = 4
	err := inParallel(kinds*len(vias), kinds*len(vias), func(i int) error {
		for k := i; sleep(watching, 10*time.Millisecond) == nil; k++ {
			op := checker.Op{Client: 700 + i, Kind: checker.Get, Key: r.bulkKey(k % n)}
			switch i % kinds {
			case 0:
				op.Kind, op.Value = checker.Put, r.newLabel(100)
			case 1:
				op.Recent = true
			case 2:
				op.At, op.Local = time.Now().UnixNano(), true
			}
			done := r.do(r.ctx, vias[i/kinds], time.Second, op)
			if done.Outcome != checker.OK {
				refusals.Add(1)
			} else if i%kinds == 0 || i%kinds == 3 {
				return fmt.Errorf("a forgetful majority answered: %v", done)
			}
		}
		return nil
	})
	if err == nil {
		r.measure("for %v the forgetful majority answered no write or current read; %d requests were refused", vigil, refusals.Load())
	}
	return err
}
