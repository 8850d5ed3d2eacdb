package controller

import (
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
		RequestThreshold: data.RequestThreshold,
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
	case step == nil, !state.MayEnter(step.Phase, step.Backup),
		status.Occupied && step.Phase != seampb.Restoration_NONE,
		step.Phase == seampb.Restoration_LOADED && !within:
		return status, nil
	default:
		ctl.propose(&wire.Change{Restore: ctl.entryFor(step)})
	}
	return nil, nil
}

func (ctl *Controller) entryFor(step *seampb.RestoreStep) *wire.Restore {
	next := &seampb.Restoration{Phase: step.Phase, Backup: step.Backup, Cleared: ctl.state().Restoration.GetCleared()}
	entry := &wire.Restore{Next: next, Thresholds: &wire.Thresholds{}, SalvageReport: step.Report}
	switch now := max(ctl.env.Peers.Now(), ctl.data().Closed+1, step.Latest+1); step.Phase {
	case seampb.Restoration_LOADING:
		next.Cleared, entry.Thresholds.History = now, now
	case seampb.Restoration_LOADED:
		entry.Thresholds = &wire.Thresholds{History: now, Requests: step.RequestThreshold, Calls: step.CallThreshold, Dated: step.DatedThreshold, Doubt: step.Doubt, Intact: step.Intact}
		if step.Doubtful {
			entry.Thresholds.Doubt = now
		}
	}
	return entry
}
