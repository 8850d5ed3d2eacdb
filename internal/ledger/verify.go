package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/seamkv/seam/internal/ledger/oracle"
)

// scanKeys is about how many keys one scan of the verification returns.
const scanKeys = 4096

// bitset may be added to concurrently.
type bitset struct {
	words []atomic.Uint64
	size  int64
}

func newBitset(size int64) bitset { return bitset{make([]atomic.Uint64, size/64+1), size} }

func (b bitset) add(i int64)      { b.words[i/64].Or(1 << (i % 64)) }
func (b bitset) has(i int64) bool { return b.words[i/64].Load()&(1<<(i%64)) != 0 }

// verifier reads back every key that the shard may have written. What the scans
// return, and what they leave out, is judged like the answer to any other read.
type verifier struct {
	*run
	found [oracle.Families]bitset
}

func (r *run) verify(ctx context.Context, report *Report) error {
	// Whatever happens here, what the traffic saw must be audited.
	defer r.oracle.Settle(math.MaxInt64, math.MaxInt64, r.judgeKey)

	l, v := &r.layout, verifier{run: r}
	entries, tails, spans := r.entries.Load()+1, r.tail.Load()+1, int64(len(r.archive.spans))
	v.found[record], v.found[balance] = newBitset(l.count), newBitset(l.count)
	v.found[entry], v.found[tail] = newBitset(entries), newBitset(tails)
	r.monitor.begin(Verifying, l.count+tails+spans*l.spanEntries, nil)

	if err := v.scanAll(ctx, record, max(1, scanKeys*l.count/(l.count+entries))); err != nil {
		return err
	}
	if err := v.scanAll(ctx, tail, scanKeys); err != nil {
		return err
	}
	err := spread(ctx, spans, func(ctx context.Context, from, to int64) (err error) {
		for i := from; i < to && err == nil; i++ {
			_, err = r.archive.check(ctx, i)
			r.monitor.done.Add(l.spanEntries)
		}
		return err
	})
	if err != nil {
		return err
	}
	if report.House, err = r.checkHouse(ctx); err != nil {
		return err
	}
	report.VerifiedKeys = v.checkAbsent() + spans*l.spanEntries + 1
	return nil
}

// scanAll scans from a family's first key to beyond its last, step keys at a time.
func (v *verifier) scanAll(ctx context.Context, family int, step int64) error {
	return v.scanFamily(ctx, family, v.found[family].size, step, func(k oracle.Key, item Item) error {
		if k.Index() >= v.found[k.Family()].size {
			return errStranger
		}
		v.found[k.Family()].add(k.Index())
		return v.saw(v.oracle.BeginRead(k), item)
	})
}

var errStranger = errors.New("nobody wrote this key")

// scanFamily has check judge whatever lies among a family's first n keys.
func (r *run) scanFamily(ctx context.Context, family int, n, step int64, check func(oracle.Key, Item) error) error {
	return spread(ctx, n, func(ctx context.Context, from, to int64) error {
		for ; from < to; from += step {
			next := min(from+step, to)
			start, end := r.layout.key(oracle.NewKey(family, from)), r.layout.key(oracle.NewKey(family, next))
			items, _, err := r.scan(ctx, start, end)
			if err != nil {
				return err
			}
			for _, item := range items {
				k, wrong := r.placeOf(item.Key, start, end)
				if wrong == nil {
					wrong = check(k, item)
				}
				r.judge(item.Key, wrong)
				start = append(append(start[:0], item.Key...), 0)
			}
			r.monitor.done.Add(next - from)
		}
		return nil
	})
}

func (r *run) placeOf(key, start, end []byte) (k oracle.Key, wrong error) {
	if bytes.Compare(key, start) < 0 || bytes.Compare(key, end) >= 0 {
		return 0, fmt.Errorf("returned by a scan that had only %q to %q left", start, end)
	}
	k, ok := r.layout.parseKey(key)
	if !ok {
		return 0, errStranger
	}
	return k, nil
}

// checkAbsent judges the keys that no scan returned, and counts the others.
func (v *verifier) checkAbsent() (present int64) {
	for family, found := range v.found {
		for i := range found.size {
			if k := oracle.NewKey(family, i); found.has(i) {
				present++
			} else {
				v.judgeKey(k, v.saw(v.oracle.BeginRead(k), Item{}))
			}
		}
	}
	return present
}

func (r *run) checkHouse(ctx context.Context) (House, error) {
	read := r.oracle.BeginRead(houseKey)
	res, err := r.ask(ctx, Request{Kind: Get, Key: r.layout.key(houseKey)})
	if err != nil {
		return House{}, err
	}
	seen, wrong := r.layout.seen(houseKey, res.Item)
	if wrong == nil {
		wrong = r.oracle.Saw(read, seen)
	}
	r.judgeKey(houseKey, wrong)
	return House{Added: r.houseAdded.Load(), InDoubt: r.houseOpen.Load(), Total: seen.Value - r.houseBefore, Before: r.houseBefore}, nil
}
