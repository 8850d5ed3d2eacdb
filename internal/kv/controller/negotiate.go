package controller

import (
	"bytes"
	"fmt"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Before a merge begins, the left range's leader asks the right's. Each negotiates with one
// neighbor at a time, so a run of empty ranges pairs off in parallel and attempts seldom
// collide. If the two are on different stores, they stay engaged while one moves. None of
// this bears on safety.
const (
	// partnerTimeout is how long a leader waits for its partner's next message.
	partnerTimeout = 500 * time.Millisecond
	// askSoon follows a refusal that will pass, askLater any other.
	askSoon  = 40 * time.Millisecond
	askLater = 2 * time.Second
	// invitationTimeout is how long an invitation or a caller's request is acted on.
	invitationTimeout = 3 * time.Second
	// observeFor is how long a new leader watches the load, most of which it did
	// not see as a follower, before it calls the range cold.
	observeFor = 1200 * time.Millisecond
)

type negotiation struct {
	// The leader is engaged to partner until the given time.
	partner uint64
	until   time.Duration
	// align is the stores to move to, while engaged.
	align []uint64
	// paidFor is the left neighbor whose merge was last charged for moving deleted data.
	paidFor uint64

	byHandUntil, invitedUntil, askAt, inviteAt time.Duration
	// refusal is the right neighbor's last answer.
	refusal string
}

func (ctl *Controller) engagedTo() uint64 {
	if t := &ctl.negotiation; ctl.clock.Now() < t.until {
		return t.partner
	}
	return 0
}

func (ctl *Controller) engage(partner uint64, align []uint64) {
	t := &ctl.negotiation
	t.partner, t.until, t.align = partner, ctl.clock.Now()+partnerTimeout, align
	if align != nil {
		t.until += invitationTimeout
	}
}

// unwilling says why the range takes no part in an automatic merge, or "".
func (ctl *Controller) unwilling() string {
	if ctl.clock.Now() < ctl.since+observeFor {
		return "has a new leader"
	}
	return ctl.meter.usage(ctl.clock.Now(), ctl.data().LiveBytes).Unwilling(ctl.env.Settings())
}

func (ctl *Controller) eager() bool {
	return !ctl.replica.SizeStale() && ctl.unwilling() == "" &&
		ctl.meter.usage(ctl.clock.Now(), ctl.data().LiveBytes).Eager(ctl.env.Settings())
}

// seekMerge asks the right neighbor, if the range has reason to.
func (ctl *Controller) seekMerge() {
	t, now := &ctl.negotiation, ctl.clock.Now()
	eager, byHand := ctl.eager(), now < t.byHandUntil
	if eager && (len(ctl.desc().End) == 0 || t.refusal != "") {
		ctl.inviteLeft()
	}
	wanted := eager || byHand || now < t.invitedUntil && !ctl.replica.SizeStale() && ctl.unwilling() == ""
	if !wanted || len(ctl.desc().End) == 0 || ctl.closedToMerges() {
		return
	}
	if now < t.askAt {
		ctl.ReconcileIn(t.askAt - now)
		return
	}
	right := ctl.env.Directory.Lookup(ctl.desc().End)
	partner := ctl.engagedTo()
	switch {
	case right == nil || !bytes.Equal(right.Range.Start, ctl.desc().End), partner != 0 && partner != right.Range.Id:
		ctl.askIn(retrySoon)
	case !byHand && ctl.pacing.merges.TokensAt(ctl.paceTime()) < 1:
		ctl.askIn(partnerTimeout)
	default:
		if partner == 0 {
			ctl.engage(right.Range.Id, nil)
		}
		ctl.askIn(partnerTimeout / 4)
		ctl.tellLeader(right, &wire.Control{MergeQuestion: ctl.terms(byHand)})
	}
}

func (ctl *Controller) askIn(d time.Duration) {
	d = ctl.clock.Jitter(d)
	ctl.negotiation.askAt = ctl.clock.Now() + d
	ctl.ReconcileIn(d)
}

func (ctl *Controller) paceTime() time.Time { return time.Unix(0, int64(ctl.clock.Now())) }

func (ctl *Controller) terms(byHand bool) *wire.MergeTerms {
	size := ctl.Splitter.size()
	return &wire.MergeTerms{
		Route:     ctl.replica.Route(),
		LiveBytes: size.Live, StoredBytes: size.Stored, DeletedBytes: size.Deleted, RecordBytes: size.Records, ByHand: byHand,
		InDoubt: ctl.data().InDoubt(), Intact: ctl.data().Intact,
	}
}

func sizeIn(t *wire.MergeTerms) placement.Size {
	return placement.Size{Live: t.LiveBytes, Deleted: t.DeletedBytes, Stored: t.StoredBytes, Records: t.RecordBytes}
}

// spreadsDoubt reports whether the merged range would refuse request IDs or repeats that one of the two can answer (R32).
func spreadsDoubt(left, right *wire.MergeTerms) bool {
	return left.InDoubt != right.InDoubt || left.InDoubt && left.Intact != right.Intact
}

// unfitToMerge says what about two ranges' sizes keeps them apart, or "". An operator
// may merge any whose snapshot would fit in the budget.
func (ctl *Controller) unfitToMerge(left, right *wire.MergeTerms, mover placement.Mover) string {
	s, a, b := ctl.env.Settings(), sizeIn(left), sizeIn(right)
	switch why := placement.TooLarge(s, a, b); {
	case spreadsDoubt(left, right):
		return `and this range are not doubtful alike, and stay apart until the doubt ends (see "seam doubt")`
	case left.ByHand && a.Stored+b.Stored > s.SnapshotBudget:
		return "is too large: together they hold more than snapshot.max-staged-bytes"
	case left.ByHand:
	case why != "":
		return "is too large: " + why
	case mover == placement.LeftMoves && !ctl.mayMove(a, left.Route.Range.Id), mover == placement.RightMoves && !ctl.mayMove(b, left.Route.Range.Id):
		return "is on other stores, and deleted data is not moved"
	}
	return ""
}

// mayMove charges the move of a dying range to the store's allowance, once while the
// range is engaged to its left neighbor.
func (ctl *Controller) mayMove(z placement.Size, left uint64) bool {
	t := &ctl.negotiation
	if !z.Dying(ctl.env.Settings()) || t.paidFor == left && ctl.engagedTo() == left {
		return true
	}
	if !ctl.pacing.deletedMoves.AllowN(ctl.paceTime(), int(z.Stored)) {
		return false
	}
	t.paidFor = left
	return true
}

// inviteLeft gets a left neighbor that is not small itself to ask.
func (ctl *Controller) inviteLeft() {
	t := &ctl.negotiation
	if left := ctl.env.Directory.Before(ctl.desc().Start); left != nil && ctl.clock.Now() >= t.inviteAt {
		t.inviteAt = ctl.clock.Now() + askLater
		ctl.tellLeader(left, &wire.Control{MergeInvitation: true})
	}
}

func (ctl *Controller) takeMergeInvitation() {
	ctl.negotiation.invitedUntil = ctl.clock.Now() + invitationTimeout
	ctl.ReconcileNow()
}

// answerMergeQuestion runs on the right range's leader.
func (ctl *Controller) answerMergeQuestion(from uint64, question *wire.MergeTerms) {
	left := question.Route.GetRange()
	if left == nil {
		return
	}
	answer := ctl.terms(question.ByHand)
	mover := chooseMover(ctl.env.Cluster(), question, answer)
	switch partner := ctl.engagedTo(); {
	case partner != 0 && partner != left.Id, !ctl.state().Steady(), ctl.changing(), !bytes.Equal(left.End, ctl.desc().Start),
		ctl.seeksVoucher() && rangestate.Mergeable(left, ctl.desc()):
		answer.Refusal, answer.Passing = "is in the middle of another change", true
	case ctl.closedToMerges():
		answer.Refusal = whyRestoring
	case ctl.keptApart(left, ctl.desc()) != "":
		answer.Refusal = ctl.keptApart(left, ctl.desc())
	case mover == placement.Blocked:
		answer.Refusal = "is on other stores, and neither range can move"
	case question.ByHand:
		answer.Refusal = ctl.unfitToMerge(question, answer, mover)
	case ctl.replica.SizeStale():
		answer.Refusal, answer.Passing = "is being measured", true
	case ctl.unwilling() != "":
		answer.Refusal = ctl.unwilling()
	default:
		answer.Refusal = ctl.unfitToMerge(question, answer, mover)
	}
	ctl.tell(from, left.Id, &wire.Control{MergeAnswer: answer})
	switch {
	case answer.Refusal != "":
	case mover == placement.RightMoves:
		ctl.engage(left.Id, left.Voters())
		ctl.ReconcileNow()
	default:
		ctl.engage(left.Id, nil)
	}
}

func chooseMover(c *placement.Cluster, left, right *wire.MergeTerms) placement.Mover {
	side := func(t *wire.MergeTerms) placement.Side {
		return placement.Side{Stores: t.Route.Range.Voters(), Stored: t.StoredBytes, Replicas: t.Route.Range.Wanted()}
	}
	return placement.ChooseMover(c, side(left), side(right))
}

func (ctl *Controller) takeMergeAnswer(answer *wire.MergeTerms) {
	t, right := &ctl.negotiation, answer.Route.GetRange()
	if right == nil || ctl.engagedTo() != right.Id {
		return
	}
	ctl.env.Directory.LearnOfIdle(answer.Route)
	t.refusal = ""
	switch {
	case answer.Refusal != "" && answer.Passing:
		if t.align == nil {
			t.until = 0
		}
		ctl.askIn(askSoon)
	case answer.Refusal != "":
		t.until, t.refusal = 0, answer.Refusal
		ctl.askIn(askLater)
		if answer.ByHand && spreadsDoubt(ctl.terms(true), answer) { // no caller can wait that out
			t.byHandUntil = 0
			ctl.replica.RefuseMerges("the right neighbor " + answer.Refusal)
		}
	case !rangestate.Mergeable(ctl.desc(), right):
		var align []uint64
		if chooseMover(ctl.env.Cluster(), ctl.terms(false), answer) == placement.LeftMoves {
			align = right.Voters()
		}
		ctl.engage(right.Id, align)
		ctl.askIn(askSoon)
		ctl.ReconcileNow()
	case ctl.mergeLosesHistory(right): // usually the store's copy of the horizon is only a poll behind
		ctl.env.System.HorizonWanted.Store(true)
		ctl.askIn(partnerTimeout / 2)
	case ctl.state().Steady() && !ctl.changing() && (answer.ByHand || ctl.pacing.merges.AllowN(ctl.paceTime(), 1)):
		t.until, t.byHandUntil, t.invitedUntil, t.askAt = 0, 0, 0, 0
		ctl.moves.settledAt = ctl.clock.Now() + unsettledFor
		ctl.propose(&wire.Change{Generation: ctl.desc().Generation, Begin: right})
	}
}

// MergeStatus says, for an operator, why the range is not absorbing its right neighbor.
func (ctl *Controller) MergeStatus() string {
	t := &ctl.negotiation
	switch {
	case ctl.state().Frozen != nil:
		return fmt.Sprintf("being absorbed by range %d", ctl.state().Frozen.Attempt.Left)
	case ctl.state().Merge != nil:
		return fmt.Sprintf("absorbing range %d", ctl.state().Merge.Attempt.Right)
	case len(ctl.desc().End) == 0:
		return "the last range"
	case ctl.closedToMerges():
		return whyRestoring
	case ctl.env.Policies().CutAt(ctl.desc().End):
		return "ends at the bound of a policy"
	case ctl.env.Cursors().CutAt(ctl.desc().End):
		return "ends at the bound of a cursor"
	case ctl.engagedTo() != 0:
		return fmt.Sprintf("preparing to merge with range %d", t.partner)
	case ctl.unwilling() != "":
		return ctl.unwilling()
	case t.refusal != "" && ctl.clock.Now() < t.askAt+askLater:
		return "the right neighbor " + t.refusal
	case ctl.data().LiveBytes >= ctl.env.Settings().RangeMinBytes:
		return "holds at least range.min-bytes"
	case !ctl.eager():
		return "small for less than range.merge-after"
	}
	return "waiting its turn"
}

// RequestMerge has the leader try for a while to absorb its right neighbor, whatever their load.
func (ctl *Controller) RequestMerge(lasts time.Duration) {
	if t, now := &ctl.negotiation, ctl.clock.Now(); ctl.state().Merge == nil && !ctl.changing() && now >= t.byHandUntil {
		t.byHandUntil, t.askAt = now+lasts, 0
		ctl.ReconcileIn(0)
	}
}
