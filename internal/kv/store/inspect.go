package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/locks"
)

var errStopped = errors.New("the store has stopped")

// ID names the store for as long as its disk lasts.
func (s *Store) ID() uint64 { return s.env.Store }

// Incarnation changes whenever the store restarts without proof that its disk is current.
func (s *Store) Incarnation() uint64 { return s.env.Incarnation }

// Now is the cluster's clock, in Unix nanoseconds.
func (s *Store) Now() int64 { return s.env.Peers.Now() }

// Time is Now, and whether the store is sure of it. If not, it may be behind by any amount.
func (s *Store) Time() (now int64, sure bool) { return s.env.Peers.Time() }

// TimeBounds is the Bounds of peers.Table.
func (s *Store) TimeBounds() (now, latest int64) { return s.env.Peers.Bounds() }

// WallTime is that of peers.Table.
func (s *Store) WallTime() (walls int64, sure bool) { return s.env.Peers.WallTime() }

// Witnessed is that of peers.Table.
func (s *Store) Witnessed() time.Duration { return s.env.Peers.Witnessed() }

// LatestWallTime is that of peers.Table.
func (s *Store) LatestWallTime() (latest int64, sure bool) { return s.env.Peers.LatestWallTime() }

// HighWater returns a timestamp that is no earlier than any write that the store has logged. It is sure
// of that once its ranges have recorded its incarnation, since its disk may be an old copy (R19). Nor does it
// vouch while its directory may hide a range's new voters, since a covering read would not know to ask them.
func (s *Store) HighWater() (mark int64, sure bool) {
	if !s.recorded.Load() && s.Unrecorded() == 0 {
		s.recorded.Store(true)
	}
	sure, mark = s.recorded.Load() && s.env.KnowsVoters(), s.env.Peers.HighWater()
	s.env.Peers.Committed(mark) // a read will wait for the clock to reach it, even if its entry was lost
	return mark, sure
}

// Fellows says which processes the store's ranges count as their other voters.
func (s *Store) Fellows() []*seampb.Process { return s.env.Fellows() }

// ClockFloor is for placement.Store.ClockFloor.
func (s *Store) ClockFloor() int64 { return s.env.Peers.Floor() }

// Rush is that of storeenv.Env.
func (s *Store) Rush() time.Duration { return s.env.Rush() }

// Lagging reports whether the store is catching up after an absence.
func (s *Store) Lagging() bool { return s.env.Peers.Lagging(s.env.Store) }

// Slow reports whether the store is avoided altogether.
func (s *Store) Slow() bool { return s.control.slow.Load() }

// Slowness says why the store is avoided, or is nil.
func (s *Store) Slowness() *seampb.Slowness { return s.env.Peers.Slowness() }

// Missed returns the stores that this one needs and cannot use.
func (s *Store) Missed() []uint64 { return s.env.Peers.Missed() }

// Via returns the third store through which a store answers, or 0. Asking begins the search for one.
func (s *Store) Via(store uint64) uint64 { return s.env.Peers.Via(store) }

// Engine is for metrics and for reclaiming space. Its data is the replicas'.
func (s *Store) Engine() *mvcc.Engine { return s.env.Engine }

// Owed is the space that the store has spent but its disk does not show yet: what
// is in memtables, and what is logged but not applied, which is written twice more.
func (s *Store) Owed() int64 { return s.env.Engine.Unflushed() + 2*s.env.Log.Unreleased() }

// SetSpace tells the store how much room its disk has.
func (s *Store) SetSpace(space storeenv.Space) { s.env.SetSpace(space) }

// SetFree tells the store the size of its disk, and how much of it is free.
func (s *Store) SetFree(free, total uint64) {
	s.env.SetFree(free, total)
	s.staging.SetFree(int64(free), int64(storeenv.Reserve(total)))
}

// Space returns what SetSpace was last told.
func (s *Store) Space() storeenv.Space { return s.env.Space() }

// Replicas describes every replica that is not destroyed.
func (s *Store) Replicas() []*seampb.ReplicaInfo {
	var infos []*seampb.ReplicaInfo
	for _, r := range s.index.all() {
		if r.View().State < lifecycle.Destroyed {
			infos = append(infos, r.Info())
		}
	}
	return infos
}

// Ailing is Replicas, without those that plainly have nothing amiss. It is far cheaper.
func (s *Store) Ailing() (infos []*seampb.ReplicaInfo) {
	for r := range replica.Prefetched(s.index.all()) {
		if r.MayAil() {
			infos = append(infos, r.Info())
		}
	}
	return infos
}

// Stats are counts since the store was opened, and its present size.
type Stats struct {
	// These are counted once, by the range's leader.
	Splits, Merges, MergeAborts, StuckFollowers, Elections, Writes uint64
	ConsistencyChecks                                              uint64
	// Disagreements counts the consistency checks and the merges that showed replicas to differ.
	Disagreements uint64
	// DroppedEarly counts the dead voters that its leaders set out to drop before they had successors (R45).
	DroppedEarly uint64
	// Failovers counts the leaders that its followers gave up on, and Diverged its
	// replicas that were found to hold wrong data.
	Failovers, Diverged uint64

	SnapshotsSent, SnapshotsApplied, SnapshotsRefused uint64
	ReplicasSubsumed, ReplicasCollected               uint64
	Reads, FollowerReads, Refused, Fetches            uint64
	// Transactions counts those that committed here as their home, Conflicts the requests that
	// waited for a lock, and Recoveries the times that a leader set about finishing a transaction.
	Transactions, Conflicts, Recoveries uint64

	// Locks and Batches are those that all the replicas keep.
	Locks, Batches int
	OldestLock     time.Duration

	StagedBytes, LogBytes int64
	Replicas, Leaders     int
	// These are as placement.Store has them.
	ReplicasOfFive, LeadersOfFive, ZonedLeaders int
	// Unrecorded replicas are voters that have yet to apply the record of this incarnation,
	// or even to be made. Waiting ones cannot go on without some store that is silent (R19).
	Unrecorded, Waiting int
	// Halted replicas have met an entry that they cannot apply.
	Halted int
	// Closed replicas refuse applications, because of a restore.
	Closed int
	// Relayed counts the peers that answer only through a third store.
	Relayed int
	// DataBytes is what the replicas store, less the history that will expire, which is HistoryBytes.
	DataBytes, HistoryBytes int64
	// Wrong replicas are diverged and not yet replaced, and Disputed ones may be wrong.
	Wrong, Disputed int
	// Load is that of the ranges that the store leads.
	Load float64
	// Pressure is how long foreground work waits, and Rested how long background
	// work has yielded to it.
	Pressure, Rested time.Duration
	Pace             peers.Pace
}

// Stats takes time in proportion to the number of replicas.
func (s *Store) Stats() Stats {
	c := &s.env.Counters
	stats := Stats{
		Splits: c.Splits.Load(), Merges: c.Merges.Load(), MergeAborts: c.MergeAborts.Load(),
		StuckFollowers: c.StuckFollowers.Load(), Elections: c.Elections.Load(), Writes: c.Writes.Load(),
		DroppedEarly:      c.DroppedEarly.Load(),
		ConsistencyChecks: c.ConsistencyChecks.Load(), Disagreements: c.Disagreements.Load(), Failovers: c.Failovers.Load(), Diverged: c.Diverged.Load(),
		SnapshotsSent: s.control.sender.Sent.Load(), SnapshotsApplied: s.installed.Load(), SnapshotsRefused: s.control.receiver.Refused.Load(),
		ReplicasSubsumed: s.subsumed.Load(), ReplicasCollected: s.collected.Load(),
		Reads: c.Reads.Load(), FollowerReads: c.FollowerReads.Load(), Refused: c.Refused.Load(), Fetches: c.Fetches.Load(),
		Transactions: c.Transactions.Load(), Conflicts: c.Conflicts.Load(), Recoveries: c.Recoveries.Load(),
		Pressure: s.Pressure(), Rested: time.Duration(s.control.rested.Load()), Pace: s.env.Peers.Pace(s.env.Store),
		StagedBytes: s.staging.Bytes(), LogBytes: s.env.Log.Bytes(), Relayed: s.env.Peers.Relayed(),
	}
	for r := range replica.Prefetched(s.index.unordered()) {
		v := r.View()
		if v.State >= lifecycle.Destroyed {
			continue
		}
		stats.Replicas++
		stats.DataBytes += v.Sizes().Data
		stats.HistoryBytes += v.Sizes().History
		for held := range v.Locks.Each(locks.Held) {
			stats.Locks, stats.OldestLock = stats.Locks+held.Len(), max(stats.OldestLock, s.runtime.Mono()-held.At)
		}
		for range v.Locks.Each(locks.Batch) {
			stats.Batches++
		}
		if v.RangeState.HasDiverged(r.ID()) {
			stats.Wrong++
		} else if v.RangeState.GetDisputed() {
			stats.Disputed++
		}
		if len(r.Raft().Tally().Wait().Stores) > 0 {
			stats.Waiting++
		}
		if v.Leader == s.env.Store {
			stats.Leaders++
			stats.Load += r.Load()
		}
		stats.countPolicy(v.RangeState.GetRange(), v.Leader == s.env.Store)
	}
	stats.Unrecorded, stats.Closed, stats.Halted = s.Unrecorded(), s.Restoring(), s.Halted()
	return stats
}

func (stats *Stats) countPolicy(d *seampb.Descriptor, leads bool) {
	five := d.Wanted() == placement.MostReplicas
	if five {
		stats.ReplicasOfFive++
	}
	if !leads {
		return
	}
	if five {
		stats.LeadersOfFive++
	}
	if d.GetLeaderZone() != "" {
		stats.ZonedLeaders++
	}
}

// Unrecorded is that of Stats.
func (s *Store) Unrecorded() int { return max(s.env.Unrecorded(), s.unrecorded.count(s.recordedAt)) }

// Halted is that of Stats.
func (s *Store) Halted() int { return s.env.Halted() }

// Restoring is Stats.Closed.
func (s *Store) Restoring() int { return s.env.Restoring() }

// Audit looks for data and staged files that have no owner.
func (s *Store) Audit() (problems []string, err error) {
	s.visitors.Add(1)
	defer s.visitors.Add(-1)
	if s.stopped.Load() {
		return nil, errStopped
	}
	files, err := s.staging.Files()
	if err != nil {
		return nil, err
	}
	for _, name := range files {
		problems = append(problems, fmt.Sprintf("staged file %s has no owner", name))
	}
	for _, gap := range s.index.gaps(keys.Span{}) {
		orphaned, err := s.orphaned(gap)
		if err != nil {
			return nil, err
		}
		if orphaned {
			problems = append(problems, fmt.Sprintf("data in %s has no owner", gap))
		}
	}
	return problems, nil
}

// orphaned reports whether some part of a span has data and no holder.
func (s *Store) orphaned(span keys.Span) (bool, error) {
	s.world.RLock() // keys gain a holder only exclusively
	defer s.world.RUnlock()
	for _, gap := range s.index.gaps(span) {
		if found, err := s.env.Engine.HasData(gap); found || err != nil {
			return found, err
		}
	}
	return false, nil
}
