package coordinator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

func TestSurveyReadsManyRangesAtOnce(t *testing.T) {
	const ranges = 1000
	var splits [][]byte
	for i := range ranges {
		splits = append(splits, fmt.Appendf(nil, "wide/%04d", i))
	}
	c := newAnswering(splits...)
	own := c.submitAs(t, 0, surveying("wide", 1, 1))
	if c.runFor(ranges * time.Millisecond / 10); own.outcome == nil || c.reads < ranges || c.logic.session.helpers != 0 {
		t.Errorf("after %d reads it has the outcome %v (%v)", c.reads, own.outcome, own.err)
	}
}

// R33: a leader would otherwise end the session after some seconds, at every try.
func TestOverdueLocksAreKeptOnlyForASurvey(t *testing.T) {
	c := newAnswering()
	own := c.submitAs(t, 0, surveying("slow/a", 1, 1))
	c.runFor(time.Second)
	keeps := func(e steps.Extent) bool {
		return c.logic.Remind(&seampb.Reminder{Session: c.logic.session.id, Parts: steps.AppendPart(nil, steps.Part{Extent: e, Grant: 1}), Overdue: true})
	}
	span := own.pieces[0].Extent
	if !keeps(span) || !keeps(steps.Extent{Key: []byte("slow/a/k")}) || keeps(steps.Extent{Key: []byte("other")}) {
		t.Error("it does not keep just the locks of the survey")
	}
	c.now = own.Deadline
	if keeps(span) {
		t.Error("it keeps them past the deadline")
	}
}

func TestSurveyThatGetsOnHasAllOfItsCallersTime(t *testing.T) {
	c := newAnswering()
	own := c.submitAs(t, 0, surveying("slow/a", 1, 1))
	own.Deadline, own.SurveyDeadline = c.now+3*time.Second, c.now+20*time.Second
	c.runFor(19 * time.Second)
	if own.done || own.attempt > 0 || own.pieces[0].excusedUntil <= c.now {
		t.Fatalf("it was ended (%v), begun again, or may lose its locks", own.err)
	}
	if c.runFor(2 * time.Second); !own.done {
		t.Error("it outlasts its caller")
	}
}

func TestCoverHasTheKeysOfItsSpans(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() steps.Extent {
		start := byte(random.IntN(20))
		return steps.Extent{Key: []byte{start}, End: [][]byte{nil, {}, {start + 1}, {start + 1}, {start + 2}, {start + 5}}[random.IntN(6)]}
	}
	for range 1000 {
		var spans []steps.Extent
		var halves [2]cover
		for range 6 {
			if e, i := draw(), random.IntN(2); e.IsSpan() {
				spans, halves[i] = append(spans, e), halves[i].union(cover{e})
			}
		}
		if all, e := halves[0].union(halves[1]), draw(); all.meets(e) != slices.ContainsFunc(spans, e.Meets) {
			t.Fatalf("%v became %v, which is wrong about %v", spans, all, e)
		}
	}
}
