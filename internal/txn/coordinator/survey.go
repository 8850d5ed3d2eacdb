package coordinator

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/cell"
	"github.com/seamkv/seam/internal/txn/plan"
)

// A survey reads what a transaction needs of its pieces. The locks keep the ranges as they were at their grants.

const (
	// A span is read in pages that grow, since a check may fail at its first key.
	firstPage, pageGrowth, mostPage = 16, 8, 8 << 10
	pageBytes                       = 256 << 10
	// Nothing else runs while a page is looked at, so those under way have together about pageEffort of keys times checks.
	pageEffort = 1 << 20
	// Each survey reads one piece at a time, and together they read mostHelpers more.
	mostHelpers = 16
	// A survey has at least afterPage from one page to the next.
	afterPage = 2 * time.Second
)

// survey is how far one has got.
type survey struct {
	// surveyed is set once it has ended, and surveying meanwhile.
	surveying, surveyed bool
	// sawAny is set if it has found a key.
	sawAny bool
	// begun counts the pieces that have been taken up, and reading those that are under way.
	begun, reading int
	// page is how many keys to ask for.
	page uint32
}

// A reading is that of one piece.
type reading struct {
	piece *slot
	// legs are those that want its keys, and effort is what each key costs them.
	legs   []int
	effort int
	shape  seampb.Read_Shape
	helps  bool
}

// isSurveyed reports whether a transaction has seen what it needs of its pieces. If not, it has them read.
func (s *session) isSurveyed(t *Transaction) bool {
	if !t.surveyed && !t.surveying {
		t.surveying, t.page = true, firstPage
		if s.surveyMore(t); t.surveying {
			t.excuse(t.Deadline)
		}
	}
	return t.surveyed
}

// maySurvey reports whether what a leg does or returns can depend on the keys in a span.
func maySurvey(l plan.Leg) bool { return l.IsSpan() && (l.Checks() > 0 || l.NeedsValue()) }

func (t *Transaction) surveys() bool { return slices.ContainsFunc(t.plan.Legs, maySurvey) }

// surveysOver counts the legs that may have a key in their surveys.
func (t *Transaction) surveysOver(key []byte) (n int) {
	t.eachSpanOver(key, func(leg int) {
		if maySurvey(t.plan.Legs[leg]) {
			n++
		}
	})
	return n
}

// surveyHolds brings a survey up to date with the batch so far, if it can. All that others can have done to a piece is to empty it.
func (t *Transaction) surveyHolds() bool {
	emptied, intact := false, false
	for i := 0; t.hasSpans && i < len(t.plan.Legs); i++ {
		if leg := &t.plan.Legs[i]; maySurvey(*leg) {
			for _, l := range t.pieces {
				if l.IsSpan() && leg.Covers(l.Key) {
					emptied, intact = emptied || len(l.changes) > 0, intact || len(l.changes) == 0
				}
			}
		}
	}
	if emptied && !intact {
		t.run.Begin(&t.plan)
	}
	return !emptied || !intact || !t.sawAny
}

// excuse lets a transaction's locks be old, until a time.
func (t *Transaction) excuse(until time.Duration) {
	for l := range t.slots {
		l.excusedUntil = max(l.excusedUntil, until)
	}
}

// allowMore leaves a survey that is getting on the time for its next page, and for its commit.
func (t *Transaction) allowMore(now time.Duration) {
	if t.Deadline < min(now+afterPage, t.SurveyDeadline) {
		t.Deadline = min(now+2*afterPage, t.SurveyDeadline)
		t.excuse(t.Deadline)
	}
}

// surveyMore takes up as many more pieces as it may.
func (s *session) surveyMore(t *Transaction) {
	for ; t.begun < len(t.pieces); t.begun++ {
		r := t.readingOf(t.pieces[t.begun])
		if r.legs == nil {
			continue
		}
		if r.helps = t.reading > 0; r.helps {
			if s.helpers == mostHelpers || r.effort*mostPage*mostHelpers > pageEffort {
				return
			}
			s.helpers++
		}
		t.reading, s.readings = t.reading+1, s.readings+1
		s.readOn(t, r, r.piece.Key)
	}
	t.surveying, t.surveyed = t.reading > 0, t.reading == 0
}

func (t *Transaction) readingOf(piece *slot) reading {
	r := reading{piece: piece, shape: seampb.Read_KEYS}
	for i := range t.plan.Legs {
		if l := &t.plan.Legs[i]; l.IsSpan() && piece.IsSpan() && l.Covers(piece.Key) && t.run.Wants(i) {
			if r.legs, r.effort = append(r.legs, i), r.effort+1+l.Checks(); l.NeedsValue() {
				r.shape = seampb.Read_SCAN
			}
		}
	}
	return r
}

// readOn reads a piece from one of its keys, for as long as any leg wants more.
func (s *session) readOn(t *Transaction, r reading, from []byte) {
	attempt, limit := t.attempt, min(t.page, uint32(max(pageEffort/(r.effort*s.readings), firstPage)))
	read := &seampb.Read{Key: from, End: r.piece.End, Mode: seampb.Read_AT, Timestamp: r.piece.grant, Confirmed: true, Shape: r.shape, Limit: limit, MaxBytes: pageBytes}
	s.cluster.Send(&seampb.Request{Read: read, Admin: s.admin}, nil, func(resp *seampb.Response) {
		wanted := !s.over && !t.done && t.attempt == attempt
		if wanted {
			s.now = s.cluster.Mono()
		}
		if wanted && resp.Error == nil {
			t.seePage(r.legs, resp.Items)
			t.allowMore(s.now)
			if next := t.readingOf(r.piece); next.legs != nil && len(resp.Resume) > 0 && keys.Before(resp.Resume, read.End) {
				next.helps, t.page = r.helps, min(t.page*pageGrowth, mostPage)
				s.readOn(t, next, resp.Resume)
				return
			}
		}
		if s.readings--; r.helps {
			s.helpers--
		}
		switch {
		case !wanted:
		case resp.Error != nil:
			s.pause(t)
			s.news = true
		default:
			t.reading--
			s.surveyMore(t)
			s.news = s.news || t.surveyed
		}
	})
}

func (t *Transaction) seePage(legs []int, items []*seampb.Item) {
	t.sawAny = t.sawAny || len(items) > 0
	for _, item := range items {
		held := cell.Of(item)
		for _, leg := range legs {
			t.run.See(leg, item.Key, &held)
		}
	}
}
