package admission

import (
	"slices"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Locks and span deletes stay in the memory of every replica. A leader takes more only while its own store has room for them,
// and span deletes only while its followers' have too.

const (
	// tombstoneBytes is what a span delete takes besides its keys.
	tombstoneBytes = 512
	// Ranges with under one part in fewTombstones of the share are counted apart, so that no range shuts out the rest.
	fewTombstones = 1024
)

// CountMemory brings the replica's parts of the store's totals up to date.
func (q *Queue) CountMemory() {
	var locks, tombstones int64
	if d := &q.machine.Data; q.gate.State() < lifecycle.Destroyed {
		locks, tombstones = d.Locks.Bytes(), d.Tombstones.Bytes()+tombstoneBytes*int64(d.Tombstones.Len())
	}
	if locks == 0 || q.leading == nil {
		q.countRecovering(0)
	}
	setPart(&q.shared.lockBytes, &q.countedLocks, locks)
	few, many := tombstones, int64(0)
	if tombstones > 0 && tombstones >= q.tombstoneShare()/fewTombstones {
		few, many = 0, tombstones
	}
	setPart(&q.shared.fewTombstones, &q.countedFew, few)
	setPart(&q.shared.manyTombstones, &q.countedMany, many)
}

func setPart(total *atomic.Int64, part *int64, size int64) {
	if size != *part {
		total.Add(size - *part)
		*part = size
	}
}

// locksAreFull reports whether locks and batches have had their share of the range's memory, or of the store's.
func (q *Queue) locksAreFull() bool { return q.locksTakeOneIn(1) }

// addsPileUp reports whether locks have had half of either share, and one of the range's is overdue. The adds that are deferred
// behind that stay for as long as its home is away, and must leave the other half to the keys that it does not concern (R62).
func (q *Queue) addsPileUp() bool {
	table := q.machine.Data.Locks
	if !q.locksTakeOneIn(2) || len(table.Piles(nil)) == 0 { // without any, a replica may be of release 0.3, and misread the fence
		return false
	}
	lock := table.Earliest(steps.Everything)
	return lock != nil && q.leading.waits.isOverdue(lock)
}

func (q *Queue) locksTakeOneIn(parts int64) bool {
	total := q.env.Settings().NodeMemory
	return parts*q.countedLocks >= memory.Holds(total) || parts*q.shared.lockBytes.Load() >= memory.PlanFor(total).Holds
}

func (q *Queue) tombstoneShare() int64 {
	return memory.PlanFor(q.env.Settings().NodeMemory).SpanDeletes
}

// tombstonesAreFull is the same for span deletes that await collection. A range that has none may always take one.
func (q *Queue) tombstonesAreFull() bool {
	if q.countedMany == 0 {
		return q.countedFew > 0 && q.shared.fewTombstones.Load() >= q.tombstoneShare()/4
	}
	total := q.env.Settings().NodeMemory
	return q.countedMany >= memory.SpanDeletes(total) || q.shared.SpanDeletesFull(total) ||
		slices.ContainsFunc(q.machine.Desc().Members, func(m *seampb.Member) bool { return q.env.Peers.SpanDeletesFull(m.Store) })
}

// SpanDeletesFull reports whether the ranges that have many have had their share of a node's memory.
func (s *Shared) SpanDeletesFull(nodeMemory int64) bool {
	return s.manyTombstones.Load() >= memory.PlanFor(nodeMemory).SpanDeletes
}

// HasRoomToSplit reports whether the store can take a second copy of the range's span deletes, since
// each half may need them all. Copies may overdraw the share so far that a range which has all of it can split once.
func (q *Queue) HasRoomToSplit() bool {
	return q.countedMany == 0 || q.shared.manyTombstones.Load()+q.countedMany <= q.tombstoneShare()*9/4
}
