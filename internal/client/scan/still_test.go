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

// twoRanges has a quiet range up to "m", and an idle one from there. Its clock rises with each question to the stores.
type twoRanges struct {
	Cluster
	now int64
	// written is the idle range's last write. It is written once more just after the stores' first answers, if spoil is set.
	written int64
	spoil   bool
	// floor is what the stores have promised, and visited counts the reads of the idle range.
	floor   int64
	visited int
	// The stores say that the span has so many ranges. They do not agree about the idle one in the asks that unsettled names.
	ranges, asks int
	unsettled    func(ask int) bool
}

var boundary = []byte("m")

func (c *twoRanges) Now() int64                        { return c.now }
func (c *twoRanges) Pause(time.Duration) error         { return nil }
func (c *twoRanges) Random() uint64                    { return 1 }
func (c *twoRanges) Wide(keys.Span) bool               { return false }
func (c *twoRanges) IdleAfter(keys.Span) time.Duration { return busyFor }

func (c *twoRanges) Routes(keys.Span, int) []*seampb.Route {
	return []*seampb.Route{{Range: &seampb.Descriptor{End: boundary}}}
}

func (c *twoRanges) Idle(span keys.Span, since, through int64) (runs idle.Runs, ranges int) {
	c.asks++
	if c.floor = max(c.floor, through); c.written <= since && (c.unsettled == nil || !c.unsettled(c.asks)) {
		runs = idle.Runs{{Span: span}}
	}
	if c.now += 1000; c.spoil {
		c.spoil, c.written = false, c.now+5000
	}
	return runs, c.ranges
}

func (c *twoRanges) Ask(reads ...*seampb.Read) (responses []*seampb.Response, _ error) {
	for _, read := range reads {
		resp := &seampb.Response{Timestamp: int64(2*busyFor) + 500}
		if len(read.Key) > 0 {
			c.visited, resp.Timestamp = c.visited+1, c.written
		} else if keys.Before(boundary, read.End) {
			resp.Resume = boundary
		}
		responses = append(responses, resp)
	}
	return responses, nil
}

func (c *twoRanges) Walk(w Walk) error {
	for piece, more := w.Span, true; more; {
		responses, _ := c.Ask(w.Read(piece))
		w.Take(piece, responses[0])
		piece, more, _ = Remainder(piece, responses[0])
	}
	return nil
}

func TestIdleRangesAreSealedWithoutAVisit(t *testing.T) {
	c := &twoRanges{now: int64(2 * busyFor), written: 1}
	if at, err := Fix(c, false, keys.Span{}); err != nil || c.visited > 0 || c.floor < at || at < int64(2*busyFor)+500 {
		t.Errorf("it has %d and %v, after %d visits, with a floor of %d", at, err, c.visited, c.floor)
	}
}

func TestWriteToAnIdleRangeSpoilsTheAttempt(t *testing.T) {
	c := &twoRanges{now: int64(2 * busyFor), written: 1, spoil: true}
	if at, err := Fix(c, false, keys.Span{}); err != nil || at < c.written {
		t.Errorf("it has %d and %v, though there was a write at %d before its seals", at, err, c.written)
	}
}

func TestSharedInstantVisitsNoIdleRange(t *testing.T) {
	c := &twoRanges{now: int64(2 * busyFor), written: 1}
	const earliest = int64(3 * busyFor)
	at, err := FixShared(c, keys.Span{}, func() int64 { return earliest }, slices.Clone)
	if err != nil || c.visited > 0 || at < earliest || c.floor < at {
		t.Errorf("it has %d and %v, after %d visits, with a floor of %d", at, err, c.visited, c.floor)
	}
}

func TestSharedInstantMissesNoWriteBeforeTheLastCallerJoined(t *testing.T) {
	c := &twoRanges{now: int64(2 * busyFor), written: 1}
	shut := sync.OnceValue(func() int64 {
		c.written = c.now + 5000
		return 0
	})
	if at, err := FixShared(c, keys.Span{}, shut, slices.Clone); err != nil || at < c.written {
		t.Errorf("it has %d and %v, though there was a write at %d before it was shut", at, err, c.written)
	}
}

func TestLatestCoversTheIdleRanges(t *testing.T) {
	c := &twoRanges{now: int64(5 * busyFor), written: int64(3 * busyFor)}
	if at, err := Latest(c, keys.Span{}, seampb.Read_CURRENT, false); err != nil || at < c.written || c.visited > 0 {
		t.Errorf("it has %d and %v, after %d visits", at, err, c.visited)
	}
}

func TestVastSpanIsAskedAboutAgainAfterAnElection(t *testing.T) {
	c := &twoRanges{now: int64(2 * busyFor), written: 1, ranges: vastRanges + 1, unsettled: func(ask int) bool { return ask == 2 }}
	if at, err := Fix(c, false, keys.Span{}); err != nil || c.visited > 0 || c.asks != 3 || c.floor < at {
		t.Errorf("it has %d and %v, after %d visits and %d asks", at, err, c.visited, c.asks)
	}
}

func TestVastSpanIsNeverVisited(t *testing.T) {
	c := &twoRanges{now: int64(2 * busyFor), written: 1, ranges: vastRanges + 1, unsettled: func(ask int) bool { return ask%(1+vastAsks) != 1 }}
	if _, err := Fix(c, false, keys.Span{}); !errors.Is(err, ErrTooBusy) || c.visited > 0 {
		t.Errorf("it ends with %v, after %d visits", err, c.visited)
	}
}
