package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

// elasticScript is a storm on a cluster that begins as one node, grows, shrinks to three,
// and grows again on the machines that were removed. While each change is under way, a
// node goes back to a copy of its folder from any earlier time.
func elasticScript(full bool) Script {
	most := sized(full, 7, 4)
	demands := workloadDemands(sized(full, 30, 1))
	demands.Counters = map[string]int64{splits: 1, merges: 1, snapshots: int64(most), harmedPackets: 1}
	return Script{nodes: 1, settings: StormSettings, demands: demands, play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		e := &elastic{
			strike: strike{r, r.random(0), r.cluster.Nodes(), sized(full, 2*time.Second, time.Second)},
			copies: map[*local.Node][]string{},
		}
		for _, size := range []int{most, 3, most} {
			for len(e.nodes) != size {
				change := e.enlist
				if len(e.nodes) > size {
					change = e.retire
				}
				if err := inOrder(e.prepare, change, e.serves); err != nil {
					return fmt.Errorf("with %d nodes: %w", len(e.nodes), err)
				}
			}
		}
		return nil
	}}
}

// elastic changes the size of a cluster, whose members are its strike's nodes.
type elastic struct {
	strike
	// copies are all the backups of each member.
	copies  map[*local.Node][]string
	removed []*local.Node
}

// prepare draws the victims of the next change, and backs up two of them.
func (e *elastic) prepare() error {
	e.Shuffle(len(e.nodes), func(i, j int) { e.nodes[i], e.nodes[j] = e.nodes[j], e.nodes[i] })
	for _, n := range e.nodes[:min(2, len(e.nodes))] {
		backup, err := e.backUp(n)
		if err != nil {
			return err
		}
		e.copies[n] = append(e.copies[n], backup)
	}
	if len(e.nodes) < 3 {
		return e.wait()
	}
	return e.awaitWhole()
}

func (e *elastic) enlist() error {
	n, err := e.newcomer()
	if err != nil {
		return err
	}
	err = e.disturb()
	e.nodes = append(e.nodes, n)
	return err
}

// newcomer starts an empty node, on a machine that was removed if there is one.
func (e *elastic) newcomer() (*local.Node, error) {
	ctx, cancel := context.WithTimeout(e.ctx, settleLimit)
	defer cancel()
	if len(e.removed) > 0 {
		n := e.removed[0]
		e.removed = e.removed[1:]
		e.note("add %v again, with an empty folder", n)
		return n, errors.Join(e.start(n), n.WaitReady(ctx))
	}
	e.note("add a node to %d", len(e.nodes))
	n, err := e.cluster.Add(ctx)
	if err != nil {
		return nil, err
	}
	return n, e.attend(n)
}

// retire removes a node, and destroys its disk the moment that the command allows it.
func (e *elastic) retire() error {
	n := e.nodes[e.IntN(len(e.nodes))]
	e.note("remove %v from %d", n, len(e.nodes))
	err := inOrder(
		func() error { return e.insistOn("node", "remove", "--no-wait", n.Addr) },
		e.disturb,
		func() error { return e.insistOn("node", "remove", n.Addr) },
	)
	if err != nil {
		return err
	}
	e.kill(n)
	e.note("wipe %v, which was removed", n)
	e.nodes = slices.DeleteFunc(e.nodes, func(m *local.Node) bool { return m == n })
	e.removed = append(e.removed, n)
	delete(e.copies, n)
	return n.Wipe()
}

// disturb strikes in the middle of a change. With fewer than three nodes, one may hold
// the only copy of a write, so no disk is restored. Otherwise it is the fault "forgetful".
func (e *elastic) disturb() error {
	if len(e.nodes) < 3 {
		return e.outage(1+e.IntN(len(e.nodes)), e.IntN(2) == 0)
	}
	a, b, c := e.nodes[0], e.nodes[1], e.nodes[2]
	age := e.IntN(len(e.copies[a]))
	e.isolate(c)
	sleep(e.ctx, time.Duration(e.Int64N(int64(2*e.hold))))
	e.note("take copy %d of the %d that %v has", age+1, len(e.copies[a]), a)
	err := e.forget(a, b, e.copies[a][age], false, e.IntN(2) == 0)
	return errors.Join(err, e.wait(), e.start(b))
}

// serves requires that every range is confirmed by its leader, and that each member is
// ready again, counts all keys as they are now, and takes writes and current reads in every lane.
func (e *elastic) serves() error {
	err := inParallel(len(e.nodes), len(e.nodes), func(i int) error {
		n := e.nodes[i]
		return await(e.ctx, recoveryLimit, func(ctx context.Context) error {
			if err := n.WaitReady(ctx); err != nil {
				return err
			}
			return e.etcd[n.Index].count(ctx, "")
		})
	})
	err = errors.Join(err, await(e.ctx, recoveryLimit, func(ctx context.Context) error {
		_, _, err := e.goClients[0].Count(ctx, []byte(e.prefix), []byte(e.prefix+"~"), client.Snapshot())
		return err
	}))
	inParallel(len(e.nodes)*lanes, len(e.nodes)*lanes, func(i int) error {
		e.demandService(e.etcd[e.nodes[i/lanes].Index], i%lanes, 700+i)
		return nil
	})
	return err
}

// attend gives a node that joined during the run its own callers, and its part in the verdict.
func (r *run) attend(n *local.Node) error {
	via, err := dialEtcd(n.Addr, r.secure)
	if err != nil {
		return err
	}
	m := &meter{web: r.meters[0].web, url: r.scheme() + n.HTTP}
	r.endpoints, r.etcd, r.meters = append(r.endpoints, n.Addr), append(r.etcd, via), append(r.meters, m)
	r.repeat(250*time.Millisecond, func() { m.sample(r.playing) })
	for i := range etcdWorkersPerNode {
		r.workload.startWorker(goWorkers+n.Index*etcdWorkersPerNode+i, via)
	}
	return nil
}
