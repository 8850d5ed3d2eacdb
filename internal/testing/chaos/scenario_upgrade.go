package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/releases"
)

// upgradeScript upgrades a cluster of the previous release under the storms' load, while ranges split and merge. One node is killed first.
func upgradeScript() Script {
	return Script{nodes: 4, direct: true, build: buildPrevious, settings: StormSettings, play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		return r.upgrade(r.kill)
	}}
}

// calmUpgradeScript upgrades as the guide says, under a ledger that allows no request to fail.
func calmUpgradeScript() Script {
	return Script{nodes: 4, direct: true, build: buildPrevious, settings: []string{"range.merge-after=2s", "range.min-bytes=8KiB"}, play: func(r *run) error {
		return r.underLedger(withArchival(r.ledgerOf(50), 2*time.Minute), func(t *traffic) error {
			began := r.now()
			err := r.upgrade(func(...*local.Node) {})
			r.measure("during the upgrade, %s", t.since(began))
			return err
		})
	}}
}

func buildPrevious(ctx context.Context, dir string) (string, error) {
	return releases.Build(ctx, releases.Previous, dir)
}

// upgrade replaces every node's program, takes one back and forth, and makes that final. The commands stay those of the previous release.
func (r *run) upgrade(harm func(...*local.Node)) error {
	nodes, earlier, later := r.cluster.Nodes(), r.cluster.Node(0).Command().Path, r.cfg.Binary
	replace := func(n *local.Node, program string) func() error {
		return func() error {
			r.note("%v becomes %s", n, program)
			err := n.Stop(r.ctx)
			n.Binary = program
			return errors.Join(err, sleep(r.ctx, time.Second), r.start(n), r.awaitWhole(), sleep(r.ctx, 2*time.Second))
		}
	}
	refused := func() error { return errors.Join(r.tryGuards(), r.tryToRevive(client.ErrRefused, client.ErrInvalid)) }
	return inOrder(
		func() error { return sleep(r.ctx, 3*time.Second) },
		refused, replace(nodes[0], later), refused, replace(nodes[0], earlier),
		replace(nodes[0], later), replace(nodes[1], later), refused,
		func() error { harm(nodes[2]); return nil },
		replace(nodes[2], later), replace(nodes[3], later),
		func() error { return r.expectVersion(version.Newest - 1) }, r.tryGuards,
		func() error { return r.tryToRevive(client.ErrRefused) },
		replace(nodes[0], earlier),
		func() error {
			err := r.seam(r.ctx, nil, "upgrade")
			return expect(err != nil && strings.Contains(err.Error(), nodes[0].Addr), "seam upgrade, beside an earlier build: %v", err)
		},
		replace(nodes[0], later),
		func() error {
			began := r.now()
			defer func() { r.measure("seam upgrade took %v", rounded(r.now()-began)) }()
			return r.seam(r.ctx, nil, "upgrade")
		},
		func() error { return r.expectVersion(version.Newest) },
		func() error { return r.tryToRevive(error(nil)) },
		r.tryGuards,
		func() error { return errors.Join(nodes[1].Stop(r.ctx), r.expectTooOld(nodes[1], earlier)) },
		replace(nodes[1], later),
	)
}

// tryGuards sends what only a guard forbids. Neither release may take it for a request that has none.
func (r *run) tryGuards() error {
	want := client.ErrConditionFailed
	c, key := r.goClients[0], []byte("~guarded")
	for name, txn := range map[string]*client.Txn{
		"a ceiling":      client.NewTxn().Add(key, 1, client.Ceiling(0)),
		"a deadline":     client.NewTxn().Add(key, 1).IfCommitTime(client.Before(1)),
		"a computed key": client.NewTxn().Add(key, 1).PutLine([]client.Field{client.Text("~line"), client.SequenceOf(key)}, nil).Put([]byte("~line0000000000000000001"), nil),
	} {
		var err error
		_ = await(r.ctx, settleLimit, func(ctx context.Context) error {
			_, err = c.Commit(ctx, txn)
			return expect(!client.IsRetryable(err) && !errors.Is(err, client.ErrUnknownOutcome), "%v", err)
		})
		if !errors.Is(err, want) {
			return fmt.Errorf("a transaction with %s got %v, and not %q", name, err, want)
		}
	}
	return nil
}

// tryToRevive puts a key with the version that it had before a delete, and deletes another with a deadline. The previous release takes both for invalid.
func (r *run) tryToRevive(want ...error) error {
	return await(r.ctx, settleLimit, func(ctx context.Context) error {
		_, err := r.goClients[0].Mutate(ctx, []byte("~revived"), &seampb.Mutation{Kind: seampb.Mutation_PUT, LeastVersion: 7})
		_, errDelete := r.goClients[0].Mutate(ctx, []byte("~expired"), &seampb.Mutation{Kind: seampb.Mutation_DELETE, Before: 1 << 62})
		wanted := func(err error) bool {
			return slices.ContainsFunc(want, func(w error) bool { return errors.Is(err, w) })
		}
		return expect(wanted(err) && wanted(errDelete), "a put that revives a key got %v, a delete with a deadline %v, and not %v", err, errDelete, want)
	})
}

// expectVersion requires it of every node, and a cluster that takes a write.
func (r *run) expectVersion(want version.Version) error {
	return await(r.ctx, settleLimit, func(ctx context.Context) error {
		err := r.seam(ctx, nil, "put", "~upgrade", strings.Repeat("seam", 100))
		for _, n := range r.cluster.Nodes() {
			at := r.metric(n, "seam_cluster_version")
			err = errors.Join(err, expect(at == int(want), "%v is at version %d", n, at))
		}
		return err
	})
}

func (r *run) expectTooOld(n *local.Node, program string) error {
	ctx, cancel := context.WithTimeout(r.ctx, settleLimit)
	defer cancel()
	err := command(ctx, program, n.Command().Args[1:]...)
	return expect(err != nil && strings.Contains(err.Error(), "cannot run at the cluster's version"), "the earlier build on an upgraded folder: %v", err)
}
