package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/bystep"
)

// A span is had by one party at a time, so a queue for it can last for seconds.
func TestQueueForOneSpanHoldsUpNoOtherSpan(t *testing.T) {
	t.Parallel()
	t.Run("in parties", func(t *testing.T) { expectOtherSpanServed(t, true) })
	t.Run("too large to share", func(t *testing.T) { expectOtherSpanServed(t, false) })
}

func expectOtherSpanServed(t *testing.T, shared bool) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	co := c.NewCoordinator("X")
	co.Home = []byte("a")
	read := func(start, end string) *Call {
		span := &seampb.Step{Key: []byte(start), End: []byte(end)}
		if shared {
			return co.Transact(&seampb.Txn{Then: []*seampb.Step{span}}, time.Minute, nil)
		}
		return co.TransactUnjudged(c.tooLargeToShare(span), time.Minute, nil)
	}
	queue := make([]*Call, 200)
	for i := range queue {
		queue[i] = read("a", "b")
	}
	if other := read("m", "n").Wait(); other.Error != nil {
		t.Fatal(other, c.Err())
	}
	if ahead := co.Stats().Batches - 1; ahead > 5 {
		t.Errorf("it waited for %d batches", ahead)
	}
	if ahead := slices.IndexFunc(queue, func(q *Call) bool { return q.Response == nil }); !shared && (ahead < 0 || ahead > 5) {
		t.Errorf("it waited for %d of those that want another span", ahead)
	}
	if last := queue[len(queue)-1].Wait(); last.Error != nil || c.Err() != nil {
		t.Error(last, c.Err())
	}
}

// R30: only a bug can take a lock from under its part. Neither the caller nor its repeat may then be told that all is well.
func TestNobodyIsAnsweredForAPartThatNeverApplied(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	co, archive, call, release := c.loseALock(t)
	release()
	if r := call.Wait(); r.Error.GetCode() != seampb.Error_UNKNOWN_OUTCOME {
		t.Errorf("the caller got %v", r)
	}
	if r := co.TransactUnjudged(archive, time.Minute, nil).Wait(); r.Error.GetCode() != seampb.Error_FORGOTTEN || c.Err() != nil {
		t.Errorf("its repeat got %v (%v)", r, c.Err())
	}
	if !strings.Contains(c.Status(), "in_doubt") {
		t.Errorf("no range is in doubt:\n%s", c.Status())
	}
}

// loseALock takes a span's lock from under a transaction that has committed, and holds back the Unlock with its part.
func (c *Cluster) loseALock(t *testing.T) (*Coordinator, *seampb.Txn, *Call, func()) {
	return c.loseALockOf(t, "n")
}

// loseALockOf is loseALock for a span that begins at start, and has the key "n".
func (c *Cluster) loseALockOf(t *testing.T, start string) (*Coordinator, *seampb.Txn, *Call, func()) {
	c.LearnRoutes()
	c.txns.mayLose = true
	co := c.NewCoordinator("X")
	co.Home = []byte("a")
	co.TransactUnjudged(adding("n"), time.Minute, nil).Wait()
	archive := &seampb.Txn{RequestId: []byte("b"), Then: []*seampb.Step{{Kind: seampb.Step_DELETE, Key: []byte(start), End: []byte("z")}}}
	unlock := c.HoldSteps(KeepStep, func(text string) bool { return text == "X unlock "+start })
	call := co.TransactUnjudged(archive, time.Minute, nil)
	c.RunFor(50 * time.Millisecond)
	held := c.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_LOCKS, Key: []byte("n")}}, time.Minute, nil).Wait().Locks
	if unlock.Held() != 1 || len(held) != 1 {
		t.Fatalf("%d Unlocks are held back, and the range has the locks %v", unlock.Held(), held)
	}
	c.newCall(&seampb.Request{Write: bystep.Session{Session: held[0].Session}.Unlock(bystep.Part(start+"..z", held[0].Grant))}, nil).attempt()
	c.RunFor(50 * time.Millisecond)
	return co, archive, call, unlock.Release
}
