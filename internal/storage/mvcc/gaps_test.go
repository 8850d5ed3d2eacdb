package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// queue is a span that is written at its tail and trimmed at its head.
type queue struct {
	testing.TB
	e          *Engine
	tombstones Tombstones
	last       int64
}

var queueSpan = span("q", "r")

func (q *queue) put(i int) {
	q.last++
	b := q.e.NewBatch()
	b.Put(numbered("q", i), Version{Timestamp: q.last, Created: q.last, Count: 1})
	check(q, b.Commit())
}

func (q *queue) trim(before int) {
	q.last++
	q.tombstones = q.tombstones.Add(keys.Span{Start: queueSpan.Start, End: numbered("q", before)}, q.last)
}

func (q *queue) pin() *View { return must(q.e.PinForScan(queueSpan, q.tombstones)) }

// head closes the view, and returns its first key and how many entries it took to find.
func (q *queue) head(v *View, at int64) (key string, steps uint64) {
	defer v.Close()
	check(q, v.Scan(at, func(item *seampb.Item) bool {
		key = string(item.Key)
		return false
	}))
	return key, uint64(v.Steps())
}

func (q *queue) expectHead(i int) {
	q.Helper()
	key, _ := q.head(q.pin(), q.last)
	equal(q, key, string(numbered("q", i)))
}

func TestScanFromTheHeadOfAQueueCostsTheSame(t *testing.T) {
	const batch, rounds, lag = 20, 400, 3
	q := &queue{TB: t, e: openEngine(t, vfs.NewMem())}
	var times []int64
	for round := range rounds {
		for i := range batch {
			q.put(round*batch + i)
		}
		q.trim(round * batch)
		times = append(times, q.last)
		if round == rounds/2 {
			collect(t, q.e, queueSpan, q.tombstones, GCOptions{Closed: q.last, GCThreshold: times[round-lag]})
			q.tombstones = q.tombstones.DropThrough(times[round-lag])
		}
		for _, then := range []int{round, max(round-lag, 0)} {
			if key, steps := q.head(q.pin(), times[then]); key != string(numbered("q", then*batch)) || steps > 15*batch {
				t.Fatalf("in round %d, the head of round %d was %q after %d steps", round, then, key, steps)
			}
		}
	}
}

func TestKeysWrittenInAGapAreFound(t *testing.T) {
	trimmed := func() *queue {
		q := &queue{TB: t, e: openEngine(t, vfs.NewMem())}
		for i := range 400 {
			q.put(i)
		}
		q.trim(399)
		return q
	}
	// A write may come before, during or after each of the scans that find the gap.
	for scans := range 4 {
		for _, during := range []bool{false, true} {
			q := trimmed()
			for range scans {
				q.expectHead(399)
			}
			v, at := q.pin(), q.last
			if q.put(200); during {
				q.head(v, at)
			}
			v.Close()
			for range 3 {
				q.head(q.pin(), at) // in the past it is still dead
			}
			q.expectHead(200)
		}
	}

	// Or the span may be watched anew while a scan that saw none of it is under way.
	q := trimmed()
	q.expectHead(399)
	first, second, at := q.pin(), q.pin(), q.last
	q.put(200)
	q.e.gaps.forget(storedSpan(queueSpan))
	q.head(first, at)
	q.head(second, at)
	q.expectHead(200)

	q = trimmed()
	for range 3 {
		q.expectHead(399)
	}
	key, _ := q.head(q.pin(), q.last-1)
	equal(t, key, string(numbered("q", 0)))

	other := &queue{TB: t, e: openEngine(t, vfs.NewMem()), last: q.last}
	other.put(7)
	v := other.pin()
	defer v.Close()
	check(t, q.e.Install(receive(t, q.e, v, queueSpan, 1000), queueSpan, nil))
	q.last++
	q.expectHead(7)
}

func TestTombstonesMatchAList(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	key := func() []byte { return fmt.Append(nil, rnd.IntN(300)) }
	var set Tombstones
	var list []tombstone
	for ts := int64(1); ts < 600; ts++ {
		s := keys.Span{Start: key(), End: key()}
		if rnd.IntN(4) > 0 {
			s.End = append(bytes.Clone(s.Start), '5')
		} else if rnd.IntN(20) == 0 {
			s.End = nil
		}
		set, list = set.Add(s, ts), append(list, tombstone{span: s, timestamp: ts})
		if cut := key(); ts%50 == 0 {
			set = set.Clip(keys.Span{Start: cut}).Join(set.Clip(keys.Span{End: cut})).DropThrough(ts / 2)
			list = slices.DeleteFunc(list, func(x tombstone) bool { return x.timestamp <= ts/2 })
		}
		equal(t, int64(len(set.Encode())) <= set.Bytes(), true)
		for range 20 {
			k, after, want := key(), rnd.Int64N(ts), int64(never)
			for _, x := range list {
				if x.span.Contains(k) && x.timestamp > after {
					want = min(want, x.timestamp)
				}
			}
			equal(t, set.firstAfter(k, after), want)
		}
	}
}

func TestAddingATombstoneCopiesLittle(t *testing.T) {
	var set Tombstones
	for i := range 20_000 {
		set = set.Add(keys.Span{Start: []byte("q"), End: numbered("q", i)}, int64(i+1))
	}
	for i := range int64(500) {
		set = set.DropThrough(i*7).Add(keys.Span{Start: []byte("q"), End: []byte("r")}, 30_000+i)
	}
	var height func(*tombstoneNode) int
	height = func(n *tombstoneNode) int {
		if n == nil {
			return 0
		}
		return 1 + max(height(n.left), height(n.right))
	}
	var covers func(*tombstoneNode) int
	covers = func(n *tombstoneNode) int {
		if n.left == nil {
			return 1
		}
		return len(n.cover) + covers(n.left) + covers(n.right)
	}
	if len(set.trees) > 15 || covers(set.trees[0]) > 2*set.trees[0].count || height(set.trees[0]) > 30 {
		t.Errorf("%d trees, and the first has %d spans and %d levels", len(set.trees), covers(set.trees[0]), height(set.trees[0]))
	}
}

func TestDeletedDataIsCompactedAwayUnderLoad(t *testing.T) {
	var rs removals
	rs.add(removal{[]byte("a"), []byte("b"), 100})
	for call := range int64(deletedWaits + 1) {
		taken, _ := rs.take(100, (call+1)*1000, 10, deletedWaits)
		equal(t, len(taken) > 0, call == deletedWaits)
	}
}
