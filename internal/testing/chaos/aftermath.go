package chaos

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

const (
	// recoveryLimit is how long a healed cluster may take to serve everything.
	recoveryLimit = 30 * time.Second
	// settleLimit is how long it may then take to be whole and tidy.
	settleLimit = time.Minute
	pageRows    = 2000
	// atOnce is how many nodes are examined at a time.
	atOnce = 64
	// Up to so many nodes must recover in turn, and each counts every key. Beyond, only
	// the first counts those that are not the run's, which may be a whole ledger.
	allCountUpTo = 25
)

// insist repeats an operation until it is answered. Each attempt is recorded,
// and each attempt at a put has a value of its own.
func (r *run) insist(ctx context.Context, via api, op checker.Op) (done *checker.Op, err error) {
	err = await(ctx, settleLimit, func(ctx context.Context) error {
		if done != nil && op.Value != "" {
			op.Value = r.newLabel(len(expand(op.Value)))
		}
		if done = r.do(ctx, via, 5*requestTimeout, op); done.Err != "" {
			return errors.New(done.String())
		}
		return nil
	})
	return done, err
}

// examine waits for a cluster whose faults have ended to serve and to settle,
// reads everything back, and reports on it.
func (r *run) examine(ctx context.Context) *checker.Aftermath {
	after, healed := &checker.Aftermath{Counters: map[string]int64{}, Unasked: len(r.meters) - len(r.etcd)}, r.now()
	err := r.awaitService(ctx)
	after.Recovery = r.now() - healed
	if err == nil {
		after.Holds, err = r.awaitZero(ctx, recoveryLimit, holds)
	}
	if err == nil {
		if r.workload != nil {
			err = r.workload.settleAdds(ctx)
		}
		// Even if a repeat got no answer, or every write would be reported as lost.
		r.note("serving after %v; reading everything back", after.Recovery.Round(time.Millisecond))
		err = errors.Join(err, r.readBack(ctx))
	}
	limit := settleLimit
	if err != nil {
		after.NotRecovered, limit = err.Error(), 15*time.Second
	}
	if err := await(ctx, limit, r.whole); err != nil {
		after.CheckFailure = err.Error()
	}
	// The list is gathered from many nodes, so it can be torn while ranges still merge.
	await(ctx, limit, func(ctx context.Context) error {
		ranges, err := r.ranges(ctx)
		if err == nil {
			after.Ranges = ranges
		}
		return errors.Join(err, checker.Tile(ranges))
	})
	if after.StagedBytes, err = r.awaitZero(ctx, limit, stagedBytes); err != nil && after.NotRecovered == "" {
		after.NotRecovered = err.Error()
	}
	if after.Decisions, err = r.awaitZero(ctx, limit, openDecisions); err != nil && after.NotRecovered == "" {
		after.NotRecovered = err.Error()
	}
	inParallel(len(r.meters), atOnce, func(i int) error { r.meters[i].sample(ctx); return nil })
	for _, m := range r.meters {
		for name, growth := range m.growth {
			after.Counters[name] += growth
		}
	}
	return after
}

// awaitZero waits for a gauge to be 0 on every node. It returns what is left, or an error if that is not known.
func (r *run) awaitZero(ctx context.Context, limit time.Duration, name string) (left int64, _ error) {
	err := await(ctx, limit, func(ctx context.Context) error {
		now, err := r.gauge(ctx, name)
		if err != nil {
			return err
		}
		left = now
		return expect(left == 0, "%s is %d", name, left)
	})
	if left != 0 {
		return left, nil
	}
	return 0, err
}

// awaitService waits until every node takes a write to every lane, and a
// current read of every range.
func (r *run) awaitService(ctx context.Context) error {
	width := 1
	if len(r.etcd) > allCountUpTo {
		width = atOnce
	}
	return inParallel(len(r.etcd), width, func(i int) error {
		via, prefix := r.etcd[i], ""
		for lane := range lanes {
			op := checker.Op{Kind: checker.Put, Key: r.laneKey(lane, "account", int64(accountsInLane+i%atOnce)), Value: r.newLabel(0)}
			if _, err := r.insist(ctx, via, op); err != nil {
				return err
			}
		}
		if i > 0 && len(r.etcd) > allCountUpTo {
			prefix = r.prefix
		}
		if err := await(ctx, settleLimit, func(ctx context.Context) error { return via.count(ctx, prefix) }); err != nil {
			return fmt.Errorf("counting keys through %s: %w", via.name(), err)
		}
		return nil
	})
}

// readBack scans all the run's keys: each page once as it is now, and then at
// that timestamp from every node's own replicas. Pages are halved until they fit a response.
func (r *run) readBack(ctx context.Context) error {
	rows := pageRows
	for start, more := r.prefix, true; more; {
		var page *checker.Op
		err := await(ctx, settleLimit, func(ctx context.Context) error {
			op := checker.Op{Kind: checker.Scan, Key: start, End: r.prefix + "~", Limit: rows, Final: true}
			if page = r.do(ctx, r.etcd[0], 5*requestTimeout, op); page.Err != "" {
				if strings.Contains(page.Err, "the response would be larger than") {
					rows = max(rows/2, 1)
				}
				return errors.New(page.String())
			}
			op.At, op.Local = page.TS, true
			return inParallel(len(r.etcd), atOnce, func(i int) error {
				return await(ctx, historyKeep/2, func(ctx context.Context) error {
					if done := r.do(ctx, r.etcd[i], 5*requestTimeout, op); done.Err != "" {
						return errors.New(done.String())
					}
					return nil
				})
			})
		})
		if err != nil {
			return err
		}
		if more = page.More && len(page.Rows) > 0; more {
			start = page.Rows[len(page.Rows)-1].Key + "\x00"
		}
	}
	return nil
}
