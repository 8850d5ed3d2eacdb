package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

// splitUnseen is a cluster whose one range has split at "m", which its routes do not show.
type splitUnseen struct {
	*granting
	t       *testing.T
	held    []steps.Extent
	answers []func()
}

func (c *splitUnseen) Send(req *seampb.Request, _ Heard, then func(*seampb.Response)) {
	resp := &seampb.Response{Timestamp: c.Now()}
	if step := req.Write.GetStep(); step != nil {
		resp.Step = &seampb.StepReply{Memory: new(seampb.RequestMemory)}
		if step.Kind == seampb.SessionStep_EXCHANGE {
			c.exchange(step, resp.Step)
		}
	}
	c.answers = append(c.answers, func() { then(resp) })
}

func (c *splitUnseen) exchange(step *seampb.SessionStep, reply *seampb.StepReply) {
	for p := range steps.Parts(step.Parts) {
		c.held = slices.DeleteFunc(c.held, p.Covers)
	}
	for l := range steps.Locks(step.Locks) {
		if left, ok := l.Clip(keys.Span{End: []byte("m")}); ok {
			l.Extent = left
		}
		if slices.ContainsFunc(c.held, l.Meets) {
			c.t.Fatalf("it asks for %q, whose lock another of its transactions has", l.Key)
		}
		c.held, reply.Grants = append(c.held, l.Extent), steps.AppendGrant(reply.Grants, &steps.Grant{Timestamp: c.Now(), End: l.End})
	}
}

// R26: the third overtakes the second, and gets a piece from the split just as the second's turn comes.
func TestNoTwoTransactionsHaveOneSpan(t *testing.T) {
	t.Run("in parties", func(t *testing.T) { expectOneOwner(t, false) })
	t.Run("each alone", func(t *testing.T) { expectOneOwner(t, true) })
}

func expectOneOwner(t *testing.T, alone bool) {
	cluster := &splitUnseen{granting: newGranting(), t: t}
	c := New(cluster)
	span := func(kind seampb.Step_Kind, start, end string) *seampb.Step {
		return &seampb.Step{Kind: kind, Key: []byte(start), End: []byte(end), WantValue: true}
	}
	cluster.submit(t, c, &seampb.Txn{Then: []*seampb.Step{span(seampb.Step_READ, "a", "c")}})
	cluster.submit(t, c, &seampb.Txn{Then: []*seampb.Step{span(seampb.Step_DELETE, "m", "z"), {Kind: seampb.Step_PUT, Key: []byte("b")}}, Whole: true})
	cluster.submit(t, c, &seampb.Txn{Then: []*seampb.Step{span(seampb.Step_READ, "d", "z")}, Whole: true})
	c.queue.drop(func(own *Transaction) bool {
		own.alone = alone
		return false
	})
	for until := cluster.now + time.Second; cluster.now < until; cluster.now += time.Millisecond {
		c.Advance()
		answers := cluster.answers
		cluster.answers = nil
		for _, answer := range answers {
			answer()
		}
	}
	if s := c.session; cluster.done != 3 || !s.idle() || len(s.pieces)+len(cluster.held) > 0 {
		t.Errorf("%d were answered, and %d pieces and %d locks are left", cluster.done, len(s.pieces), len(cluster.held))
	}
}

// R26: the second has the first's request ID, and so misses their party's batch.
func TestPieceThatABatchHasUsedIsNobodys(t *testing.T) {
	cluster, sealed := newGranting(), 0
	c := New(cluster)
	for range 2 {
		cluster.submit(t, c, &seampb.Txn{RequestId: []byte("a"), Then: []*seampb.Step{{Kind: seampb.Step_DELETE, Key: []byte("m"), End: []byte{}}}})
	}
	for range 10 {
		c.Advance()
		for _, l := range c.session.pieces {
			if l.batch == nil {
				continue
			} else if sealed++; l.owner != nil {
				t.Fatal("a party has kept a piece whose lock is now a part")
			}
		}
		cluster.answers()()
	}
	if sealed == 0 {
		t.Error("no batch has used a piece")
	}
}
