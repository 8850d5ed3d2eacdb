package mvcc

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"
)

// removal is a span of stored keys, and how much was deleted from it.
type removal struct {
	lower, upper []byte
	bytes        int64
}

// removals is the deleted data that may still be on the disk.
type removals struct {
	mu      sync.Mutex
	list    []removal // sorted, and apart from each other
	bytes   int64
	growing bool // something was added since the last call of take
}

func (rs *removals) add(r removal) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.bytes += r.bytes
	rs.growing = true
	from := sort.Search(len(rs.list), func(i int) bool { return bytes.Compare(rs.list[i].upper, r.lower) >= 0 })
	to := from
	for ; to < len(rs.list) && bytes.Compare(rs.list[to].lower, r.upper) <= 0; to++ {
		old := rs.list[to]
		if bytes.Compare(old.lower, r.lower) < 0 {
			r.lower = old.lower
		}
		if bytes.Compare(old.upper, r.upper) > 0 {
			r.upper = old.upper
		}
		r.bytes += old.bytes
	}
	rs.list = slices.Replace(rs.list, from, to, r)
}

// take empties the list, unless it is still growing and below a size.
func (rs *removals) take(enough int64) []removal {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.growing && rs.bytes < enough {
		rs.growing = false
		return nil
	}
	list := rs.list
	rs.list, rs.bytes, rs.growing = nil, 0, false
	return list
}

// Reclaim compacts the spans from which much was deleted, which Pebble does by
// itself only while writes keep coming, and clears deleted keys out of the census.
// It blocks while it works, and returns at once if there is nothing to do. Call
// it every few seconds from the start: inserts are slow until it has finished the
// first census.
func (e *Engine) Reclaim(ctx context.Context) error {
	if err := e.recount(recountStep); err != nil {
		return err
	}
	for _, r := range e.removed.take(max(e.Metrics().TableBytes, 4*e.opts.MemTableBytes)) {
		onDisk, err := e.db.EstimateDiskUsage(r.lower, r.upper)
		if err != nil {
			return err
		}
		if r.bytes < int64(onDisk)/4 {
			e.removed.add(r)
		} else if err := e.db.Compact(ctx, r.lower, r.upper, false); err != nil {
			return err
		}
	}
	return nil
}
