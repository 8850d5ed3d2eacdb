package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func scanCost(t *testing.T, v *View, at int64) (found string, steps int) {
	defer v.Close()
	check(t, v.Scan(at, func(item *seampb.Item) bool {
		found += string(item.Key) + " "
		return true
	}))
	return found, v.steps()
}

func TestFirstScanLeapsOverASpanDelete(t *testing.T) {
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 4 << 20}))
	defer e.Close()
	fill(t, e, "k", 50_000, 10)
	b := e.NewBatch()
	for _, i := range []int{20_000, 30_000} { // one in a table, and one in the buffer
		check(t, flush(e))
		check(t, b.Put(numbered("k", i), Version{Timestamp: 30, Created: 30, Count: 1}))
		check(t, b.Commit())
	}
	deleted := Tombstones{}.Add(span("k000001", "k049999"), 20)
	found, steps := scanCost(t, must(e.PinForScan(everything, deleted)), 30)
	if found != "k000000 k020000 k030000 k049999 " || steps > 500 {
		t.Errorf("it found %s in %d steps", found, steps)
	}
}

func TestPollsPassTheJobsBehindAStuckOneOnlyOnce(t *testing.T) {
	for _, collected := range []bool{false, true} {
		e := openEngine(t, vfs.NewMem())
		fill(t, e, "k", 5000, 1)
		b := e.NewBatch()
		for i := 1; i < 4999; i++ {
			check(t, b.Put(numbered("k", i), Version{Timestamp: 2}))
		}
		if check(t, b.Commit()); collected {
			collect(t, e, everything, Tombstones{}, GCOptions{Closed: 2, GCThreshold: 2})
		}
		for poll := range 3 {
			if found, steps := scanCost(t, must(e.PinForScan(everything, Tombstones{})), 2); found != "k000000 k004999 " || poll == 2 && steps > 20 {
				t.Errorf("poll %d found %s in %d steps", poll, found, steps)
			}
		}
	}
}

func TestScansThatSkipAgreeWithLookups(t *testing.T) {
	t.Parallel()
	const size = 1500
	e, rnd := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 256 << 10})), rand.New(rand.NewPCG(4, 4))
	defer e.Close()
	var deleted Tombstones
	for ts, b := int64(1), e.NewBatch(); ts < 100; ts++ {
		first := rnd.IntN(size)
		last := min(first+rnd.IntN(1<<rnd.IntN(13)), size)
		switch kind := rnd.IntN(5); kind {
		case 0, 1:
			deleted = deleted.Add(keys.Span{Start: numbered("k", first), End: numbered("k", last)}, ts)
		default:
			for i := first; i < last; i++ {
				v := Version{Timestamp: ts}
				if kind > 2 {
					v.Created, v.Count, v.Value = ts, 1, make([]byte, 100)
				}
				check(t, b.Put(numbered("k", i), v))
			}
			check(t, b.Commit())
		}
		if rnd.IntN(8) == 0 {
			check(t, e.flush())
		}
		for _, at := range []int64{ts, ts - rnd.Int64N(min(ts, 20))} {
			var want []byte
			for i := range size {
				if must(e.Get(numbered("k", i), at, deleted)) != nil {
					want = fmt.Appendf(want, "k%06d ", i)
				}
			}
			got, _ := scanCost(t, must(e.PinForScan(everything, deleted)), at)
			equal(t, got, string(want))
		}
	}
}
