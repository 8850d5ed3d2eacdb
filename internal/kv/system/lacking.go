package system

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A job that is ahead has copied all but some keys. Its pin moves on in the same update that adds those to its record,
// where they count as cursors at its last whole manifest. So the GC limit of such a key never passes what it lacks (R38).
const (
	// partialEvery is FollowEvery for such a job.
	partialEvery = 5 * time.Second
	// Its record has at most maxLacking spans, with bounds of about lackingBound bytes. They may thus cover more keys than it lacks.
	maxLacking, lackingBound = 16, 48
)

// GoAhead takes a round of changes that has written a partial manifest.
func GoAhead(j *seampb.BackupJob, holes []keys.Span) {
	j.Ahead, j.Changes, j.ChainLength, j.ChainBytes = j.Changes.Timestamp, nil, j.ChainLength+1, j.ChainBytes+j.Changes.Bytes
	if j.Takeovers = 0; j.Full != nil { // it cannot finish, and would hold the pin
		j.Full, j.ChainLength = nil, maxChainLength
	}
	j.Error = fmt.Sprintf("it goes on without the ranges that do not answer, from %.60q on", holes[0].Start)
	for _, old := range j.Lacking {
		holes = append(slices.Clip(holes), old.Span())
	}
	j.Lacking = nil
	for _, span := range coverOf(holes) {
		j.Lacking = append(j.Lacking, &seampb.Cursor{Start: span.Start, End: span.End})
	}
}

// coverOf joins first the neighbors whose bounds are most alike.
func coverOf(spans []keys.Span) (cover []keys.Span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b keys.Span) int { return bytes.Compare(a.Start, b.Start) }) {
		if s.Start = s.Start[:min(len(s.Start), lackingBound)]; len(s.End) > lackingBound {
			s.End = keys.Prefix(s.End[:lackingBound]).End
		}
		if last := len(cover) - 1; last < 0 || keys.CompareEnds(cover[last].End, s.Start) < 0 && len(s.Start) > 0 {
			cover = append(cover, s)
		} else if keys.CompareEnds(cover[last].End, s.End) < 0 {
			cover[last].End = s.End
		}
	}
	for alike := lackingBound; len(cover) > maxLacking; alike-- {
		joined, excess := cover[:1], len(cover)-maxLacking
		for _, s := range cover[1:] {
			if last := &joined[len(joined)-1]; excess > 0 && len(s.Start) >= alike && bytes.HasPrefix(last.End, s.Start[:alike]) {
				last.End, excess = s.End, excess-1
			} else {
				joined = append(joined, s)
			}
		}
		cover = joined
	}
	return cover
}

// lacking ends with a job's pin.
func (c *Copy) lacking() (all Cursors) {
	for _, j := range c.Backups {
		for i := 0; i < len(j.Lacking) && c.Pin(pinName(j.To)) != nil; i++ {
			all = append(all, &seampb.Cursor{Start: j.Lacking[i].Start, End: j.Lacking[i].End, Timestamp: j.Since})
		}
	}
	slices.SortStableFunc(all, func(a, b *seampb.Cursor) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return all
}

// SpanLimit is the earliest time from which a cursor or a backup needs some key of a span. The copy may be nil.
func (c *Copy) SpanLimit(span keys.Span) int64 {
	if c == nil {
		return math.MaxInt64
	}
	return min(c.Cursors.Limit(span), c.Lacking.Limit(span))
}
