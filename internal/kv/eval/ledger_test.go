//go:build unix

package eval

import (
	"flag"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/mvcc"
)

var (
	ledgerScale = flag.Int("ledger.scale", 5, "BenchmarkLedger has one part in this many of the accounts, the traffic and the memory")
	// -ledger.roomy and -ledger.tight are off by default, so that the model keeps a real node's proportions
	// (journal/decisions/steady-state.md). Give them to see what the caches are worth. They have no gain of their own.
	ledgerRoomy = flag.Bool("ledger.roomy", false, "give it all of the memory nonetheless")
	ledgerTight = flag.Int("ledger.tight", 1, "or divide its memory by this as well")
	ledgerShare = flag.Int("ledger.share", 0, "or give it one part in this many of the memory, as large values need")
	ledgerRate  = flag.Int("ledger.rate", 40_000, "its writes in a real second")
	ledgerScans = flag.Int("ledger.scans", 100, "it scans 10 to 100 keys once in this many rounds")
	ledgerValue = flag.Int("ledger.value", 100, "its values have from this many bytes to two and a half times as many")
	// It is off by default, as most writes need no ID. Give it to measure their records, which raised the CPU for a
	// request from about 13 µs to 21 (journal/decisions/exactly-once.md).
	ledgerInline = flag.Bool("ledger.inline", false, "keep its values in the tables, as before cluster version 4")
	ledgerNamed  = flag.Bool("ledger.named", false, "give each of its writes a request ID")
)

// The ledger at full scale, and a node with the default memory.
const (
	ledgerAccounts, rangeAccounts = 60_000_000, 7500
	ledgerWrites                  = 150_000 // a second
	ledgerCache, ledgerMemTable   = 1536 << 20, 128 << 20
	ledgerHistory                 = int64(2 * time.Minute)

	ledgerWorkers = 4
	// A step is a worker's round, and the reads that a node answers meanwhile.
	stepWrites, stepReads = 15, 13
)

// BenchmarkLedger is one node's share of the ledger's traffic, on a real disk,
// with every answer checked. The clock is simulated, and each b.N is one of its
// seconds: history is collected only after 120x. It reports the CPU of the whole
// process, so that compactions and collections count; a profile tells them apart by
// the label "part".
func BenchmarkLedger(b *testing.B) {
	share := int64(*ledgerScale)
	share *= int64(*ledgerTight)
	if *ledgerRoomy {
		share = 1
	} else if *ledgerShare > 0 {
		share = int64(*ledgerShare)
	}
	var background sync.WaitGroup
	e, err := mvcc.Open(vfs.Default, b.TempDir(), mvcc.Options{
		CacheBytes: ledgerCache / share, MemTableBytes: ledgerMemTable / share,
		ValuesInTables: func() bool { return *ledgerInline },
		Go:             func(work func()) { background.Go(labeled(b, "drain", work)) },
	})
	check(b, err)
	defer e.Close()
	defer background.Wait()
	l := &ledger{B: b, engine: e, collections: make(chan func(), ledgerAccounts/rangeAccounts)}
	for i := range ledgerWorkers {
		l.workers = append(l.workers, newLedgerWorker(l, i))
	}
	began := time.Now()
	l.all("load", (*ledgerWorker).load)
	check(b, e.Sync())
	loading := time.Since(began)
	check(b, e.Reclaim(b.Context()))
	loadCPU := cpuTime()

	background.Go(labeled(b, "gc", func() {
		for collect := range l.collections {
			collect()
		}
	}))
	defer close(l.collections)
	before, seconds := e.Metrics(), 0
	var reclaiming sync.Mutex
	for b.Loop() {
		background.Go(labeled(b, "sync", func() { l.check(e.SyncUndeferred()) }))
		background.Go(labeled(b, "tidy", e.Tidy))
		if seconds++; seconds%2 == 0 && reclaiming.TryLock() {
			background.Go(labeled(b, "reclaim", func() {
				defer reclaiming.Unlock()
				l.check(e.Reclaim(b.Context()))
			}))
		}
		l.all("worker", (*ledgerWorker).second)
	}
	used, after := cpuTime()-loadCPU, e.Metrics()

	var took []time.Duration
	var scanning time.Duration
	for _, w := range l.workers {
		took, scanning = append(took, w.took...), scanning+w.scanning
	}
	slices.Sort(took)
	accounts := float64(ledgerAccounts / *ledgerScale)
	b.ReportMetric(accounts/loading.Seconds(), "loaded/s")
	b.ReportMetric(float64(loadCPU.Microseconds())/accounts, "load-cpu-us")
	b.ReportMetric(float64(used.Microseconds())/float64(len(took)*(stepWrites+stepReads)), "cpu-us/req")
	b.ReportMetric(float64(after.Lookups-before.Lookups)/float64(len(took)*(stepWrites+stepReads)), "lookups/req")
	b.ReportMetric(float64(after.DirectReads-before.DirectReads)/float64(len(took)*(stepWrites+stepReads)), "direct/req")
	b.ReportMetric(float64(after.BlockReads-before.BlockReads)/float64(len(took)*(stepWrites+stepReads)), "blocks/req")
	b.ReportMetric(float64(after.SummaryBytes>>20), "summary-MiB")
	b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-us/round")
	b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-us/round")
	b.ReportMetric(float64(scanning.Microseconds())*float64(*ledgerScans)/float64(len(took)), "us/scan")
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(len(took)*stepWrites), "table-B/write")
	b.ReportMetric(float64(after.TableBytes>>20), "table-MiB")
	b.ReportMetric(float64(after.ValueBytes>>20), "value-MiB")
	b.ReportMetric(float64(after.CompactionDebt>>20), "debt-MiB")
}

func labeled(b *testing.B, part string, fn func()) func() {
	return func() {
		defer pprof.SetGoroutineLabels(b.Context())
		pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("part", part)))
		fn()
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type ledger struct {
	*testing.B
	engine      *mvcc.Engine
	workers     []*ledgerWorker
	collections chan func()
}

// check may be called from any goroutine.
func (l *ledger) check(err error) {
	if err != nil {
		l.Error(err)
	}
}

func (l *ledger) all(part string, fn func(*ledgerWorker)) {
	var wg sync.WaitGroup
	for _, w := range l.workers {
		wg.Go(labeled(l.B, part, func() { fn(w) }))
	}
	wg.Wait()
}
