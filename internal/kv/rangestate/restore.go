package rangestate

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A restore takes every range through the phases of seampb.Restoration, by an entry for each (R39).
// Package ops/restore drives that. A split copies the phase, and ranges merge only if both are
// open or both follow, so a key's phase changes only by those entries.

// Phase returns how far a restore has got with the range.
func (s State) Phase() seampb.Restoration_Phase { return s.GetRestoration().GetPhase() }

// Loading reports whether versions may still arrive beneath the closed timestamp.
func (s State) Loading() bool { return s.GetRestoration().Loading() }

// Following reports whether the range takes the rounds of a standby (R78).
func (s State) Following() bool {
	return s.GetRestoration().GetStandby() && s.Phase() == seampb.Restoration_LOADED
}

// RaisesFloor reports whether a step keeps the range in its phase, and shuts out the loads of earlier rounds.
func (s State) RaisesFloor(phase seampb.Restoration_Phase, backup uint64, floor int64) bool {
	return s.Following() && phase == s.Phase() && backup == s.Restoration.Backup && floor > s.Restoration.Floor
}

// Restoring reports whether the range is closed to applications.
func (s State) Restoring() bool { return s.Phase().Closed() }

func (s State) mayMergeInPhase() bool { return !s.Restoring() || s.Following() }

// MayEnter reports whether a phase of a backup's restore is the range's next.
func (s State) MayEnter(phase seampb.Restoration_Phase, backup uint64) bool {
	if phase == seampb.Restoration_NONE {
		return s.Phase() == seampb.Restoration_CLOSED
	}
	return phase == s.Phase()+1 && (phase <= seampb.Restoration_LOADING || backup == s.Restoration.Backup)
}

func (s State) restore(r *wire.Restore) State {
	if s.Merge != nil || !s.MayEnter(r.Next.Phase, r.Next.Backup) && !s.RaisesFloor(r.Next.Phase, r.Next.Backup, r.Next.Floor) {
		return s
	}
	next := s.edit()
	if next.Restoration = r.Next; s.Range.Id == FirstRange && len(r.SalvageReport) > 0 {
		next.SalvageReport = r.SalvageReport
	}
	return next
}

// Takes reports whether a write in the log may be applied. It may have been admitted in an earlier phase.
func (s State) Takes(w *seampb.Write) bool {
	if w.Kind() == seampb.LoadWrite {
		return s.Loading() && w.Load.Backup == s.Restoration.Backup && s.Following() == (w.Load.Through != 0) && w.Load.Through >= s.Restoration.Floor
	}
	return !s.Restoring() || s.Phase() == seampb.Restoration_REVIEW
}

// WhyClosed says why a restore keeps the range from serving a request, or returns "".
func (s State) WhyClosed(r *seampb.Request) string {
	switch load := r.Write.Kind() == seampb.LoadWrite; {
	case load && !s.Takes(r.Write):
		return "it is not being loaded from this backup"
	case r.Read.GetChanges().GetStandby() && !s.Following():
		return "it is no standby's"
	case load, !s.Restoring(), r.RangeOp != nil, r.Read.GetChanges().GetStandby(), r.Read.GetShape() == seampb.Read_BOUNDS && r.Read.Fix == nil && !r.Read.IfOpen:
		return ""
	case r.Admin && r.Read.GetThorough() && r.Read.Shape == seampb.Read_DIGEST: // a damaged store waits for it
		return ""
	case s.Restoration.Standby:
		return `the cluster is a standby, and is closed until "seam open"`
	case s.Phase() != seampb.Restoration_REVIEW:
		return `the cluster is closed until "seam restore" has finished`
	case r.Admin, finishes(r.Write.GetStep()):
		return ""
	}
	return `the cluster has been restored, and serves only administrators until "seam open"`
}

// finishes reports whether a step takes no locks, and so can only finish what has been begun.
func finishes(step *seampb.SessionStep) bool { return step != nil && len(step.Locks) == 0 }
