package chaos

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// deadCallersScript has a caller die after each step of a transfer, on a calm cluster, and
// measures how long that holds up the next callers of its keys.
func deadCallersScript(full bool) Script {
	rounds := sized(full, 30, 2)
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		w := (&workload{run: r}).transactor(0, r.goClients[0])
		if err := r.spreadLanes(); err != nil {
			return err
		}
		var longest time.Duration
		for writes := range mostWrites + 1 {
			var waits []time.Duration
			for range rounds {
				op := w.transfer()
				op.RequestID, op.Then = "", append(op.Then, w.newReceipt())
				r.sendAndDie(op, writes)
				waits = append(waits, r.useKeys(op, w))
			}
			slices.Sort(waits)
			r.note("after %d writes to its sockets: the others waited %v at the median, and %v at most", writes, rounded(waits[rounds/2]), rounded(waits[rounds-1]))
			longest = max(longest, waits[rounds-1])
		}
		r.measure("%d dead callers held others up for %v at most (limit 500ms)", rounds*(mostWrites+1), rounded(longest))
		return nil
	}}
}

// spreadLanes gives each lane a range, and each node a third of them to lead.
func (r *run) spreadLanes() error {
	c := r.goClients[0]
	return inParallel(lanes, 1, func(lane int) error {
		key := []byte(r.laneKey(lane, "", 0))
		return await(r.ctx, settleLimit, func(ctx context.Context) error {
			if err := c.Split(ctx, key); err != nil {
				return err
			}
			rg, err := c.Describe(ctx, key)
			if err != nil {
				return err
			}
			return c.TransferLeader(ctx, key, rg.Replicas[lane%len(rg.Replicas)].Store)
		})
	})
}

// useKeys reads each key of a transaction and adds to each of its counters, all at once, and
// returns the longest that took.
func (r *run) useKeys(of checker.Op, w *worker) time.Duration {
	began := r.now()
	var all sync.WaitGroup
	for i, l := range of.Then {
		ops := []checker.Op{{Kind: checker.Get, Key: l.Key}}
		if l.Kind == checker.Add {
			ops = append(ops, checker.Op{Kind: checker.Add, Key: l.Key, Delta: w.Int64N(largestAmount)})
		}
		for _, op := range ops {
			op.Client, op.Required = i, true
			all.Go(func() { r.do(r.ctx, r.goClients[i%len(r.goClients)], 10*requestTimeout, op) })
		}
	}
	all.Wait()
	return r.now() - began
}
