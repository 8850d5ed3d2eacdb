package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
)

func compactAll(t *testing.T, e *Engine) error {
	lower, upper := storedSpan(everything)
	return errors.Join(e.drain(), e.db.Compact(t.Context(), lower, upper, false))
}

// reclaimUntil does a node's upkeep, only faster.
func reclaimUntil(t *testing.T, e *Engine, done func() bool) {
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if err := e.Reclaim(t.Context()); err != nil && e.err() == nil || time.Since(start) > time.Minute {
			t.Fatalf("%v\n%v", err, e.db.Metrics())
		}
		e.Tidy()
	}
}

func TestCompactionsMoveOnlyKeys(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	for ts := range int64(8) {
		fillSized(t, e, "k", 500, 1+ts, 1000)
		check(t, compactAll(t, e))
	}
	if m := e.Metrics(); m.WrittenBytes > m.TableBytes*5/4 {
		t.Errorf("%d bytes were written to store %d", m.WrittenBytes, m.TableBytes)
	}
}

func TestDeletedValuesLeaveTheBlobFileOfTheirNeighbors(t *testing.T) {
	t.Parallel()
	disk, options := vfs.NewMem(), Options{CacheBytes: 2 << 10, MemTableBytes: 16 << 20}
	e := must(Open(disk, "db", options))
	fillSized(t, e, "k", 3000, 1, 1000)
	check(t, compactAll(t, e))
	full, kept := e.Metrics().TableBytes, span("k000300", "")
	want := contents(t, e, kept)

	deleted := span("", "k000300") // too little for Pebble to care
	collect(t, e, deleted, Tombstones{}.Add(deleted, 9), GCOptions{Closed: 9, GCThreshold: 9})
	reclaimUntil(t, e, func() bool { return e.Metrics().TableBytes < full*92/100 })
	for range 2 { // the rewritten file is found, also after a restart
		e.Tidy()
		equal(t, contents(t, e, everything), want)
		equal(t, uncached{t, e}.read(2000, never), "1")
		check(t, e.Close())
		e = must(Open(disk, "db", options))
	}
	check(t, e.Close())
}

func TestRewritesThatFreeNothingStop(t *testing.T) {
	t.Parallel()
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 16 << 20}))
	defer func() { check(t, e.Close()) }()
	fill(t, e, "a", 2000, 1)
	fill(t, e, "k", 10_000, 1)
	check(t, compactAll(t, e))
	want := contents(t, e, span("a", "b"))
	check(t, e.db.Excise(t.Context(), pebble.KeyRange{Start: appendKey(nil, []byte("k"), kindFirst), End: []byte{dataPrefix + 1}}))
	reclaimUntil(t, e, func() bool { return e.blobs.policy().TargetGarbageRatio == 1 })
	equal(t, contents(t, e, everything), want)
}

// Reads, compactions and rewrites all meet the damage, and Pebble would panic in some.
func TestDamagedBlobFileFailsTheEngine(t *testing.T) {
	t.Parallel()
	whole := vfs.NewCrashableMem()
	e := must(Open(whole, "db", Options{}))
	fill(t, e, "k", 100, 1)
	check(t, errors.Join(flush(e), e.Close()))
	names := must(whole.List("db"))
	path := "db/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".blob") })]
	size := int(must(whole.Stat(path)).Size())

	harms := map[string]func(vfs.FS){"lost": func(disk vfs.FS) { check(t, disk.Remove(path)) }}
	for _, at := range []int{10, size / 2, size - 50, size - 20, size - 1} {
		harms[fmt.Sprint("cut at ", at)] = func(disk vfs.FS) { rewrite(t, disk, path, func(b []byte) []byte { return b[:at] }) }
		harms[fmt.Sprint("flipped at ", at)] = func(disk vfs.FS) { rewrite(t, disk, path, func(b []byte) []byte { b[at] ^= 1; return b }) }
	}
	for how, harm := range harms {
		disk := whole.CrashClone(vfs.CrashCloneCfg{})
		if harm(disk); !strings.HasPrefix(how, "flipped") {
			if _, err := Open(disk, "db", Options{}); !errors.Is(err, ErrDamaged) {
				t.Errorf("%s: opening gave %v", how, err)
			}
		}
		for use, do := range map[string]func(e *Engine){
			"scan": func(e *Engine) {
				v := must(e.Pin(everything, Tombstones{}))
				defer v.Close()
				equal(t, v.Scan(never, func(*seampb.Item) bool { return true }) != nil, true)
			},
			"rewrite": func(e *Engine) {
				b := e.NewBatch()
				check(t, errors.Join(b.Clear(span("k000010", "k000060")), b.Commit()))
				reclaimUntil(t, e, func() bool { return e.err() != nil })
			},
		} {
			t.Run(how+", "+use, func(t *testing.T) {
				t.Parallel()
				disk := whole.CrashClone(vfs.CrashCloneCfg{})
				e := must(Open(disk, "db", Options{}))
				e.tables.Close() // or it would go on reading the file as it was
				harm(disk)
				do(e)
				if err := e.Close(); !errors.Is(err, ErrDamaged) {
					t.Errorf("got %v", err)
				}
			})
		}
	}
}
