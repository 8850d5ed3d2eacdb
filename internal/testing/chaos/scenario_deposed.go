package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

// A leader that is cut off from its peers goes on answering witnessed reads, and only the client
// keeps those answers from its caller (R2). In a storm a client also writes, and so has nearly always
// heard of the next leader before it reads. The clients here only read, and are idle meanwhile.

// deposed has the witnesses move on to a later term, then merge their replicas
// away, and last forget all that they did.
func (o outage) deposed() error {
	var backup string
	defer func() { os.RemoveAll(backup) }()
	return inOrder(
		func() error { return o.depose(o.a, o.readAll) },
		func() error {
			return o.depose(o.b, func(reader api) error {
				return inOrder(o.mergeAndSplit, func() error { return o.writeAll(o.ranges) }, func() error { return o.readAll(reader) })
			})
		},
		func() (err error) { backup, err = o.backUp(o.a); return err },
		func() error {
			return o.depose(o.c, func(reader api) error {
				return inOrder(
					func() error { return o.forget(o.a, o.b, backup, false, false) },
					func() error { return o.expectRefusal(o.ranges, o.vigil/2, reader) },
				)
			})
		},
	)
}

// depose writes to every bulk range while a node is cut off. It then
// passes on a client that still takes the node for the leader of some.
func (o outage) depose(victim *local.Node, then func(reader api) error) error {
	reader, err := dialGo(o.endpoints, o.secure)
	if err != nil {
		return err
	}
	defer reader.Close()
	defer o.network.set(nil)
	return inOrder(
		o.awaitWhole,
		func() error { return o.leadAll(victim) },
		func() error { return o.readAll(reader) },
		func() error { o.isolate(victim); return o.writeAll(o.ranges) },
		func() error { return then(reader) },
	)
}

// leadAll hands every bulk range to a node. Balancing will soon take some away again.
func (o outage) leadAll(n *local.Node) error {
	return inParallel(o.ranges, o.ranges, func(i int) error { return o.handTo(n, o.bulkKey(i)) })
}

// handTo makes a node the leader of a key's range.
func (r *run) handTo(n *local.Node, key string) error {
	c := r.goClients[0]
	return await(r.ctx, settleLimit, func(ctx context.Context) error {
		rg, err := c.Describe(ctx, []byte(key))
		at := slices.IndexFunc(rg.Replicas, func(r client.Replica) bool { return r.Addr == n.Addr })
		if at < 0 {
			return errors.Join(err, fmt.Errorf("%v has no replica of %s", n, key))
		}
		return c.TransferLeader(ctx, []byte(key), rg.Replicas[at].Store)
	})
}

// readAll makes a current read of every bulk range at once.
func (o outage) readAll(reader api) error {
	return inParallel(o.ranges, o.ranges, func(i int) error {
		_, err := o.insist(o.ctx, reader, checker.Op{Client: 800 + i, Kind: checker.Get, Key: o.bulkKey(i)})
		return err
	})
}

// mergeAndSplit gives every other bulk key a new range.
func (o outage) mergeAndSplit() error {
	c := o.goClients[0]
	return inParallel(o.ranges/2, o.ranges/2, func(i int) error {
		left, right := []byte(o.bulkKey(2*i)), []byte(o.bulkKey(2*i+1))
		return await(o.ctx, settleLimit, func(ctx context.Context) error {
			if rg, err := c.Describe(ctx, left); err != nil {
				return err
			} else if string(rg.End) == string(right) {
				if _, err := c.Merge(ctx, left); err != nil {
					return err
				}
			}
			return c.Split(ctx, right)
		})
	})
}
