package scan

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/idle"
)

// threeRanges has a quiet range up to "m", and two idle ones from there. Its clock rises with each question to the stores.
type threeRanges struct {
	Cluster
	now int64
	// written has the idle ranges' last writes, and visits counts the reads of them.
	written [2]int64
	visits  [2]int
	// floor is what the stores have promised, and looks counts the attempts.
	floor int64
	looks int
	// The stores say that the span has so many ranges, and an idle one stands for each. They do not agree about the first in the asks that unsettled names.
	ranges, each, asks int
	unsettled          func(ask int) bool
	// afterAsk and afterFence may write.
	afterAsk   func(ask int)
	afterFence func()
}

var idleSpans = [2]keys.Span{{Start: []byte("m"), End: []byte("t")}, {Start: []byte("t")}}

func newThreeRanges() *threeRanges {
	return &threeRanges{now: int64(2 * busyFor), written: [2]int64{1, 1}, ranges: vastRanges + 1}
}

func (c *threeRanges) Now() int64                        { return c.now }
func (c *threeRanges) Pause(time.Duration) error         { return nil }
func (c *threeRanges) Random() uint64                    { return 1 }
func (c *threeRanges) Wide(keys.Span) bool               { return false }
func (c *threeRanges) IdleAfter(keys.Span) time.Duration { return busyFor }

func (c *threeRanges) write(i int) { c.written[i] = max(c.now, c.floor) + 5000 }

func (c *threeRanges) Routes(keys.Span, int) []*seampb.Route {
	return []*seampb.Route{{Range: &seampb.Descriptor{End: idleSpans[0].Start}}}
}

func (c *threeRanges) Head(_ keys.Span, limit int) []*seampb.Route {
	return make([]*seampb.Route, min(c.each, limit))
}

func (c *threeRanges) Idle(span keys.Span, since, through int64) (runs idle.Runs, ranges int) {
	c.asks, c.floor = c.asks+1, max(c.floor, through)
	for i, s := range idleSpans {
		if s.Overlaps(span) && c.written[i] <= since && (i > 0 || c.unsettled == nil || !c.unsettled(c.asks)) {
			runs = append(runs, idle.Run{Span: s})
		}
	}
	if c.now += 1000; c.afterAsk != nil {
		c.afterAsk(c.asks)
	}
	return runs, c.ranges
}

func (c *threeRanges) Ask(reads ...*seampb.Read) (responses []*seampb.Response, _ error) {
	for _, read := range reads {
		resp, end, step := &seampb.Response{Timestamp: int64(2*busyFor) + 500}, idleSpans[0].Start, read.Fix.GetStep()
		if i := slices.IndexFunc(idleSpans[:], func(s keys.Span) bool { return s.Contains(read.Key) }); i >= 0 {
			c.visits[i], resp.Timestamp, end = c.visits[i]+1, c.written[i], idleSpans[i].End
			resp.Changed = step == seampb.Fix_SEAL && c.written[i] > read.Fix.Since
			if step == seampb.Fix_FENCE && c.afterFence != nil {
				c.afterFence()
			}
		} else if step == seampb.Fix_LOOK {
			c.looks++
		}
		if keys.CompareEnds(end, read.End) < 0 {
			resp.Resume = end
		}
		responses = append(responses, resp)
	}
	return responses, nil
}

func (c *threeRanges) Walk(w Walk) error {
	for piece, more := w.Span, true; more; {
		responses, _ := c.Ask(w.Read(piece))
		w.Take(piece, responses[0])
		piece, more, _ = Remainder(piece, responses[0])
	}
	return nil
}

func TestIdleRangesAreSealedWithoutAVisit(t *testing.T) {
	for _, ranges := range []int{300, vastRanges + 1} {
		c := newThreeRanges()
		c.ranges = ranges
		if at, err := Fix(c, false, keys.Span{}); err != nil || c.visits != [2]int{} || c.floor < at || at < int64(2*busyFor)+500 {
			t.Errorf("it has %d and %v: %+v", at, err, c)
		}
	}
}

func TestWriteToAnIdleRangeSpoilsOnlyTheFirstAttemptAtASmallerSpan(t *testing.T) {
	c := newThreeRanges()
	c.ranges, c.afterAsk = 300, func(ask int) {
		if ask == 1 || ask == 3 {
			c.write(ask / 2)
		}
	}
	if at, err := Fix(c, false, keys.Span{}); err != nil || at < c.written[0] || at < c.written[1] || c.looks != 2 {
		t.Errorf("it has %d and %v: %+v", at, err, c)
	}
}

func TestIdleRangeThatIsWrittenJoinsTheAttempt(t *testing.T) {
	c := newThreeRanges()
	c.afterAsk = func(ask int) {
		if ask == 1 {
			c.write(0)
		}
	}
	if at, err := Fix(c, false, keys.Span{}); err != nil || at < c.written[0] || c.floor < at || c.looks != 1 || c.visits[1] > 0 {
		t.Errorf("it has %d and %v: %+v", at, err, c)
	}
}

// The write to the second range precedes the first's fence, which may show a write that followed it.
func TestStoresAreAskedAgainAfterALateFence(t *testing.T) {
	c := newThreeRanges()
	c.unsettled = func(ask int) bool { return ask > 1 }
	c.afterFence = sync.OnceFunc(func() { c.write(1) })
	if at, err := Fix(c, false, keys.Span{}); err != nil || at < c.written[1] || c.looks != 1 {
		t.Errorf("it has %d and %v: %+v", at, err, c)
	}
}

func TestWriteToManyIdleRangesSpoilsTheAttempt(t *testing.T) {
	c := newThreeRanges()
	c.each, c.afterAsk = mostStirred, func(ask int) {
		if ask == 1 {
			c.write(0)
		}
	}
	if at, err := Fix(c, false, keys.Span{}); err != nil || at < c.written[0] || c.looks != 2 {
		t.Errorf("it has %d and %v: %+v", at, err, c)
	}
}

func TestSharedInstantVisitsNoIdleRange(t *testing.T) {
	const earliest = int64(3 * busyFor)
	c := newThreeRanges()
	at, err := FixShared(c, keys.Span{}, func() int64 { return earliest }, slices.Clone)
	if err != nil || c.visits != [2]int{} || at < earliest || c.floor < at {
		t.Errorf("it has %d and %v: %+v", at, err, c)
	}
}

func TestSharedInstantMissesNoWriteBeforeTheLastCallerJoined(t *testing.T) {
	c := newThreeRanges()
	shut := sync.OnceValue(func() int64 {
		c.write(0)
		return 0
	})
	if at, err := FixShared(c, keys.Span{}, shut, slices.Clone); err != nil || at < c.written[0] {
		t.Errorf("it has %d and %v: %+v", at, err, c)
	}
}

func TestLatestCoversTheIdleRanges(t *testing.T) {
	c := &threeRanges{now: int64(5 * busyFor), written: [2]int64{int64(3 * busyFor), 1}}
	if at, err := Latest(c, keys.Span{}, seampb.Read_CURRENT, false); err != nil || at < c.written[0] || c.visits != [2]int{} {
		t.Errorf("it has %d and %v: %+v", at, err, c)
	}
}

func TestElectionSpoilsNoAttempt(t *testing.T) {
	c := newThreeRanges()
	c.unsettled = func(ask int) bool { return ask == 2 }
	if at, err := Fix(c, false, keys.Span{}); err != nil || c.visits[1] > 0 || c.looks != 1 || c.floor < at {
		t.Errorf("it has %d and %v: %+v", at, err, c)
	}
}

func TestVastSpanIsNeverVisited(t *testing.T) {
	c := newThreeRanges()
	c.each, c.unsettled = vastRanges, func(ask int) bool { return ask%2 == 0 }
	if _, err := Fix(c, false, keys.Span{}); !errors.Is(err, ErrTooBusy) || c.visits != [2]int{} {
		t.Errorf("it ends with %v: %+v", err, c)
	}
}
