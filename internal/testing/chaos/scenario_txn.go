package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ledger/transfers"
	"github.com/seamkv/seam/internal/testing/checker"
)

const alwaysSpread = "txn.spread-from=1"

var bankFaults = []string{"kill", "kill-majority", "kill-all", "flap", "reboot-all", "pause", "wipe", "restore", "partition", "mute", "tangle", "delay"}

// bankScript gives the whole rate to transactions, from so many callers that most meet a hold.
// History is collected, and logs are truncated, while those holds are still there.
func bankScript(more ...string) Script {
	const duration = time.Minute
	settings := override(StormSettings, []string{"range.max-bytes=8KiB", "range.min-bytes=8KiB", "log.max-entries=8", "history.keep=2s"})
	settings = override(settings, more)
	demands := stormDemands(duration)
	demands.Successes = map[string]int{"go txn-transfer": 1000, "go txn": 100, "go txn-read": 100, "etcd txn-transfer": 20, "etcd txn": 100, "etcd txn-read": 100}
	return Script{nodes: 4, settings: settings, demands: demands, play: func(r *run) error {
		r.workload = &workload{run: r, known: map[string]string{}}
		r.workload.startTransactions(4, max(r.cfg.Rate, 2000))
		r.startReshaping()
		return r.dealNamed(bankFaults, duration)
	}}
}

// bankLoadScript deals the same faults under the benchmark, which is heavier and checks its own answers.
// If it is spread, every node coordinates, and each transfer pays a fee.
func bankLoadScript(spread bool) Script {
	settings := override(StormSettings, []string{"range.max-bytes=256KiB", "history.keep=1m"})
	if spread {
		settings = append(settings, alwaysSpread)
	}
	return Script{nodes: 4, settings: settings, play: func(r *run) error {
		cfg := transfers.Default()
		cfg.Seed, cfg.Accounts, cfg.Rate, cfg.ReadRate = r.cfg.Seed, 2000, float64(r.cfg.Rate), float64(r.cfg.Rate)/10
		cfg.Duration, cfg.AuditEvery, cfg.Fee = 90*time.Second, 100*time.Millisecond, spread
		dealt := make(chan error, 1)
		deal := sync.OnceFunc(func() {
			go func() { dealt <- r.dealNamed(bankFaults, time.Minute) }()
		})
		var unmet error
		cfg.Progress = func(p transfers.Progress) {
			switch p.Phase {
			case transfers.Warming:
				deal()
			case transfers.Verifying:
				unmet = errors.Join(<-dealt, await(r.ctx, settleLimit, func(ctx context.Context) error { return r.etcd[0].count(ctx, "") }))
			}
		}
		bank := &transfers.Seam{Clients: []*client.Client{r.goClients[0].Client}, Prefix: "bank/", Ranges: 40, JournalRanges: 4, IDs: transfers.UnrelatedIDs}
		report, err := transfers.Run(r.ctx, cfg, bank)
		if err := errors.Join(err, unmet); err != nil {
			return err
		}
		r.measure("%d transfers were paid and %d declined, %d requests failed, and the books were read %d times", report.Paid, report.Declined, report.Errors, report.Audits)
		return errors.Join(expect(report.WrongAnswers == 0, "%d wrong answers: %v", report.WrongAnswers, report.Wrong),
			expect(report.Paid >= int64(10*cfg.Rate) && report.Audits >= 20, "too little succeeded"))
	}}
}

// spanQueuesScript has a few transactions at a time want overlapping spans, of fresh keys whose range splits just then.
func spanQueuesScript(full bool) Script {
	rounds := sized(full, 2000, 150)
	return Script{nodes: 3, play: func(r *run) error {
		w := (&workload{run: r}).transactor(0, r.goClients[0])
		for round := range rounds {
			if round == rounds*9/10 {
				r.note("slow the network")
				r.setLinks(link{delay: 3 * time.Millisecond}, everywhere)
			}
			w.queueForSpans(round)
		}
		r.network.set(nil)
		return nil
	}}
}

// queueForSpans takes two stretches of keys. Each transaction has a span in one, and may put a key in the other, so they wait for each other in any order.
func (w *worker) queueForSpans(round int) {
	const stretch = 4
	key := func(of, i int) string { return w.laneKey(0, fmt.Sprintf("queue/%04d", round), int64(of*stretch+i)) }
	began := w.now()
	w.do(w.ctx, w.via, requestTimeout, checker.Op{Kind: checker.Put, Key: key(1, stretch-1), Value: w.newLabel(0)})
	write := int64(min(w.now()-began, 20*time.Millisecond))
	var all sync.WaitGroup
	soon := func(fn func()) {
		wait := time.Duration(w.Int64N(write + 1))
		all.Go(func() {
			time.Sleep(wait)
			fn()
		})
	}
	send := func(op checker.Op) { soon(func() { w.do(w.ctx, w.via, 5*requestTimeout, op) }) }
	soon(func() { w.goClients[0].Split(w.ctx, []byte(key(1, stretch/2))) })
	if w.IntN(4) == 0 {
		send(checker.Op{Client: 1, Kind: checker.Scan, Key: key(0, 0), End: key(2, 0)})
	}
	for i := range 6 {
		of := min(w.IntN(3), 1)
		span := checker.Leg{Kind: checker.Scan, Key: key(of, w.IntN(2)*stretch/2), End: key(of, stretch)}
		op := checker.Op{Client: 2 + i, Kind: checker.Txn, Then: []checker.Leg{span}, RequestID: w.newID()}
		if w.IntN(2) == 0 {
			op.Then = append(op.Then, checker.Leg{Kind: checker.DeleteSpan, Key: span.Key, End: span.End},
				checker.Leg{Kind: checker.Put, Key: key(1-of, w.IntN(stretch-1)), Value: w.newLabel(0)})
		}
		op.Then = append(op.Then, w.newReceipt())
		send(op)
	}
	all.Wait()
}

// deadCoordinatorsScript has a coordinator die after each step of a transfer, on a calm cluster, and
// measures how long that holds up the next callers of its keys.
func deadCoordinatorsScript(full bool) Script {
	rounds := sized(full, 30, 2)
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		w := (&workload{run: r}).transactor(0, r.goClients[0])
		if err := r.spreadLanes(); err != nil {
			return err
		}
		var longest time.Duration
		for writes := range r.mostWrites() + 1 {
			var waits []time.Duration
			for range rounds {
				op := w.transfer()
				op.RequestID, op.Then = "", append(op.Then, w.newReceipt())
				r.coordinateAndDie(op, writes)
				waits = append(waits, r.useKeys(op, w))
			}
			slices.Sort(waits)
			r.note("after %d writes to its sockets: the others waited %v at the median, and %v at most", writes, rounded(waits[rounds/2]), rounded(waits[rounds-1]))
			longest = max(longest, waits[rounds-1])
		}
		r.measure("%d dead coordinators held others up for %v at most (limit 500ms)", rounds*(r.mostWrites()+1), rounded(longest))
		return nil
	}}
}

// heldScanScript has a current scan meet the hold of a transaction that has been seen to commit (R28). In a storm
// the scan's fence has the hold recovered first. Here the coordinator has died, and the home's leader is paused.
func heldScanScript() Script {
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		w, c := (&workload{run: r}).transactor(0, r.goClients[0]), r.goClients[0]
		homeLeader, scanned := r.cluster.Node(0), r.cluster.Node(1)
		home, held, beside := r.laneKey(0, "held", 0), r.laneKey(1, "held", 0), r.laneKey(2, "held", 0)
		if err := r.spreadLanes(); err != nil {
			return err
		}
		met := 0
		for round := range 3 * (r.mostWrites() + 1) {
			if err := errors.Join(r.handTo(homeLeader, home), r.handTo(scanned, held), r.handTo(scanned, beside)); err != nil {
				return err
			}
			puts := []checker.Leg{{Kind: checker.Put, Key: home, Value: r.newLabel(0)}, {Kind: checker.Put, Key: held, Value: r.newLabel(0)}, w.newReceipt()}
			sent := r.coordinateAndDie(checker.Op{Kind: checker.Txn, Then: puts}, round%(r.mostWrites()+1))
			seen := r.do(r.ctx, c, requestTimeout, checker.Op{Client: 1, Kind: checker.Get, Key: home})
			if sent.Outcome == checker.OK || len(seen.Rows) == 0 || seen.Rows[0].Value != puts[0].Value {
				continue
			}
			met++
			homeLeader.Pause()
			r.do(r.ctx, c, 10*requestTimeout, checker.Op{Client: 1, Kind: checker.Scan, Key: held, End: beside})
			homeLeader.Resume()
		}
		r.note("%d scans followed a commit whose coordinator had died", met)
		return expect(met > 0, "no coordinator died between its commit and its answer")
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
			ops = append(ops, checker.Op{Kind: checker.Add, Key: l.Key, Delta: w.Int64N(r.largestAmount())})
		}
		for _, op := range ops {
			op.Client, op.Required = i, true
			all.Go(func() { r.do(r.ctx, r.goClients[i%len(r.goClients)], 10*requestTimeout, op) })
		}
	}
	all.Wait()
	return r.now() - began
}
