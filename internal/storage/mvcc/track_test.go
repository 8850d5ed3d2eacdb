package mvcc

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/buffer"
)

// A trackedSpan is a model of a range. It remembers all that it stored at each of its records.
type trackedSpan struct {
	name   string
	track  *Track
	at     int64
	states map[int64]string
	// needed is the record that the next sync must keep, and synced one that a crash must.
	needed, synced int64
}

func (s *trackedSpan) span() keys.Span { return span(s.name, s.name+"~") }

// state is what a read at the GC threshold and one at the present find, and the span's other metadata.
func (s *trackedSpan) state(t *testing.T, e *Engine, threshold int64) string {
	v := must(e.Pin(s.span(), Tombstones{}))
	defer v.Close()
	return fmt.Sprint(scan(t, v, threshold), scan(t, v, never), metadata(t, e, string(Fleeting)+s.name), metadata(t, e, "l"+s.name))
}

func (s *trackedSpan) verify(t *testing.T, e *Engine) {
	var at, threshold int64
	_, record, _ := strings.Cut(metadata(t, e, string(Progress)+s.name), "=")
	_, _ = fmt.Sscan(record, &at, &threshold) // there may be none
	if at < max(s.synced, int64(s.track.Kept())) {
		t.Fatalf("%s is back at %d, though %d was synced and %d kept", s.name, at, s.synced, s.track.Kept())
	}
	equal(t, s.state(t, e, threshold), s.states[at])
}

func TestCrashTakesEachTrackBackToARecordWithItsChanges(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			testTracks(t, rand.New(rand.NewPCG(seed, 7)))
		})
	}
}

func testTracks(t *testing.T, rnd *rand.Rand) {
	var tasks []func()
	fs := vfs.NewCrashableMem()
	e := must(Open(fs, "db", Options{MemTableBytes: 32 << 10, Go: func(work func()) { tasks = append(tasks, work) }}))
	defer e.Close()
	var spans []*trackedSpan
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		spans = append(spans, &trackedSpan{name: name, track: NewTrack([]byte(string(Progress) + name)), states: map[int64]string{0: "[] []"}})
	}
	b, thresholds, deferred := e.NewBatch(), map[string]int64{}, 0
	for ts := int64(1); ts <= 1500; ts++ {
		s, kind := spans[rnd.IntN(len(spans))], rnd.IntN(100)
		switch kind {
		case 0:
			check(t, b.Clear(s.span()))
		case 1:
			b.SetMeta([]byte("l"+s.name), numbered("", int(ts)))
		case 3, 4, 5, 6:
			thresholds[s.name] = s.at
		}
		check(t, b.Put(numbered(s.name, rnd.IntN(6)), Version{Timestamp: ts, Created: ts, Count: 1, Value: make([]byte, 100)}))
		if key := numbered(string(Fleeting)+s.name, rnd.IntN(3)); rnd.IntN(2) == 0 {
			b.SetMeta(key, numbered("", int(ts)))
		} else {
			b.DeleteMeta(key)
		}
		if record := fmt.Append(nil, ts, thresholds[s.name]); kind == 2 {
			b.SetMeta(s.track.Key(), record)
		} else {
			b.SetProgress(s.track, record, uint64(ts))
		}
		if check(t, b.Commit()); kind <= 2 {
			s.needed = ts
		} else if kind <= 6 {
			v := must(e.Pin(s.span(), Tombstones{}))
			g, _, err := v.FindGarbage(GCOptions{Closed: ts, GCThreshold: thresholds[s.name]})
			v.Close()
			check(t, err)
			check(t, e.Collect(g, s.track))
		}
		s.at, s.states[ts] = ts, s.state(t, e, thresholds[s.name])

		switch kind := rnd.IntN(400); {
		case kind == 0:
			check(t, e.Sync())
			for _, s := range spans {
				s.synced = s.at
			}
		case kind < 6:
			for len(tasks) > 0 {
				work := tasks[0]
				tasks = tasks[1:]
				work()
			}
		case kind < 30:
			check(t, e.SyncUndeferred())
			after := must(Open(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rnd.IntN(101), RNG: rnd}), "db", Options{}))
			for _, s := range spans {
				if s.synced = max(s.synced, s.needed); int64(s.track.Kept()) < s.at {
					deferred++
				}
				s.verify(t, after)
			}
			check(t, after.Close())
		}
	}
	equal(t, deferred > 100 && e.flusher.count.Load() > 2, true)
}

// The power goes as soon as a buffer is in the tables, before any sync has brought the track further.
func TestFlushedChangesHaveTheirRecord(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e, track := openEngine(t, fs), NewTrack([]byte{Progress})
	b := e.NewBatch()
	check(t, b.Put([]byte("k"), Version{Timestamp: 1, Created: 1, Count: 1, Value: []byte("v")}))
	b.SetProgress(track, []byte("1"), 1)
	check(t, b.Commit())
	check(t, e.flush())
	after := openEngine(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	equal(t, must(after.Get([]byte("k"), never, Tombstones{})).GetVersion(), 1)
	equal(t, metadata(t, after, ""), "p=1 ")
	equal(t, track.Kept(), 1)
}

func TestOnlyQuietOrOverdueTracksAreLogged(t *testing.T) {
	for name, c := range map[string]struct {
		writes int
		room   int64
		logged bool
	}{"busy": {200, 1 << 30, false}, "quiet": {10, 1 << 30, true}, "short of room": {200, 50 << 10, true}} {
		e := openEngine(t, vfs.NewMem())
		b, tracks := e.NewBatch(), make([]*Track, c.writes)
		for i := range tracks {
			tracks[i] = NewTrack(numbered(string(Progress), i))
			check(t, b.Put(numbered("k", i), Version{Timestamp: 1, Created: 1, Count: 1, Value: make([]byte, 500)}))
			b.SetProgress(tracks[i], nil, 1)
		}
		check(t, b.Commit())
		kept, logged := must(e.Checkpoint(c.room)), e.db.Metrics().WAL.BytesIn > 5000
		if kept != c.logged || logged != c.logged || tracks[0].Kept() == 1 != c.logged {
			t.Errorf("%s: kept %t, logged %t, and the mark is %d", name, kept, logged, tracks[0].Kept())
		}
		check(t, e.flush())
		equal(t, must(e.Checkpoint(c.room)) && tracks[0].Kept() == 1, true)
	}
}

// One pack of all that a burst has left would hold up the Raft log's syncs.
func TestBurstIsFlushedOnceItIsOverAndNeverPacked(t *testing.T) {
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 32 << 20}))
	defer e.Close()
	b, tracks := e.NewBatch(), make([]*Track, 200)
	for i := range tracks {
		tracks[i] = NewTrack(numbered(string(Progress), i))
		check(t, b.Put(numbered("k", i), Version{Timestamp: 1, Created: 1, Count: 1, Value: make([]byte, 20<<10)}))
		b.SetProgress(tracks[i], nil, 1)
		check(t, b.Commit())
	}
	for range 1 + calmCheckpoints {
		equal(t, tracks[0].Kept(), 0)
		must(e.Checkpoint(1 << 30))
	}
	if logged := e.db.Metrics().WAL.BytesIn; tracks[0].Kept() != 1 || logged > 5000 {
		t.Errorf("the mark is %d, and %d bytes were logged", tracks[0].Kept(), logged)
	}
}

// Enough entries for many leaves, some of them rewritten very often, in several buffers over some tables.
func TestIteratorAgreesWithAMap(t *testing.T) {
	rnd, want := rand.New(rand.NewPCG(9, 9)), map[string]string{}
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 128 << 10, Go: neverRuns}))
	defer e.Close()
	someKey := func() []byte { return appendVersionKey(nil, numbered("k", rnd.IntN(1+rnd.IntN(2)*4000)), 1) }
	for round := range 150 {
		var cs buffer.Changes
		for n := range 200 {
			switch key, kind := someKey(), rnd.IntN(2000); {
			case kind < 2:
				end := someKey()
				cs.Add(buffer.DeleteRange, 0, key, end)
				maps.DeleteFunc(want, func(k, _ string) bool { return string(key) <= k && k < string(end) })
			case kind < 500:
				cs.Add(buffer.Delete, entryHash(key), key, nil)
				delete(want, string(key))
			default:
				want[string(key)] = fmt.Sprint(round, n)
				cs.Add(buffer.Set, entryHash(key), key, []byte(want[string(key)]))
			}
		}
		lower, upper := someKey(), someKey()
		if string(upper) < string(lower) {
			lower, upper = upper, lower
		}
		within := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(k string) bool { return k < string(lower) || k >= string(upper) })
		uncommitted := must(e.iterate(lower, upper, &cs))
		check(t, e.addToBuffer(&cs, nil))
		for _, it := range []*iterator{uncommitted, must(e.iterate(lower, upper, nil))} {
			if equal(t, it.Last(), len(within) > 0); it.Valid() {
				equal(t, string(it.Key()), within[len(within)-1])
			}
			var got []string
			check(t, it.each(func(key, value []byte) error {
				equal(t, string(value), want[string(key)])
				got = append(got, string(key))
				return nil
			}))
			equal(t, slices.Equal(got, within), true)
		}
		for range 50 {
			f := finder{}
			f.Target = someKey()
			ts := must(f.lookUp(e, entryHash(f.Target)))
			if value, ok := want[string(f.Target)]; ok != (ts == 1) || ok && value != string(f.Found) {
				t.Fatalf("%q is %q at %d, want %q", f.Target, f.Found, ts, value)
			}
		}
	}
}

// A snapshot for a span that the buffers know nothing of adds no tables but its own.
func TestInstallFlushesOnlyABufferThatIsInItsWay(t *testing.T) {
	for prefix, flushes := range map[string]int64{"a": 0, "k": 1} {
		e := openEngine(t, vfs.NewMem())
		fill(t, e, prefix+"~", 10, 1)
		installWithMeta(t, e, sender(t, sizes["large"]), "n")
		equal(t, e.flusher.count.Load(), flushes)
		equal(t, must(e.HasData(span(prefix+"~", prefix+"~~"))), flushes == 0)
	}
}

func TestLogVouchesForAFlush(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	fill(t, e, "k", 1, 1)
	check(t, e.flush())
	equal(t, e.Durable() > 0 && e.Durable() == e.receipts.last.Load(), true)
}

// The power goes after the ingest, and before the step that deletes the packs.
func TestPacksOfAFlushedBufferAreNotReplayed(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e, track := openEngine(t, fs), NewTrack([]byte{Progress})
	for _, sync := range []func() error{e.Sync, e.flush} {
		b := e.NewBatch()
		b.SetProgress(track, fmt.Append(nil, track.Kept()+1), track.Kept()+1)
		check(t, b.Commit())
		check(t, sync())
		e.packs.some = false
	}
	equal(t, metadata(t, openEngine(t, fs.CrashClone(vfs.CrashCloneCfg{})), ""), "p=2 ")
}

func TestFlushGoesOnBesideABadPage(t *testing.T) {
	fs := vfs.NewMem()
	e := must(Open(fs, "db", Options{MemTableBytes: 8 << 20, Damaged: func(error) {}, ValuesInTables: inTables}))
	defer e.Close()
	fill(t, e, "k", 5000, 1)
	check(t, flush(e))
	data := must(fs.UnsafeGetFileDataBuffer(e.pathOf(slices.Concat(must(e.db.SSTables(pebble.WithKeyRangeFilter(storedSpan(everything))))...)[0])))
	clear(data[100_000:400_000])
	b := e.NewBatch()
	b.Damage(numbered("k", 2000), Version{Timestamp: 2, Created: 1, Count: 2, Value: make([]byte, 3<<20)}) // a table of its own
	check(t, b.Commit())
	check(t, e.flush())
	equal(t, must(e.Get(numbered("k", 2000), never, Tombstones{})).GetVersion(), 2)
}
