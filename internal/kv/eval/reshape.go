package eval

import (
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Divide keeps the left half's share of a split, and returns the right's. Both keep the
// closed timestamp and the GC thresholds (R1); the sizes are guesses until they are counted.
func (s *State) Divide(left, right keys.Span, leftBytes int64) State {
	s.Divided = s.StoredBytes > 0 // either half may have all of it
	s.SizeStale = s.SizeStale || s.Divided
	s.GarbageBytes /= 2
	s.DeletedBytes /= 2
	s.NamedBytes /= 2
	s.DatedBytes /= 2
	other := *s
	s.LiveBytes = min(leftBytes, s.LiveBytes)
	other.LiveBytes -= s.LiveBytes
	s.Tombstones, other.Tombstones = s.Tombstones.Clip(left), s.Tombstones.Clip(right)
	s.Locks, other.Locks = s.Locks.Clip(left), s.Locks.Clip(right)
	return other
}

// Join takes in a right neighbor, and the later of everything: no write may land beneath
// a read that either side served (R1), nor a read beneath what either has collected.
func (s *State) Join(o *State) {
	s.Closed, s.GCThreshold = max(s.Closed, o.Closed), max(s.GCThreshold, o.GCThreshold)
	s.RequestThreshold, s.RecordsUntil = max(s.RequestThreshold, o.RequestThreshold), max(s.RecordsUntil, o.RecordsUntil)
	s.CallThreshold, s.RareUntil = max(s.CallThreshold, o.CallThreshold), max(s.RareUntil, o.RareUntil)
	s.RaiseDoubt(o.Doubt, o.Intact)
	s.Suspect = max(s.Suspect, o.Suspect)
	s.Tombstones = s.Tombstones.Join(o.Tombstones)
	s.Locks = s.Locks.Join(o.Locks)
	s.LiveBytes, s.GarbageBytes = s.LiveBytes+o.LiveBytes, s.GarbageBytes+o.GarbageBytes
	s.GarbageSince = mvcc.Earliest(s.GarbageSince, o.GarbageSince)
	s.RequestsSince = mvcc.Earliest(s.RequestsSince, o.RequestsSince)
	s.DatedThreshold, s.DatedSince = max(s.DatedThreshold, o.DatedThreshold), mvcc.Earliest(s.DatedSince, o.DatedSince)
	s.NamedBytes, s.DatedBytes = s.NamedBytes+o.NamedBytes, s.DatedBytes+o.DatedBytes
	s.SizeStale = s.SizeStale || o.SizeStale
	s.StoredBytes, s.Divided = s.StoredBytes+o.StoredBytes, s.Divided || o.Divided
	s.DeletedBytes, s.DeletedSince = s.DeletedBytes+o.DeletedBytes, mvcc.Earliest(s.DeletedSince, o.DeletedSince)
	if s.VacantAt == 0 || o.VacantAt == 0 {
		s.VacantAt = 0
	} else {
		s.VacantAt = max(s.VacantAt, o.VacantAt)
	}
}
