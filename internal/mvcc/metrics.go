package mvcc

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Metrics describe an engine's size and its backlog.
type Metrics struct {
	// DiskBytes counts every file, and TableBytes the tables in use.
	DiskBytes, TableBytes int64
	L0Sublevels           int
	// CompactionDebt estimates the bytes that are waiting to be compacted.
	CompactionDebt       int64
	Flushes, Compactions int64
	// BlockHits and BlockMisses count lookups in the cache of table blocks.
	BlockHits, BlockMisses int64
}

// Metrics is meant to be called about once a second, not for each request.
func (e *Engine) Metrics() Metrics {
	m := e.db.Metrics()
	return Metrics{
		DiskBytes:      int64(m.DiskSpaceUsage()),
		TableBytes:     m.Total().TablesSize,
		L0Sublevels:    int(m.Levels[0].Sublevels),
		CompactionDebt: int64(m.Compact.EstimatedDebt),
		Flushes:        m.Flush.Count,
		Compactions:    m.Compact.Count,
		BlockHits:      m.BlockCache.Hits,
		BlockMisses:    m.BlockCache.Misses,
	}
}

// Overloaded reports whether writes are about to stall. It is cheap.
func (e *Engine) Overloaded() bool { return e.load.high() }

// load remembers whether Pebble is close to stalling, and asks it again only
// after an event that could have changed the answer.
type load struct {
	db            atomic.Pointer[pebble.DB]
	stale, isHigh atomic.Bool
}

func (l *load) watch(db *pebble.DB) { l.db.Store(db) }

func (l *load) changed() { l.stale.Store(true) }

func (l *load) high() bool {
	if l.stale.Load() && l.stale.Swap(false) {
		if db := l.db.Load(); db != nil {
			l.isHigh.Store(db.Metrics().Levels[0].Sublevels >= stallSublevels/2)
		}
	}
	return l.isHigh.Load()
}
