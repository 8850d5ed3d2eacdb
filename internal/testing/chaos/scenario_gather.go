package chaos

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// gatherersScript has enough stores that three gather the high-water marks for all, and aims at those.
func gatherersScript() Script {
	return Script{nodes: 14, settings: StormSettings, demands: workloadDemands(10), play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		for _, victims := range []int{1, 3, 2} {
			for _, begin := range []func([]*local.Node){
				func(nodes []*local.Node) { r.kill(nodes...) },
				func(nodes []*local.Node) {
					r.note("cut %v off", nodes)
					r.setLinks(link{cut: true}, across(nodes))
				},
				func(nodes []*local.Node) {
					r.note("pause %v", nodes)
					for _, n := range nodes {
						n.Pause()
					}
				},
			} {
				nodes, err := r.byFallingID()
				if err != nil {
					return err
				}
				begin(nodes[:victims])
				if err := errors.Join(sleep(r.ctx, 3*time.Second), r.heal(), sleep(r.ctx, 2*time.Second)); err != nil {
					return err
				}
			}
		}
		return nil
	}}
}

// byFallingID returns the nodes once all are live.
func (r *run) byFallingID() (nodes []*local.Node, err error) {
	type member struct {
		ID   uint64
		Addr string
		Live bool
	}
	err = await(r.ctx, settleLimit, func(ctx context.Context) error {
		var status struct{ Nodes []member }
		err := r.seam(ctx, &status, "status")
		slices.SortFunc(status.Nodes, func(a, b member) int { return cmp.Compare(b.ID, a.ID) })
		nodes = nil
		for _, m := range status.Nodes {
			if i := slices.Index(r.endpoints, m.Addr); i >= 0 && m.Live {
				nodes = append(nodes, r.cluster.Node(i))
			}
		}
		return errors.Join(err, expect(len(nodes) == len(r.endpoints), "only %d nodes are live", len(nodes)))
	})
	return nodes, err
}
