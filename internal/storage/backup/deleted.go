package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/google/btree"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// FindDeleted is FindSpan for the values that were deleted from one time through another. No one state has them all, since each range
// has its own time for a span delete, and is written until then. A Scan gives each such value and then its deletion, by key and time.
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

// gatherLosses is gatherChanges and layOverBase for FindDeleted.
func (m *merge) gatherLosses() error {
	type loss struct{ deletion, value *seampb.Item }
	order := func(a, b *seampb.Item) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Modified, b.Modified))
	}
	losses := btree.NewG(32, func(a, b *loss) bool { return order(a.deletion, b.deletion) < 0 })
	size := func(v *seampb.Item) int { return len(v.GetKey()) + len(v.GetValue()) + heldOverhead }
	// It makes room by ending the span sooner, and keeps all of a key's losses together.
	grow := func(by int) {
		for m.held += by; m.held > m.mergeBytes; {
			first, _ := losses.Min()
			last, _ := losses.Max()
			if bytes.Equal(first.deletion.Key, last.deletion.Key) {
				return
			}
			for m.span.End = last.deletion.Key; !m.span.Contains(last.deletion.Key); last, _ = losses.Max() {
				losses.DeleteMax()
				m.held -= size(last.deletion) + size(last.value)
			}
		}
	}
	if err := m.eachVersion(m.changeSources(), func(v *seampb.Item) {
		if v.Deleted() && m.deletedFrom <= v.Modified && v.Modified <= m.at && !losses.Has(&loss{deletion: v}) {
			losses.ReplaceOrInsert(&loss{deletion: v.CloneVT()})
			grow(size(v) + size(nil))
		}
	}); err != nil {
		return err
	}
	if err := m.eachVersion(append(m.changeSources(), m.sourcesOf(pieces([]*Manifest{m.base}, m.span))...), func(v *seampb.Item) {
		var next *loss
		losses.AscendGreaterOrEqual(&loss{deletion: &seampb.Item{Key: v.Key, Modified: v.Modified + 1}}, func(l *loss) bool {
			next = l
			return false
		})
		if next != nil && bytes.Equal(next.deletion.Key, v.Key) && v.Modified > next.value.GetModified() {
			more := size(v) - size(next.value)
			next.value = v.CloneVT()
			grow(more)
		}
	}); err != nil {
		return err
	}
	losses.Ascend(func(l *loss) bool {
		if l.value != nil && !l.value.Deleted() {
			m.out.put(l.value)
			m.out.put(l.deletion)
		}
		return m.out.err == nil
	})
	return m.out.err
}

func (m *merge) eachVersion(sources []source, fn func(*seampb.Item)) error {
	return eachChunk(sources, &m.span, func(c *Chunk) error {
		for _, v := range c.Versions {
			if m.span.Contains(v.Key) {
				fn(v)
			}
		}
		return nil
	})
}
