// Package eval says what a request means: which are valid, what a write does to
// the versions of its key, and what a read returns.
//
// Every replica evaluates every write, so an outcome may depend only on what is
// replicated. In particular it never depends on how far this replica's collections
// have got: what lies behind a threshold is ignored, whether it is there or not.
package eval

import (
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/locks"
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
	// DatedThreshold is the earliest date that a request ID with no record may have. It is later than
	// RequestThreshold if records from before it may have been lost.
	DatedThreshold int64
	// RecordsUntil is the latest birth of a write that left a record as a replay.
	RecordsUntil int64
	// Doubt is the time before which records of request IDs may have been lost, or 0. Only ClearDoubt lowers it.
	Doubt int64
	// Intact is the time up to which no write was lost, while there is doubt. It only falls meanwhile.
	Intact int64
	// RareUntil is the timestamp of the latest rare record. Once that has expired, a request ID takes one lookup.
	RareUntil int64
	// Suspect is the time up to which a replica that was then found wrong may have served reads, or 0.
	Suspect int64

	// Tombstones go with this replica's data. Another replica may have collected
	// some away, or deleted the same keys one by one.
	Tombstones mvcc.Tombstones
	// LateTombstones counts those that an Unlock added at or before the GC threshold. It is not saved.
	LateTombstones int

	// Locks is replicated too.
	Locks *locks.Table
	// MissedAt is the Proposal.At of the last entry in which a part may have found no lock. It is not saved.
	MissedAt int64

	// Handled grows by the bytes of stored values that a write copies or examines. Those
	// can be far more than its own, and are the same on every replica. It is not saved.
	Handled int64

	// The rest are local estimates of what mvcc.Tally counts.
	LiveBytes, GarbageBytes, GarbageSince int64
	RequestsSince, DatedSince             int64
	NamedBytes, DatedBytes                int64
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

// Digest hashes what is replicated, but for the tombstones: mvcc.View.Digest covers what they do.
func (s *State) Digest() uint64 {
	h := hasher{s.Locks.Digest()}
	h.numbers(s.Closed, s.GCThreshold, s.RequestThreshold, s.DatedThreshold, s.CallThreshold, s.RecordsUntil, s.Doubt, s.Intact, s.RareUntil)
	if s.Suspect != 0 { // or else the digest is the one that older versions take
		h.numbers(s.Suspect)
	}
	return h.sum
}

// Thresholds returns the options of a pass over the range as it is now.
func (s *State) Thresholds() mvcc.GCOptions {
	return mvcc.GCOptions{Closed: s.Closed, GCThreshold: s.GCThreshold, RequestThreshold: s.RequestThreshold, DatedThreshold: s.DatedThreshold}
}

// SnapshotBytes is the most that a snapshot of the range would carry.
func (s *State) SnapshotBytes() int64 { return s.StoredBytes + s.Tombstones.Bytes() + s.Locks.Bytes() }

// DataBytes is about how much is stored that is not history.
func (s *State) DataBytes() int64 {
	if s.Divided {
		return s.LiveBytes
	}
	return max(s.StoredBytes-s.GarbageBytes, s.LiveBytes)
}

// Vacant reports whether nothing that is stored can be of use any more.
func (s *State) Vacant() bool { return s.VacantAt != 0 && s.VacantAt <= s.GCThreshold }

// grow counts what a write has stored.
func (s *State) grow(size int64) {
	if size > 0 {
		s.StoredBytes, s.VacantAt = s.StoredBytes+size, 0
	}
}

// A collection reads the whole range, so it waits until garbage is a worthwhile share
// of it, or is this many times as old as the history that is kept.
const (
	worthwhileShare = 4
	overdueFactor   = 5
	// deletedShare takes the place of worthwhileShare if keys were deleted.
	deletedShare = 32
)

// OldestGarbage returns the earliest GC threshold at which a collection has work, or 0.
func (s *State) OldestGarbage() int64 { return mvcc.Earliest(s.GarbageSince, s.Tombstones.Oldest()) }

// HasExpiredRequests reports whether a collection would find records of forgotten request IDs.
func (s *State) HasExpiredRequests() bool {
	return s.RequestsSince != 0 && s.RequestsSince <= s.RequestThreshold || s.DatedSince != 0 && s.DatedSince <= s.DatedThreshold
}

// WorthCollecting reports whether it is time to raise the GC threshold to keep before now.
func (s *State) WorthCollecting(threshold, keep int64) bool {
	since := s.OldestGarbage()
	worthwhile := s.GarbageBytes*worthwhileShare >= s.LiveBytes || since < threshold-(overdueFactor-1)*keep
	return since != 0 && since <= threshold && worthwhile
}

// WorthReclaiming reports whether a GC threshold would free enough room of deleted keys to hurry for.
func (s *State) WorthReclaiming(threshold int64) bool {
	return s.DeletedSince != 0 && s.DeletedSince <= threshold && s.GarbageBytes*deletedShare >= s.LiveBytes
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

// noteDeletion counts a version that deletes a key.
func (s *State) noteDeletion(key []byte, liveSize, ts int64) {
	s.DeletedBytes, s.DeletedSince = s.DeletedBytes+liveSize, mvcc.Earliest(s.DeletedSince, ts)
	s.addGarbage(mvcc.GarbageSize(key, nil), ts)
}

// Recount takes what a collection counted in the data as it was before, and adds
// what was written since.
func (s *State) Recount(t mvcc.Tally, before *State) {
	if s.Closed > before.Closed {
		if s.GarbageBytes > before.GarbageBytes {
			t.GarbageSince = mvcc.Earliest(t.GarbageSince, before.Closed)
		}
		if s.NamedBytes+s.DatedBytes > before.NamedBytes+before.DatedBytes {
			t.RequestsSince = mvcc.Earliest(t.RequestsSince, before.Closed)
		}
		if s.DatedBytes > before.DatedBytes {
			t.DatedSince = mvcc.Earliest(t.DatedSince, before.Closed)
		}
		if s.DeletedBytes > before.DeletedBytes {
			t.DeletedSince = mvcc.Earliest(t.DeletedSince, before.Closed)
		}
	}
	grown := s.StoredBytes - before.StoredBytes
	s.StoredBytes, s.Divided, s.VacantAt = t.StoredBytes, false, t.VacantAt
	s.grow(grown)
	s.LiveBytes = max(0, t.LiveBytes+s.LiveBytes-before.LiveBytes)
	s.GarbageBytes = max(0, t.GarbageBytes+s.GarbageBytes-before.GarbageBytes)
	s.DeletedBytes = max(0, t.DeletedBytes+s.DeletedBytes-before.DeletedBytes)
	s.NamedBytes, s.DatedBytes = t.NamedBytes+s.NamedBytes-before.NamedBytes, t.DatedBytes+s.DatedBytes-before.DatedBytes
	s.GarbageSince, s.RequestsSince, s.DatedSince, s.DeletedSince = t.GarbageSince, t.RequestsSince, t.DatedSince, t.DeletedSince
}
