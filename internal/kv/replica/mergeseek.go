package replica

import (
	"bytes"
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Before a merge begins, the left range's leader asks the right's. Each talks to
// one neighbor at a time, so a run of empty ranges pairs off in parallel and
// attempts seldom collide. If the two are on different stores, they stay engaged
// while one moves. None of this bears on safety.
const (
	// engagement is how long a leader waits for its partner's next word.
	engagement = 500 * time.Millisecond
	// askSoon follows a refusal that will pass, askLater any other.
	askSoon  = 40 * time.Millisecond
	askLater = 2 * time.Second
	// wishLasts is how long an invitation or a caller's request is acted on.
	wishLasts = 3 * time.Second
	// observeFor is how long a new leader watches the load, most of which it did
	// not see as a follower, before it calls the range cold.
	observeFor = 1200 * time.Millisecond
)

type talks struct {
	// The leader is engaged to partner until the given time.
	partner uint64
	until   time.Duration
	// align is the stores to move to, while engaged.
	align []uint64

	byHandUntil, invitedUntil, askAt, inviteAt time.Duration
	// refusal is the right neighbor's last answer.
	refusal string
}

func (r *Replica) engagedTo() uint64 {
	if t := &r.raft.leader.talks; r.host.Now() < t.until {
		return t.partner
	}
	return 0
}

func (r *Replica) engage(partner uint64, align []uint64) {
	t := &r.raft.leader.talks
	t.partner, t.until, t.align = partner, r.host.Now()+engagement, align
	if align != nil {
		t.until += wishLasts
	}
}

// unwilling says why the range takes no part in an automatic merge, or "".
func (r *Replica) unwilling() string {
	if r.host.Now() < r.raft.leader.since+observeFor {
		return "has a new leader"
	}
	return r.meter.usage(r.host.Now(), r.data.LiveBytes).Unwilling(r.env.Settings)
}

func (r *Replica) eager() bool {
	return !r.sizeStale() && r.unwilling() == "" && r.meter.usage(r.host.Now(), r.data.LiveBytes).Eager(r.env.Settings)
}

// seekMerge asks the right neighbor, if the range has reason to.
func (r *Replica) seekMerge() {
	t, now := &r.raft.leader.talks, r.host.Now()
	eager, byHand := r.eager(), now < t.byHandUntil
	if eager && (len(r.desc().End) == 0 || t.refusal != "") {
		r.inviteLeft()
	}
	if wanted := eager || byHand || now < t.invitedUntil && !r.sizeStale() && r.unwilling() == ""; !wanted || len(r.desc().End) == 0 {
		return
	}
	if now < t.askAt {
		r.tendIn(t.askAt - now)
		return
	}
	right := r.env.Directory.Lookup(r.desc().End)
	partner := r.engagedTo()
	switch {
	case right == nil || !bytes.Equal(right.Range.Start, r.desc().End), partner != 0 && partner != right.Range.Id:
		r.askIn(followerCheck)
	case !byHand && r.env.MergePace.TokensAt(r.paceTime()) < 1:
		r.askIn(engagement)
	default:
		if partner == 0 {
			r.engage(right.Range.Id, nil)
		}
		r.askIn(engagement / 4)
		r.tellLeader(right, &wire.Control{MergeQuestion: r.terms(byHand)})
	}
}

func (r *Replica) askIn(d time.Duration) {
	d = r.jitter(d)
	r.raft.leader.talks.askAt = r.host.Now() + d
	r.tendIn(d)
}

func (r *Replica) paceTime() time.Time { return time.Unix(0, int64(r.host.Now())) }

func (r *Replica) terms(byHand bool) *wire.MergeTerms {
	size := r.size()
	return &wire.MergeTerms{Route: r.View().Route(), LiveBytes: size.Live, StoredBytes: size.Stored, DeletedBytes: size.Deleted, ByHand: byHand}
}

func sizeIn(t *wire.MergeTerms) placement.Size {
	return placement.Size{Live: t.LiveBytes, Deleted: t.DeletedBytes, Stored: t.StoredBytes}
}

// unfitToMerge says what about two ranges' sizes keeps them apart, or "". An operator
// may merge any whose snapshot would fit in the budget.
func unfitToMerge(s *settings.Settings, left, right *wire.MergeTerms, mover placement.Mover) string {
	l, r := sizeIn(left), sizeIn(right)
	switch why := placement.TooLarge(s, l, r); {
	case left.ByHand && l.Stored+r.Stored > s.SnapshotBudget:
		return "is too large: together they hold more than snapshot.max-staged-bytes"
	case left.ByHand:
	case why != "":
		return "is too large: " + why
	case mover == placement.LeftMoves && l.Dying(s), mover == placement.RightMoves && r.Dying(s):
		return "is on other stores, and deleted data is not moved"
	}
	return ""
}

// inviteLeft gets a left neighbor that is not small itself to ask.
func (r *Replica) inviteLeft() {
	t := &r.raft.leader.talks
	if left := r.env.Directory.Before(r.desc().Start); left != nil && r.host.Now() >= t.inviteAt {
		t.inviteAt = r.host.Now() + askLater
		r.tellLeader(left, &wire.Control{MergeInvitation: true})
	}
}

func (r *Replica) takeMergeInvitation() {
	r.raft.leader.talks.invitedUntil = r.host.Now() + wishLasts
	r.tendNow()
}

// answerMergeQuestion runs on the right range's leader.
func (r *Replica) answerMergeQuestion(from uint64, question *wire.MergeTerms) {
	left := question.Route.GetRange()
	if left == nil {
		return
	}
	answer := r.terms(question.ByHand)
	mover := chooseMover(r.env.Cluster(), question, answer)
	switch partner := r.engagedTo(); {
	case partner != 0 && partner != left.Id, !r.steady(), r.changing(), !bytes.Equal(left.End, r.desc().Start):
		answer.Refusal, answer.Passing = "is in the middle of another change", true
	case mover == placement.Blocked:
		answer.Refusal = "is on other stores, and neither range can move"
	case question.ByHand:
		answer.Refusal = unfitToMerge(r.env.Settings, question, answer, mover)
	case r.sizeStale():
		answer.Refusal, answer.Passing = "is being measured", true
	case r.unwilling() != "":
		answer.Refusal = r.unwilling()
	default:
		answer.Refusal = unfitToMerge(r.env.Settings, question, answer, mover)
	}
	r.tell(from, left.Id, &wire.Control{MergeAnswer: answer})
	switch {
	case answer.Refusal != "":
	case mover == placement.RightMoves:
		r.engage(left.Id, Voters(left))
		r.tendNow()
	default:
		r.engage(left.Id, nil)
	}
}

func chooseMover(c *placement.Cluster, left, right *wire.MergeTerms) placement.Mover {
	side := func(t *wire.MergeTerms) placement.Side {
		return placement.Side{Stores: Voters(t.Route.Range), Stored: t.StoredBytes}
	}
	return placement.ChooseMover(c, side(left), side(right))
}

func (r *Replica) takeMergeAnswer(answer *wire.MergeTerms) {
	t, right := &r.raft.leader.talks, answer.Route.GetRange()
	if right == nil || r.engagedTo() != right.Id {
		return
	}
	r.env.Directory.Learn(answer.Route)
	t.refusal = ""
	switch {
	case answer.Refusal != "" && answer.Passing:
		if t.align == nil {
			t.until = 0
		}
		r.askIn(askSoon)
	case answer.Refusal != "":
		t.until, t.refusal = 0, answer.Refusal
		r.askIn(askLater)
	case !mergeable(r.desc(), right):
		var align []uint64
		if chooseMover(r.env.Cluster(), r.terms(false), answer) == placement.LeftMoves {
			align = Voters(right)
		}
		r.engage(right.Id, align)
		r.askIn(askSoon)
		r.tendNow()
	case r.steady() && !r.changing() && (answer.ByHand || r.env.MergePace.AllowN(r.paceTime(), 1)):
		t.until, t.byHandUntil, t.invitedUntil, t.askAt = 0, 0, 0, 0
		r.raft.leader.settledAt = r.host.Now() + unsettledFor
		r.proposeChange(&wire.Change{Generation: r.desc().Generation, Begin: right})
	}
}

// mergeStatus says, for an operator, why the range is not absorbing its right neighbor.
func (r *Replica) mergeStatus() string {
	t := &r.raft.leader.talks
	switch {
	case r.layout.Frozen != nil:
		return fmt.Sprintf("being absorbed by range %d", r.layout.Frozen.Attempt.Left)
	case r.layout.Merge != nil:
		return fmt.Sprintf("absorbing range %d", r.layout.Merge.Attempt.Right)
	case len(r.desc().End) == 0:
		return "the last range"
	case r.engagedTo() != 0:
		return fmt.Sprintf("preparing to merge with range %d", t.partner)
	case r.unwilling() != "":
		return r.unwilling()
	case t.refusal != "" && r.host.Now() < t.askAt+askLater:
		return "the right neighbor " + t.refusal
	case r.data.LiveBytes >= r.env.Settings.RangeMinBytes:
		return "holds at least range.min-bytes"
	case !r.eager():
		return "small for less than range.merge-after"
	}
	return "waiting its turn"
}

// requestMerge starts or keeps up a caller's merge.
func (r *Replica) requestMerge(c Call, op *seampb.RangeOp) {
	desc, t := r.desc(), &r.raft.leader.talks
	switch {
	case desc.Span().Contains(op.Boundary) && !bytes.Equal(op.Boundary, desc.Start):
		r.describe(c)
	case len(desc.End) == 0:
		r.refuse(c, seampb.Error_REFUSED, "it is the last range, and has no right neighbor")
	case !bytes.Equal(op.Boundary, desc.End):
		r.refuse(c, seampb.Error_REFUSED, "it has split since the merge was asked for")
	default:
		if r.layout.Merge == nil && !r.changing() && r.host.Now() >= t.byHandUntil {
			t.byHandUntil, t.askAt = r.host.Now()+patience, 0
			r.tendIn(0)
		}
		r.park(c, "the merge is not done yet: "+r.mergeStatus())
	}
}
