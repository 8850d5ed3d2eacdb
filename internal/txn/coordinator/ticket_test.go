package coordinator

import (
	"math"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestSequencerOnlyGoesBackUnderAnotherName(t *testing.T) {
	var q Sequencer
	now, names := int64(1<<60), uint64(0)
	issue := func(from int64, count uint32) *seampb.Response {
		return q.Issue(&seampb.Ticket{From: from, Count: count}, now, func() uint64 { names++; return names })
	}
	last := new(seampb.Ticket)
	for i, c := range []struct {
		lead    time.Duration
		count   uint32
		renamed bool
	}{{0, 1, true}, {-time.Hour, 3, false}, {0, mostTimestamps, false}, {0, 1, false}, {time.Hour, 1, false}, {time.Hour, 1, false}, {0, 1, true}} {
		from := now + int64(c.lead)
		got, count := issue(from, c.count).Step.Ticket, uint32(0)
		for at := seampb.CommitSoonest(got.From); at <= got.Through; at = seampb.CommitSoonest(at + 1) {
			count++
		}
		if renamed := got.Sequencer != last.Sequencer; renamed != c.renamed || count != c.count || got.From < from || !renamed && got.From <= last.Through {
			t.Errorf("ticket %d is {%v}, with %d timestamps, after {%v}", i, got, count, last)
		}
		last = got
	}
	if issue(math.MaxInt64, 1).Error == nil || issue(now, math.MaxUint32).Error == nil {
		t.Error("it issues a ticket that would overflow, or take long to count")
	}
}
