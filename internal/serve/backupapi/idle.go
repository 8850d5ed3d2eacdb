package backupapi

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// idleIn tells a task which of its keys it need not read.
func (r *round) idleIn(span keys.Span) *seampb.Idle {
	told := &seampb.Idle{RequestThreshold: r.idleThresholds.Request, CallThreshold: r.idleThresholds.Call}
	for _, run := range r.idleRuns {
		if run.Overlaps(span) {
			told.Stretches = append(told.Stretches, &seampb.Stretch{Start: run.Start, End: run.End, DatedThreshold: run.DatedThreshold})
		}
	}
	return told
}

// idlePage answers a read that begins among idle keys, as far as they go. Otherwise it returns nil.
func idlePage(told *seampb.Idle, read *seampb.Read) *seampb.Changes {
	i, found := slices.BinarySearchFunc(told.GetStretches(), read.Key, func(s *seampb.Stretch, key []byte) int { return bytes.Compare(s.Start, key) })
	if !found {
		i--
	}
	if i < 0 || !keys.Before(read.Key, told.Stretches[i].End) || read.Changes.Progress != nil {
		return nil
	}
	s := told.Stretches[i]
	page := &seampb.Changes{RequestThreshold: told.RequestThreshold, CallThreshold: told.CallThreshold, DatedThreshold: s.DatedThreshold}
	if keys.CompareEnds(s.End, read.End) < 0 {
		page.More, page.Next, page.RangeEnds = true, s.End, true
	}
	return page
}
