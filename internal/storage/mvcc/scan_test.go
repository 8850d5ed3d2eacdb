package mvcc

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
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
	return found, v.Steps()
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
			backwards, _ := lastKeys(t, must(e.PinForScan(everything, deleted)), at, size)
			slices.Reverse(backwards)
			equal(t, strings.Join(append(backwards, ""), " "), string(want))
		}
	}
}

func lastKeys(t *testing.T, v *View, at int64, limit int) (found []string, steps int) {
	defer v.Close()
	check(t, v.ReverseScan(at, func(item *seampb.Item) bool {
		found = append(found, string(item.Key))
		return len(found) < limit
	}))
	return found, v.Steps()
}

func TestReverseScanCostsWhatItReturns(t *testing.T) {
	t.Parallel()
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 8 << 20}))
	defer e.Close()
	fill(t, e, "k", 50_000, 10)
	expect := func(deleted Tombstones, want string, most int) {
		t.Helper()
		if found, steps := lastKeys(t, must(e.PinForScan(everything, deleted)), 30, 2); fmt.Sprint(found) != want || steps > most {
			t.Errorf("it found %s in %d steps", found, steps)
		}
	}
	expect(Tombstones{}, "[k049999 k049998]", 500)
	check(t, flush(e))
	expect(Tombstones{}, "[k049999 k049998]", 500)
	expect(Tombstones{}.Add(span("k000100", "k049999"), 20), "[k049999 k000099]", 2000)
}

// allocated returns about how many bytes some work took from the heap. No other test may run meanwhile.
func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// One block of a table points to all the values.
func TestScansHoldFewOfTheValuesThatABlockPointsTo(t *testing.T) {
	const values, size = 64, 512 << 10
	e := openEngine(t, vfs.NewMem())
	putNoise(t, e, values, 1, 1, size)
	check(t, flush(e))
	for _, limit := range []int{1, values} {
		var found []string
		v := must(e.PinForScan(everything, Tombstones{}))
		if taken := allocated(func() { found, _ = lastKeys(t, v, 1, limit) }) / size; len(found) != limit || taken > values/4 {
			t.Errorf("it took the memory of %d values to find %q", taken, found)
		}
	}
	v := must(e.PinForScan(everything, Tombstones{}))
	defer v.Close()
	if count := must(v.Count(1)); count != values || v.it.values != nil {
		t.Errorf("it counted %d keys, and read values: %v", count, v.it.values != nil)
	}
}

func TestReverseScanGivesValuesOfEverySize(t *testing.T) {
	t.Parallel()
	e, want := openEngine(t, vfs.NewMem()), []string{}
	for i := range 600 {
		b, size := e.NewBatch(), 1<<(i*7%20)+i
		if size > 64<<10 && i%5 != 0 {
			size = i
		}
		check(t, b.Put(numbered("k", i), Version{Timestamp: 9, Created: 3, Count: int64(i + 1), Value: noise(i, 9, size)}))
		if check(t, b.Commit()); i%250 == 249 { // which leaves the last in a buffer
			check(t, flush(e))
		}
	}
	v := must(e.PinForScan(everything, Tombstones{}))
	defer v.Close()
	check(t, v.Scan(9, func(item *seampb.Item) bool {
		want = append(want, string(must(item.MarshalVT())))
		return true
	}))
	equal(t, len(want), 600)
	check(t, v.ReverseScan(9, func(item *seampb.Item) bool {
		if string(must(item.MarshalVT())) != want[len(want)-1] {
			t.Fatalf("%s differs", item.Key)
		}
		want = want[:len(want)-1]
		return true
	}))
	equal(t, len(want), 0)
}

// The jobs have random names, so each is written among the dead ones.
func TestPollsOfAnEmptyQueueStayCheap(t *testing.T) {
	t.Parallel()
	for _, reverse := range []bool{false, true} {
		e, ts := openEngine(t, vfs.NewMem()), int64(0)
		write := func(job int, count int64) string {
			key, b := fmt.Sprintf("%016x", uint64(job)*0x9e3779b97f4a7c15), e.NewBatch()
			ts++
			check(t, b.Put([]byte(key), Version{Timestamp: ts, Created: ts * count, Count: count}))
			check(t, b.Commit())
			return key
		}
		const dead, polls = 5000, 300
		total := 0
		for job := range dead + polls {
			if key := write(job, 1); job >= dead {
				v, found, steps := must(e.PinForScan(everything, Tombstones{})), "", 0
				if reverse {
					last, cost := lastKeys(t, v, ts, 10)
					found, steps = strings.Join(last, " ")+" ", cost
				} else {
					found, steps = scanCost(t, v, ts)
				}
				equal(t, found, key+" ")
				total += steps
			}
			write(job, 0)
		}
		if total > 3*2*dead+100*polls {
			t.Errorf("in reverse: %v; the polls took %d steps", reverse, total)
		}
	}
}
