package replica

import (
	"bytes"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// tendInterval is how often a leader looks its range over when nothing prompts it.
	tendInterval = time.Second
	// longestPatrol is the same for an idle range among thousands.
	longestPatrol = 8 * time.Second
)

// chores is what a leader is doing to its range. There is no master: each leader
// decides its own splits, merges and moves.
type chores struct {
	tendAt time.Duration
	// changeIndex is the latest change proposed. One is in flight at a time.
	changeIndex uint64
	// settledAt is when the range may next be moved for balance, and movedAt when
	// this leader last changed its members.
	settledAt, movedAt time.Duration
	// handingOver is the replica that is being made leader, until handOverBy.
	handingOver uint64
	handOverBy  time.Duration

	// failed are the stores of the learners that were last given up on.
	failed []uint64

	// keptBy is the outvoted replica, once it has kept a copy of its data.
	keptBy uint64

	comparison *comparison
	splits     map[uint64]splitChore
	search     splitSearch
	talks      talks
	drive      mergeDrive
}

func (r *Replica) tendIn(d time.Duration) {
	l := r.raft.leader
	l.tendAt = min(l.tendAt, r.host.Now()+d)
	r.wakeAt(l.tendAt)
}

func (r *Replica) tendNow() {
	r.raft.leader.tendAt = 0
	r.tend()
}

func (r *Replica) tend() {
	l := r.raft.leader
	if !r.due(l.tendAt) {
		return
	}
	l.tendAt = r.host.Now() + r.patrolInterval()
	if !r.doChores() || r.meter.load() > float64(r.env.Settings.RangeColdLoad) {
		l.tendAt = min(l.tendAt, r.host.Now()+tendInterval)
	}
	r.wakeAt(l.tendAt)
}

// patrolInterval is how long a range that needs nothing is left alone. It grows
// with the store's replicas, so that an idle store's cost does not; but only while
// the cluster is calm, and Rouse ends it when that is no longer so.
func (r *Replica) patrolInterval() time.Duration {
	if !r.env.Cluster().Calm() {
		return tendInterval
	}
	return min(max(time.Duration(r.host.Held())*r.env.ReconcileShare, tendInterval), longestPatrol)
}

// Rouse has a leader look its range over soon. Call it on the worker.
func (r *Replica) Rouse() {
	if r.leads() && r.raft.leader.tendAt > r.host.Now()+tendInterval {
		r.tendIn(time.Duration(r.host.Rand().Int64N(int64(tendInterval))))
	}
}

// doChores does the most urgent thing that the range needs: finish a merge, restore
// its replicas, split, move, and last of all merge. It reports whether it needs nothing.
func (r *Replica) doChores() (idle bool) {
	l := r.raft.leader
	r.countQuorum()
	r.reviewIncarnations()
	r.recount()
	r.noteCondition()
	r.collectIfObsolete()
	r.checkHandOver()
	if !r.serving() {
		r.learnChange()
		r.giveUpLeading()
		return false
	}
	if !l.quorum || r.outlived() {
		return false
	}
	r.closeSplits()
	if r.changing() || r.state == Frozen {
		return false
	}
	if r.layout.Merge != nil {
		r.driveMerge()
		return false
	}
	step := r.nextPlacement()
	if r.holdsBack(step) {
		step = placement.Step{}
	}
	switch {
	case step.Action == placement.AddLearner && r.splitsBeforeSnapshot():
		r.tendSplit()
	case r.yieldsToOperator():
	case (step.Repair || step.BeforeSplit) && r.takeStep(step):
	case step.Repair && r.reshaping(): // one split after another would keep it waiting
	case step.BeforeSplit && r.splitCanWait():
		r.tendIn(r.jitter(tendInterval / 4))
	case learnerStore(r.desc()) == 0 && !r.desc().Joint() && r.layout.Diverged == 0 && !r.layout.Disputed && r.tendSplit():
	case r.takeStep(step):
	case r.raiseHorizons():
	case r.compare():
	case r.steady():
		r.seekMerge()
		return step.Action == placement.Stay && l.comparison == nil && r.engagedTo() == 0 && !r.eager()
	}
	return false
}

// changing reports whether the leader must wait before it proposes a change.
func (r *Replica) changing() bool {
	l := r.raft.leader
	return r.applied.index < l.changeIndex || l.handingOver != 0
}

func (r *Replica) proposeChange(c *wire.Change) {
	if index, ok := r.propose(encodeEntry(changeTag, c)); ok {
		r.changeProposed(index)
	} else {
		r.tendIn(followerCheck)
	}
}

func (r *Replica) changeProposed(index uint64) {
	r.raft.leader.changeIndex = index
	r.hurryNotices(index)
}

// handleRangeOp answers an operation that is done, and otherwise sets it going
// and holds it. A caller that is kept too long asks again.
func (r *Replica) handleRangeOp(c Call) {
	switch op := c.Request.RangeOp; op.Kind {
	case seampb.RangeOp_SPLIT:
		if bytes.Equal(op.Key, r.desc().Start) {
			r.describe(c)
			return
		}
		if c.since == r.host.Now() {
			r.tendIn(0)
		}
		r.park(c, "the split is not done yet")
	case seampb.RangeOp_MERGE:
		r.requestMerge(c, op)
	case seampb.RangeOp_TRANSFER:
		switch m := r.desc().OnStore(op.Store); {
		case m == nil || m.Learner:
			r.refuse(c, seampb.Error_REFUSED, "the store has no voting replica")
		case m.Replica == r.id:
			r.describe(c)
		default:
			r.takeStep(placement.Step{Action: placement.Transfer, Store: op.Store})
			r.park(c, "leadership has not moved yet")
		}
	}
}

func (r *Replica) describe(c Call) {
	info := r.Info()
	info.MergeStatus = r.mergeStatus()
	c.Respond(&seampb.Response{Timestamp: info.Closed, Replica: info})
}
