package mvcc

import (
	"bytes"
	"slices"
)

// Metrics describe an engine's size and its backlog.
type Metrics struct {
	// DiskBytes counts every file, TableBytes the tables and the value files in use, and ValueBytes only the latter.
	DiskBytes, TableBytes, ValueBytes int64
	L0Sublevels                       int
	// CompactionDebt estimates the bytes that are waiting to be compacted.
	CompactionDebt       int64
	Flushes, Compactions int64
	// WrittenBytes is what flushes, installs, compactions and gathering have written.
	WrittenBytes int64
	// Of the reads of one key that missed the cache, DirectReads counts those that
	// went straight to the tables, and Lookups those that only Pebble could answer.
	DirectReads, Lookups int64
	// BlockReads counts the blocks that DirectReads took, and SummaryBytes is the memory
	// of the filters and indexes that keep them few.
	BlockReads, SummaryBytes int64
	// BlockHits and BlockMisses count lookups in the cache of table blocks.
	BlockHits, BlockMisses int64
}

// Metrics is meant to be called about once a second, not for each request.
func (e *Engine) Metrics() Metrics {
	m := e.db.Metrics()
	total := m.Total()
	return Metrics{
		DiskBytes:      int64(m.DiskSpaceUsage()) + e.values.Bytes() + e.values.RetiredBytes(),
		TableBytes:     total.TablesSize + e.values.Bytes(),
		ValueBytes:     e.values.Bytes(),
		L0Sublevels:    int(m.Levels[0].Sublevels),
		CompactionDebt: int64(m.Compact.EstimatedDebt),
		Flushes:        m.Flush.Count + e.flusher.count.Load(),
		Compactions:    m.Compact.Count,
		WrittenBytes:   int64(total.TableBytesFlushed+total.TableBytesCompacted+total.BlobBytesFlushed+total.BlobBytesCompacted-total.TableBytesIn+total.TableBytesIngested) + e.values.WrittenBytes(),
		DirectReads:    e.directReads.Load(),
		Lookups:        e.lookups.Load(),
		BlockReads:     e.tables.BlockReads(),
		SummaryBytes:   e.tables.SummaryBytes(),
		BlockHits:      m.BlockCache.Hits,
		BlockMisses:    m.BlockCache.Misses,
	}
}

// Overloaded reports whether writes are about to stall. It is cheap: it asks
// Pebble only after a flush or a compaction, and not through Metrics, which
// waits for the manifest's fsync.
func (e *Engine) Overloaded() bool { return e.recentSublevels() >= stallSublevels/2 }

func (e *Engine) recentSublevels() int {
	if e.reshaped.Load() && e.reshaped.Swap(false) {
		e.lastSublevels.Store(int32(e.sublevels()))
	}
	return int(e.lastSublevels.Load())
}

// Backlogged reports whether an import of about that size should wait for the
// compactions. One that needs a table may force a flush, and so adds up to two
// sublevels: a few such a second would make the engine Overloaded.
func (e *Engine) Backlogged(importBytes int64) bool {
	return importBytes > e.smallImportBytes() && e.sublevels() >= behindSublevels
}

// sublevels is the depth of level 0: the most tables that lie over any one key. Pebble compacts by that, so
// nothing may wait for any other count to fall. Tables that each overlap only the next, as receipts that
// were cut from their data do, take a sublevel each and may stay for ever.
func (e *Engine) sublevels() int {
	most, _ := e.deepest()
	return most
}

// deepest returns sublevels, and a stored key that so many tables lie over.
func (e *Engine) deepest() (most int, key []byte) {
	var starts, ends [][]byte
	for _, sublevel := range e.db.DebugCurrentVersion().L0SublevelFiles {
		for t := range sublevel.All() {
			end := t.Largest().UserKey
			if !t.Largest().IsExclusiveSentinel() {
				end = append(slices.Clip(end), 0)
			}
			starts, ends = append(starts, t.Smallest().UserKey), append(ends, end)
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	slices.SortFunc(ends, bytes.Compare)
	ended := 0
	for i, start := range starts {
		for ended < i && bytes.Compare(ends[ended], start) <= 0 {
			ended++
		}
		if i+1-ended > most {
			most, key = i+1-ended, start
		}
	}
	return most, key
}
