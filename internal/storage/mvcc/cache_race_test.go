package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// racedKeys is one writer's keys, with the gate that a replica would keep.
type racedKeys struct {
	e      *Engine
	prefix string
	gate   sync.RWMutex
	view   atomic.Pointer[racedView]
}

func newRacedKeys(e *Engine, prefix string) *racedKeys {
	r := &racedKeys{e: e, prefix: prefix}
	r.view.Store(&racedView{threshold: 1, states: make([][12]string, 1)})
	return r
}

func (r *racedKeys) span() keys.Span { return span(r.prefix, r.prefix+"~") }

// racedView is what readers may ask for. states[i] is every key's value at threshold+i.
type racedView struct {
	threshold  int64
	states     [][12]string
	tombstones Tombstones
}

func (v racedView) last() int64 { return v.threshold + int64(len(v.states)) - 1 }

// write commits a few puts, deletes and span deletes, and then publishes them.
func (r *racedKeys) write(t *testing.T, rnd *rand.Rand) {
	v, b := *r.view.Load(), r.e.NewBatch()
	v.states = slices.Clone(v.states)
	for range 1 + rnd.IntN(6) {
		state, ts := v.states[len(v.states)-1], v.last()+1
		i := rnd.IntN(len(state))
		key := numbered(r.prefix, i)
		equal(t, string(must(b.Get(key, ts, v.tombstones)).Value), state[i])
		switch kind := rnd.IntN(10); kind {
		case 0:
			v.tombstones = v.tombstones.Add(span(string(key), r.prefix+"~"), ts)
			clear(state[i:])
		case 1:
			state[i] = ""
			b.Put(key, Version{Timestamp: ts})
		default: // some are too large to be cached
			state[i] = fmt.Sprint(ts, strings.Repeat(".", kind*kind*rnd.IntN(3)))
			b.Put(key, Version{Timestamp: ts, Created: ts, Count: 1, Value: []byte(state[i])})
		}
		v.states = append(v.states, state)
	}
	check(t, b.Commit())
	r.view.Store(&v)
}

// collectGarbage raises the GC threshold, and collects while the writer goes on.
func (r *racedKeys) collectGarbage(t *testing.T, rnd *rand.Rand) {
	v := *r.view.Load()
	gone := rnd.IntN(len(v.states))
	v.threshold, v.states = v.threshold+int64(gone), v.states[gone:]
	r.gate.Lock()
	r.view.Store(&v)
	r.gate.Unlock()
	pinned := must(r.e.Pin(r.span(), v.tombstones))
	defer pinned.Close()
	var collector sync.WaitGroup
	collector.Go(func() {
		for done := false; !done; {
			g, over, err := pinned.FindGarbage(GCOptions{Closed: v.last(), GCThreshold: v.threshold, MaxKeys: 3})
			if err = errors.Join(err, r.e.Collect(g, nil)); err != nil {
				panic(err)
			}
			done = over
		}
	})
	for range 3 {
		r.write(t, rnd)
	}
	collector.Wait()
	collected := *r.view.Load()
	collected.tombstones = collected.tombstones.DropThrough(v.threshold)
	r.view.Store(&collected)
}

// replace puts a later state in place of all, by an install or by a clear.
func (r *racedKeys) replace(t *testing.T, rnd *rand.Rand) {
	v := racedView{threshold: r.view.Load().last() + 10, states: make([][12]string, 1)}
	r.gate.Lock()
	defer r.gate.Unlock()
	defer r.view.Store(&v)
	if b := r.e.NewBatch(); rnd.IntN(3) == 0 {
		check(t, b.Clear(r.span()))
		check(t, b.Commit())
		return
	}
	from := must(Open(vfs.NewMem(), "db", Options{}))
	defer from.Close()
	b, size := from.NewBatch(), rnd.IntN(2)*5000 // large ones are ingested
	for i := rnd.IntN(3); i < len(v.states[0]); i += 2 {
		v.states[0][i] = fmt.Sprint(v.threshold, strings.Repeat("i", size*(i/10)*2))
		b.Put(numbered(r.prefix, i), Version{Timestamp: v.threshold, Created: v.threshold, Count: 1, Value: []byte(v.states[0][i])})
	}
	check(t, b.Commit())
	pinned := must(from.Pin(everything, Tombstones{}))
	defer pinned.Close()
	check(t, r.e.Install(receive(t, r.e, pinned, r.span(), 4096), r.span(), nil))
}

func (r *racedKeys) read(t *testing.T) {
	r.gate.RLock()
	defer r.gate.RUnlock()
	v := r.view.Load()
	at, i := len(v.states)-1-rand.IntN(len(v.states))*rand.IntN(2), rand.IntN(len(v.states[0]))
	if got := must(r.e.Get(numbered(r.prefix, i), v.threshold+int64(at), v.tombstones)).GetValue(); string(got) != v.states[at][i] {
		t.Errorf("key %d at %d: got %.20q, want %.20q", i, v.threshold+int64(at), got, v.states[at][i])
	}
}

// scan holds the gate only to pin, so whatever happens next races with it.
func (r *racedKeys) scan(t *testing.T) {
	r.gate.RLock()
	v := r.view.Load()
	pinned := must(r.e.PinForScan(r.span(), v.tombstones))
	r.gate.RUnlock()
	defer pinned.Close()
	runtime.Gosched()
	at := rand.IntN(len(v.states))
	var got [12]string
	err := pinned.Scan(v.threshold+int64(at), func(item *seampb.Item) bool {
		got[must(strconv.Atoi(string(item.Key[len(r.prefix):])))] = string(item.Value)
		return true
	})
	if err != nil || got != v.states[at] {
		t.Errorf("%s at %d: got %.20q (%v), want %.20q", r.prefix, v.threshold+int64(at), got, err, v.states[at])
	}
}

// The small cache evicts all the time, and the large one keeps what is stale.
func TestReadsRacingWithEveryChangeAreExact(t *testing.T) {
	for _, cacheBytes := range []int64{3 << 10, 12 << 10, 1 << 20} {
		r := newRacedKeys(must(Open(vfs.NewMem(), "db", Options{CacheBytes: cacheBytes, MemTableBytes: 64 << 10, Go: inBackground})), "k")
		var over atomic.Bool
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() {
				for !over.Load() && !t.Failed() {
					r.read(t)
				}
			})
		}
		for i, rnd := 0, rand.New(rand.NewPCG(uint64(cacheBytes), 1)); i < 1000 && !t.Failed(); i++ {
			switch kind := rnd.IntN(50); {
			case kind == 0:
				r.replace(t, rnd)
			case kind == 49:
				check(t, flush(r.e))
			case kind > 40:
				r.e.Tidy()
			case kind < 10:
				r.collectGarbage(t, rnd)
			default:
				r.write(t, rnd)
			}
		}
		over.Store(true)
		readers.Wait()
		check(t, r.e.Close())
	}
}

// Neighbors share buffers and tables, so one's install or clearing cuts
// through what the others are reading, while the engine's upkeep goes on.
func TestNeighborsRacingWithUpkeepAreExact(t *testing.T) {
	e := must(Open(vfs.NewMem(), "db", Options{CacheBytes: 1 << (10 + rand.IntN(8)), MemTableBytes: 64 << 10, Go: inBackground}))
	var over atomic.Bool
	var writers, others sync.WaitGroup
	repeat := func(step func()) {
		others.Go(func() {
			for ; !over.Load() && !t.Failed(); runtime.Gosched() {
				step()
			}
		})
	}
	repeat(e.Tidy)
	repeat(func() { check(t, errors.Join(e.Reclaim(t.Context()), flush(e))) })
	for _, prefix := range []string{"a", "b", "c"} {
		r, rnd := newRacedKeys(e, prefix), rand.New(rand.NewPCG(rand.Uint64(), 1))
		repeat(func() { r.read(t) })
		repeat(func() { r.scan(t) })
		writers.Go(func() {
			for i := 0; i < 300 && !t.Failed(); i++ {
				switch kind := rnd.IntN(30); {
				case kind == 0:
					r.replace(t, rnd)
				case kind < 6:
					r.collectGarbage(t, rnd)
				default:
					r.write(t, rnd)
				}
				runtime.Gosched()
			}
		})
	}
	writers.Wait()
	over.Store(true)
	others.Wait()
	t.Logf("%d lookups took the direct table reader, and %d did not", e.directReads.Load(), e.lookups.Load())
	check(t, e.Close())
}

func TestClearingASweptSpanForgetsItsHistory(t *testing.T) {
	e, key := openEngine(t, vfs.NewMem()), []byte("k")
	b := e.NewBatch()
	b.Put(key, Version{Timestamp: 5, Created: 5, Count: 1, Value: []byte("old")})
	b.Put(key, Version{Timestamp: 6})
	check(t, b.Commit())
	collect(t, e, everything, Tombstones{}, GCOptions{Closed: 7, GCThreshold: 7})
	check(t, b.Clear(everything))
	b.Put(key, Version{Timestamp: 2, Created: 2, Count: 1, Value: []byte("new")})
	check(t, b.Commit())
	equal(t, string(must(e.Get(key, 5, Tombstones{})).GetValue()), "new")
}
