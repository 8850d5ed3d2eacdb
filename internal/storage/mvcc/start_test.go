package mvcc

import (
	"errors"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/pagecache"
)

var (
	startKeys   = flag.Int("start.keys", 2_000_000, "how many keys BenchmarkStart stores, of about 200 bytes each")
	startInline = flag.Bool("start.inline", false, "keep their values in the tables")
	startCache  = flag.Int64("start.cache", 384<<20, "the bytes of its cache")
)

// BenchmarkStart opens an engine of which the kernel has nothing in memory, and then digests it so.
func BenchmarkStart(b *testing.B) {
	dir, random, value := b.TempDir(), rand.NewChaCha8([32]byte{}), make([]byte, 175)
	options := Options{CacheBytes: *startCache, MemTableBytes: 32 << 20, Go: inBackground, ValuesInTables: func() bool { return *startInline }}
	e := must(Open(vfs.Default, dir, options))
	batch := e.NewBatch()
	for i := range *startKeys {
		_, _ = random.Read(value)
		batch.Damage(numbered("account/", 1e9+i*2_654_435_761%*startKeys), Version{Timestamp: int64(1e18 + i*7001), Created: 1e18, Count: 1, Nonce: random.Uint64(), Value: value})
		if batch.Large() {
			check(b, batch.Commit())
		}
	}
	check(b, errors.Join(batch.Commit(), e.flush()))
	for e.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(time.Second)
	}
	check(b, e.Sync())
	options.Vouched = e.Durable()
	var digesting time.Duration
	for b.Loop() {
		b.StopTimer()
		check(b, e.Close())
		for _, name := range must(vfs.Default.List(dir)) {
			f := must(vfs.Default.Open(vfs.Default.PathJoin(dir, name)))
			pagecache.ForgetFile(f)
			check(b, f.Close())
		}
		b.StartTimer()
		e = must(Open(vfs.Default, dir, options))
		b.StopTimer()
		began := time.Now()
		must(digestOf(e))
		digesting = time.Since(began)
		b.StartTimer()
	}
	m := e.Metrics()
	for i := range 2_000_000 { // new keys, in a twentieth of the keyspace
		must(e.Get(append(numbered("account/", 1e9+i%(*startKeys/20)), 'j', byte(i>>16)), never, Tombstones{}))
		if i%100_000 == 0 {
			e.noteReshaped()
			e.Tidy()
		}
	}
	gb := float64(m.TableBytes) / 1e9
	b.ReportMetric(gb, "GB")
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/gb, "s/GB")
	b.ReportMetric(float64(m.SummaryBytes)/1e6/gb, "summary-MB/GB")
	b.ReportMetric(float64(e.Metrics().SummaryBytes)/1e6/gb, "settled-MB/GB")
	b.ReportMetric(digesting.Seconds()/gb, "digest-s/GB")
	check(b, e.Close())
}
