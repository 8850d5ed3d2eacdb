package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cached drives a cache by hand, as readers and writers would.
type cached struct{ *cache }

func (c cached) miss(key string) (fill func(ts int64)) {
	hash := c.hash([]byte(key))
	_, _, ticket := c.get(hash, []byte(key), never, nil)
	return func(ts int64) { c.fill(hash, []byte(key), ticket, ts, fmt.Append(nil, ts)) }
}

func (c cached) write(key string, ts int64) {
	c.committed(c.hash([]byte(key)), []byte(key), ts, fmt.Append(nil, ts), false)
}

func (c cached) read(key string, at int64) string {
	_, version, _ := c.get(c.hash([]byte(key)), []byte(key), at, nil)
	return string(version)
}

func TestFillLosesARaceWithAnyChange(t *testing.T) {
	for name, change := range map[string]func(c cached){
		"write":  func(c cached) { c.write("k", 2) },
		"forget": func(c cached) { c.forget(c.hash([]byte("k")), []byte("k")) },
		"void":   func(c cached) { c.void(span("a", "z")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := cached{newCache(1 << 16)}
			fill := c.miss("k")
			change(c)
			fill(1)
			equal(t, c.read("k", never), map[string]string{"write": "2"}[name])
			equal(t, c.read("k", 1), "")
		})
	}
}

func TestFillMayComeBeforeTheWritersNews(t *testing.T) {
	c := cached{newCache(1 << 16)}
	c.miss("k")(3)
	c.write("k", 2)
	c.write("k", 3)
	c.write("k", 4)
	equal(t, c.read("k", 2)+","+c.read("k", 3)+","+c.read("k", 4), ",3,4")
}

func TestKeyStaysWhileItIsRead(t *testing.T) {
	c := cached{newCache(1 << 20)}
	c.write("read", 1)
	c.write("unread", 1)
	for ts := range int64(100_000) {
		c.write("written", 1+ts)
		equal(t, c.read("read", never), "1")
	}
	equal(t, c.read("unread", never), "")
}

func TestReadBeforeAKeysFirstVersionNeedsNoLookup(t *testing.T) {
	e, key := openEngine(t, vfs.NewMem()), []byte("k")
	b := e.NewBatch()
	for ts := int64(10); ts < 100; ts++ {
		b.Put(key, Version{Timestamp: ts, Created: 10, Count: must(b.Get(key, ts, Tombstones{})).Count + 1})
		check(t, b.Commit())
		equal(t, must(e.Get(key, 9, Tombstones{})) == nil, true)
		equal(t, must(e.Get(key, 10, Tombstones{})).GetVersion(), 1)
	}
	equal(t, e.Metrics().Lookups, 0)
}

func TestVoidingSparesOtherSpans(t *testing.T) {
	c := cached{newCache(1 << 16)}
	for _, key := range []string{"voided", "busy", "idle"} {
		c.miss(key)(1)
	}
	c.void(span("v", "w"))
	for range 3 * maxVoided {
		c.void(span("x", "y"))
		equal(t, c.read("busy", 1), "1")
	}
	equal(t, c.read("voided", 1), "")
	equal(t, c.voided.Load().spans.Len() <= maxVoided, true)
}

func TestHistoryIsExactUntilTheRingOverwritesIt(t *testing.T) {
	c, rnd := cached{newCache(4 << 20)}, rand.New(rand.NewPCG(1, 1))
	c.miss("k")(2)
	for ts := int64(4); ts < 400_000; ts += 2 {
		c.write("k", ts)
		at := 2 + rnd.Int64N(ts-1)
		if got := c.read("k", at); got != "" || ts-at < 100_000 {
			equal(t, got, fmt.Sprint(at&^1))
		}
	}
}

func TestRecountMissesNothingWrittenMeanwhile(t *testing.T) {
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 16 << 10}))
	defer e.Close()
	record := RecordID{Kind: NamedRecord}
	b := e.NewBatch()
	fill(t, e, "deleted", 2000, 1)
	check(t, b.Clear(everything))
	b.PutRecord([]byte("m"), record, 1, nil)
	check(t, b.Commit())
	fill(t, e, "m", 50, 1)
	incoming := receive(t, e, sender(t, 20), span("k", "l"), 4096)

	crowded := e.census.filters.Load().current
	for step := 0; e.census.filters.Load().current == crowded; step++ {
		check(t, e.recount(10))
		if step == 1 { // both land behind the recount
			fill(t, e, "a", 20, 1)
			check(t, e.Install(incoming, span("k", "l"), nil))
		}
	}
	for prefix, n := range map[string]int{"a": 20, "k": 20, "m": 50} {
		for i := range n {
			equal(t, must(e.Get(numbered(prefix, i), never, Tombstones{})) != nil, true)
		}
	}
	_, found, err := b.Record([]byte("m"), record, 0)
	equal(t, found && err == nil, true)

	remembered := 0
	for i := range 2000 {
		if e.census.mayHave(e.cache.hash(numbered("deleted", i))) {
			remembered++
		}
	}
	equal(t, remembered < 100, true)
}
