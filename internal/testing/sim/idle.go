package sim

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/idle"
)

// FirstIdleSeed and the billion seeds after it close timestamps by the stores' floors (R70), for their feeds too.
const FirstIdleSeed = 70_000_000_000

const (
	idleRuns     = "spans that floors showed to be idle"
	stillRuns    = "spans that floors answered for in scans"
	verifiedRuns = "idle spans that were read afterwards"
)

// An Inquiry asks stores which of their ranges are idle in one period.
type Inquiry struct {
	*idle.Tally
	Since, Through int64

	c    *Cluster
	span keys.Span
}

// Inquire begins one, and asks nobody yet.
func (c *Cluster) Inquire(span keys.Span, since, through int64) *Inquiry {
	return &Inquiry{idle.NewTally(span), since, through, c, span}
}

// Ask puts the question to a node, once. The answer is counted just before then is called.
func (q *Inquiry) Ask(n *Node, then func(*seampb.Response)) {
	call := &Call{Request: &seampb.Request{Read: idle.Question(q.span, q.Since, q.Through)}, c: q.c}
	call.submit(n, call.Request, func(response *seampb.Response) {
		q.Take(response.Idle)
		then(response)
	})
}

// askSome asks most nodes, each at its own time, and calls then while some answers may be yet to come.
func (q *Inquiry) askSome(then func()) {
	for _, n := range q.c.Nodes {
		if q.c.chance(0.85) {
			q.c.After(q.c.draw(Delay{Usual: time.Millisecond, Odds: 0.2, Worst: 150 * time.Millisecond}), func() { q.Ask(n, func(*seampb.Response) {}) })
		}
	}
	q.c.After(q.c.between(10*time.Millisecond, 160*time.Millisecond), then)
}

// Verify fails the run if the idle spans now have a change in the period. It calls then for each that could be read.
func (q *Inquiry) Verify(runs idle.Runs, then func()) {
	var verify func(read *seampb.Read)
	verify = func(read *seampb.Read) {
		q.c.unjudged(&seampb.Request{Read: read}, 3*time.Second, func(response *seampb.Response) {
			switch page := response.Changes; {
			case response.Error != nil:
			case len(page.Versions) > 0:
				q.c.Failf("floors showed no change after %d and through %d, but there is%s", q.Since, q.Through, fields(page.Versions[0]))
			case page.More:
				verify(read.NextPage(page))
			default:
				then()
			}
		})
	}
	for _, run := range runs {
		read := idle.Question(run.Span, q.Since, q.Through)
		read.Shape, read.Confirmed = seampb.Read_CHANGES, true
		verify(read)
	}
}

// closeIdle does so again and again, as far ahead of the clock as it may. So writes would fall in the period but for the floors.
func (w *workload) closeIdle() {
	c := w.c
	if w.stopped {
		return
	}
	now := c.Clock()
	q := c.Inquire(keys.Span{}, now-int64(c.between(time.Millisecond, 300*time.Millisecond)), now+seampb.ClockMargin*9/10)
	q.askSome(func() {
		runs := q.Runs()
		for range runs {
			c.counts.note(idleRuns)
		}
		c.After(c.between(250*time.Millisecond, time.Second), func() {
			if !w.stopped {
				q.Verify(runs, func() { c.counts.note(verifiedRuns) })
			}
		})
		c.After(c.between(10*time.Millisecond, 400*time.Millisecond), w.closeIdle)
	})
}
