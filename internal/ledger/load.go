package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ledger/oracle"
)

const (
	// Each of the workers loads or verifies a stretch of keys in order.
	workers = 32
	// A worker has one batch of writes in flight, whose size it keeps between these
	// so that a batch takes about batchTime: a fast cluster is kept busy, and a
	// slow one is not flooded.
	minBatch, maxBatch = 256, 2048
	batchTime          = 100 * time.Millisecond
)

// load writes the shard's accounts and old spans. A range is split off only when
// it is about to be filled: left empty, it might be merged away again.
func (r *run) load(ctx context.Context) error {
	l, spans := &r.layout, int64(len(r.archive.spans))
	r.monitor.begin(Loading, l.count+spans*l.spanEntries, nil)
	if err := r.enrol(ctx); err != nil {
		return err
	}
	accounts := r.loadAccounts
	if l.earlier > 0 {
		accounts = r.survey
	}
	if err := accounts(ctx); err != nil {
		return err
	}
	if r.Archive {
		if err := r.split(ctx, l.named("shard/", 0)); err != nil { // the backlog's end
			return err
		}
	}
	return spread(ctx, spans, func(ctx context.Context, from, to int64) (err error) {
		batch := int64(minBatch)
		for i := from; i < to && err == nil; i++ {
			if start, _ := l.oldSpan(i); r.Archive {
				err = r.split(ctx, start)
			}
			if err == nil {
				err = r.fill(ctx, old, i*l.spanEntries, (i+1)*l.spanEntries, &batch)
			}
		}
		return err
	})
}

func (r *run) loadAccounts(ctx context.Context) error {
	l := &r.layout
	return spread(ctx, l.count, func(ctx context.Context, from, to int64) error {
		batch := int64(minBatch)
		for from < to {
			starts, next := r.accountRange(l.first + from)
			if starts {
				if err := r.split(ctx, l.key(oracle.NewKey(record, from))); err != nil {
					return err
				}
			}
			end := min(to, next-l.first)
			if err := r.fill(ctx, record, from, end, &batch); err != nil {
				return err
			}
			from = end
		}
		return nil
	})
}

// accountRange reports whether an account starts a range, and which starts the next.
func (r *run) accountRange(account int64) (starts bool, next int64) {
	n := int64(r.Ranges)
	if n == 0 {
		return false, r.Accounts
	}
	first := func(i int64) int64 { return (i*r.Accounts + n - 1) / n }
	i := account * n / r.Accounts
	return first(i) == account, first(i + 1)
}

func (r *run) split(ctx context.Context, key []byte) error {
	if r.ranges == nil {
		return nil
	}
	if err := r.persist(ctx, func(ctx context.Context) error { return r.ranges.Split(ctx, key) }); err != nil {
		return fmt.Errorf("splitting at %s: %w", key, err)
	}
	return nil
}

// spread divides n things among the workers, and returns the first error.
func spread(ctx context.Context, n int64, work func(ctx context.Context, from, to int64) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var all sync.WaitGroup
	for w := range int64(workers) {
		if from, to := n*w/workers, n*(w+1)/workers; from < to {
			all.Go(func() {
				if err := work(ctx, from, to); err != nil {
					cancel(err)
				}
			})
		}
	}
	all.Wait()
	return context.Cause(ctx)
}

// fill gives a stretch of a family's keys their first values, and adjusts the size of a batch.
func (r *run) fill(ctx context.Context, family int, from, to int64, batch *int64) error {
	for from < to && ctx.Err() == nil {
		n, began := min(*batch, to-from), r.now()
		err := r.persist(ctx, func(ctx context.Context) error {
			err := r.fillBatch(ctx, family, from, n)
			if err != nil { // etcd refuses what is too many at once
				n = max(n/4, 1)
			}
			return err
		})
		if err != nil {
			return err
		}
		fitting := n * int64(batchTime) / int64(max(r.now()-began, 1))
		*batch = min(max(fitting, minBatch), 2**batch, maxBatch)
		from += n
		r.monitor.done.Add(n)
	}
	return ctx.Err()
}

// fillBatch writes only if absent, so that an attempt which lands late cannot
// undo the traffic's writes.
func (r *run) fillBatch(ctx context.Context, family int, from, n int64) error {
	deadline, _ := ctx.Deadline()
	reqs, errs := make([]Request, n), make([]error, n)
	const room = keyRoom + valueRoom
	text := make([]byte, n*room)
	var all sync.WaitGroup
	all.Add(int(n))
	sender := r.store.Sender(int(mix(uint64(from))>>40), math.MaxInt)
	for i := range reqs {
		req, k := &reqs[i], oracle.NewKey(family, from+int64(i))
		key := r.layout.appendKey(text[i*room:i*room:(i+1)*room], k)
		value := r.layout.appendValue(key[len(key):], k, 0)
		*req = Request{Kind: Swap, Key: key, Value: value, Deadline: deadline}
		sender.Send(req, func(res Result) {
			if errs[i] = res.Err; res.Refused && !bytes.Equal(res.Item.Value, req.Value) {
				r.judge(req.Key, errors.New("a new key could not be inserted"))
			}
			r.timeline.note(max(res.Timestamp, res.Item.Modified))
			all.Done()
		})
	}
	sender.Flush()
	all.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// rendezvous waits until every shard has loaded, and the data is old enough for
// a follower read.
func (r *run) rendezvous(ctx context.Context) error {
	r.monitor.begin(Waiting, int64(r.Shards), nil)
	began := r.now()
	r.timeline.sample(began)
	sleep.For(ctx, max(r.MinAge, r.Settle))
	l := &r.layout
	_, err := r.ask(ctx, Request{Kind: Put, Key: l.named("started/", l.driver()), Value: []byte("yes")})
	for err == nil {
		var items []Item
		var ts int64
		items, ts, err = r.scan(ctx, l.named("started/", l.earlier*l.shards), l.named("started/", (l.earlier+1)*l.shards))
		// After a long wait, the load's last timestamp is older than the kept history.
		if r.timeline.note(ts); r.now()-began > r.MaxAge {
			r.timeline.sample(r.now() - r.MaxAge)
		}
		if r.monitor.done.Store(int64(len(items))); len(items) == r.Shards {
			break
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
	return err
}

// scan reads the current state of a span, persistently.
func (r *run) scan(ctx context.Context, start, end []byte) (items []Item, ts int64, err error) {
	err = r.persist(ctx, func(ctx context.Context) (err error) {
		items, ts, err = r.store.Scan(ctx, start, end, 0)
		return err
	})
	return items, ts, err
}
