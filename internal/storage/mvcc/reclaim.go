package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Space is reclaimed once the garbage is one part in worthCompacting of the whole
	// engine, from the spans of which it is as much.
	worthCompacting = 8
	// Deleted data is worth more trouble than old versions, since its owner expects the room.
	deletedWorthCompacting = 64
	// A disk that is nearly full is worth almost any.
	pressedWorthCompacting = 1024
	// deletedWaits is how many calls of Reclaim it may wait for writes to pause.
	deletedWaits = 10
	// Old versions wait for that until they have been one part in bloatedAt of the engine for bloatedWaits calls.
	bloatedAt, bloatedWaits = 4, 15
)

// removal is a span of stored keys, and how much was deleted from it.
type removal struct {
	lower, upper []byte
	bytes        int64
}

// removals is the deleted data that may still be on the disk. Each span is judged by itself: joined
// to a wide one with little in it, a dense one would have the whole of that written anew.
type removals struct {
	mu      sync.Mutex
	spans   map[[2]string]int64
	bytes   int64
	written int64 // to the engine, at the last call of take
	waited  int   // the calls of take since there was enough
}

// maxRemovals bounds their memory. Beyond it neighbors are joined in pairs.
const maxRemovals = 1 << 16

func (rs *removals) add(r removal) {
	if r.bytes == 0 {
		return
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if len(rs.spans) >= maxRemovals {
		for pair := range slices.Chunk(rs.drain(), 2) {
			rs.note(pair[0].join(pair[1:]...))
		}
	}
	rs.note(r)
}

func (rs *removals) note(r removal) {
	if rs.spans == nil {
		rs.spans = map[[2]string]int64{}
	}
	rs.spans[[2]string{string(r.lower), string(r.upper)}] += r.bytes
	rs.bytes += r.bytes
}

// drain returns them all, by their lower ends.
func (rs *removals) drain() (list []removal) {
	for span, size := range rs.spans {
		list = append(list, removal{[]byte(span[0]), []byte(span[1]), size})
	}
	slices.SortFunc(list, func(a, b removal) int {
		return cmp.Or(bytes.Compare(a.lower, b.lower), bytes.Compare(a.upper, b.upper))
	})
	rs.spans, rs.bytes = nil, 0
	return list
}

// join takes removals that begin no earlier.
func (r removal) join(later ...removal) removal {
	for _, l := range later {
		r.upper, r.bytes = greater(r.upper, l.upper), r.bytes+l.bytes
	}
	return r
}

// take empties the list if it has reached a size, and no more than quiet bytes
// have been written to the engine since the last call, or it has waited for that too often.
func (rs *removals) take(enough, written, quiet int64, waits int) (_ []removal, busy bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	busy = written-rs.written > quiet
	if rs.written = written; rs.bytes < enough {
		return nil, busy
	}
	if rs.waited++; busy && rs.waited <= waits {
		return nil, busy
	}
	rs.waited = 0
	return rs.drain(), busy
}

// Reclaim compacts the spans from which much was deleted, and prepares memory. It blocks
// while it works, and returns at once if there is nothing to do. Call it every few seconds.
//
// A busy store leaves old versions to Pebble for as long as that keeps them few, since a compaction by hand
// first forces a flush. But nothing is written where data was deleted, so Pebble might never get there.
func (e *Engine) Reclaim(ctx context.Context) error {
	e.space.spendBallast()
	e.prepareMemory()
	written := e.behind.bytesWritten()
	if err := e.shedPacks(ctx, written); err != nil {
		return err
	}
	return errors.Join(e.space.compactShunned(ctx), e.gathering.runIfDue(ctx, written), e.space.reclaim(ctx, written))
}

// reclaim is told how much the engine has been given in this run.
func (s *space) reclaim(ctx context.Context, written int64) error {
	memTable := s.opts.MemTableBytes
	if err := s.recallRemovals(); err != nil {
		return err
	}
	m := s.e.db.Metrics()
	pressed := s.lacks(pressedBelow)
	compact := func(rs *removals, share int64, waits int) error {
		enough := max(m.Total().TablesSize/share, memTable/256)
		if pressed {
			enough, share, waits = memTable/256, pressedWorthCompacting, 0
		}
		taken, busy := rs.take(enough, written, memTable/8, waits)
		if busy && !pressed && s.reweigh(taken) < enough {
			for _, r := range taken {
				rs.add(r)
			}
			return nil
		}
		return s.compact(ctx, rs, taken, share)
	}
	removedWaits := math.MaxInt
	if s.staysBloated(m) {
		removedWaits = 0
	}
	return errors.Join(compact(&s.deleted, deletedWorthCompacting, deletedWaits), compact(&s.removed, worthCompacting, removedWaits))
}

// staysBloated goes by the deletions that are in the tables now, since the removals do not show what Pebble has compacted.
func (s *space) staysBloated(m *pebble.Metrics) bool {
	if all, _ := s.weighTables(); int64(m.Table.Garbage.PointDeletionsBytesEstimate) < all/bloatedAt {
		s.bloatedFor.Store(0)
		return false
	}
	return s.bloatedFor.Add(1)%bloatedWaits == 0
}

// reweigh lowers each removal to what its span still has on the disk, and returns their sum. Pebble drops
// the tables that lie wholly in a cleared span, and a compaction for the rest also writes their live neighbors.
func (s *space) reweigh(list []removal) (sum int64) {
	for i, r := range list {
		if onDisk, err := s.e.db.EstimateDiskUsage(r.lower, r.upper); err == nil {
			list[i].bytes = min(r.bytes, int64(onDisk))
		}
		sum += list[i].bytes
	}
	return sum
}

// recallRemovals finds what earlier runs deleted and did not compact. The deletions are still in the
// tables, and Pebble estimates how much each table's would free. It acts once, when Pebble has measured them all.
func (s *space) recallRemovals() error {
	if s.recalled.Load() {
		return nil
	}
	levels, err := s.e.db.SSTables()
	if err != nil {
		return err
	}
	var found []removal
	for _, t := range slices.Concat(levels...) {
		switch freed := t.TableStats.PointDeletionsBytesEstimate + t.TableStats.RangeDeletionsBytesEstimate; {
		case uint64(t.SmallestSeqNum) >= s.openedAt:
		case t.TableStats.NumEntries == 0: // not measured yet
			return nil
		case freed > 0:
			found = append(found, removal{bytes.Clone(t.Smallest.UserKey), append(bytes.Clone(t.Largest.UserKey), 0), int64(freed)})
		}
	}
	if !s.recalled.Swap(true) {
		for _, r := range found {
			s.deleted.add(r)
		}
	}
	return nil
}

// compact puts back the removals that are less than one part in share of their spans, and
// what is left of those that fail. The others may yet make room for these.
func (s *space) compact(ctx context.Context, rs *removals, taken []removal, share int64) (first error) {
	var due []removal
	for _, r := range taken {
		onDisk, err := s.e.db.EstimateDiskUsage(r.lower, r.upper)
		switch last := len(due) - 1; {
		case err != nil || r.bytes < int64(onDisk)/share:
			rs.add(r)
			first = cmp.Or(first, err)
		case last >= 0 && bytes.Compare(r.lower, due[last].upper) <= 0: // or a table that they share would be written for each
			due[last] = due[last].join(r)
		default:
			due = append(due, r)
		}
	}
	if len(due) > 0 {
		first = cmp.Or(first, s.e.flush()) // for the deletions
	}
	for _, r := range due {
		if left, err := s.compactInPieces(ctx, r); err != nil {
			if rs.add(left); !errors.Is(err, errTablesHeld) {
				first = cmp.Or(first, err)
			}
		}
	}
	return first
}

// shedPacks gives back the memory of the buffer, and the room that packs and their logs take, once writes have all but stopped.
func (e *Engine) shedPacks(ctx context.Context, written int64) error {
	little := e.opts.MemTableBytes / 32
	if written-e.writtenAtReclaim.Swap(written) > little/8 {
		return nil
	}
	var err error
	if e.behind.held.Load() > little {
		err = e.flush()
	}
	e.behind.replaceSpare(nil)
	if reused := e.fs.DropSpareLog(); err == nil && (reused || int64(e.db.Metrics().WAL.Size) > little) {
		err = e.flushMemTables()
	}
	if onDisk, _ := e.db.EstimateDiskUsage([]byte{packPrefix}, []byte{packPrefix + 1}); err == nil && int64(onDisk) > 2*little {
		err = e.db.Compact(ctx, []byte{packPrefix}, []byte{packPrefix + 1}, false)
	}
	if errors.Is(err, errTablesHeld) || errors.Is(err, syscall.ENOSPC) {
		return e.err() // what was deleted may yet make room
	}
	return err
}

// prepareMemory faults in memory ahead of the workers. It waits until there is data, so
// that a node with little to do stays small.
func (e *Engine) prepareMemory() {
	if e.cache.InUse() {
		e.prefaulted.Do(e.cache.PrefaultIndex)
	}
	e.cache.PrefaultRings()
}
