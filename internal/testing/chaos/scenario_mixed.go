package chaos

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/local"
)

// keptDifferenceScript has the only upgraded node learn of a difference while it leads and is cut off, so that no log has that.
// It then follows a leader of the previous release. It must never give a wrong value, and must answer again once all are upgraded.
func keptDifferenceScript(wrong bool) Script {
	return Script{nodes: 3, build: buildPrevious, settings: []string{neverMerge, "range.check-every=1000h"}, play: func(r *run) error {
		nodes, kv, operator := r.cluster.Nodes(), r.goClients[0], admin.New(r.endpoints, r.secure)
		defer operator.Close()
		key, value := []byte("differing"), expand(r.newLabel(333))
		put := func() error {
			return await(r.ctx, settleLimit, func(ctx context.Context) error { return failure(kv.Put(ctx, key, []byte(value))) })
		}
		var wrongAnswer error
		answers := func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			got, err := kv.Get(ctx, key, client.Recent(), client.OnNode(nodes[0].Addr))
			if err == nil && string(got.Value) != value {
				wrongAnswer = errors.New("a replica that knew of a difference gave a wrong value")
			}
			return err
		}
		upgrade := func(n *local.Node) error {
			err := n.Stop(r.ctx)
			n.Binary = r.cfg.Binary
			return errors.Join(err, r.start(n))
		}
		if wrong {
			if err := errors.Join(r.garble(nodes[0], blindSpot, put), r.seam(r.ctx, nil, "node", "drain", "--cancel", nodes[0].Addr)); err != nil {
				return err
			}
		} else if err := put(); err != nil {
			return err
		}
		err := inOrder(
			func() error { return upgrade(nodes[0]) },
			func() error { return r.tellWhileCutOff(operator, key, nodes[0], nodes[1]) },
			func() error {
				if wrong { // the leader's own check finds that
					return errors.Join(await(r.ctx, settleLimit, answers), expect(r.total(nodes, divergedCount) == 1, "it was not outvoted"))
				}
				err := await(r.ctx, settleLimit, r.reaches(nodes, checkCount, 3))
				r.measure("after three checks that found no difference, a read there gives: %v", answers(r.ctx))
				return err
			},
			func() error { return errors.Join(upgrade(nodes[1]), r.awaitWhole()) },
			func() error { return errors.Join(upgrade(nodes[2]), r.awaitWhole()) },
			func() error { return await(r.ctx, settleLimit, answers) },
		)
		return errors.Join(err, wrongAnswer)
	}}
}

// tellWhileCutOff makes a node the leader of a key's range, and returns once another has taken over and the network is whole.
func (r *run) tellWhileCutOff(operator *admin.Client, key []byte, n, other *local.Node) error {
	kv := r.goClients[0]
	var rg client.Range
	storeOf := func(n *local.Node) uint64 {
		return rg.Replicas[slices.IndexFunc(rg.Replicas, func(replica client.Replica) bool { return replica.Addr == n.Addr })].Store
	}
	if err := await(r.ctx, settleLimit, func(ctx context.Context) (err error) {
		if rg, err = kv.Describe(ctx, key); err != nil || rg.Leader.Addr == n.Addr {
			return err
		}
		return errors.Join(kv.TransferLeader(ctx, key, storeOf(n)), errors.New("it does not lead yet"))
	}); err != nil {
		return err
	}
	// The node must reach another for the audit trail. So it is cut off only once it knows, while its entry is on its way.
	r.setLinks(link{delay: 300 * time.Millisecond}, func(from, _ int) bool { return from == n.Index })
	defer r.network.set(nil)
	ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
	defer cancel()
	r.background.Go(func() { _ = operator.CheckRange(ctx, n.Addr, key, storeOf(other)) })
	for err := error(nil); err == nil || !strings.Contains(err.Error(), "different data"); {
		if _, err = kv.Get(ctx, key, client.Recent(), client.OnNode(n.Addr)); ctx.Err() != nil {
			return errors.New("the leader has not taken up the difference")
		}
	}
	r.isolate(n)
	r.network.sever()
	defer r.network.sever()
	return await(r.ctx, settleLimit, func(ctx context.Context) error {
		return failure(kv.Put(ctx, []byte("differing too"), nil))
	})
}
