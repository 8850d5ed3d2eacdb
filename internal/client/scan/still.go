package scan

import (
	"time"

	"github.com/seamkv/seam/internal/base/keys"
)

// A wide span's idle ranges need no visits of their own. Their stores answer for them all at once (R70), and twice, as a range would (R23).
// The first answers put every later write above a time. The second close the scan's timestamp, and show that there has been no such write.
// The few ranges for which they do not are then visited like the busy ones, and the stores are asked again about the rest.

// Floors are tried in so many attempts, and only if they leave at most mostGaps to be visited.
const attemptsByFloors, mostGaps = 2, 128

// A vast span has more ranges than could be sealed while their fences last. To visit them all would only keep every node
// busy, so all its attempts are by floors.
const vastRanges = int(longestFence / sealGap)

// An attempt asks the stores for their second answers at most so often, and each time visits at most so many more ranges.
const mostAsks, mostStirred = 5, 2048

// stills are the parts of a span that have had no write after since. Their stores have closed through.
type stills struct {
	spans          []keys.Span
	since, through int64
	vast           bool
	// took is how long the stores took to say so.
	took time.Duration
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
	s := stills{since: max(now-int64(quiet), 0), through: now}
	runs, ranges := c.Idle(keys.Span{Start: first[0].Range.End, End: span.End}, s.since, s.through)
	s.vast, s.took = ranges > vastRanges, time.Duration(max(c.Now()-now, 0))
	rest := runs.Rest(span)
	if len(runs) == 0 || len(rest) > mostGaps && !s.vast {
		return stills{}, []keys.Span{span}
	}
	s.spans = runs.Within(span)
	return s, rest
}

// close closes a timestamp in them. It takes out and returns the parts that may not have stood still since they were found.
func (s *stills) close(c Cluster, timestamp int64) (stirred []keys.Span) {
	if len(s.spans) == 0 {
		return nil
	}
	again, _ := c.Idle(keys.Span{Start: s.spans[0].Start, End: s.spans[len(s.spans)-1].End}, s.since, timestamp)
	stirred, s.spans = again.Rest(s.spans...), again.Within(s.spans...)
	return stirred
}

// areFew reports whether some spans seem to have few enough ranges to visit while others are fenced.
func areFew(c Cluster, spans []keys.Span) bool {
	if len(spans) > mostGaps {
		return false
	}
	left := mostStirred
	for i := 0; i < len(spans) && left > 0; i++ {
		left -= len(c.Head(spans[i], left))
	}
	return left > 0
}
