package backup

// While some ranges do not answer, a following job writes partial manifests, whose doubtful spans are holes. They are in no timeline.
// Once the ranges are back, each is completed as the manifest of the same name (R42).

import (
	"context"
	"io/fs"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
)

const partialPrefix = "partial-"

func (n Name) partialFile() string { return partialPrefix + n.String() }

// Hole returns the span that stands for some keys which a partial manifest lacks.
func (n Name) Hole(span keys.Span) *Span {
	return &Span{Start: span.Start, End: span.End, Since: n.Since, Timestamp: n.Timestamp, Doubtful: true}
}

// Holes returns the keys that a partial manifest lacks, in order.
func (m *Manifest) Holes() (holes []keys.Span) {
	for _, s := range m.Spans {
		if s.Doubtful {
			holes = append(holes, s.Bounds())
		}
	}
	return holes
}

// WritePartial is WriteManifest for one that has holes.
func WritePartial(ctx context.Context, b Bucket, m *Manifest) error {
	return writeManifest(ctx, b, m.Name().partialFile(), m)
}

// ReadPartial is ReadNamed for such a one.
func ReadPartial(ctx context.Context, b Bucket, n Name) (*Manifest, error) {
	return readManifest(ctx, b, n.partialFile(), n)
}

func listPartials(ctx context.Context, b Bucket, after int64) ([]Name, error) {
	files, err := listLater(ctx, b, partialPrefix, after)
	return namesAmong(files, partialPrefix), err
}

// PartialsBetween returns those that lead from one time to another, in order. It goes back from the later, so it
// takes none that a copy of the cluster wrote. If one is missing, the error wraps fs.ErrNotExist.
func PartialsBetween(ctx context.Context, b Bucket, since, through int64) (chain []Name, _ error) {
	names, err := listPartials(ctx, b, since)
	for err == nil && through > since {
		n, found := Timeline(names).Ending(through)
		if chain, through = append(chain, n), n.Since; !found || through < since {
			err = &fs.PathError{Op: "list", Path: partialPrefix + "*", Err: fs.ErrNotExist}
		}
	}
	slices.Reverse(chain)
	return chain, err
}

// FindSpan is Find for an image of which only one span will be read. Past the place's newest manifest, it goes on with the partial ones that have all of that.
func FindSpan(ctx context.Context, b Bucket, at int64, span keys.Span) (*Image, error) {
	names, err := ListManifests(ctx, b)
	if err != nil || len(names) == 0 || names[len(names)-1].Timestamp >= at && at != 0 {
		return Find(ctx, b, at)
	}
	im, err := Find(ctx, b, 0)
	if err != nil || im.at == 0 {
		return Find(ctx, b, at)
	}
	later, err := ReadHistory(ctx, b, im.at)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(later, func(e Entry) bool { return !e.partial && !e.inPart() }); i >= 0 { // the place has gone on meanwhile
		later = later[:i]
	}
	next := map[int64][]Name{}
	for _, e := range later {
		next[e.Since] = append(next[e.Since], e.Name)
	}
	for len(next[im.at]) == 1 && (at == 0 || im.at < at) {
		m, err := ReadPartial(ctx, b, next[im.at][0])
		if Lost(err) {
			return nil, offer(err, im.at)
		} else if err != nil {
			return nil, err
		} else if m.Cluster == im.base.Cluster && slices.ContainsFunc(m.Holes(), span.Overlaps) {
			break
		} else if err := im.extend(m); err != nil {
			return nil, err
		}
	}
	// One that begins at a time which no manifest has reached shows a loss, even without a receipt.
	if i := slices.IndexFunc(later, func(e Entry) bool { return e.Since > im.at }); at == 0 && i >= 0 && len(next[im.at]) == 0 {
		return nil, offer(&Break{later[i].Since, later.Latest()}, im.at)
	}
	if at > im.at {
		return Find(ctx, b, at)
	} else if at != 0 {
		im.at = at
	}
	return im, nil
}

// extend adds a partial manifest that begins where the image ends.
func (im *Image) extend(m *Manifest) error {
	im.changes, im.partials, im.at, im.spare = append(im.changes, m), im.partials+1, m.Timestamp, nil
	return sameCluster(im.base, m)
}
