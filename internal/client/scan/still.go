package scan

import (
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/idle"
)

// A wide span's idle ranges need no visits of their own. Their stores answer for them all at once (R70), and twice, as a range would (R23).
// The first answers put every later write above a time. The second close the scan's timestamp, and show that there has been no such write.

// Floors are tried in so many attempts, and only if they leave at most mostGaps to be visited.
const attemptsByFloors, mostGaps = 2, 128

// stills are the parts of a span that have had no write after since. Their stores have closed through.
type stills struct {
	span           keys.Span
	runs           idle.Runs
	since, through int64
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
	s.runs = c.Idle(s.span, s.since, s.through)
	if rest := s.runs.Rest(span); len(s.runs) > 0 && len(rest) <= mostGaps {
		return s, rest
	}
	return stills{}, []keys.Span{span}
}

// seal closes a timestamp in them, and reports whether they have stood still since they were found.
func (s stills) seal(c Cluster, timestamp int64) bool {
	if len(s.runs) == 0 {
		return true
	}
	again := c.Idle(s.span, s.since, timestamp)
	for _, run := range s.runs {
		if len(again.Rest(run.Span)) > 0 {
			return false
		}
	}
	return true
}
