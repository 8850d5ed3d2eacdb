package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// rearrangeLimit is how long a script waits for the cluster to rearrange itself.
const rearrangeLimit = 5 * time.Minute

// Metrics that scripts watch.
const (
	elections     = "seam_elections_total"
	failovers     = "seam_failovers_total"
	leadersGauge  = "seam_leaders"
	replicaGauge  = "seam_replicas"
	divergedCount = "seam_replicas_outvoted_total"
	disputedGauge = "seam_replicas_disputed"
	checkCount    = "seam_comparisons_total"
	rebuilds      = "seam_store_rebuilds_total"
)

// metric returns one of a running node's samples, or 0 if it does not answer.
func (r *run) metric(n *local.Node, name string) int {
	ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
	defer cancel()
	samples, _ := n.Metrics(ctx)
	return int(samples[name])
}

func (r *run) metrics(nodes []*local.Node, name string) (each []int) {
	for _, n := range nodes {
		each = append(each, r.metric(n, name))
	}
	return each
}

func (r *run) total(nodes []*local.Node, name string) (sum int) {
	for _, value := range r.metrics(nodes, name) {
		sum += value
	}
	return sum
}

// growth returns a function that tells how much a counter has grown since this call.
func (r *run) growth(nodes []*local.Node, name string) func() int {
	before := r.total(nodes, name)
	return func() int { return r.total(nodes, name) - before }
}

// timed awaits a condition, and returns how long it took.
func (r *run) timed(try func(context.Context) error) (time.Duration, error) {
	began := r.now()
	err := await(r.ctx, rearrangeLimit, try)
	return rounded(r.now() - began), err
}

// reaches is the condition that a metric's sum over some nodes is at least so much.
func (r *run) reaches(nodes []*local.Node, name string, least int) func(context.Context) error {
	return func(context.Context) error {
		return expect(r.total(nodes, name) >= least, "%s of %v has not reached %d", name, nodes, least)
	}
}

func expect(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// inOrder takes steps until one fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// placed is a line of `seam range list`.
type placed struct {
	Start, Leader      string
	Replicas, Learners []string
	Wanted             int `json:"wanted_replicas"`
}

// everyRange is the condition that no range draws a complaint.
func (r *run) everyRange(complaint func(placed) error) func(context.Context) error {
	return func(ctx context.Context) error {
		var ranges []placed
		err := r.seam(ctx, &ranges, "range", "list")
		for _, rg := range ranges {
			if err == nil {
				err = complaint(rg)
			}
		}
		if err != nil {
			sleep(ctx, time.Second/2) // a listing asks every node about every replica
		}
		return err
	}
}

// has reports whether a range has so many voters, and wants no more. The first may have five by itself.
func (rg placed) has(voters int) bool {
	return len(rg.Replicas) == rg.Wanted && (rg.Wanted == voters || rg.Start == "" && rg.Wanted == 5)
}

// shunned is the condition that every range has three voters, none on the given nodes.
func (r *run) shunned(nodes ...*local.Node) func(context.Context) error {
	return r.everyRange(func(rg placed) error {
		left := slices.ContainsFunc(nodes, func(n *local.Node) bool { return slices.Contains(rg.Replicas, n.Addr) })
		return expect(rg.has(3) && !left, "range %+v has not moved off %v", rg, nodes)
	})
}

// balanced is the condition that each node is within a fifth of the mean of
// replicas, and a third of that of leaders, which also follow the load.
func (r *run) balanced(nodes []*local.Node) func(context.Context) error {
	even := func(name string, parts int) error {
		each, sum := r.metrics(nodes, name), 0
		for _, n := range each {
			sum += n
		}
		mean := sum / len(nodes)
		return expect(max(slices.Max(each)-mean, mean-slices.Min(each)) <= mean/parts+2, "%s is uneven: %v", name, each)
	}
	return func(context.Context) error { return errors.Join(even(replicaGauge, 5), even(leadersGauge, 3)) }
}

func (r *run) awaitBalance() error {
	return await(r.ctx, rearrangeLimit, r.balanced(r.cluster.Nodes()))
}

// rebuilt is the condition that all three nodes hold every range, and agree.
func (r *run) rebuilt(ctx context.Context) error {
	each := r.metrics(r.cluster.Nodes(), replicaGauge)
	return errors.Join(expect(slices.Min(each) == slices.Max(each), "the nodes hold %v replicas", each), r.shunned()(ctx), r.whole(ctx))
}
