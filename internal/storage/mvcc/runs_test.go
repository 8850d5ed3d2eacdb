package mvcc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each flush has changes to scattered accounts, and a journal's next entries, of which a few come a flush late.
func TestJournalIsWrittenOnceAndFreedWithNoCopying(t *testing.T) {
	t.Parallel()
	const accounts, entries, flushes, late, size = 40_000, 4000, 30, 20, 200
	disk, options := vfs.NewMem(), Options{MemTableBytes: 4 << 20}
	e := must(Open(disk, "db", options))
	rnd, written := rand.New(rand.NewPCG(1, 2)), map[int]int64{}
	b := e.NewBatch()
	put := func(prefix string, i int, ts int64) {
		check(t, b.Put(numbered(prefix, i), Version{Timestamp: ts, Created: 1, Count: ts, Value: noise(i, ts, size)}))
		check(t, b.Commit())
	}
	for i := range accounts {
		put("a", i, 1)
		written[i] = 1
	}
	check(t, e.flush())
	equal(t, e.Metrics().ValueBytes, 0)
	for round := range flushes {
		for _, i := range rnd.Perm(accounts)[:500] {
			put("a", i, int64(2+round))
			written[i] = int64(2 + round)
		}
		for i := round * entries; i < (round+1)*entries; i++ {
			if i%entries != entries-late {
				put("j", i, 1)
			}
		}
		if round > 0 {
			put("j", round*entries-late, 1)
		}
		check(t, e.flush())
	}
	put("j", flushes*entries-late, 1)
	const journalBytes, changedBytes = flushes * entries * size, flushes * 500 * size
	m := e.db.Metrics()
	if placed := m.Levels[len(m.Levels)-1].TableBytesIngested; placed < journalBytes+accounts*size {
		t.Errorf("only %d bytes went straight to the lowest level", placed)
	}
	if apart := e.Metrics().ValueBytes; apart < changedBytes*3/4 || apart > 2*changedBytes {
		t.Errorf("value files have %d bytes, and the accounts' changes %d", apart, changedBytes)
	}

	check(t, errors.Join(e.Sync(), e.Close()))
	e = must(Open(disk, "db", options))
	defer e.Close()
	holds := func(prefix string, i int, ts int64) {
		if item := must(e.Get(numbered(prefix, i), never, Tombstones{})); !bytes.Equal(item.GetValue(), noise(i, ts, size)) {
			t.Fatalf("%s is wrong", numbered(prefix, i))
		}
	}
	for i := range flushes * entries {
		holds("j", i, 1)
	}
	before := e.Metrics()
	b = e.NewBatch()
	check(t, errors.Join(b.Clear(span("j", "k")), b.Commit(), e.flush()))
	equal(t, e.gathering.dead.Load() < journalBytes/8, true) // or it would tally in vain
	for deadline := time.Now().Add(time.Minute); e.Metrics().TableBytes > before.TableBytes-journalBytes*9/10; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("Pebble has not dropped the journal's tables:\n%v", e.db.Metrics())
		}
	}
	lower, upper := storedSpan(span("j", "k"))
	equal(t, e.space.reweigh([]removal{{lower, upper, journalBytes}}) < journalBytes/8, true) // or Reclaim would compact in vain
	if after := e.Metrics(); after.WrittenBytes > before.WrittenBytes+journalBytes/2 {
		t.Errorf("clearing the journal took %+v to %+v", before, after)
	}
	for i, ts := range written {
		holds("a", i, ts)
	}
}

// A node that joins clears the first range, which then has every key, and little in it.
func TestReclaimWritesOnlyWhereMuchWasDeleted(t *testing.T) {
	t.Parallel()
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 1 << 20}))
	defer e.Close()
	fill(t, e, "k", 10, 1)
	b := e.NewBatch()
	check(t, errors.Join(b.Clear(everything), b.Commit()))
	fill(t, e, "k", 100_000, 2)
	fill(t, e, "z", 10_000, 2)
	check(t, e.flush())
	putNoise(t, e, 100_000, 100, 3, 10) // these lie over all the rest
	before := e.Metrics()
	check(t, errors.Join(b.Clear(span("z", "zz")), b.Commit(), e.Reclaim(t.Context()), e.Reclaim(t.Context())))
	after := e.Metrics()
	if after.TableBytes > before.TableBytes-1_000_000 || after.WrittenBytes > before.WrittenBytes+before.TableBytes/3 {
		t.Errorf("reclaiming took %+v to %+v", before, after)
	}
}

func TestRemovalsAreBounded(t *testing.T) {
	var rs removals
	for i := range 3 * maxRemovals {
		rs.add(removal{numbered("k", i), numbered("k", i+1), 1})
	}
	equal(t, rs.bytes, 3*maxRemovals)
	list := rs.drain()
	equal(t, len(list) <= maxRemovals, true)
	for i := 1; i < len(list); i++ {
		equal(t, string(list[i].lower), string(list[i-1].upper))
	}
}
