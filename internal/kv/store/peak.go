package store

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// A copy that is known to be old counts in full only for entries that follow the record of its incarnation, so
// it holds that record first. Until it does, its syncs prove nothing against the disk that it displaced (R19).

// onlyWaiting is in the top bits of the counter's peak while the last run is of such a copy.
// An earlier build takes that for a peak which no disk reaches.
const onlyWaiting, peakTags uint64 = 0x8001 << 48, 0xffff << 48

// judgeDisk reports whether the sync counter, which has an incarnation's sequence, shows a disk that holds so many syncs to be old.
// It must come before testify, which may lower the count.
func (s *opening) judgeDisk(identity *wire.Identity, held, incarnation, sequence uint64, resumes bool) (old bool) {
	// A disk that holds all of the last run goes on from it, and has its note if that was a copy's.
	// Any other is judged by the peak, since the last run may have been that of a copy older still.
	follows := incarnation == identity.Incarnation && held >= sequence ||
		slices.ContainsFunc(identity.Past, func(r *wire.Reach) bool { return r.Incarnation == incarnation && r.Syncs >= sequence })
	counter, ok := s.syncCounter.(PeakCounter)
	if !ok {
		return !follows && held < sequence
	}
	peak := counter.Peak()
	waited := peak&peakTags == onlyWaiting
	if waited {
		peak &^= peakTags
	} else if held < sequence {
		peak = max(peak, sequence)
	}
	if old = !follows && held < peak; (old || waited && resumes) && peak&peakTags == 0 {
		counter.SetPeak(peak | onlyWaiting)
		s.env.OnRecord = func() { counter.SetPeak(peak) }
	} else {
		counter.SetPeak(peak)
	}
	return old
}
