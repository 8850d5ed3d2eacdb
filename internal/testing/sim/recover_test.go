//go:build !race

package sim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/ops/inquiry"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

var recoverySeeds = flag.Int("recovery-seeds", 6, "how many storms TestRecoveryAtBadMoments has")

// While ranges split, merge and move in a storm, copies of the cluster lose two or three
// disks just as a change is on its way. Each copy must be whole after a recovery, and
// must have every acknowledged write outside the spans that were said to be lost.
func TestRecoveryAtBadMoments(t *testing.T) {
	t.Parallel()
	var recoveries, spans int
	for seed := range Seeds(1, *recoverySeeds) {
		config := randomConfig(seed)
		config.Nodes, config.Pace = placement.Replication+int(seed%3), Calm
		c := New(config)
		s := newStorm(c, map[*identity]*disk.Disk{})
		s.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
			return !slices.Contains([]string{"crash", "pause", "partition", "deaf to some ranges", "stalled tasks", "join", "leave"}, f.name)
		})
		newWorkload(c).start()
		s.after(s.gap, s.blow)
		var next time.Duration
		c.spy = func(p Packet) {
			if c.now < next || !eventful(p.Batch) || !c.chance(0.1) {
				return
			}
			next = c.now + 2*time.Second
			c.After(c.between(100*time.Microsecond, 4*time.Millisecond), func() {
				lost, err := recoverCopy(c)
				if recoveries, spans = recoveries+1, spans+lost; err != nil {
					t.Errorf("seed %d at %v: %v", seed, c.now, err)
				}
			})
		}
		c.RunFor(8 * time.Second)
		if c.Close(); c.Err() != nil {
			t.Errorf("seed %d: %v", seed, c.Err())
		}
	}
	if t.Logf("%d recoveries rebuilt %d spans", recoveries, spans); spans == 0 {
		t.Error("nothing was lost")
	}
}

func recoverCopy(c *Cluster) (spans int, _ error) {
	order := c.rnd.Perm(len(c.Nodes))[:min(pick(c, 2, 2, 3), len(c.Nodes)-1)]
	var lost, twins []*Node
	for _, i := range order {
		lost = append(lost, c.Nodes[i])
	}
	r := c.copyWithout(lost...)
	defer r.Close()
	for _, i := range order {
		twins = append(twins, r.Nodes[i])
	}
	var losses []inquiry.Loss
	for began := r.now; r.err == nil && (r.now < began+5*time.Second || r.whole() != nil); {
		r.RunFor(r.between(time.Millisecond, time.Second))
		plan, err := r.Recover(pick(r, r.running()...), twins)
		if err != nil && !errors.Is(err, inquiry.ErrUnsettled) || r.now > began+settleLimit {
			return 0, fmt.Errorf("%s\n%s", r.Named(fmt.Sprint(err, r.whole())), r.Status())
		}
		if losses = append(losses, plan.Losses...); len(plan.Losses) > 0 && r.chance(0.3) {
			n := pick(r, r.running()...)
			n.Crash(pick(r, Kill, PowerLoss))
			n.Start()
		}
		if len(plan.Losses) == 0 && len(r.running()) < placement.Replication {
			r.Add()
		}
	}
	for _, key := range r.config.Keys {
		if !slices.ContainsFunc(losses, func(l inquiry.Loss) bool { return l.Contains([]byte(key)) }) {
			r.require(&seampb.Request{Read: &seampb.Read{Key: []byte(key)}})
		}
	}
	r.Judge()
	return len(losses), r.err
}
