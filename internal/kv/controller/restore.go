package controller

import (
	"cmp"
	"math"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/wire"
)

const whyRestoring = "is closed for a restore"

// Restore takes a RESTORE or a CLEAR_DOUBT. It returns the range's status once there is nothing more to do
// for it, and until then nil: ask again when the log has got on. It fails if the store cannot read the range.
//
// It decides only while no change is in flight, so its entry meets the phase and the bounds that it saw.
// A closed range applies no write, so one that it found unoccupied is still so when it is cleared.
func (ctl *Controller) Restore(op *seampb.RangeOp) (*seampb.RestoreStatus, error) {
	state, data := ctl.state(), ctl.data()
	now, sure := ctl.env.Peers.Time()
	if !sure || ctl.changing() || state.Merge != nil {
		return nil, nil
	}
	status := &seampb.RestoreStatus{
		Start: state.Range.Start, End: state.Range.End, Restoration: state.Restoration, InDoubt: data.InDoubt(), Report: state.SalvageReport, Now: now,
		RequestThreshold: data.RequestThreshold, GcThreshold: data.GCThreshold,
	}
	if state.Phase() < seampb.Restoration_LOADING {
		var err error
		if status.Occupied, err = data.Occupied(ctl.env.Engine.NewBatch(), state.Range.Span()); err != nil {
			ctl.host.ReadFailed(err)
			return nil, err
		}
	}
	within := keys.Span{Start: op.Key, End: op.Boundary}.Covers(state.Range.Span())
	switch step := op.Restore; {
	case op.Kind == seampb.RangeOp_CLEAR_DOUBT && within && status.InDoubt:
		ctl.propose(&wire.Change{Thresholds: &wire.Thresholds{ClearDoubt: true}})
	case step != nil && state.RaisesFloor(step.Phase, step.Backup, step.Through):
		next := state.Restoration.CloneVT()
		next.Floor = step.Through
		ctl.propose(&wire.Change{Restore: &wire.Restore{Next: next, Thresholds: &wire.Thresholds{Dated: step.DatedThreshold, Doubt: step.Doubt, Intact: step.Intact}}})
	case step == nil, !state.MayEnter(step.Phase, step.Backup), !ctl.suitsStandby(step),
		status.Occupied && step.Phase != seampb.Restoration_NONE,
		step.Phase == seampb.Restoration_LOADED && !within:
		return status, nil
	default:
		ctl.propose(&wire.Change{Restore: ctl.entryFor(step)})
	}
	return nil, nil
}

// suitsStandby reports whether a step keeps R78. A standby's GC threshold never passes the time that it may go back to.
func (ctl *Controller) suitsStandby(step *seampb.RestoreStep) bool {
	switch standby := step.Through != 0; {
	case standby && step.Through < ctl.data().GCThreshold && step.Phase >= seampb.Restoration_LOADING:
		return false
	default:
		return step.Phase != seampb.Restoration_REVIEW || standby == ctl.state().Following()
	}
}

func (ctl *Controller) entryFor(step *seampb.RestoreStep) *wire.Restore {
	next := &seampb.Restoration{Phase: step.Phase, Backup: step.Backup, Cleared: ctl.state().Restoration.GetCleared()}
	entry := &wire.Restore{Next: next, Thresholds: &wire.Thresholds{}, SalvageReport: step.Report}
	switch now := max(ctl.env.Peers.Now(), ctl.data().Closed+1, step.Latest+1); step.Phase {
	case seampb.Restoration_LOADING:
		next.Cleared, next.Standby, entry.Thresholds.History = now, step.Through != 0, cmp.Or(step.Through, now)
	case seampb.Restoration_LOADED:
		entry.Thresholds = &wire.Thresholds{History: now, Requests: step.RequestThreshold, Calls: step.CallThreshold, Dated: step.DatedThreshold, Doubt: step.Doubt, Intact: step.Intact}
		if step.Doubtful {
			entry.Thresholds.Doubt = now
		}
		if next.Standby = ctl.state().Restoration.Standby; next.Standby {
			entry.Thresholds.History = 0
		}
	case seampb.Restoration_REVIEW:
		if entry.Rewind = step.Through; entry.Rewind != 0 {
			next.Cleared, entry.Thresholds = now, &wire.Thresholds{History: now, Requests: step.RequestThreshold, Calls: step.CallThreshold}
		}
	}
	return entry
}

// standby returns the store's copy of the record, whose times are never too late, or nil.
func (ctl *Controller) standby() *seampb.Standby {
	if c := ctl.env.System.Copy.Load(); c != nil && ctl.state().Following() {
		return c.Standby
	}
	return nil
}

// restoredThrough bounds the GC threshold of a range that is a standby's, or may be about to be.
func (ctl *Controller) restoredThrough() int64 {
	if s := ctl.state(); s.Phase() == seampb.Restoration_CLOSED || s.Restoration.GetStandby() {
		return ctl.standby().GetThrough()
	}
	return math.MaxInt64
}

// followedThresholds has a standby forget the request IDs that the other cluster has, as often as a range does by itself.
func (ctl *Controller) followedThresholds() *wire.Thresholds {
	d, s, every := ctl.data(), ctl.standby(), min(ctl.env.Settings().RequestKeep/marksPerKeep, longestUnlogged)
	if d.RequestsSince == 0 || s.GetRequestThreshold() < max(d.RequestsSince, d.RequestThreshold+int64(every)+1) {
		return nil
	}
	return &wire.Thresholds{Requests: s.RequestThreshold, Calls: s.CallThreshold}
}

// closedToMerges lets a standby's ranges merge until it is being opened, or those of an archived journal would pile up.
func (ctl *Controller) closedToMerges() bool {
	return ctl.state().Restoring() && !ctl.standby().Follows()
}

// restoredApart reports whether a restore has got further with the range than with its frozen neighbor, or less far. Neither can move on meanwhile.
func (ctl *Controller) restoredApart(right *seampb.Descriptor) bool {
	own := ctl.state().Restoration
	if own == nil { // no range is loaded before all are closed
		return false
	}
	theirs := ctl.replica.RestorationOf(right.GetId())
	return own.Standby != theirs.GetStandby() || own.Floor != theirs.GetFloor()
}
