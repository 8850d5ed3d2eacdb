package coordinator

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// drafting returns a coordinator whose first Commit is under way, and which has made the next round's steps.
func drafting(t *testing.T) (*granting, *Coordinator) {
	g := newGranting(accountKey(50), journalKey(0))
	c := New(g)
	for i := range 3 * mostActive {
		g.submit(t, c, transfer(i, int64(i%100), int64(i+1)%100))
	}
	for c.Advance(); c.session.committing == nil; c.Advance() {
		g.answers()()
	}
	if len(g.sent) != 1 || len(c.session.drafts) == 0 {
		t.Fatalf("%d steps are under way and %d are drafted, where only the Commit should have been sent", len(g.sent), len(c.session.drafts))
	}
	return g, c
}

func TestDraftsGoOutOnceTheirBatchHasCommitted(t *testing.T) {
	g, c := drafting(t)
	for len(g.sent) > 0 {
		g.answers()()
		c.Advance()
	}
	if s := c.session; g.done != 3*mostActive || !s.idle() || s.byKey.count != 0 {
		t.Fatalf("%d transactions were answered, and %d slots are left", g.done, s.byKey.count)
	}
}

// R25
func TestDraftsOfABatchInDoubtAreNeverSent(t *testing.T) {
	for name, answer := range map[string]*seampb.Response{
		"silence": nil,
		"error":   {Error: &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME}},
		"ended":   {Step: &seampb.StepReply{Status: seampb.StepReply_ENDED}},
	} {
		t.Run(name, func(t *testing.T) {
			g, c := drafting(t)
			commit, inDoubt := g.sent[0], len(c.Committing())
			if g.sent = nil; answer != nil {
				commit.then(answer)
			}
			for until := g.now + 2*homeTimeout; g.now < until; g.answers()() {
				c.Advance()
				for _, w := range g.sent {
					if w.Step.Session.Nonce == commit.Step.Session.Nonce && steps.Latest(w.Step.Parts) != 0 {
						t.Fatal("the parts of a batch that may not have committed were sent")
					}
				}
			}
			if g.done < 3*mostActive-inDoubt {
				t.Fatalf("only %d transactions were answered", g.done)
			}
		})
	}
}
