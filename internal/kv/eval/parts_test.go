package eval

import (
	"fmt"
	"testing"

	. "github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/steps"
)

func (r *replica) expectFate(p steps.Part, want string) {
	r.t.Helper()
	got := "applied"
	if reply := r.apply(ours.Unlock(p)).Step; len(reply.Lost) > 0 {
		got = "lost"
	} else if len(reply.Unproven) > 0 {
		got = "unproven"
	}
	if got != want {
		r.t.Fatalf("the part is called %s, and is %s", got, want)
	}
}

// R26
func TestUnlockTellsAppliedBeforeFromNeverApplied(t *testing.T) {
	for name, c := range map[string]struct {
		extent string
		keys   int
		change func(int64) steps.Change
	}{
		"put":        {"k000", 1, func(at int64) steps.Change { return Put(at, "old") }},
		"delete":     {"k000", 1, Delete},
		"record":     {"k000", 1, Record},
		"small span": {"k..l", 2, Delete},
		"large span": {"k..l", 2 * maxPointDeletes, Delete},
	} {
		for _, fate := range []string{"applied", "lost"} {
			t.Run(name+" "+fate, func(t *testing.T) {
				r := newReplica(t)
				for i := range c.keys {
					r.do(numbered(i), put("old"))
				}
				grant := r.lock(ours, c.extent)
				part := Part(c.extent, grant, c.change(grant+1))
				if fate == "lost" {
					r.apply(ours.Unlock(Part(c.extent, grant)))
					r.do("other", put("v"))
				}
				r.expectFate(part, fate)
				r.do(numbered(0), put("later"))
				r.expectFate(part, fate)
				r.GCThreshold = r.Closed
				r.expectFate(part, "unproven")
			})
		}
	}
}

func TestEachRangeAnswersForItsOwnPieceOfAPart(t *testing.T) {
	left := newReplica(t)
	left.do("b", put("v"))
	left.do("n", put("v"))
	grant := left.lock(ours, "a..z")
	part, right := Part("a..z", grant, Delete(grant+1)), left.split("m")
	right.apply(ours.Unlock(Part("m..z", grant)))
	left.expectFate(part, "applied")
	right.expectFate(part, "lost")
}

func TestLostSpanDeleteIsFoundBehindManyDeadKeys(t *testing.T) {
	r := newReplica(t)
	for i := range searchedKeys + 1 {
		r.do(fmt.Sprint("b", i), put("old"))
	}
	r.do("a", deleteUpTo("c"))
	r.do("k", put("kept"))
	grant := r.lock(ours, "a..m")
	r.apply(ours.Unlock(Part("a..m", grant)))
	r.do("other", put("v"))
	r.expectFate(Part("a..m", grant, Delete(grant+1)), "lost")
}

// A later write could land beneath it.
func TestDeleteOfNothingIsLostWhileItsTimestampIsOpen(t *testing.T) {
	r := newReplica(t)
	grant := r.lock(ours, "a..z")
	r.apply(ours.Unlock(Part("a..z", grant)))
	r.expectFate(Part("a..z", grant, Delete(grant+100)), "lost")
}
