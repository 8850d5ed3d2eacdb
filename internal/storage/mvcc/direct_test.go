package mvcc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// uncached is an engine whose cache is too small for any version.
type uncached struct {
	*testing.T
	*Engine
}

func openUncached(t *testing.T) uncached {
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 2 << 10, MemTableBytes: 1 << 20}))
	t.Cleanup(func() { check(t, e.Close()) })
	return uncached{t, e}
}

// settle lets the direct table reader know all that is committed.
func (u uncached) settle() {
	check(u, flush(u.Engine))
	u.Tidy()
}

// read returns the timestamp that a read finds, and who answered it.
func (u uncached) read(i int, at int64) string {
	before := u.Metrics().Lookups
	ts := must(u.Get(numbered("k", i), at, Tombstones{})).GetModified()
	if u.Metrics().Lookups > before {
		return fmt.Sprint(ts, " from Pebble")
	}
	return fmt.Sprint(ts)
}

func TestLookupsFindWhatHasChangedSinceTheListing(t *testing.T) {
	for name, c := range map[string]struct {
		change func(u uncached)
		want   int64
	}{
		"written": {func(u uncached) { fill(u, u.Engine, "k", 6, 9) }, 9},
		"swept": {func(u uncached) {
			collect(u, u.Engine, span("k000005", "k000006"), Tombstones{}.Add(everything, 9), GCOptions{Closed: 9, GCThreshold: 9})
		}, 0},
		"cleared": {func(u uncached) {
			b := u.NewBatch()
			check(u, b.Clear(span("k000005", "k000006")))
			check(u, b.Commit())
		}, 0},
		"cleared by range": {func(u uncached) {
			b := u.NewBatch()
			check(u, b.Clear(span("k000005", "k002500")))
			check(u, b.Commit())
		}, 0},
		"installed": {func(u uncached) {
			from := openEngine(u, vfs.NewMem())
			fill(u, from, "k000006/", 2000, 9) // enough to be ingested
			s := span("k000005", "k000007")
			v := must(from.Pin(s, Tombstones{}))
			defer v.Close()
			check(u, u.Install(receive(u, u.Engine, v, s, 4096), s, nil))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			u := openUncached(t)
			for _, ts := range []int64{2, 4} {
				fill(t, u.Engine, "k", 3000, ts)
				u.settle()
			}
			equal(t, u.read(5, 1)+","+u.read(5, 3)+","+u.read(5, never), "0,2,4")
			c.change(u)
			equal(t, strings.TrimSuffix(u.read(5, never), " from Pebble"), fmt.Sprint(c.want))
			equal(t, u.read(2900, never), "4")
			for _, step := range []func(){u.Tidy, u.settle} {
				step()
				equal(t, u.read(5, never)[:1], fmt.Sprint(c.want))
				equal(t, u.read(2900, 3)[:1], "2")
			}
		})
	}
}

func TestDirectReaderSeesWhatARestartRecovered(t *testing.T) {
	fs := vfs.NewMem()
	for ts := range int64(3) {
		e := must(Open(fs, "db", Options{CacheBytes: 2 << 10}))
		e.Tidy()
		equal(t, uncached{t, e}.read(5, never), fmt.Sprint(ts))
		fill(t, e, "k", 10, ts+1)
		check(t, e.Close())
	}
}

// A compaction can leave such a table. Pebble gives it a filter, of no bytes.
func TestDirectReaderOpensATableOfOnlyARangeDeletion(t *testing.T) {
	u := openUncached(t)
	fill(u, u.Engine, "k", 10, 5)
	u.settle()
	lower, upper := storedSpan(span("x", "y"))
	check(t, u.db.DeleteRange(lower, upper, nil))
	check(t, u.db.Flush())
	u.Tidy()
	if got := u.read(3, 9); got != "5" {
		t.Errorf("read %s", got)
	}
}
