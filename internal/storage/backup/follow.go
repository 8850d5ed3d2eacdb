package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"
)

const (
	// A round that is behind takes no further manifest once it has this much. An opening may have to take one back.
	roundBytes, roundManifests = 128 << 20, 256
	// Each round lists all that is still to come. So one that is far behind takes listedBytes for each name, or a share of the names.
	listedBytes, listedShare = 16 << 10, 4
	// A round's outline has a span for so many bytes of each manifest, which keeps several nodes busy.
	roundSpanBytes = 512 << 10
)

// A Tail is the manifests of a place that end at or after the time which a standby has reached.
type Tail struct {
	bucket Bucket
	since  int64
	names  []Name
}

// ReadTail costs no more in S3 for a place that has many older files.
func ReadTail(ctx context.Context, b Bucket, since int64) (Tail, error) {
	files, err := b.Survey(ctx, manifestPrefix, manifestPrefix+justBefore(since))
	t := Tail{b, since, manifestsAmong(slices.Collect(maps.Keys(files)))}
	if err == nil && len(t.names) == 0 {
		err = fmt.Errorf("it has no backup of %s, which the standby has reached, or of any later time: %w", describeTime(since), fs.ErrNotExist)
	}
	return t, err
}

// Latest returns the time of the place's newest manifest.
func (t Tail) Latest() int64 { return t.names[len(t.names)-1].Timestamp }

// Reach is ReadReach for a round. If the tail has nothing new, it fails if the place has lost what was.
func (t Tail) Reach(ctx context.Context, at int64) (r Reach, err error) {
	if t.Latest() == t.since {
		lost, err := LostAfter(ctx, t.bucket, t.since)
		if lost != nil {
			return r, lost
		} else if err != nil {
			return r, err
		}
		r.Latest = t.since
		r.Fork, err = ReadFork(ctx, t.bucket)
		return r, err
	}
	h, err := ReadHistory(ctx, t.bucket, max(t.since-1, 0))
	if err != nil || len(h.Manifests()) == 0 {
		return r, cmp.Or(err, errDeletedMeanwhile)
	}
	r, err = h.reach(ctx, t.bucket)
	r.Latest = t.Latest()
	return r, err
}

// rivalsWithin is how far before its own time a standby looks for the manifests of a copy, as it opens.
const rivalsWithin = time.Hour

// Survey is for the opening of a standby, and needs no identity. It fails if the place has lost what came after the standby's time.
func Survey(ctx context.Context, b Bucket, since int64) (Reach, error) {
	tail, err := ReadTail(ctx, b, since)
	if err != nil {
		return Reach{}, err
	} else if _, err := tail.Reach(ctx, since); err != nil {
		return Reach{}, err
	}
	h, err := ReadHistory(ctx, b, max(since-int64(rivalsWithin), 0))
	if err != nil || len(h.Manifests()) == 0 {
		return Reach{}, cmp.Or(err, errDeletedMeanwhile)
	}
	r, err := h.reach(ctx, b)
	if err == nil {
		err = r.lookPast(ctx, b, h)
	}
	r.Doubts = append(r.Doubts, r.LeftOut(since)...)
	return r, err
}

var errDeletedMeanwhile = fmt.Errorf("its backups were deleted while they were read: %w", ErrAway)

// Changes returns an image of just the changes up to the end of a manifest. If at is 0, it takes as many as make a round.
// It returns nil if no manifests lead there.
func (t Tail) Changes(ctx context.Context, at int64) (*Image, error) {
	chain := t.chain(at)
	if len(chain) == 0 {
		return nil, nil
	}
	im, size, errEnough := &Image{bucket: t.bucket, since: t.since, mergeBytes: mergeBytes}, int64(0), errors.New("enough")
	err := inGroups(chain, func(n Name) (*Manifest, error) { return ReadNamed(ctx, t.bucket, n) }, func(m *Manifest) error {
		if im.changes, im.at = append(im.changes, m), m.Timestamp; m.Cluster != im.changes[0].Cluster {
			return sameCluster(im.changes[0], m)
		}
		for _, s := range m.Spans {
			size += s.PlainBytes()
		}
		if at == 0 && (size >= max(roundBytes, int64(len(chain))*listedBytes) || len(im.changes) >= max(roundManifests, len(chain)/listedShare)) {
			return errEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return nil, err
	}
	// The manifest before may have audit entries that were too late for it, and that those of changes leave out.
	im.base = &Manifest{Cluster: im.changes[0].Cluster, Timestamp: t.since, Spans: []*Span{{}}}
	if first := t.names[0]; first.Timestamp == t.since {
		m, err := ReadNamed(ctx, t.bucket, first)
		if err != nil && !Lost(err) {
			return nil, err
		}
		im.base.System = m.GetSystem()
	}
	return im, nil
}

// Ends reports whether some manifest ends at a time.
func (t Tail) Ends(at int64) bool {
	return slices.ContainsFunc(t.names, func(n Name) bool { return n.Timestamp == at })
}

// chain returns manifests of changes from the tail's beginning to a time, or as far as there are any if that is 0.
// Each begins just where the last ends. One that only overlaps it may be of another copy of the cluster.
func (t Tail) chain(at int64) (chain []Name) {
	reached := t.since
	for _, n := range t.names {
		if !n.Full() && n.Since == reached && (at == 0 || n.Timestamp <= at) {
			chain, reached = append(chain, n), n.Timestamp
		}
	}
	if at != 0 && reached != at {
		return nil
	}
	return chain
}
