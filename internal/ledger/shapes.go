package ledger

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/zipf"
	"github.com/seamkv/seam/internal/ledger/oracle"
)

// Shape makes the traffic other than the main job's, which is why its parts are off by default. Set them to see
// what other users would meet (journal/decisions/other-traffic.md).
type Shape struct {
	// Large is the fraction of the values that have 1 to 64 KiB. Each doubling of the size is as likely.
	Large float64
	// Burst is how many times the rest's rate the first tenth of each second has. Rate stays the mean. 0 is as 1.
	Burst float64
	// Tail is the fraction of the journal's entries that go to its moving tail, and not to random accounts. 0 is as tailShare.
	Tail float64
	// ReshapeRate is how many splits and merges a second the accounts' ranges get. Busy accounts get the most.
	ReshapeRate float64
}

const (
	leastLarge, mostLarge = 1 << 10, 64 << 10
	burstShare            = 0.1
	// splitFor is how long after a split it is undone.
	splitFor = time.Second
)

// valueSize turns a random number into a size.
func valueSize(x uint64, large float64) int {
	if u := float64(x>>32) / (1 << 32); u < large {
		return int(leastLarge * math.Pow(mostLarge/leastLarge, u/large))
	}
	return minValue + int(x%(maxValue-minValue+1))
}

// peak returns how many times the mean rate a burst has.
func (s Shape) peak() float64 {
	burst := max(s.Burst, 1)
	return burst / (1 + burstShare*(burst-1))
}

// due returns when a request is, that steady traffic would have so long after its start.
func (s Shape) due(steady time.Duration) time.Duration {
	if s.Burst <= 1 {
		return steady
	}
	whole, burst := steady.Truncate(time.Second), burstShare*s.Burst
	part := (steady - whole).Seconds() * (burst + 1 - burstShare) // in seconds of the quiet rate
	return whole + time.Duration((min(part, burst)/s.Burst+max(part-burst, 0))*float64(time.Second))
}

// reshape splits the shard's ranges until the traffic ends, and undoes each split. It returns how many steps were made, and how many failed.
func (r *run) reshape(ctx, sending context.Context, start time.Duration) (made, failed int64) {
	var (
		all           sync.WaitGroup
		open          sync.Map // the accounts that are split at
		steps, errors atomic.Int64
	)
	step := func(do func(context.Context) error) {
		if err := r.persist(ctx, do); err != nil {
			errors.Add(1)
			r.failures.add(fmt.Errorf("reshaping: %w", err))
		} else {
			steps.Add(1)
		}
	}
	random, accounts := rand.New(rand.NewPCG(r.layout.seed, uint64(r.layout.driver()))), zipf.New(r.Accounts, r.Skew, r.layout.seed)
	interval := time.Duration(2 * float64(r.Shards) / r.ReshapeRate * float64(time.Second))
	for due := start; due < start+r.Duration && sleep.For(sending, due-r.now()); due += interval {
		i := (accounts.Ranked(accounts.Rank(random.Float64())) + r.Accounts - r.layout.first) % r.layout.count
		for range r.layout.count {
			if _, taken := open.LoadOrStore(i, true); !taken {
				all.Go(func() {
					defer open.Delete(i)
					key := r.layout.key(oracle.NewKey(balance, i)) // loading begins no range with one
					step(func(ctx context.Context) error { return r.ranges.Split(ctx, key) })
					sleep.For(sending, splitFor)
					step(func(ctx context.Context) error { _, err := r.ranges.Join(ctx, key); return err })
				})
				break
			}
			i = (i + 1) % r.layout.count
		}
	}
	all.Wait()
	return steps.Load(), errors.Load()
}
