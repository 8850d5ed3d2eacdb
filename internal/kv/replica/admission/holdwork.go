package admission

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/holds"
)

// Each leg of a call may be compared with every hold on its keys, and the limits on holds see only those that have been
// applied. So one burst could keep every replica's worker busy for hours. A certificate's calls in a range are therefore
// bounded by the comparisons that they may still take, counting the holds that they are about to add.

const (
	// maxComparisons is a fraction of a second's work.
	maxComparisons = 32 << 20
	// A Commit may go beyond it, since the calls that fill it may be waiting for holds that only Commits can end.
	maxForCommits = 2 * maxComparisons
	// To add a hold moves the others, movesPerComparison of which take as long as one comparison.
	movesPerComparison = 8
	// A hold has its own copy of its home, and counts once more for each homeBytes of that.
	homeBytes = 256
	// A read that waits is compared anew after every entry, and so outside any turn. A limited caller's counts lookedAgain times.
	lookedAgain = 8
	// The calls are counted afresh after recountEvery, or after recountSoon if that may spare one its refusal.
	recountEvery, recountSoon = time.Second, 10 * time.Millisecond
)

// holdWork has, for each certificate, the calls that the replica had when it last counted, and all that came since.
type holdWork struct {
	byCertificate map[any]workAhead
	countedAt     time.Duration
}

type workAhead struct {
	// compared is with the holds that there are already.
	compared, legs, newHolds int64
}

func (w workAhead) leavesNoRoomFor(step *seampb.TxnCommand) bool {
	total := w.compared + w.legs*w.newHolds
	if step.GetKind() == seampb.TxnCommand_COMMIT {
		return total >= maxForCommits
	}
	return total >= maxComparisons
}

func (w *workAhead) add(set *holds.Set, c *Call) {
	request, step := c.Request, c.Request.Write.GetTxn()
	legs := step.GetLegs()
	if request.Read != nil {
		legs = []*seampb.Leg{legOf(request.Read)}
	} else if step == nil {
		legs = []*seampb.Leg{eval.LegOf(request.Write)}
	}
	times := int64(1)
	if request.Read != nil && c.TakesTurns() {
		times = lookedAgain
	}
	for _, l := range legs {
		w.legs, w.compared = w.legs+times, w.compared+times*set.Comparisons(l)
		if step == nil || step.Kind != seampb.TxnCommand_PREPARE {
			continue
		}
		w.compared += int64(set.Len() / movesPerComparison)
		if w.newHolds += int64(1 + len(step.Home)/homeBytes); l.IsSpan() {
			w.newHolds += holds.SpanComparisons
		}
	}
}

// admitWork counts a read or a write that may meet holds, once however often it is handled, or refuses it and returns false.
func (q *Queue) admitWork(c *Call) bool {
	set, step := q.machine.Data.Holds.Holds(), c.Request.Write.GetTxn()
	if c.counted || step.Finishes() || step == nil && set == nil {
		return true
	}
	who, age := c.Certificate(), q.host.Now()-q.work.countedAt
	if q.work.byCertificate == nil || age >= recountEvery || age >= recountSoon && q.work.byCertificate[who].leavesNoRoomFor(step) {
		q.recountWork()
	}
	if q.work.byCertificate[who].leavesNoRoomFor(step) {
		q.refuse(*c, seampb.Error_OVERLOADED, "too many of the caller's requests meet transactions' holds")
		return false
	}
	c.counted = true
	q.work.count(set, c)
	return true
}

func (hw *holdWork) count(set *holds.Set, c *Call) {
	who := c.Certificate()
	w := hw.byCertificate[who]
	w.add(set, c)
	hw.byCertificate[who] = w
}

func (q *Queue) recountWork() {
	q.work = holdWork{map[any]workAhead{}, q.host.Now()}
	lists := [][]Call{q.writes, q.parked, q.retries}
	for _, p := range q.proposed {
		lists = append(lists, p.calls)
	}
	for _, calls := range lists {
		for i := range calls {
			if calls[i].counted {
				q.work.count(q.machine.Data.Holds.Holds(), &calls[i])
			}
		}
	}
}
