package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// bulkKey is one of the keys that a scenario has to itself.
func (r *run) bulkKey(i int) string { return fmt.Sprintf("%sbulk/%07d", r.prefix, i) }

// fill writes the first n bulk keys through both APIs, whatever it takes, and
// counts them in done.
func (r *run) fill(n, size int, done *atomic.Int64) error {
	const stride = 7919 // a prime, to spread the writes over the span
	return inParallel(n, min(n/8+1, 256), func(i int) error {
		op := checker.Op{Client: 500, Kind: checker.Put, Key: r.bulkKey(i * stride % n), Value: r.newLabel(size)}
		if r.do(r.ctx, r.anyAPI(i), requestTimeout, op).Outcome != checker.OK {
			op.Value = r.newLabel(size)
			if _, err := r.insist(r.ctx, r.goClients[0], op); err != nil {
				return err
			}
		}
		done.Add(1)
		return nil
	})
}

// carve makes each of the first n bulk keys begin a range, and the next one too.
func (r *run) carve(n, size int) error {
	if err := r.fill(n, size, new(atomic.Int64)); err != nil {
		return err
	}
	keys := make([]string, n+1)
	for i := range keys {
		keys[i] = r.bulkKey(i)
	}
	for batch := range slices.Chunk(keys, 250) {
		if err := r.insistOn(append([]string{"range", "split"}, batch...)...); err != nil {
			return err
		}
	}
	r.note("made %d ranges", n)
	return r.awaitWhole()
}

// insistOn repeats a command until it succeeds.
func (r *run) insistOn(args ...string) error {
	return await(r.ctx, settleLimit, func(ctx context.Context) error { return r.seam(ctx, nil, args...) })
}

// bulkRanges counts the ranges that can hold nothing but the first n bulk keys.
func (r *run) bulkRanges(ctx context.Context, n int) (count int, err error) {
	ranges, err := r.ranges(ctx)
	if err != nil {
		return 0, err
	}
	for _, rg := range ranges {
		if rg.Start >= r.bulkKey(0) && rg.End != "" && rg.End <= r.bulkKey(n) {
			count++
		}
	}
	return count, checker.Tile(ranges)
}

// latencies describes how long the writes among ops took.
func latencies(ops []*checker.Op) string {
	var took []time.Duration
	for _, op := range ops {
		if !op.IsRead() {
			took = append(took, op.Return-op.Call)
		}
	}
	if len(took) == 0 {
		return "no writes"
	}
	slices.Sort(took)
	at := func(q float64) time.Duration { return rounded(took[int(q*float64(len(took)-1))]) }
	return fmt.Sprintf("%d writes, p50 %v, p99 %v, longest %v", len(took), at(0.5), at(0.99), at(1))
}

// writeAll writes to the first n bulk keys at once, through the Go client.
func (r *run) writeAll(n int) error {
	return inParallel(n, n, func(i int) error {
		_, err := r.insist(r.ctx, r.goClients[0], checker.Op{Client: i, Kind: checker.Put, Key: r.bulkKey(i), Value: r.newLabel(100)})
		return err
	})
}
