package coordinator

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/plan"
	"github.com/seamkv/seam/internal/txn/steps"
)

func TestBatchIsChargedForAKeyInEachSpanThatCoversIt(t *testing.T) {
	c := newAnswering()
	c.value = make([]byte, 20_000)
	for i := range mostClaims {
		prefix := fmt.Sprintf("%02d/", i)
		request := &seampb.Txn{RequestId: []byte(prefix), Then: []*seampb.Step{{Key: []byte(prefix + "k")}}}
		for j := range 100 {
			request.Then = append(request.Then, &seampb.Step{Key: fmt.Appendf(nil, "%sa%d", prefix, j), End: []byte(prefix + "z"), WantValue: true})
		}
		c.submitAs(t, 0, request)
	}
	if c.runFor(time.Second); c.done != mostClaims || c.largest < 2_000_000 || c.largest > 4<<20-128<<10 {
		t.Errorf("%d were answered, and the largest step had %d bytes", c.done, c.largest)
	}
}

// behind is a cluster whose ranges' clocks are ahead of the coordinator's.
type behind struct{ *answering }

func (c behind) Now() int64 { return c.answering.Now() - int64(2*time.Second) }

func TestTimestampIsRoundThoughTheCoordinatorsClockIsBehind(t *testing.T) {
	c := newAnswering()
	c.logic = New(behind{c})
	own := c.submitAs(t, 0, transfer(1, 1, 2))
	c.runFor(time.Second)
	if at := own.outcome.GetTimestamp(); at == 0 || strconv.FormatFloat(float64(at), 'f', -1, 64) != fmt.Sprint(at) {
		t.Errorf("it committed at %d (%v)", at, own.err)
	}
}

func TestNamedTransactionThatOnlyDeletesNeedsNoRoom(t *testing.T) {
	archive := &seampb.Step{Kind: seampb.Step_DELETE, Key: []byte("a"), End: []byte("b")}
	for name, c := range map[string]struct {
		steps []*seampb.Step
		grows bool
	}{
		"a delete":           {[]*seampb.Step{archive}, false},
		"a delete and a get": {[]*seampb.Step{archive, {Key: []byte("c"), WantValue: true}}, true},
		"a delete and a put": {[]*seampb.Step{archive, {Kind: seampb.Step_PUT, Key: []byte("c")}}, true},
		"only a record":      {nil, true},
	} {
		own := newAnswering().submitAs(t, 0, &seampb.Txn{RequestId: []byte("id"), Then: c.steps})
		if grows := own.stores&steps.Grows != 0; grows != c.grows {
			t.Errorf("%s: that it needs room is %t", name, grows)
		}
	}
}

func TestQueueForASpanLeavesItsKeysATurn(t *testing.T) {
	t.Run("in parties", func(t *testing.T) { expectKeysToGetATurn(t, 0) })
	t.Run("too large to share", func(t *testing.T) { expectKeysToGetATurn(t, plan.MaxLegs/2) })
}

func expectKeysToGetATurn(t *testing.T, ownKeys int) {
	c := newAnswering()
	const queued = 200
	for i := range queued {
		claim := surveying("transfers", 1, 1)
		for j := range ownKeys {
			claim.Then = append(claim.Then, &seampb.Step{Key: fmt.Append(nil, "own/", i, j)})
		}
		c.submitAs(t, 0, claim)
	}
	own := c.submitAs(t, 0, transfer(1, 1, 2))
	for range 10 * queued {
		if !own.done {
			c.runFor(time.Millisecond)
		}
	}
	if steps := (c.now - own.Arrived).Milliseconds(); own.outcome == nil || steps > 12 || ownKeys > 0 && c.done > 5 {
		t.Errorf("a transfer waited for %d steps, and for %d that claimed its keys (%v)", steps, c.done-1, own.err)
	}
	// Nor do transfers keep the span from them.
	last := c.submitAs(t, 0, surveying("transfers", 1, 1))
	for i := 0; i < 20*queued && !last.done; i++ {
		c.submitAs(t, 0, transfer(2+i, 1, 2))
		c.runFor(time.Millisecond)
	}
	if last.outcome == nil {
		t.Errorf("the last of the queue has no answer (%v)", last.err)
	}
}

// The ID that a client makes up has a record too, which must fit in the Commit.
func TestLargeTransactionWithNoRequestIDMayReadItsShare(t *testing.T) {
	c := newAnswering()
	c.value = make([]byte, 800<<10)
	request := &seampb.Txn{RequestId: []byte("id"), Generated: true, Date: c.Now(), Whole: true}
	for _, key := range []string{"a", "b", "c"} {
		request.Then = append(request.Then, &seampb.Step{Kind: seampb.Step_PUT, Key: []byte(key), Value: c.value})
	}
	request.Then = append(request.Then, &seampb.Step{Key: []byte("d"), WantValue: true}, &seampb.Step{Key: []byte("e"), WantValue: true})
	own := c.submitAs(t, 0, request)
	if c.runFor(time.Second); own.outcome == nil || own.outcome.Declined() != nil {
		t.Errorf("it was declined (%v)", own.err)
	}
}
