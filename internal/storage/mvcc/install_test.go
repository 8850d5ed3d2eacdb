package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/testing/crashfs"
)

// sizes are numbers of keys on either side of the limits for batches and for
// point deletes.
var sizes = map[string]int{"small": 20, "large": maxPointClear + 100}

func eachPairOfSizes(t *testing.T, fn func(t *testing.T, old, incoming int)) {
	for oldName, old := range sizes {
		for name, incoming := range sizes {
			t.Run(name+" over "+oldName, func(t *testing.T) {
				t.Parallel()
				fn(t, old, incoming)
			})
		}
	}
}

// sender returns a view of n keys in ["k", "l").
func sender(t testing.TB, n int) *View {
	e := openEngine(t, vfs.NewMem())
	fill(t, e, "k", n, 7)
	v := must(e.Pin(span("k", "l"), Tombstones{}))
	t.Cleanup(v.Close)
	return v
}

// crashingFS, while armed, keeps what a power cut before each write would leave.
type crashingFS struct {
	mem    *crashfs.FS
	mu     sync.Mutex
	rnd    *rand.Rand
	armed  bool
	images []*crashfs.FS
}

func (c *crashingFS) before(op errorfs.Op) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.armed && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		c.images = append(c.images, c.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.rnd.IntN(3), RNG: c.rnd}))
	}
	return nil
}

func (c *crashingFS) arm(armed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.armed = armed
}

func TestInstallIsAtomicInACrash(t *testing.T) {
	t.Parallel()
	for _, flushed := range []bool{false, true} { // an ingest takes another path if it misses the memtable
		t.Run(fmt.Sprint("flushed=", flushed), func(t *testing.T) {
			eachPairOfSizes(t, func(t *testing.T, old, incoming int) { testInstallCrashes(t, old, incoming, flushed) })
		})
	}
}

func testInstallCrashes(t *testing.T, old, incoming int, flushed bool) {
	fs := &crashingFS{mem: crashfs.New(), rnd: rand.New(rand.NewPCG(1, 2))}
	e := openEngine(t, errorfs.Wrap(fs.mem, errorfs.InjectorFunc(fs.before)))
	fill(t, e, "a", 3, 1)
	fill(t, e, "l", old, 1)
	b := e.NewBatch()
	b.SetMeta([]byte("subsumed"), []byte("live"))
	check(t, b.Commit())
	check(t, e.Sync())
	if flushed {
		check(t, flush(e))
	}
	state := func(e *Engine) string { return metadata(t, e, "") + contents(t, e, span("", "z")) }
	before := state(e)
	from := sender(t, incoming)
	i := receive(t, e, from, span("k", "l"), 4096)
	equal(t, i.spilled(), incoming == sizes["large"])
	fill(t, e, "z", 1, 2) // not synced

	fs.arm(true)
	check(t, e.Install(i, span("k", "m"), []MetaWrite{
		{[]byte("subsumed"), nil}, {[]byte("range"), []byte("overridden")}, {[]byte("range"), []byte("new")},
	}))
	fs.arm(false)
	onReturn := fs.mem.CrashClone(vfs.CrashCloneCfg{})

	after := state(e)
	equal(t, metadata(t, e, ""), "range=new ")
	equal(t, contents(t, e, span("b", "z")), fmt.Sprint(scan(t, from, never)))
	equal(t, fmt.Sprint(must(fs.mem.List(""))), "[db]")
	for _, image := range append(fs.images, onReturn) {
		recovered := must(Open(image, "db", Options{}))
		if got := state(recovered); got != before || image == onReturn {
			equal(t, got, after)
			equal(t, must(recovered.HasData(span("z", ""))), true)
		}
		check(t, recovered.Close())
	}
}

func TestViewSurvivesClearAndInstall(t *testing.T) {
	eachPairOfSizes(t, func(t *testing.T, old, incoming int) {
		e := openEngine(t, vfs.NewMem())
		fill(t, e, "k", old, 1)
		check(t, flush(e))
		fill(t, e, "kk", 5, 1)
		want := contents(t, e, everything)
		beforeInstall := must(e.Pin(everything, Tombstones{}))
		defer beforeInstall.Close()

		from := sender(t, incoming)
		check(t, e.Install(receive(t, e, from, span("k", "l"), 4096), everything, nil))
		beforeClear := must(e.Pin(everything, Tombstones{}))
		defer beforeClear.Close()

		b := e.NewBatch()
		check(t, b.Clear(everything))
		check(t, b.Commit())
		lower, upper := storedSpan(everything)
		check(t, e.db.Compact(t.Context(), lower, upper, false))

		equal(t, must(e.HasData(everything)), false)
		equal(t, fmt.Sprint(scan(t, beforeInstall, never)), want)
		equal(t, fmt.Sprint(scan(t, beforeClear, never)), fmt.Sprint(scan(t, from, never)))
	})
}

// A merge storm must cost neither flushes nor range deletions.
func TestSmallInstallsStayInTheMemTable(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	chunk, flushes := exportAll(t, sender(t, 1), 1<<20)[0], e.Metrics().Flushes
	for range 200 {
		i := e.NewImport(span("k", "l"), "staged")
		check(t, i.Add(chunk))
		check(t, i.Finish())
		check(t, e.Install(i, span("k", "z"), []MetaWrite{{[]byte("range"), []byte("new")}}))
	}
	equal(t, e.Metrics().Flushes, flushes)
	check(t, flush(e))
	// The table that deletes the flushed packs holds no keys of a range.
	tables := slices.Concat(must(e.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter([]byte{dataPrefix}, []byte{dataPrefix + 1})))...)
	equal(t, len(tables), 1)
	equal(t, tables[0].Properties.NumDeletions, 0)
}

func TestImportRefusesDamage(t *testing.T) {
	good := exportAll(t, sender(t, sizes["large"]), 64<<10)
	last := len(good) - 1
	flipped := slices.Clone(good)
	flipped[last] = slices.Clone(good[last])
	flipped[last][10] ^= 1
	for name, c := range map[string]struct {
		chunks [][]byte
		end    string
	}{
		"flipped bit":      {flipped, "l"},
		"no chunks":        {nil, "l"},
		"cut off":          {good[:last], "l"},
		"missing chunk":    {slices.Concat(good[:1], good[2:]), "l"},
		"repeated chunk":   {slices.Concat(good[:2], good[1:]), "l"},
		"repeated last":    {slices.Concat(good, good[last:]), "l"},
		"outside the span": {good, "k002000"},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			e := openEngine(t, fs)
			i := e.NewImport(span("k", c.end), "staged")
			var err error
			for _, chunk := range c.chunks {
				err = errors.Join(err, i.Add(chunk))
			}
			equal(t, errors.Is(errors.Join(err, i.Finish()), ErrCorrupt), true)
			equal(t, e.Install(i, everything, nil) != nil, true)
			equal(t, must(e.HasData(everything)), false)
			equal(t, fmt.Sprint(must(fs.List(""))), "[db]")
		})
	}
}
