package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/keys"
)

// Find reads the manifests for a time, or for the place's newest if that is 0. It never takes an earlier time for that.
// If there are none, the error wraps fs.ErrNotExist.
func Find(ctx context.Context, b Bucket, at int64) (*Image, error) {
	t, broken, err := ReadTimelineAndBreak(ctx, b)
	if err != nil {
		return nil, err
	} else if broken != nil && at == 0 {
		return nil, t.offer(broken)
	}
	im, err := t.find(ctx, b, cmp.Or(at, t.Latest().Timestamp))
	if err != nil || at != 0 || im.base.Name() == t[0] {
		return im, err
	}
	switch first, err := ReadHead(ctx, b, t[0]); {
	case err != nil && !mayPassOver(ctx, b, err, im.base.Cluster):
		return nil, fmt.Errorf(`%w; that may be another cluster's, so choose a time from "seam backup list", and pass it as --at`, err)
	case err == nil && first.Cluster != im.base.Cluster:
		return nil, fmt.Errorf(`%w; choose a time from "seam backup list", and pass it as --at`, sameCluster(first, im.base))
	}
	return im, nil
}

// offer adds the timeline's latest time to the error about a later one.
func (t Timeline) offer(err error) error {
	if len(t) == 0 {
		return err
	}
	return offer(err, t.Latest().Timestamp)
}

func offer(err error, at int64) error {
	return fmt.Errorf("%w; to give up the later writes, pass --at %s", err, describeTime(at))
}

// find goes round a manifest that is lost, if other manifests hold the same time.
func (t Timeline) find(ctx context.Context, b Bucket, at int64) (*Image, error) {
	chain, err := t.chain(at)
	if err != nil {
		return nil, err
	}
	im, read := &Image{bucket: b, at: at, mergeBytes: mergeBytes}, 0
	err = inGroups(chain, func(n Name) (*Manifest, error) { return ReadNamed(ctx, b, n) }, func(m *Manifest) error {
		if im.base == nil {
			im.base = m
		} else if im.changes = append(im.changes, m); m.Cluster != im.base.Cluster {
			return damaged(m.Name().File(), "it is of cluster %s, not %s", m.Cluster, im.base.Cluster)
		}
		read++
		return nil
	})
	switch {
	case err == nil:
		if rest := t.without(chain[0]); rest.covers(at) {
			im.spare = &spare{timeline: rest}
		}
		return im, nil
	case !Lost(err):
		return nil, err
	}
	rest := t.without(chain[read])
	if rest.covers(at) {
		return rest.find(ctx, b, at)
	}
	return nil, slices.DeleteFunc(rest, func(n Name) bool { return n.Timestamp > at }).offer(err)
}

func (t Timeline) without(lost Name) Timeline {
	return timelineOf(slices.DeleteFunc(slices.Clone(t), func(n Name) bool { return n == lost }))
}

func (t Timeline) covers(at int64) bool {
	return slices.ContainsFunc(t.Stretches(), func(s Stretch) bool { return s.From <= at && at <= s.To })
}

// A spare is an older full backup with the changes since. Its manifests are read only if the newer one's data is lost.
type spare struct {
	timeline Timeline
	mu       sync.Mutex
	image    atomic.Pointer[Image]
}

// instead returns the image to use after a failure of this one, or else the failure.
func (im *Image) instead(ctx context.Context, failure error) (*Image, error) {
	if im.spare == nil || !Lost(failure) {
		return nil, failure
	}
	im.spare.mu.Lock()
	defer im.spare.mu.Unlock()
	if im.spare.image.Load() == nil {
		other, err := im.spare.timeline.find(ctx, im.bucket, im.at)
		if Lost(err) || errors.Is(err, ErrLocked) || err == nil && other.base.Cluster != im.base.Cluster {
			return nil, failure
		} else if err != nil {
			return nil, err
		}
		other.deletedFrom = im.deletedFrom
		if im.sorter != nil {
			other.WillScan(im.sorter.span, im.sorter.open)
		}
		im.spare.image.Store(other)
	}
	return im.spare.image.Load(), nil
}

// Scan gives a span's keys that had a value, in order, and its records of request IDs, in any. fn may keep them.
func (im *Image) Scan(ctx context.Context, span keys.Span, fn func(*Chunk) error) error {
	if im.spare != nil { // the choice must be made before fn has any of the span
		if err := im.checkBase(ctx, span); err != nil {
			other, err := im.instead(ctx, err)
			if err != nil {
				return err
			}
			return other.Scan(ctx, span, fn)
		}
	}
	return im.scan(ctx, span, fn)
}

// Add counts some more keys.
func (c *Count) Add(more *Count) {
	c.Keys, c.Records, c.Bytes = c.Keys+more.GetKeys(), c.Records+more.GetRecords(), c.Bytes+more.GetBytes()
	if since := more.GetRecordsSince(); since != 0 {
		c.RecordsSince = min(since, cmp.Or(c.RecordsSince, since))
	}
}

// Verify checks all that a Scan of a span reads, and counts what it gives.
func (im *Image) Verify(ctx context.Context, span keys.Span) (*Count, error) {
	count := new(Count)
	err := im.scan(ctx, span, func(c *Chunk) error {
		count.Add(&Count{Keys: uint64(len(c.Versions)), Bytes: int64(c.SizeVT())})
		for _, r := range c.Records {
			count.Add(&Count{Records: 1, RecordsSince: r.Timestamp})
		}
		return nil
	})
	if err == nil {
		err = im.checkIndexes(ctx, span)
	}
	if err == nil {
		return count, nil
	}
	other, err := im.instead(ctx, err)
	if err != nil {
		return nil, err
	}
	return other.Verify(ctx, span)
}

// checkBase checks what the full backup has of a span.
func (im *Image) checkBase(ctx context.Context, span keys.Span) error {
	for _, p := range pieces([]*Manifest{im.base}, span) {
		if _, err := readStored(ctx, im.bucket, p.Span, p.index); err != nil {
			return err
		}
	}
	return im.checkIndexes(ctx, span)
}

func (im *Image) checkIndexes(ctx context.Context, span keys.Span) error {
	checked := map[string]bool{"": true}
	for _, s := range im.base.overlapping(span) {
		if !checked[s.File] {
			if _, err := readIndex(ctx, im.bucket, s.File); err != nil {
				return err
			}
		}
		checked[s.File] = true
	}
	return nil
}
