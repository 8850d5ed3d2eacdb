package controller

import (
	"fmt"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

const (
	// reconcileInterval is how often a leader reconciles its range when nothing prompts it.
	reconcileInterval = time.Second
	// longestQuiet is the same for an idle range among thousands.
	longestQuiet = 8 * time.Second
	// retrySoon is for what waits on a follower or a neighbor, and retryAtOnce for what
	// takes only a round trip.
	retrySoon   = 100 * time.Millisecond
	retryAtOnce = 5 * time.Millisecond
	// A store with fewReplicas reconciles them together, as waking a worker for each would cost more than the work.
	fewReplicas = 256
	// idleAfter is how long a range must have had no request to be idle. To stay with a slow store it needs the store's rush more.
	idleAfter = 10 * time.Second
)

// ReconcileIn has the range reconciled within d: the leader compares it with what it should be,
// and takes the next step toward that.
func (ctl *Controller) ReconcileIn(d time.Duration) {
	ctl.reconcileAt = min(ctl.reconcileAt, ctl.clock.Now()+d)
	ctl.clock.WakeAt(ctl.reconcileAt)
}

// ReconcileNow reconciles the range before it returns.
func (ctl *Controller) ReconcileNow() {
	ctl.reconcileAt = 0
	ctl.Tick()
}

// Tick reconciles the range, if that is due.
func (ctl *Controller) Tick() {
	if !ctl.clock.Due(ctl.reconcileAt) {
		return
	}
	ctl.reconcileAt = ctl.clock.Now() + ctl.pacing.QuietFor(ctl.env.Cluster(), ctl.host, ctl.unused())
	if ctl.host.Held() <= fewReplicas {
		ctl.reconcileAt = ctl.reconcileAt.Round(reconcileInterval / 2)
	}
	if !ctl.reconcile() || ctl.meter.Load() > float64(ctl.env.Settings().RangeColdLoad) {
		ctl.reconcileAt = min(ctl.reconcileAt, ctl.clock.Now()+reconcileInterval)
	} else if ctl.env.Peers.Pace(ctl.env.Store).Shed > 0 { // nothing else would notice that the range has come into use
		ctl.reconcileAt = min(ctl.reconcileAt, ctl.clock.Now()+restlessQuiet(ctl.host))
	}
	ctl.clock.WakeAt(ctl.reconcileAt)
}

// However many replicas a store has, each lengthens the quiet by calmShare, or by restlessShare while the cluster
// is not calm. The looks at idle ranges then take about one percent of a processor, or ten.
const calmShare, restlessShare = 500 * time.Microsecond, 50 * time.Microsecond

// QuietFor is how long a range that needs nothing is left alone. It grows with the store's
// replicas, so that an idle store's cost does not; but only while the cluster is calm, and
// Unquiesce ends it when that is no longer so. A range that is unused heeds only a pressing cluster. Since each look has its
// chance of a transfer, that also lets the busy ranges' leaders go back to a store long before the idle ones.
func (p *Pacing) QuietFor(cluster *placement.Cluster, host Host, unused bool) time.Duration {
	switch held := time.Duration(host.Held()); {
	case cluster.Calm():
		return min(max(held*p.reconcileShare, reconcileInterval), max(longestQuiet, held*calmShare))
	case unused && !cluster.Pressing():
		return max(reconcileInterval, held*calmShare)
	}
	return restlessQuiet(host)
}

func (ctl *Controller) unused() bool { return ctl.meter.Unused(ctl.clock.Now()) }

func restlessQuiet(host Host) time.Duration {
	return max(reconcileInterval, time.Duration(host.Held())*restlessShare)
}

// Unquiesce has an idle range reconciled soon.
func (ctl *Controller) Unquiesce() {
	within := reconcileInterval + ctl.leisure()
	if cluster := ctl.env.Cluster(); !cluster.Calm() {
		within = max(within, ctl.pacing.QuietFor(cluster, ctl.host, ctl.unused()))
	}
	if ctl.reconcileAt > ctl.clock.Now()+within {
		ctl.ReconcileIn(time.Duration(ctl.clock.Rand().Int64N(int64(within))))
	}
}

// Hurry has the range reconciled very soon, though not at the same instant as all the others.
func (ctl *Controller) Hurry() {
	ctl.ReconcileIn(time.Duration(ctl.clock.Rand().Int64N(int64(2*retrySoon + ctl.leisure()))))
}

// leisure is how much longer than others a range may take to heed its store's troubles, if it has no load and is one of very many.
// A slow store that handed them all over at once would be far slower for that, and so would those who took them.
func (ctl *Controller) leisure() time.Duration {
	if ctl.meter.Load() > 0 {
		return 0
	}
	return ctl.env.Rush()
}

// idleAmongMany reports whether the range stays with a slow store, where it keeps nobody waiting. It leaves once it is used.
func (ctl *Controller) idleAmongMany() bool {
	return ctl.env.HasManyReplicas() && ctl.clock.Now() >= ctl.meter.usedAt+idleAfter+ctl.env.Rush()
}

// transferCanWait keeps a store's idle leaders from moving faster than its peers can take them. Such transfers time out, and end in elections.
func (ctl *Controller) transferCanWait(step placement.Step) bool {
	optional := step.Action == placement.Transfer && !step.Repair && ctl.state().Steady()
	return optional && ctl.leisure() > 0 && !ctl.pacing.idleTransfers.AllowN(ctl.paceTime(), 1)
}

// reconcile first finishes what is under way. It reports whether the range needs nothing.
func (ctl *Controller) reconcile() (idle bool) {
	ctl.replicator.Review()
	ctl.replica.CollectIfObsolete()
	ctl.checkTransfer()
	if !ctl.group.Serving() {
		ctl.elector.StepDownIfStuck()
		return false
	}
	if !ctl.replicator.HasQuorum() || ctl.failIfRolledBack() {
		return false
	}
	ctl.Splitter.closeOpen()
	if ctl.changing() || ctl.state().Frozen != nil {
		return false
	}
	if ctl.state().Merge != nil {
		ctl.driveMerge()
		return false
	}
	return ctl.beginChange()
}

// yieldsToScans puts off any change but a repair while the range is fenced. A split or a transfer would lose
// the fence, and a scan of a hundred ranges that keep changing would never find them all still.
func (ctl *Controller) yieldsToScans() bool {
	now := ctl.clock.Now()
	if !ctl.replica.Fenced() {
		ctl.fencedAt = 0
		return false
	}
	if ctl.fencedAt == 0 {
		ctl.fencedAt = now
	}
	yields := now < ctl.fencedAt+reconcileInterval
	if yields {
		ctl.ReconcileIn(retrySoon / 4)
	}
	return yields
}

// beginChange does the most urgent thing that the range needs: take its policy, restore its replicas,
// split, move, collect history, check its replicas, and last of all merge.
func (ctl *Controller) beginChange() (idle bool) {
	state, step := ctl.state(), ctl.nextPlacement()
	if ctl.checker.holdsBack(step) || ctl.transferCanWait(step) {
		step = placement.Step{}
	}
	ctl.checker.askPartiesForCopies()
	splitWaits := state.LearnerStore() == 0 && state.Splittable() && ctl.Splitter.awaitsVoter()
	if splitWaits {
		ctl.ReconcileIn(retrySoon / 4)
	}
	switch {
	case ctl.checker.seekVerdict():
	case ctl.takePolicy():
	case ctl.awaitsVoucher(step):
		if state.LearnerStore() != 0 && state.Steady() {
			ctl.seekMerge() // which keeps a move that is for a merge on its course
		}
	case !step.Repair && ctl.yieldsToScans():
	case step.Action == placement.AddLearner && ctl.Splitter.GoesFirst():
		ctl.Splitter.propose()
	case (step.Repair || step.BeforeSplit) && ctl.takeStep(step):
	case step.Repair && state.Reshaping(): // one split after another would keep it waiting
	case step.BeforeSplit && ctl.Splitter.canWait():
		ctl.ReconcileIn(ctl.clock.Jitter(reconcileInterval / 4))
	case !splitWaits && state.LearnerStore() == 0 && state.Splittable() && ctl.Splitter.propose():
	case !splitWaits && ctl.takeStep(step):
	case !state.Disputed && ctl.raiseThresholds():
	case ctl.checker.step():
	case !splitWaits && state.Steady():
		ctl.seekMerge()
		return step.Action == placement.Stay && ctl.checker.check == nil && ctl.engagedTo() == 0 && !ctl.eager()
	}
	return false
}

// failIfRolledBack stops the store if its range has changed without its only voter, which
// proves that the disk is an old copy.
func (ctl *Controller) failIfRolledBack() bool {
	desc := ctl.desc()
	applied := ctl.state().Frozen == nil && !ctl.group.HasLoggedChanges() // or a learner may have been quicker
	if !applied || len(desc.Voters()) > 1 || ctl.env.Superseded(desc.Start, desc.Generation) == nil {
		return false
	}
	ctl.host.Fail(fmt.Errorf("%w: range %d has gone on without this copy of the disk", storeenv.ErrCorrupt, desc.Id))
	return true
}
