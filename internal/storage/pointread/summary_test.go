package pointread

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

func TestFilterHasItsKeysAndErrsHalfAsOftenWithEachColumn(t *testing.T) {
	for _, n := range []int{1, 63, 1000, 50_000} {
		w := filterPolicy{}.NewWriter(pebble.TableFilter)
		for i := range 2 * n {
			w.AddKey(fmt.Append(nil, "in", i/2))
		}
		stored := w.Finish(nil)
		for _, width := range []int{0, 1, 4, 8, maxWidth} {
			f := narrowFilter(stored, make([]uint64, storedGroups(stored)*width))
			for i := range n {
				equal(t, f.mayHave(filterHash(fmt.Append(nil, "in", i))), true)
			}
			const tries = 50_000
			mistakes := 0
			for i := range tries {
				if f.mayHave(filterHash(fmt.Append(nil, "out", i))) {
					mistakes++
				}
			}
			if most := 1.2*tries/math.Exp2(float64(width)) + 60; float64(mistakes) > most {
				t.Errorf("%d keys in %d columns: %d mistakes in %d, want at most %.0f", n, width, mistakes, tries, most)
			}
		}
	}
}

func TestIndexFindsEachKeysBlock(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 2))
	for shape, n := range []int{1, blocksPerRun, blocksPerRun + 1, 1000, 1000, 1000, 2 * prefetchedRuns * blocksPerRun} {
		var separators [][]byte
		for i := range n { // some shapes have heads that tie, by a long middle or by zeros at their ends
			separators = append(separators, [...][]byte{
				fmt.Appendf(nil, "key/%d/%d", rnd.IntN(n), i),
				fmt.Appendf(nil, "key/%d/a long middle/%d", rnd.IntN(4), i),
				append([]byte{'k', byte(i % 3)}, make([]byte, 2*i)...),
			}[shape%3])
		}
		slices.SortFunc(separators, bytes.Compare)
		b, handles, newest := indexBuilder{index: index{newest: 1 << 60}}, []block.Handle{{}}, []int64{}
		for i, separator := range separators {
			handles[i].Length, newest = 1+rnd.Uint64N(1<<20), append(newest, b.newest-rnd.Int64N(1<<rnd.IntN(60)))
			b.add(separator, handles[i], newest[i])
			handles = append(handles, block.Handle{Offset: handles[i].Offset + handles[i].Length + block.TrailerLen})
		}
		b.finish()
		var c indexCursor
		equal(t, c.seek(&b.index, []byte("a")) && c.Handle == handles[0], true)
		equal(t, c.seek(&b.index, []byte("z")), false)
		for i, separator := range separators {
			equal(t, c.seek(&b.index, separator), true)
			equal(t, c.Handle, handles[i])
			equal(t, c.newest >= newest[i] && b.newest-c.newest >= (b.newest-newest[i])/2, true)
			if equal(t, c.seek(&b.index, append(separator, 0)), i+1 < n); i+1 < n {
				equal(t, c.Handle, handles[i+1])
			}
		}
	}
}

func TestCacheThatYieldsMemoryKeepsWhatIsRead(t *testing.T) {
	const size = 4 << 20
	c := cached{NewCache(size)}
	c.write("hot", 1)
	ts, key := int64(1), func(ts int64) string { return fmt.Sprintf("%900d", ts) }
	for _, yielded := range []int64{size / 2, 2 * size, 0} {
		for range 40_000 {
			if ts++; ts%100 == 0 {
				c.Yield(yielded)
				equal(t, c.read("hot", never), "1")
			}
			c.write(key(ts), ts)
			if earlier := ts - rand.Int64N(min(ts, 10_000)); ts%10 == 0 {
				got := c.read(key(earlier), never)
				equal(t, got == "" || got == fmt.Sprint(earlier), true)
			}
		}
		s := &c.shards[0]
		equal(t, s.released, uint64(max(int64(len(s.ring))-yielded, int64(len(s.ring)/8))))
	}
}
