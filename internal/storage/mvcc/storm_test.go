package mvcc

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/crashfs"
)

// tenant owns one span of an engine that others use at the same time, as a range does.
type tenant struct {
	*testing.T
	rnd             *rand.Rand
	e               *Engine
	whole           keys.Span
	keys            []string
	valueBits       int
	model           model
	records         map[string]int64
	tombstones      Tombstones
	last, threshold int64
	held            []func()
	// runs is set if it also writes long stretches of new keys.
	runs bool
}

func newTenant(t *testing.T, seed, id uint64) *tenant {
	prefix := string([]byte{byte(id)})
	n := &tenant{T: t, rnd: rand.New(rand.NewPCG(seed, id)), whole: span(prefix, string([]byte{byte(id + 1)})), model: model{}, records: map[string]int64{}}
	n.valueBits, n.last = 4+n.rnd.IntN(13), 1<<n.rnd.IntN(61)
	n.threshold = n.last
	long := strings.Repeat("\x00\xffa"[n.rnd.IntN(3):][:1], n.rnd.IntN(1<<n.rnd.IntN(13)))
	for range 1 << (2 + n.rnd.IntN(11)) {
		key := prefix + long[:len(long)*n.rnd.IntN(2)]
		for range n.rnd.IntN(8) {
			key += "\x00\x01\x02\x05a\xfe\xff"[n.rnd.IntN(7):][:1]
		}
		n.keys = append(n.keys, key)
	}
	slices.Sort(n.keys)
	n.keys = slices.Compact(n.keys)
	return n
}

func (n *tenant) key() string { return n.keys[n.rnd.IntN(len(n.keys))>>(n.rnd.IntN(2)*n.rnd.IntN(12))] }

func (n *tenant) span() keys.Span {
	if n.rnd.IntN(4) == 0 {
		return n.whole
	}
	a, b := n.key(), n.key()
	return span(min(a, b), max(a, b)+"\x00")
}

func (n *tenant) readable() int64 { return n.last - n.rnd.Int64N(n.last-n.threshold+1)*n.rnd.Int64N(2) }

func (n *tenant) write() {
	b := n.e.NewBatch()
	for size, left := 0, 1<<n.rnd.IntN(12); left > 0 && size < 256<<10; left-- {
		n.last += 1 << n.rnd.IntN(1+n.rnd.IntN(30))
		key, v := n.key(), Version{Timestamp: n.last}
		if n.rnd.IntN(6) > 0 {
			v.Created, v.Count, v.Value = n.last, 1, make([]byte, n.rnd.IntN(1<<n.rnd.IntN(n.valueBits+1)))
			for i := range v.Value[:min(len(v.Value), 1<<n.rnd.IntN(17))] {
				v.Value[i] = 'a' + byte(n.rnd.Uint32()%26)
			}
		}
		b.Put([]byte(key), v)
		n.model[key], size = append(n.model[key], v), size+len(key)+len(v.Value)
		if id := byte(n.rnd.IntN(8)) * 85; id%2 == 0 {
			b.PutRecord([]byte(key), RecordID{NamedRecord, [16]byte{15: id}}, n.last, fmt.Append(nil, n.last))
			n.records[key+string([]byte{id})] = n.last
		}
	}
	check(n, b.Commit())
}

// writeRun goes on after some key, as a journal does.
func (n *tenant) writeRun() {
	b, after, size := n.e.NewBatch(), n.key(), 100<<n.rnd.IntN(5)
	after = fmt.Sprintf("%s/%019d", after[:min(len(after), 12)], n.last)
	for i := range (leastRunBytes << n.rnd.IntN(3)) / size {
		n.last++
		key, v := string(numbered(after, i)), Version{Timestamp: n.last, Created: n.last, Count: 1, Value: noise(i, n.last, size)}
		check(n, b.Put([]byte(key), v))
		if n.model[key], n.keys = append(n.model[key], v), append(n.keys, key); b.Large() {
			check(n, b.Commit())
		}
	}
	check(n, b.Commit())
	slices.Sort(n.keys)
}

func (n *tenant) read() {
	b := n.e.NewBatch()
	for range 100 {
		key, at := n.key(), n.readable()
		got, err := n.e.TryGet([]byte(key), at, n.tombstones, nil)
		if errors.Is(err, ErrWouldWait) {
			got, err = n.e.Get([]byte(key), at, n.tombstones)
		}
		check(n, err)
		if want := n.model.get(key, at); got.GetModified() != want.Timestamp || !bytes.Equal(got.GetValue(), want.Value) {
			n.Fatalf("%.50q at %d is of %d, want %d", key, at, got.GetModified(), want.Timestamp)
		}
		id := byte(n.rnd.IntN(8)) * 85
		data, ok, err := b.Record([]byte(key), RecordID{NamedRecord, [16]byte{15: id}}, n.threshold)
		check(n, err)
		if want := n.records[key+string([]byte{id})]; ok != (want > n.threshold) || ok && string(data) != fmt.Sprint(want) {
			n.Fatalf("a record of %.50q is %q, %v, want %d", key, data, ok, want)
		}
	}
}

// scan pins a view, and may read it only after much else has happened.
func (n *tenant) scan() {
	s, at := n.span(), n.readable()
	var want []string
	for _, key := range n.keys {
		if s.Contains([]byte(key)) {
			if v := n.model.get(key, at); v.Live() {
				want = append(want, fmt.Sprint(key, v.Timestamp, string(v.Value)))
			}
		}
	}
	v := must(n.e.PinForScan(s, n.tombstones))
	n.held = append(n.held, func() {
		defer v.Close()
		for _, limit := range []int{1 + n.rnd.IntN(20), len(want) + 1} {
			var got []string
			check(n, v.Scan(at, func(item *seampb.Item) bool {
				got = append(got, fmt.Sprint(string(item.Key), item.Modified, string(item.Value)))
				return len(got) < limit
			}))
			if !slices.Equal(got, want[:min(limit, len(want))]) {
				n.Fatalf("a scan at %d, up to %d, found %d keys of %d, or others", at, limit, len(got), len(want))
			}
		}
	})
	if n.rnd.IntN(3) == 0 {
		n.release()
	}
}

func (n *tenant) release() {
	for _, read := range n.held {
		read()
	}
	n.held = nil
}

func (n *tenant) deleteSpan() {
	s := n.span()
	n.last++
	n.tombstones = n.tombstones.Add(s, n.last)
	for key := range n.model {
		if s.Contains([]byte(key)) {
			n.model[key] = append(n.model[key], Version{Timestamp: n.last})
		}
	}
}

func (n *tenant) collect() {
	n.threshold = n.readable()
	collect(n, n.e, n.whole, n.tombstones, GCOptions{Closed: n.last, GCThreshold: n.threshold, RequestThreshold: n.threshold, MaxKeys: 1 << (4 + n.rnd.IntN(10))})
	n.tombstones = n.tombstones.DropThrough(n.threshold)
}

func (n *tenant) clear() {
	n.release()
	s, b := n.span(), n.e.NewBatch()
	check(n, b.Clear(s))
	check(n, b.Commit())
	for key := range n.model {
		if s.Contains([]byte(key)) {
			delete(n.model, key)
		}
	}
	for name := range n.records {
		if s.Contains([]byte(name[:len(name)-1])) {
			delete(n.records, name)
		}
	}
}

// reinstall puts a span back as it was, over later versions that may have reached the tables.
func (n *tenant) reinstall() {
	n.release()
	s, b := n.span(), n.e.NewBatch()
	v := must(n.e.Pin(s, n.tombstones))
	defer v.Close()
	for _, key := range n.keys {
		if s.Contains([]byte(key)) && n.rnd.IntN(4) == 0 {
			b.Put([]byte(key), Version{Timestamp: n.last + 1, Created: 1, Count: 1, Value: []byte("spoiled")})
		}
	}
	check(n, b.Commit())
	i := n.e.NewImport(s, n.e.dir+fmt.Sprint(".staged", n.whole.Start[0]))
	for _, chunk := range exportAll(n, v, 64<<10) {
		check(n, i.Add(chunk))
	}
	check(n, i.Finish())
	check(n, n.e.Install(i, s, nil))
}

func (n *tenant) run(steps int) {
	defer n.release()
	usual := []func(){n.write, n.write, n.read, n.read, n.scan, n.scan, n.scan}
	rare := []func(){n.deleteSpan, n.collect, n.collect, n.clear, n.reinstall, n.reinstall}
	for range steps {
		if n.rnd.IntN(8) == 0 {
			rare[n.rnd.IntN(len(rare))]()
		}
		if n.runs && n.rnd.IntN(10) == 0 {
			n.writeRun()
		}
		usual[n.rnd.IntN(len(usual))]()
	}
}

var stormSeeds = flag.Uint64("storm.seeds", 3, "how many seeds TestSpansUsedAtOnceMatchTheirModels plays, and three times as many as the one with runs")

// Real threads write, scan, collect, clear and install, with keys and values of every size, while
// Pebble compacts beneath them. The engine is opened again with other sizes, after a crash or not.
func TestSpansUsedAtOnceMatchTheirModels(t *testing.T) {
	t.Parallel()
	for seed := range *stormSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			storm(t, seed, false)
		})
	}
}

// Runs have Pebble cut tables at any key, while they are being read, compacted and installed over.
func TestSpansWithRunsMatchTheirModels(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes much, which is slow under the race detector")
	}
	t.Parallel()
	for i := range *stormSeeds / 3 {
		t.Run(fmt.Sprint(1+i), func(t *testing.T) {
			t.Parallel()
			storm(t, 1+i, true)
		})
	}
}

func storm(t *testing.T, seed uint64, runs bool) {
	rnd := rand.New(rand.NewPCG(seed, 99))
	mem := crashfs.New()
	fs, dir := vfs.FS(mem), "db"
	if seed%3 == 0 {
		mem, fs, dir = nil, vfs.Default, t.TempDir()+"/db"
	}
	var tenants []*tenant
	for id := range uint64(4) {
		tenants = append(tenants, newTenant(t, seed, id))
	}
	for range 5 {
		e := must(Open(fs, dir, Options{CacheBytes: 2 << (10 + rnd.IntN(14)), MemTableBytes: 32 << (10 + rnd.IntN(7)), Go: inBackground, Fatal: func(err error) { t.Error(err) }}))
		var busy, upkeep sync.WaitGroup
		var over atomic.Bool
		for _, n := range tenants {
			n.e, n.runs = e, runs
			busy.Go(func() { n.run(40) })
		}
		pause := time.Millisecond << rnd.IntN(7)
		upkeep.Go(func() {
			for i := 1; !over.Load(); i++ {
				time.Sleep(pause)
				if e.Tidy(); i%16 == 0 {
					check(t, e.Reclaim(t.Context()))
				}
			}
		})
		if mem != nil {
			upkeep.Go(func() { // a crash at any moment leaves an engine that opens
				for rnd := rand.New(rand.NewPCG(seed, 100)); !over.Load(); time.Sleep(20 * time.Millisecond) {
					crashed, err := Open(mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * rnd.IntN(2), RNG: rnd}), dir, Options{})
					if err == nil {
						err = crashed.Close()
					}
					if err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		busy.Wait()
		over.Store(true)
		upkeep.Wait()
		check(t, e.Sync())
		if mem != nil {
			mem = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rnd.IntN(100), RNG: rnd})
			fs = mem
		}
		check(t, e.Close())
		if t.Failed() {
			return
		}
	}
}
