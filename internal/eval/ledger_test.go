//go:build unix

package eval

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/keys"
	"github.com/seamkv/seam/internal/mvcc"
)

var (
	ledgerAccounts = flag.Int("ledger.accounts", 1_000_000, "accounts in BenchmarkLedger")
	ledgerCache    = flag.Int64("ledger.cache", 1024, "its cache in MiB")
	ledgerMemTable = flag.Int64("ledger.memtable", 64, "its memtable in MiB")
	ledgerNamed    = flag.Bool("ledger.named", false, "give each of its writes a request ID")
)

const (
	ledgerWorkers = 4
	// A step is 15 writes and 13 reads. The clock is simulated, so that the node
	// sees 150,000 writes a second however fast the benchmark runs.
	stepWrites, stepReads = 15, 13
	stepTime              = int64(time.Second) * stepWrites * ledgerWorkers / 150_000
)

// BenchmarkLedger is one node's share of the ledger's traffic, on a real disk,
// with every answer checked. It reports the CPU of the whole process, so that
// compactions and sweeps count. 200000x is 20 simulated seconds.
func BenchmarkLedger(b *testing.B) {
	e, err := mvcc.Open(vfs.Default, b.TempDir(), mvcc.Options{CacheBytes: *ledgerCache << 20, MemTableBytes: *ledgerMemTable << 20})
	check(b, err)
	defer e.Close()
	workers := make([]*ledgerWorker, ledgerWorkers)
	for i := range workers {
		workers[i] = newLedgerWorker(b, e, i)
	}
	all := func(fn func(*ledgerWorker)) {
		var wg sync.WaitGroup
		for _, w := range workers {
			wg.Go(func() { fn(w) })
		}
		wg.Wait()
	}
	all((*ledgerWorker).load)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start := cpuTime()
	b.ResetTimer()
	all(func(w *ledgerWorker) {
		for range b.N / ledgerWorkers {
			w.step()
		}
		w.sweep()
	})
	b.StopTimer()
	used := cpuTime() - start
	runtime.ReadMemStats(&after)

	requests, took := float64(b.N*(stepWrites+stepReads)), []time.Duration{0}
	for _, w := range workers {
		took = append(took, w.took...)
	}
	slices.Sort(took)
	b.ReportMetric(float64(used.Microseconds())/requests, "cpu-us/req")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/requests, "allocs/req")
	b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-us/step")
	b.ReportMetric(float64(took[len(took)*999/1000].Microseconds()), "p999-us/step")
	b.ReportMetric(float64(took[len(took)-1].Microseconds()), "max-us/step")
	b.ReportMetric(float64(e.Metrics().TableBytes>>20), "table-MiB")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ledgerWorker owns some of the accounts, and a journal.
type ledgerWorker struct {
	replica
	rnd      *rand.Rand
	prefix   string
	noise    []byte
	versions []int32 // of each account; account 0 is a counter
	entries  int
	now      int64
	steps    int
	due      [][]pastRead // by step
	took     []time.Duration

	write    seampb.Write
	mutation seampb.Mutation
	lookup   seampb.Read
	response seampb.Response
}

// pastRead is a follower read, and its answer as noted at the time.
type pastRead struct {
	account, version int32
	at               int64
}

func newLedgerWorker(t testing.TB, e *mvcc.Engine, id int) *ledgerWorker {
	w := &ledgerWorker{
		replica:  replica{t: t, engine: e, batch: e.NewBatch()},
		rnd:      rand.New(rand.NewPCG(rand.Uint64(), 0)),
		prefix:   fmt.Sprintf("ledger/%d/", id),
		noise:    make([]byte, 1<<20),
		versions: make([]int32, *ledgerAccounts/ledgerWorkers),
		now:      time.Now().UnixNano(),
		due:      make([][]pastRead, 6*int64(time.Second)/stepTime),
	}
	for i := range w.noise {
		w.noise[i] = "0123456789abcdefghijklmnopqrstuv"[w.rnd.IntN(32)]
	}
	return w
}

func (w *ledgerWorker) load() {
	for account := range w.versions {
		if w.update(account); account%100 == 0 {
			check(w.t, w.batch.Commit())
		}
	}
	check(w.t, w.batch.Commit())
}

func (w *ledgerWorker) key(buf []byte, table byte, n int) []byte {
	return strconv.AppendInt(append(append(buf[:0], w.prefix...), table, '/'), 1e10+int64(n), 10)
}

// account draws from a Zipf distribution with exponent 1, and scatters the ranks.
func (w *ledgerWorker) account() int {
	n := len(w.versions)
	return (int(math.Pow(float64(n), w.rnd.Float64())) - 1) * 2_654_435_761 % n
}

func (w *ledgerWorker) step() {
	start := time.Now()
	w.now += stepTime
	w.steps++
	for range stepWrites {
		if w.rnd.IntN(10) >= 4 {
			w.update(w.account())
		} else if w.entries++; w.rnd.IntN(2) == 0 {
			w.send('t', w.entries, 0)
		} else {
			w.send('j', w.entries*2_654_435_761%1e10, 0)
		}
	}
	w.batch.SetMeta([]byte(w.prefix), w.noise[:100])
	check(w.t, w.batch.Commit())

	for i := range stepReads {
		account := w.account()
		read := pastRead{int32(account), w.versions[account], w.Last}
		if (i+w.steps)%2 == 0 {
			w.verify(read)
		} else {
			later := (w.steps + int((2*int64(time.Second)+w.rnd.Int64N(3*int64(time.Second)))/stepTime)) % len(w.due)
			w.due[later] = append(w.due[later], read)
		}
	}
	due := &w.due[w.steps%len(w.due)]
	for _, read := range *due {
		w.verify(read)
	}
	*due = (*due)[:0]
	w.took = append(w.took, time.Since(start))
}

func (w *ledgerWorker) update(account int) {
	w.send('a', account, w.versions[account])
	w.versions[account]++
}

func (w *ledgerWorker) send(table byte, n int, version int32) {
	w.write.Key, w.write.Mutation = w.key(w.write.Key, table, n), &w.mutation
	w.write.Born, w.write.Nonce = w.now, w.rnd.Uint64()
	if *ledgerNamed {
		w.write.RequestId = strconv.AppendUint(w.write.RequestId[:0], w.write.Nonce, 16)
	}
	w.mutation.Kind, w.mutation.Value = seampb.Mutation_PUT, w.noise[w.rnd.IntN(len(w.noise)-250):][:100+w.rnd.IntN(151)]
	if n == 0 {
		w.mutation.Kind, w.mutation.Delta = seampb.Mutation_ADD, 1
	}
	// A node leads a third of its ranges, and only the leader answers.
	var out *seampb.Response
	if w.write.Nonce%3 == 0 {
		out = &w.response
	}
	if err := Write(w.batch, &w.State, w.bounds, w.now, &w.write, out); err != nil || out != nil && out.Item.GetVersion() != int64(version) {
		w.t.Errorf("a write to %s found %v, want version %d (%v)", w.write.Key, out, version, err)
	}
	w.response.Item = nil
}

func (w *ledgerWorker) verify(read pastRead) {
	w.lookup.Key = w.key(w.lookup.Key, 'a', int(read.account))
	if err := Get(w.engine, w.Tombstones, read.at, &w.lookup, &w.response); err != nil || w.response.Item.GetVersion() != int64(read.version) {
		w.t.Errorf("a read of %s found %v, want version %d (%v)", w.lookup.Key, w.response.Item, read.version, err)
	}
	w.response.Item = nil
}

// sweep makes one pass over the accounts, with the horizon at the end of the
// run, so that each overwrite pays for being collected.
func (w *ledgerWorker) sweep() {
	w.bounds = keys.Span{Start: []byte(w.prefix + "a"), End: []byte(w.prefix + "b")}
	w.Horizon, w.RequestHorizon = w.Last, w.Last
	w.replica.sweep(math.MaxInt, 256)
}
