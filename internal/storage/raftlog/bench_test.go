package raftlog

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// load is a store's traffic: appends of 100 to 250 new bytes to skewed ranges,
// each with a new commit index. It is open loop.
type load struct {
	writers, ranges, perSecond int
}

// BenchmarkStore offers a load for b.N seconds: use -benchtime 20x. Latency is
// from when a batch was due, or its writer woke if it slept, to its callback.
func BenchmarkStore(b *testing.B) {
	b.Run("busy", load{writers: 8, ranges: 8000, perSecond: 150_000}.run)
	b.Run("light", load{writers: 1, ranges: 80, perSecond: 1500}.run)
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (ld load) run(b *testing.B) {
	dir := b.TempDir()
	l := open(b, vfs.Default, dir, 0)
	flush, stop := make(chan struct{}, 1), make(chan struct{})
	var writers, background sync.WaitGroup
	background.Go(func() { serve(b, flush, stop, l.Flush) })
	background.Go(func() { serve(b, time.Tick(time.Second), stop, l.Maintain) })

	var latencies []time.Duration // Callbacks never overlap.
	cpu := cpuTime(b)
	for w := range ld.writers {
		writers.Go(func() { ld.write(l, w, b.N, flush, func(d time.Duration) { latencies = append(latencies, d) }) })
	}
	writers.Wait()
	close(stop)
	background.Wait()
	must(b, l.Flush())

	appends := float64(ld.perSecond * b.N)
	b.ReportMetric(float64(cpuTime(b)-cpu)/appends, "cpu-ns/append")
	b.ReportMetric(float64(l.Bytes())/(1<<20), "disk-MiB")
	slices.Sort(latencies)
	for name, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p999-ms": 0.999} {
		b.ReportMetric(latencies[int(quantile*float64(len(latencies)))].Seconds()*1000, name)
	}
	must(b, l.Close())

	began := time.Now()
	l = open(b, vfs.Default, dir, 0)
	defer l.Close()
	b.ReportMetric(time.Since(began).Seconds()*1000, "open-ms")
	for _, r := range l.Ranges() {
		appends -= float64(r.LastIndex())
		entries, err := r.Entries(nil, r.FirstIndex(), r.LastIndex()+1, math.MaxUint64)
		must(b, err)
		for i, e := range entries {
			if index := r.FirstIndex() + uint64(i); binary.LittleEndian.Uint64(e) != r.ID()<<32|index {
				b.Fatalf("range %d: entry %d is wrong", r.ID(), index)
			}
		}
	}
	if appends != 0 {
		b.Fatalf("%v appends are missing", appends)
	}
}

func serve[T any](b *testing.B, signal <-chan T, stop <-chan struct{}, work func() error) {
	for {
		select {
		case <-signal:
			if err := work(); err != nil {
				b.Error(err)
			}
		case <-stop:
			return
		}
	}
}

// write makes a batch every 2 ms, and once a second truncates each of its
// ranges to where it was a second before.
func (ld load) write(l *Log, writer, seconds int, flush chan<- struct{}, record func(time.Duration)) {
	const batchesPerSecond = 500
	random := rand.NewChaCha8([32]byte{byte(writer), byte(time.Now().UnixNano())})
	rnd := rand.New(random)
	ranges, marks := make([]*Range, ld.ranges/ld.writers), make([]uint64, ld.ranges/ld.writers)
	for i := range ranges {
		ranges[i] = l.Range(uint64(i*ld.writers + writer))
	}
	zipf := rand.NewZipf(rnd, 1.01, 4, uint64(len(ranges)-1))
	batch, start, rate := l.NewBatch(), time.Now(), ld.perSecond/ld.writers
	var touched []*Range
	for n := range seconds * batchesPerSecond {
		due := start.Add(time.Duration(n) * time.Second / batchesPerSecond)
		if wait := time.Until(due); wait > 0 {
			time.Sleep(wait)
			due = time.Now()
		}
		touched = touched[:0]
		for range rate*(n+1)/batchesPerSecond - rate*n/batchesPerSecond {
			r, data := ranges[zipf.Uint64()], make([]byte, 100+rnd.IntN(151))
			random.Read(data)
			index := r.LastIndex() + 1
			binary.LittleEndian.PutUint64(data, r.ID()<<32|index)
			batch.Append(r, index, 1, data)
			batch.SetMeta(r, Meta{Term: 1, Commit: index - 1})
			touched = append(touched, r)
		}
		if l.Write(batch, func() { record(time.Since(due)) }) {
			flush <- struct{}{}
		}
		for _, r := range touched {
			r.Release(r.LastIndex())
		}
		for i := n % batchesPerSecond; i < len(ranges); i += batchesPerSecond {
			ranges[i].Truncate(marks[i])
			marks[i] = ranges[i].LastIndex()
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	l := open(b, vfs.NewMem(), "log", 0)
	defer l.Close()
	batch, r, data := l.NewBatch(), l.Range(1), entry(1, 0, 200)
	for b.Loop() {
		batch.Append(r, r.LastIndex()+1, 1, data)
		batch.SetMeta(r, Meta{Commit: r.LastIndex()})
		if r.LastIndex()%32 == 0 {
			l.Write(batch, nil)
			r.Truncate(r.LastIndex())
			l.queued.bytes = l.queued.bytes[:0] // Leave the disk out of it.
		}
	}
}

func BenchmarkReadReleased(b *testing.B) {
	l := open(b, vfs.Default, b.TempDir(), 0)
	defer l.Close()
	for range 100 {
		add(b, l, 1, 200)
	}
	for b.Loop() {
		_, err := l.Range(1).Entries(nil, 1, 101, math.MaxUint64)
		must(b, err)
	}
}

// BenchmarkCatchUp reads as a leader does for a follower that was away: each entry is in another frame.
func BenchmarkCatchUp(b *testing.B) {
	const entries = 2000
	l := open(b, vfs.Default, b.TempDir(), 0)
	defer l.Close()
	for range entries {
		add(b, l, 1, 200)
		add(b, l, 2, 20<<10)
	}
	for next := uint64(1); b.Loop(); next = (next + 10) % entries {
		_, _, err := l.Range(1).TryEntries(nil, next, next+10, math.MaxUint64)
		must(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/10, "ns/entry")
}
