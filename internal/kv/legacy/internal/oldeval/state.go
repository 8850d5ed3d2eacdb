// Package oldeval is a frozen copy of package eval, as of format 13. Some replicas have applied
// its entries with the original, so no result may ever change, not even the wording of an error.
// The rules that it cites are those of that time.
package oldeval

import (
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldholds"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// State is what a range must remember between writes, besides its data.
type State struct {
	// The timestamps are replicated and only rise. A split copies them, and a
	// merge takes the larger of each.

	// Closed is the closed timestamp: that of the last command. No later one is at or before it (R1).
	Closed int64
	// GCThreshold is the earliest time that can be read, or that a write can be born at.
	GCThreshold int64
	// RequestThreshold is the time at or before which request IDs are forgotten.
	RequestThreshold int64
	// CallThreshold is the earliest that a call may have been made, if it is to be sure that
	// any request ID which was forgotten was request.keep old by then.
	CallThreshold int64
	// DatedThreshold is RequestThreshold for dated ones. It is later if they took too much room.
	DatedThreshold int64
	// RecordsUntil is the latest birth of a write that left a record as a replay.
	RecordsUntil int64
	// Lost is what recoveries of these keys may have taken, and Proofs the held spans that they did not.
	Lost   Gaps
	Proofs Proofs
	// Traces are those of undated request IDs that no record under a key stands for.
	Traces Traces

	// Tombstones go with this replica's data. Another replica may have collected
	// some away, or deleted the same keys one by one.
	Tombstones mvcc.Tombstones
	// LateTombstones counts those that a Resolve added at or before the GC threshold. It is not saved.
	LateTombstones int

	// Holds is replicated too. A copy of the State shares it.
	Holds *oldholds.Table

	// Handled grows by the bytes of stored values that a write copies or examines. Those
	// can be far more than its own, and are the same on every replica. It is not saved.
	Handled int64

	// The rest are local estimates of what mvcc.Tally counts.
	LiveBytes, GarbageBytes, GarbageSince int64
	RequestsSince, DatedSince             int64
	NamedBytes, TraceBytes, DatedBytes    int64
	// SizeStale is set when only a collection can tell how much is live.
	SizeStale bool
	// StoredBytes is never too small, since receivers of snapshots count on it. It
	// is exact after a collection; Divided is set until then in both halves of a split.
	StoredBytes int64
	Divided     bool
	// DeletedBytes is less what new keys have brought since the last collection.
	DeletedBytes, DeletedSince int64
	// VacantAt is no estimate: only a collection sets it, and storing anything unsets it.
	VacantAt int64
}

// grow counts what a write has stored.
func (s *State) grow(size int64) {
	if size > 0 {
		s.StoredBytes, s.VacantAt = s.StoredBytes+size, 0
	}
}

// addGarbage counts data that a GC threshold of ts will make garbage.
func (s *State) addGarbage(size, ts int64) {
	s.GarbageBytes += size
	s.GarbageSince = mvcc.Earliest(s.GarbageSince, ts)
}

// retire counts a live version that is replaced or deleted at ts.
func (s *State) retire(liveSize, ts int64) {
	s.LiveBytes = max(s.LiveBytes-liveSize, 0)
	s.addGarbage(liveSize+mvcc.GarbageSize(nil, nil), ts)
}
