package chaos

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

const (
	avoidedGauge = "seam_avoided"
	// slowDiskName is a fault that is dealt only if it is named, since it needs strace.
	slowDiskName = "slow-disk"
)

// A limp leaves a node alive and answering, but slower than the others, until it is mended.
type limp func(r *run, n *local.Node) (mend func(), err error)

// strike deals it as a fault.
func (l limp) strike(s strike) error {
	mend, err := l(s.run, s.nodes[0])
	if err != nil {
		return err
	}
	defer s.note("mend %v", s.nodes[0])
	defer mend()
	return s.wait()
}

func (r *run) sendLate(n *local.Node) (mend func(), err error) {
	r.note("delay what %v sends by 15-30 ms", n)
	r.setLinks(link{delay: 30 * time.Millisecond}, func(from, _ int) bool { return from == n.Index })
	return func() { r.network.set(nil) }, nil
}

func (r *run) slowSyncs(n *local.Node) (mend func(), err error) {
	r.note("delay every fsync of %v by 40 ms", n)
	return r.tamperWithSyncs(n, "delay_enter=40000")
}

func (r *run) stutter(n *local.Node) (mend func(), err error) {
	r.note("stop %v for 40 ms in every 100", n)
	ctx, stop := context.WithCancel(r.ctx)
	var stuttering sync.WaitGroup
	stuttering.Go(func() {
		for sleep(ctx, 60*time.Millisecond) == nil {
			n.Pause()
			sleep(ctx, 40*time.Millisecond)
			n.Resume()
		}
	})
	return func() { stop(); stuttering.Wait() }, nil
}

func (r *run) starve(n *local.Node) (mend func(), err error) {
	const loops = 10
	r.note("confine %v to one core, with %d busy loops", n, loops)
	free, err := confine(n.PID())
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(r.playing)
	mend = func() { stop(); free() }
	if err := r.spin(ctx, loops); err != nil {
		mend()
		return nil, err
	}
	return mend, nil
}

// spin runs busy loops on the core of cramped nodes, until ctx ends.
func (r *run) spin(ctx context.Context, loops int) error {
	for range loops {
		// It ends with its parent, however that ends.
		cmd := exec.CommandContext(ctx, "sh", "-c", "while kill -0 $PPID; do :; done")
		cramp(cmd)
		if err := cmd.Start(); err != nil {
			return err
		}
		r.background.Go(func() { _ = cmd.Wait() })
	}
	return nil
}

// limpScript slows one node after another, while both kinds of load run.
func limpScript(limps ...limp) Script {
	return Script{nodes: 3, settings: []string{neverMerge}, demands: workloadDemands(1), play: func(r *run) error {
		r.startWorkload()
		return r.underLedger(r.ledgerOf(60), func(t *traffic) error {
			for i, l := range limps {
				if err := r.outlast(t, l, r.cluster.Node(i%3)); err != nil {
					return err
				}
			}
			return nil
		})
	}}
}

// outlast requires that a slow node loses its leaders, is said to be avoided, stays so, and gets its share back.
func (r *run) outlast(t *traffic, l limp, victim *local.Node) error {
	nodes := r.cluster.Nodes()
	if err := r.awaitBalance(); err != nil {
		return err
	}
	mend, err := l(r, victim)
	if err != nil {
		return err
	}
	took, err := r.timed(func(context.Context) error {
		return expect(r.metric(victim, avoidedGauge) == 1 && r.metric(victim, leadersGauge) == 0, "%v still leads", victim)
	})
	began, won := r.now(), r.growth([]*local.Node{victim}, elections)
	err = errors.Join(err, sleep(r.ctx, 10*time.Second), r.saysAvoided(victim), expect(won() == 0, "%v led again while it was slow", victim))
	r.measure("%v had no leaders after %v; then %s", victim, took, t.since(began))
	mend()
	took, returned := r.timed(r.balanced(nodes))
	r.measure("it had its share again %v after it was mended", took)
	return errors.Join(err, returned)
}

func (r *run) saysAvoided(n *local.Node) error {
	type node struct{ Addr, Avoided string }
	var status struct{ Nodes []node }
	if err := r.seam(r.ctx, &status, "status"); err != nil {
		return err
	}
	i := slices.IndexFunc(status.Nodes, func(each node) bool { return each.Addr == n.Addr && each.Avoided != "" })
	if i < 0 {
		return fmt.Errorf("status does not say that %v is avoided: %v", n, status.Nodes)
	}
	r.note("%v is avoided: %s", n, status.Nodes[i].Avoided)
	return nil
}
