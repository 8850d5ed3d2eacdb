package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seamkv/seam/internal/storage/enginefs"
	"github.com/seamkv/seam/internal/storage/pointread"
)

const (
	// Writes stall at these counts of L0 sublevels and of memtables.
	stallSublevels = 64
	stallMemTables = 4
	// At this many sublevels, compactions are behind: snapshots wait, and all maxCompactions run.
	behindSublevels = stallSublevels / 4
	maxCompactions  = 4
)

func (o Options) withDefaults() Options {
	o.CacheBytes = cmp.Or(o.CacheBytes, 1<<20)
	o.MemTableBytes = max(cmp.Or(o.MemTableBytes, 1<<20), 32<<10)
	o.packTableBytes = cmp.Or(o.packTableBytes, max(o.MemTableBytes/8, min(o.MemTableBytes, 256<<10)))
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.Fatal == nil {
		o.Fatal = func(error) {}
	}
	if o.Stamp == nil {
		o.Stamp = func() uint64 { return 0 }
	}
	if o.ValuesInTables == nil {
		o.ValuesInTables = func() bool { return false }
	}
	o.ApartFrom = max(cmp.Or(o.ApartFrom, apartFrom), nonceSize+1)
	if o.Go == nil {
		o.Go = func(work func()) { work() }
	}
	return o
}

// The shares of CacheBytes. The cache of versions yields what the tables' filters and indexes take.
func (o Options) versionCacheBytes() int64 { return o.CacheBytes * 7 / 8 }
func (o Options) blockCacheBytes() int64   { return o.CacheBytes / 8 }
func (o Options) summaryBytes() int64      { return max(o.CacheBytes*11/16, 1<<20) }

// pebbleOptions holds the choices measured in journal/decisions/engine-tuning.md, steady-state.md and value-separation.md.
func (e *Engine) pebbleOptions() *pebble.Options {
	memTable := e.opts.MemTableBytes
	var failures atomic.Uint64
	o := &pebble.Options{
		FS:                          e.fs,
		Cleaner:                     enginefs.NoRecycling{},
		Comparer:                    comparer,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		Logger:                      pebbleLogger{e},
		Cache:                       pebble.NewCache(e.opts.blockCacheBytes() + 2*e.opts.packTableBytes), // Pebble takes its memtables out of this
		MemTableSize:                uint64(e.opts.packTableBytes),
		MemTableStopWritesThreshold: stallMemTables,
		L0CompactionThreshold:       20,
		L0StopWritesThreshold:       math.MaxInt32, // see awaitCompactions
		LBaseMaxBytes:               4 * memTable,
		FlushDelayDeleteRange:       10 * time.Second, // so that range deletions cannot pile up
		MaxManifestFileSize:         memTable,
		BytesPerSync:                enginefs.WriteBytes,
		MaxOpenFiles:                10_000,
		CompactionConcurrencyRange:  func() (int, int) { return 1, compactionsAtOnce(int(e.lastSublevels.Load())) },
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				e.fs.Backoff.Begin()
				if errors.Is(err, errTablesHeld) {
					return
				}
				if n := failures.Add(1); n&(n-1) == 0 { // a disk may stay full for days
					e.opts.Logger.Error("storage engine", "err", err.Error(), "errors", n)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { _ = e.failure.Met(info.Details) },
			FlushEnd:       e.flushEnded,
			CompactionEnd: func(info pebble.CompactionInfo) {
				e.noteReshaped()
				if info.Err == nil { // or each retry on a full disk would keep an iterator
					e.janitor.compactionEnded()
				} else if errors.Is(info.Err, syscall.ENOSPC) {
					e.space.noteRefused(info)
				}
			},
		},
	}
	for level := range o.TargetFileSizes {
		// Levels count from the highest in use. Only a store of many times its memory has the
		// last two, and their larger tables keep its open files few.
		o.TargetFileSizes[level] = max(memTable/4, 256<<10) << max(level-4, 0)
	}
	if e.opts.KeepFree > 0 {
		o.TargetFileSizes[0] = min(o.TargetFileSizes[0], max(e.opts.KeepFree/level0TablesInKeepFree, 32<<10))
	}
	// The other levels follow. A block of keys and pointers shrinks by a fifth, which is not worth the time of each lookup.
	o.Levels[0].BlockSize = 4 << 10
	compression := *sstable.SnappyCompression
	compression.MinReductionPercent = 30
	o.Levels[0].Compression = func() *sstable.CompressionProfile { return &compression }
	o.Levels[0].IndexBlockSize = 4 << 10 // so that Pebble loads only the part of an index that it needs
	pointread.Prepare(o, timestampIfAny)
	o.Experimental.FileCacheShards = int(max(1, min(e.opts.CacheBytes>>24, 16)))
	o.Experimental.LevelMultiplier = 5
	o.Experimental.IngestSplit = func() bool { return true } // a run's tables often lie in a gap of another
	o.EnsureDefaults()
	return o
}

// compactionsAtOnce is one until level 0 shows that one is not enough. Pebble would run several as soon as
// level 0 is due, and the Raft log's syncs would wait behind each such burst.
func compactionsAtOnce(sublevels int) int {
	return max(1, min(maxCompactions-(behindSublevels-sublevels), runtime.GOMAXPROCS(0)/2, maxCompactions))
}

// flushEnded is called for one flush at a time, once readers have been given the new tables.
func (e *Engine) flushEnded(info pebble.FlushInfo) {
	if info.Err != nil && info.Ingest {
		e.ingestFlushFailed(info)
	}
	if info.Err == nil && !info.Ingest {
		e.unflushed.Store(max(e.inMemTables()-int64(info.InputBytes), 0))
	}
	e.noteReshaped()
}

// pebbleLogger turns Pebble's fatal errors into a failed Engine, not an exit.
type pebbleLogger struct{ e *Engine }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.e.opts.Logger.Debug(fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.e.opts.Logger.Error(fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) {
	_ = l.e.failure.Set(fmt.Errorf(format, args...))
}
