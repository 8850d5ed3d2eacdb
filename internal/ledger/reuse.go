package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/seamkv/seam/internal/ledger/oracle"
)

// A run that reuses a seed's accounts begins by reading them all. What it finds must be
// values that the earlier runs could have written, and every later answer must follow from
// them. It has a backlog and a tail of its own, and leaves the earlier ones as they are.

// maxRuns is how many runs of a seed have room for their spans' numbers.
const maxRuns = 999

// enrol claims this shard of the seed's next run. Unless that is asked for, data left by
// an earlier run under the same prefix would look like wrong answers.
func (r *run) enrol(ctx context.Context) error {
	shape := fmt.Appendf(nil, "%d accounts in %d shards, ", r.Accounts, r.Shards)
	if r.Large > 0 {
		shape = fmt.Appendf(nil, "%v of the values large, %s", r.Large, shape)
	}
	mine := append(bytes.Clone(shape), r.began.String()...)
	for l := &r.layout; l.earlier < maxRuns; l.earlier++ {
		res, err := r.ask(ctx, Request{Kind: Swap, Key: l.named("shard/", l.driver()), Value: mine})
		switch {
		case err != nil || !res.Refused || bytes.Equal(res.Item.Value, mine):
			return err
		case !r.Reuse:
			return fmt.Errorf("shard %d of seed %d has been run on this cluster before", r.Shard, r.Seed)
		case !bytes.HasPrefix(res.Item.Value, shape):
			return fmt.Errorf("seed %d was first run with %s", r.Seed, res.Item.Value)
		}
	}
	return fmt.Errorf("seed %d has been run %d times", r.Seed, maxRuns)
}

// survey tells the oracle what the earlier runs have left in the shard's accounts.
func (r *run) survey(ctx context.Context) error {
	l := &r.layout
	if res, err := r.ask(ctx, Request{Kind: Get, Key: l.named("started/", l.shard)}); err != nil {
		return err
	} else if res.Item.Modified == 0 {
		return errors.New("the first run of this seed did not finish loading")
	}
	var records atomic.Int64
	err := r.scanFamily(ctx, record, l.count, scanKeys/2, func(k oracle.Key, item Item) error {
		switch k.Family() {
		case record:
			records.Add(1)
		case entry:
			raise(&r.entries, k.Index()+1)
		}
		_, wrong := r.adopt(k, item)
		return wrong
	})
	if err != nil {
		return err
	}
	if missing := l.count - records.Load(); missing != 0 {
		r.judge(l.prefix, fmt.Errorf("%d loaded accounts are missing", missing))
	}
	res, err := r.ask(ctx, Request{Kind: Get, Key: l.key(houseKey)})
	if err == nil {
		var wrong error
		r.houseBefore, wrong = r.adopt(houseKey, res.Item)
		r.judgeKey(houseKey, wrong)
	}
	return err
}

func (r *run) adopt(k oracle.Key, item Item) (value int64, wrong error) {
	seen, wrong := r.layout.seen(k, item)
	r.timeline.note(item.Modified)
	r.oracle.Adopt(k, seen.Value)
	if family := k.Family(); family == record || family == entry {
		r.oracle.Issued(k, seen.Value)
	}
	return seen.Value, wrong
}

// raise makes a number at least n.
func raise(number *atomic.Int64, n int64) {
	for old := number.Load(); old < n && !number.CompareAndSwap(old, n); {
		old = number.Load()
	}
}
