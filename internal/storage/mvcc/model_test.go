package mvcc

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// model keeps every version of every key for ever.
type model map[string][]Version

func (m model) get(key string, at int64) Version {
	for _, v := range slices.Backward(m[key]) {
		if v.Timestamp <= at {
			if v.Live() {
				return v
			}
			break
		}
	}
	return Version{}
}

func (m model) scan(span keys.Span, at int64) (items []string, liveBytes int64) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if v := m.get(key, at); v.Live() && span.Contains([]byte(key)) {
			items = append(items, describe([]byte(key), v.Item()))
			liveBytes += LiveSize([]byte(key), v.Value)
		}
	}
	return items, liveBytes
}

// awkwardKeys are those that an escaping scheme could get wrong.
var awkwardKeys = func() (all []string) {
	letters := []string{"\x00", "\x01", "a", "\xff"}
	for _, a := range letters {
		all = append(all, a)
		for _, b := range letters {
			all = append(all, a+b, a+b+"\x00")
		}
	}
	slices.Sort(all)
	return all
}()

// world drives an engine and a model with the same random operations.
type world struct {
	*testing.T
	rnd             *rand.Rand
	fs              vfs.FS
	e               *Engine
	b               *Batch
	model           model
	tombstones      Tombstones
	last, threshold int64
	pending         []func()
}

func TestRandomOperationsMatchTheModel(t *testing.T) {
	t.Parallel()
	seeds := uint64(24)
	if testing.Short() {
		seeds = 10
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &world{T: t, rnd: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewMem(), model: model{}}
			w.open()
			defer func() { check(t, w.e.Close()) }()
			steps := []func(){w.write, w.write, w.write, w.write, w.write, w.read, w.read, w.collectGarbage, w.reinstall, w.splitAndJoin, w.disturb, w.disturb, w.catchUp, w.tidy}
			for range 164 {
				steps[w.rnd.IntN(len(steps))]()
			}
			w.threshold = w.last
			w.collectGarbage()
		})
	}
}

func (w *world) open() {
	// Small enough for evictions, flushes and ingests.
	w.e = must(Open(w.fs, "db", Options{CacheBytes: 16 << (8 + w.rnd.IntN(8)), MemTableBytes: 32 << 10 << (4 * w.rnd.IntN(2)), Go: w.later, ApartFrom: []int{1, 64, 1000}[w.rnd.IntN(3)]}))
	w.b = w.e.NewBatch()
}

// later puts off the engine's background work until catchUp, or for ever.
func (w *world) later(work func()) { w.pending = append(w.pending, work) }

func (w *world) catchUp() {
	for _, work := range w.pending {
		work()
	}
	w.pending = nil
}

func (w *world) tidy() { w.e.Tidy() }

func (w *world) key() string { return awkwardKeys[w.rnd.IntN(1+w.rnd.IntN(len(awkwardKeys)))] }

func (w *world) span() keys.Span {
	bounds := []string{w.key(), w.key()}
	slices.Sort(bounds)
	if open := w.rnd.IntN(6); open < 2 {
		bounds[open] = ""
	}
	return span(bounds[0], bounds[1])
}

func (w *world) readable() int64 { return w.threshold + w.rnd.Int64N(w.last-w.threshold+1) }

// write commits a batch, and checks that it reads its own writes.
func (w *world) write() {
	for range w.rnd.IntN(20) {
		w.last += 1 + w.rnd.Int64N(2)
		if w.rnd.IntN(25) == 0 {
			w.deleteSpan(w.span())
			continue
		}
		key, at := w.key(), w.last
		if w.rnd.IntN(5) == 0 {
			at = w.readable()
		}
		got := must(w.b.Get([]byte(key), at, w.tombstones))
		equal(w, describe(nil, got.Item()), describe(nil, w.model.get(key, at).Item()))

		v := Version{Timestamp: w.last, Nonce: uint64(w.last)}
		if w.rnd.IntN(4) > 0 {
			v.Created, v.Count, v.Value = w.last, 1, fmt.Appendf(nil, "%*d", w.rnd.IntN(100), w.last)
			if old := w.model.get(key, w.last); old.Live() {
				v.Created, v.Count = old.Created, old.Count+1
			}
		}
		w.b.Put([]byte(key), v)
		w.model[key] = append(w.model[key], v)
		if old := w.model[key][w.rnd.IntN(len(w.model[key]))]; old.Nonce != 0 && old.Timestamp > w.threshold {
			equal(w, must(w.b.FindNonce([]byte(key), old.Nonce, w.threshold)), old.Timestamp)
			equal(w, must(w.b.FindNonce([]byte(key), old.Nonce, old.Timestamp)), 0)
		}
	}
	check(w, w.b.Commit())
}

func (w *world) deleteSpan(s keys.Span) {
	live, ok, err := w.b.LiveKeys(s, w.tombstones, len(awkwardKeys))
	check(w, err)
	want, _ := w.model.scan(s, w.last)
	if equal(w, ok, !w.tombstones.covers(s.Start)); ok {
		equal(w, len(live), len(want))
	}

	w.tombstones = w.tombstones.Add(s, w.last)
	for key := range w.model {
		if s.Contains([]byte(key)) {
			w.model[key] = append(w.model[key], Version{Timestamp: w.last})
		}
	}
}

func (w *world) read() {
	for _, at := range []int64{w.threshold, w.readable(), w.last} {
		for _, key := range awkwardKeys {
			equal(w, describe(nil, must(w.e.Get([]byte(key), at, w.tombstones))), describe(nil, w.model.get(key, at).Item()))
		}
		s := w.span()
		v := must(w.e.PinForScan(s, w.tombstones))
		want, _ := w.model.scan(s, at)
		equal(w, fmt.Sprint(scan(w, v, at)), fmt.Sprint(want))
		v.Close()
	}
}

// collectGarbage checks every prefix of a pass, while writes go on.
func (w *world) collectGarbage() {
	w.threshold = w.readable()
	opts := GCOptions{Closed: w.last, GCThreshold: w.threshold}
	_, liveBytes := w.model.scan(everything, w.last)
	v := must(w.e.Pin(everything, w.tombstones))
	defer v.Close()
	for done := false; !done; {
		opts.MaxKeys = 1 + w.rnd.IntN(30)
		g, finished, err := v.FindGarbage(opts)
		check(w, err)
		if w.rnd.IntN(8) == 0 {
			w.write()
		}
		check(w, w.e.Collect(g, nil))
		if g.Len() > 0 {
			w.read()
		}
		if done = finished; !done && w.rnd.IntN(30) == 0 {
			return
		}
	}
	w.tombstones = w.tombstones.DropThrough(opts.GCThreshold)
	w.read()
	equal(w, v.Tally().LiveBytes, liveBytes)

	// The tally tells exactly when there will next be work.
	if since := v.Tally().GarbageSince; w.last == opts.Closed {
		equal(w, since == 0, v.Tally().GarbageBytes == 0)
		if since == 0 {
			equal(w, w.countGarbage(w.last), 0)
		} else {
			equal(w, w.countGarbage(since-1), 0)
			equal(w, w.countGarbage(since) > 0, true)
		}
	}
}

func (w *world) countGarbage(threshold int64) int {
	v := must(w.e.Pin(everything, w.tombstones))
	defer v.Close()
	g, _, err := v.FindGarbage(GCOptions{Closed: w.last, GCThreshold: threshold})
	check(w, err)
	return g.Len()
}

// reinstall exports a span, spoils it, and installs the export.
func (w *world) reinstall() {
	s := w.span()
	v := must(w.e.Pin(s, w.tombstones))
	defer v.Close()
	if w.rnd.IntN(2) == 0 {
		check(w, w.b.Clear(s))
		check(w, w.b.Commit())
		equal(w, must(w.e.HasData(s)), false)
	}
	for _, key := range awkwardKeys {
		if s.Contains([]byte(key)) && w.rnd.IntN(2) == 0 {
			w.b.Put([]byte(key), Version{Timestamp: w.last + 1, Created: 1, Count: 1, Value: []byte("spoiled")})
		}
	}
	check(w, w.b.Commit())
	check(w, w.e.Install(receive(w, w.e, v, s, 1+w.rnd.IntN(2000)), s, nil))
	w.read()
}

func (w *world) splitAndJoin() {
	at := w.key()
	left, right := w.tombstones.Clip(span("", at)), w.tombstones.Clip(span(at, ""))
	w.tombstones = must(DecodeTombstones(right.Join(left).Encode()))
}

func (w *world) disturb() {
	switch w.rnd.IntN(5) {
	case 0:
		check(w, flush(w.e))
	case 3, 4:
		check(w, flush(w.e))
		w.e.Tidy()
	case 1:
		check(w, errors.Join(w.e.Reclaim(w.Context()), w.e.Gather(w.Context())))
	case 2:
		check(w, w.e.Close())
		w.open()
	}
}

func describe(key []byte, item *seampb.Item) string {
	if item == nil {
		return "absent"
	}
	return fmt.Sprintf("%q=%q@%d/%d/%d", key, item.Value, item.Modified, item.Created, item.Version)
}
