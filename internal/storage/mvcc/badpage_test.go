package mvcc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
)

const layeredKeys, layers = 48, 3

// layered returns a disk with a table for each timestamp, whose versions and deletions hide those of the one before.
// If they are padded, the engine's own records get tables of their own, and opening needs none of the others.
func layered(t *testing.T, l layout, padded bool) *vfs.MemFS {
	disk, random, value := vfs.NewCrashableMem(), rand.NewChaCha8([32]byte{}), make([]byte, 1500)
	e := must(Open(disk, "db", Options{MemTableBytes: 8 << 20, ValuesInTables: l}))
	for ts := int64(1); ts <= layers; ts++ {
		b := e.NewBatch()
		for i := 0; i < layeredKeys; i += int(ts) {
			_, _ = random.Read(value)
			v := Version{Timestamp: ts, Created: 1, Count: ts, Value: value, Nonce: uint64(ts)}
			if ts > 1 && i%4 == 0 {
				v = Version{Timestamp: ts, Nonce: uint64(ts)}
			}
			check(t, b.Put(numbered("k", i), v))
			b.PutRecord(numbered("k", i), RecordID{Kind: NamedRecord}, ts, value[:100])
		}
		for i := 0; padded && i < 2000; i++ {
			_, _ = random.Read(value)
			check(t, b.Put(numbered("padding", i), Version{Timestamp: ts, Created: 1, Count: ts, Value: value}))
		}
		check(t, errors.Join(b.Commit(), flush(e)))
	}
	check(t, e.Close())
	return disk
}

// everyRead makes each kind of read, and returns the answers of those that did not fail.
func everyRead(t *testing.T, e *Engine) map[string]string {
	answers := map[string]string{}
	note := func(name string, err error, answer ...any) {
		if err == nil {
			answers[name] = fmt.Sprint(answer...)
		} else if !pebble.IsCorruptionError(err) {
			t.Errorf("%s gave an error that is not taken for damage: %v", name, err)
		}
	}
	viewed := func(name string, v *View, read func(v *View) (any, error)) {
		defer v.Close()
		answer, err := read(v)
		note(name, err, answer)
	}
	for i := range layeredKeys {
		key, b := numbered("k", i), e.NewBatch()
		for _, at := range []int64{1, never} {
			item, err := e.Get(key, at, Tombstones{})
			note(fmt.Sprint("get ", i, at), err, item.GetModified())
		}
		data, ok, err := b.Record(key, RecordID{Kind: NamedRecord}, 0)
		note(fmt.Sprint("record ", i), err, ok, string(data))
		found, err := b.FindNonce(key, 1, 0)
		note(fmt.Sprint("nonce ", i), err, found)
	}
	for from := 0; from < layeredKeys; from += layeredKeys / 4 {
		s, thresholds := span(string(numbered("k", from)), string(numbered("k", from+layeredKeys/4))), GCOptions{Closed: layers, GCThreshold: 2, MaxKeys: 5}
		for _, at := range []int64{1, never} {
			list := func(v *View) (any, error) {
				var found []any
				err := v.Scan(at, func(item *seampb.Item) bool { found = append(found, string(item.Key), item.Modified); return true })
				return found, err
			}
			viewed(fmt.Sprint("direct scan ", from, at), must(e.PinForScan(s, Tombstones{})), list)
			viewed(fmt.Sprint("scan ", from, at), must(e.Pin(s, Tombstones{})), list)
		}
		viewed(fmt.Sprint("digest ", from), must(e.Pin(s, Tombstones{})), func(v *View) (any, error) { return v.Digest(thresholds) })
		viewed(fmt.Sprint("split ", from), must(e.Pin(s, Tombstones{})), func(v *View) (any, error) { return v.StoredSplitKey(16 << 10) })
		viewed(fmt.Sprint("export ", from), must(e.Pin(s, Tombstones{})), func(v *View) (_ any, err error) {
			var all, chunk []byte
			for done := false; !done && err == nil; all = append(all, chunk...) {
				chunk, done, err = v.Export(3000)
			}
			return string(all), err
		})
		viewed(fmt.Sprint("garbage ", from), must(e.Pin(s, Tombstones{})), func(v *View) (any, error) {
			for step := 0; ; step++ { // each step is collected, whatever becomes of the next
				g, done, err := v.FindGarbage(thresholds)
				if err != nil {
					return nil, err
				}
				if note(fmt.Sprint("garbage ", from, step), nil, string(garbageKeys(g))); done {
					return v.Tally(), nil
				}
			}
		})
		b := e.NewBatch()
		live, _, err := b.LiveKeys(s, Tombstones{}, layeredKeys)
		note(fmt.Sprint("live keys ", from), err, live)
		has, err := e.HasData(s)
		note(fmt.Sprint("has data ", from), err, has)
	}
	return answers
}

// An engine outlives a bad page, so nothing but each reader's own care keeps it from taking an error for the end of the data.
func TestBadPageFailsAReadOrLeavesItRight(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		sound := layered(t, l, false)
		open := func() (vfs.FS, *Engine) {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			return disk, must(Open(disk, "db", Options{MemTableBytes: 8 << 20, Damaged: func(error) {}, Logger: slog.New(slog.DiscardHandler)}))
		}
		_, e := open()
		want, failed := everyRead(t, e), 0
		check(t, e.Close())
		for _, name := range tables(sound) {
			content := must(io.ReadAll(must(sound.Open("db/" + name))))
			for at := 0; at < len(content); at += 4096 {
				disk, e := open()
				overwrite(t, disk, "db/"+name, at, []byte{content[at] ^ 1})
				for _, when := range []string{"before", "after"} {
					got := everyRead(t, e)
					failed += len(want) - len(got)
					for read, answer := range got {
						if answer != want[read] {
							t.Errorf("with byte %d of %s wrong, %s differs %s a compaction", at, name, read, when)
						}
					}
					if when == "before" {
						_ = e.db.Compact(context.Background(), []byte{0}, []byte{0xff}, false) // it fails if it needs the page
						e.Tidy()
					}
				}
				b := e.NewBatch()
				check(t, errors.Join(b.Clear(everything), b.Commit()))
				if has, _ := e.HasData(everything); has {
					t.Errorf("with byte %d of %s wrong, a clearing left data", at, name)
				}
				check(t, e.Close())
			}
		}
		if failed == 0 {
			t.Error("no read met a bad page")
		}
	})
}

// A table that cannot even be opened must not pass for an empty one.
func TestBadPageThatOpeningOutlivesFailsAReadOrLeavesItRight(t *testing.T) {
	if testing.Short() {
		t.Skip("it copies large tables many times, which is slow under the race detector")
	}
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		sound, options := layered(t, l, true), Options{MemTableBytes: 8 << 20, Damaged: func(error) {}}
		e := must(Open(sound.CrashClone(vfs.CrashCloneCfg{}), "db", options))
		want, opened := everyRead(t, e), 0
		check(t, e.Close())
		for _, name := range tables(sound) {
			size := int(must(sound.Stat("db/" + name)).Size())
			for _, at := range []int{100, size - sealedEnd, size - 1} {
				disk := sound.CrashClone(vfs.CrashCloneCfg{})
				rewrite(t, disk, "db/"+name, func(b []byte) []byte { b[at] ^= 1; return b })
				e, err := Open(disk, "db", options)
				if errors.Is(err, ErrDamaged) {
					continue
				}
				check(t, err)
				opened++
				for read, answer := range everyRead(t, e) {
					if answer != want[read] {
						t.Errorf("with byte %d of %s wrong, %s differs", at, name, read)
					}
				}
				check(t, e.Close())
			}
		}
		if opened == 0 {
			t.Error("the engine never opened")
		}
	})
}

// An install cuts the tables that lie across the ends of its span, and reads them to find what is left on either side.
func TestInstallBesideABadPageKeepsTheKeysAroundIt(t *testing.T) {
	t.Parallel()
	const from, to = layeredKeys / 3, 2 * layeredKeys / 3
	middle, sound := span(string(numbered("k", from)), string(numbered("k", to))), layered(t, inTables, false)
	options := Options{MemTableBytes: 64 << 10, Damaged: func(error) {}, Fatal: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
	source := must(Open(sound.CrashClone(vfs.CrashCloneCfg{}), "db", options))
	defer source.Close()
	all := must(source.Pin(everything, Tombstones{}))
	defer all.Close()
	whole := must(all.Digest(GCOptions{}))
	compare := func(e *Engine, damage string) {
		for i := range layeredKeys {
			for at := int64(1); at <= layers; at++ {
				want := must(source.Get(numbered("k", i), at, Tombstones{})).GetModified()
				for name, get := range map[string]func([]byte, int64, Tombstones) (*seampb.Item, error){"Get": e.Get, "TryGet": func(key []byte, at int64, t Tombstones) (*seampb.Item, error) { return e.TryGet(key, at, t, nil) }} {
					if got, err := get(numbered("k", i), at, Tombstones{}); err == nil && got.GetModified() != want {
						t.Errorf("with %s, %s has key %d at %d from %d, not %d", damage, name, i, at, got.GetModified(), want)
						return
					}
				}
			}
		}
		if v, err := e.Pin(everything, Tombstones{}); err == nil {
			defer v.Close()
			if got, err := v.Digest(GCOptions{}); err == nil && got != whole {
				t.Errorf("with %s, a view differs", damage)
			}
		}
	}
	refused := 0
	for _, name := range tables(sound) {
		content := must(io.ReadAll(must(sound.Open("db/" + name))))
		for at := 0; at < len(content)-3*4096; at += 4096 { // Pebble itself refuses to cut without the index, at the end
			disk, damage := sound.CrashClone(vfs.CrashCloneCfg{}), fmt.Sprintf("byte %d of %s wrong", at, name)
			e, v := must(Open(disk, "db", options)), must(source.Pin(middle, Tombstones{}))
			overwrite(t, disk, "db/"+name, at, []byte{content[at] ^ 1})
			if e.Install(receive(t, e, v, middle, 1<<20), middle, nil) != nil || e.flush() != nil {
				refused++
			}
			compare(e, damage)
			v.Close()
			_ = e.Close() // it may have failed
			if e, err := Open(disk, "db", options); err == nil {
				compare(e, damage+" and a restart")
				_ = e.Close()
			}
		}
	}
	if refused == 0 {
		t.Error("no install met a bad page")
	}
}

func garbageKeys(g *Garbage) (stored []byte) {
	for i := range g.changes.List {
		stored = append(stored, g.changes.Key(&g.changes.List[i])...)
	}
	return stored
}

// Pebble cuts a table in two for a run that lies in its gap. It then reads the pages around the gap, and the index and properties at the end.
func TestFlushOfARunOutlivesABadPageInTheTableThatItCuts(t *testing.T) {
	t.Parallel()
	const each, size, page = 1200, 5000, 4096
	options := Options{MemTableBytes: 64 << 20, ValuesInTables: inTables, Damaged: func(error) {}, Fatal: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
	write := func(e *Engine, n int, prefixes ...string) error {
		b := e.NewBatch()
		for _, prefix := range prefixes {
			for i := range n {
				check(t, b.Put(numbered(prefix, i), Version{Timestamp: 1, Created: 1, Count: 1, Value: noise(i, 1, size)}))
			}
		}
		return errors.Join(b.Commit(), e.flush())
	}
	sound := vfs.NewCrashableMem()
	e := must(Open(sound, "db", options))
	check(t, write(e, each, "a", "z"))
	name := e.pathOf(must(e.db.SSTables())[6][0])
	check(t, e.Close())
	content, cuts := must(io.ReadAll(must(sound.Open(name)))), 0
	for back := 1; back <= 24; back++ {
		at := len(content) - back*page
		if back > 14 {
			at = len(content)/2 - (back-14)*page
		}
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		e := must(Open(disk, "db", options))
		overwrite(t, disk, name, at, []byte{content[at] ^ 1})
		if err := write(e, each/2, "m"); err != nil {
			t.Errorf("with byte %d wrong, the engine has failed: %v", at, err)
		} else if must(e.db.SSTables())[6][0].Virtual {
			cuts++
		}
		for _, prefix := range []string{"a", "m", "z"} {
			for i := 0; i < each/2; i += 50 {
				if got, err := e.Get(numbered(prefix, i), never, Tombstones{}); err == nil && !bytes.Equal(got.GetValue(), noise(i, 1, size)) {
					t.Errorf("with byte %d wrong, %s is not as it was written", at, numbered(prefix, i))
				}
			}
		}
		_ = e.Close() // it may have failed
	}
	if cuts == 0 || cuts == 24 {
		t.Errorf("%d flushes cut the table", cuts)
	}
}

// The flush has enough keys for a table of their own, and too few for a run. The page is the last before the gap in which they lie.
func TestSmallFlushOutlivesABadPageBeforeItsGap(t *testing.T) {
	t.Parallel()
	options := Options{MemTableBytes: 8 << 20, ValuesInTables: inTables, Damaged: func(error) {}, Fatal: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
	sound := vfs.NewCrashableMem()
	e := must(Open(sound, "db", options))
	fill(t, e, "z", 8000, 1)
	putNoise(t, e, 100, 1, 1, 5000)
	name := e.pathOf(must(e.db.SSTables())[6][0])
	check(t, e.Close())
	content := must(io.ReadAll(must(sound.Open(name))))
	at := bytes.Index(content, noise(99, 1, 5000))
	for _, bad := range []bool{false, true} {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		e := must(Open(disk, "db", options))
		if bad {
			overwrite(t, disk, name, at, []byte{content[at] ^ 1})
		}
		fill(t, e, "m", 1500, 2)
		check(t, e.flush())
		equal(t, must(e.db.SSTables())[6][0].Virtual, !bad)
		equal(t, bytes.Equal(must(e.Get(numbered("k", 0), never, Tombstones{})).GetValue(), noise(0, 1, 5000)), true)
		equal(t, must(e.Get(numbered("m", 9), never, Tombstones{})) != nil, true)
		check(t, e.Close())
	}
}
