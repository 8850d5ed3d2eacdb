package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// FindDeleted is FindSpan for the keys that were deleted from one time through another, each as it was just before its last such
// delete. No one state has them all, since each range has its own time for a span delete, and is written until then.
func FindDeleted(ctx context.Context, b Bucket, from, through int64, span keys.Span) (*Image, error) {
	whole, err := FindSpan(ctx, b, through, span)
	if err != nil {
		return nil, err
	}
	t, err := ReadTimeline(ctx, b)
	if err != nil {
		return nil, err
	} else if from > whole.at {
		return nil, t.notCovered(from)
	}
	partials, complete := whole.changes[len(whole.changes)-whole.partials:], whole.at
	if len(partials) > 0 {
		complete = partials[0].Since
	}
	// A full backup has no deletes, so only those from before the first will do.
	earlier := timelineOf(slices.DeleteFunc(slices.Clone(t), func(n Name) bool { return n.Full() && n.Timestamp >= from }))
	if !earlier.covers(complete) {
		return nil, fmt.Errorf(`%w: it lacks some of the changes from %s through %s; see "seam backup list"`, ErrNotCovered, describeTime(from), describeTime(whole.at))
	}
	im, err := earlier.find(ctx, b, complete)
	if err != nil {
		return nil, err
	}
	for _, m := range partials {
		if err := im.extend(m); err != nil {
			return nil, err
		}
	}
	im.at, im.deletedFrom = whole.at, from
	return im, nil
}

// gatherLosses is gatherChanges and layOverBase for FindDeleted. It leaves the lost versions in newest.
func (m *merge) gatherLosses() error {
	counts := func(v *seampb.Item) bool { return v.Deleted() && m.deletedFrom <= v.Modified && v.Modified <= m.at }
	if err := m.eachVersion(m.changes, func(v *seampb.Item) {
		if counts(v) {
			m.hold(v)
		}
	}); err != nil {
		return err
	}
	deletes := m.newest.Clone()
	m.newest.Clear(false)
	m.held = 0
	return m.eachVersion(m.chain(), func(v *seampb.Item) {
		if last, found := deletes.Get(v); found && v.Modified < last.Modified && !counts(v) {
			m.hold(v)
		}
	})
}

func (m *merge) eachVersion(manifests []*Manifest, fn func(*seampb.Item)) error {
	return inGroups(pieces(manifests, m.span), func(p piece) (*Chunk, error) {
		if !p.overlaps(m.span) { // which may have shrunk
			return nil, nil
		}
		return m.read(p)
	}, func(c *Chunk) error {
		for _, v := range c.GetVersions() {
			if m.span.Contains(v.Key) {
				fn(v)
			}
		}
		return nil
	})
}
