package scan

import (
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/idle"
)

// A wide span's idle ranges need no visits of their own. Their stores answer for them all at once (R70), and twice, as a range would (R23).
// The first answers put every later write above a time. The second close the scan's timestamp, and show that there has been no such write.

// Floors are tried in so many attempts, and only if they leave at most mostGaps to be visited.
const attemptsByFloors, mostGaps = 2, 128

// A vast span has more ranges than could be sealed while their fences last. To visit them all would only keep every node
// busy, so all its attempts are by floors. Some of its ranges are always amid an election, and are asked about again.
const (
	vastRanges            = int(longestFence / sealGap)
	vastAsks, betweenAsks = 4, 20 * time.Millisecond
)

// stills are the parts of a span that have had no write after since. Their stores have closed through.
type stills struct {
	span           keys.Span
	runs           idle.Runs
	since, through int64
	vast           bool
}

// findStills also returns the rest of the span. That begins with the span's first range, which gives a scan its freshness.
func findStills(c Cluster, span keys.Span) (stills, []keys.Span) {
	quiet := c.IdleAfter(span)
	if quiet == 0 {
		return stills{}, []keys.Span{span}
	}
	first := c.Routes(span, 1)
	if len(first) == 0 || !first[0].Range.Span().Contains(span.Start) || keys.CompareEnds(first[0].Range.End, span.End) >= 0 {
		return stills{}, []keys.Span{span}
	}
	now := c.Now()
	s := stills{span: keys.Span{Start: first[0].Range.End, End: span.End}, since: max(now-int64(quiet), 0), through: now}
	var ranges int
	s.runs, ranges = c.Idle(s.span, s.since, s.through)
	s.vast = ranges > vastRanges
	if rest := s.runs.Rest(span); len(s.runs) > 0 && (len(rest) <= mostGaps || s.vast) {
		return s, rest
	}
	return stills{}, []keys.Span{span}
}

// seal closes a timestamp in them, and reports whether they have stood still since they were found.
func (s stills) seal(c Cluster, timestamp int64) bool {
	var left []keys.Span
	for _, run := range s.runs {
		left = append(left, run.Span)
	}
	for asks := 0; len(left) > 0; asks++ {
		if asks > 0 && (!s.vast || asks == vastAsks || c.Pause(betweenAsks) != nil) {
			return false
		}
		asked := s.span
		if asks > 0 {
			asked = keys.Span{Start: left[0].Start, End: left[len(left)-1].End}
		}
		again, _ := c.Idle(asked, s.since, timestamp)
		left = again.Rest(left...)
	}
	return true
}
