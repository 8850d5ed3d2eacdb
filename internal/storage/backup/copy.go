package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// pageBytes keeps a backup's reads short, since requests wait for the same processors.
const pageBytes = 256 << 10

// Copy writes a manifest's share of some keys from a running cluster.
type Copy struct {
	Name Name
	// Read answers a read of CHANGES from any replica.
	Read func(context.Context, *seampb.Read) (*seampb.Changes, error)
	// Enough is told of each page, and may wait. Once it says so, the file ends with the key that it has reached.
	Enough func(page *seampb.Changes) bool
}

var errNothing = errors.New("there is nothing to write")

// To writes one file, unless it would be empty, whose name ends with unique. The spans that it
// returns tile the keys from the start of a span, and may end before that does.
func (c Copy) To(ctx context.Context, b Bucket, span keys.Span, unique string) (spans []*Span, _ error) {
	_, err := WriteFile(ctx, b, c.Name.DataPrefix()+unique, func(w *Writer) (err error) {
		if spans, err = c.fill(ctx, w, span); err == nil && !slices.ContainsFunc(spans, func(s *Span) bool { return s.Versions+s.Records > 0 }) {
			return errNothing
		}
		return err
	})
	if errors.Is(err, errNothing) {
		for _, s := range spans {
			s.File = ""
		}
	} else if err != nil {
		return nil, err
	}
	return spans, nil
}

func (c Copy) fill(ctx context.Context, w *Writer, span keys.Span) (spans []*Span, _ error) {
	read := &seampb.Read{
		Key: span.Start, End: span.End, Shape: seampb.Read_CHANGES, Mode: seampb.Read_AT, Timestamp: c.Name.Timestamp, Confirmed: true,
		MaxBytes: pageBytes, Changes: &seampb.ChangesQuery{Since: c.Name.Since, Records: true},
	}
	var open *Span
	for enough, newRange := false, false; read != nil; {
		atKey := read.Changes.Progress == nil
		if enough && atKey {
			open.End = read.Key
			break
		}
		page, err := c.Read(ctx, read)
		if err != nil {
			return nil, err
		}
		if enough {
			endAfter(read.Key, page)
		}
		s := &Span{Start: read.Key, End: span.End, Since: c.Name.Since, Timestamp: c.Name.Timestamp, DatedThreshold: page.DatedThreshold, Doubt: page.Doubt, Intact: page.Intact}
		// A restore makes a range of each span of a full backup. It must not spread a doubt.
		if open == nil || newRange && c.Name.Full() || atKey && !s.doubtsAs(open) {
			if open != nil {
				open.End = s.Start
			}
			open = w.Begin(s)
			spans = append(spans, open)
		}
		open.RequestThreshold, open.CallThreshold = max(open.RequestThreshold, page.RequestThreshold), max(open.CallThreshold, page.CallThreshold)
		open.takeDoubts(s)
		if err := w.putPage(page); err != nil {
			return nil, err
		}
		enough, newRange, read = c.Enough(page) || enough, page.RangeEnds, read.NextPage(page)
	}
	return spans, nil
}

// endAfter has a page leave the keys that follow one to the next page. Otherwise every page might end within some key.
func endAfter(key []byte, page *seampb.Changes) {
	if page.More && bytes.Equal(page.Next, key) {
		return
	}
	later := func(other []byte) bool {
		if bytes.Equal(other, key) {
			return false
		} else if !page.More || bytes.Compare(other, page.Next) < 0 {
			page.More, page.Next = true, other
		}
		return true
	}
	page.Versions = slices.DeleteFunc(page.Versions, func(v *seampb.Item) bool { return later(v.Key) })
	page.Records = slices.DeleteFunc(page.Records, func(r *seampb.RequestRecord) bool { return later(r.Key) })
	page.Progress = nil
}

func (s *Span) doubtsAs(o *Span) bool {
	return s.Doubt == o.Doubt && s.DatedThreshold == o.DatedThreshold && (s.Doubt == 0 || s.Intact == o.Intact)
}

// Doubts returns a span that doubts all that any of the manifest's does.
func (m *Manifest) Doubts() *Span {
	all := new(Span)
	for _, s := range m.Spans {
		all.takeDoubts(s)
	}
	return all
}

// takeDoubts has a span doubt all that another does.
func (s *Span) takeDoubts(o *Span) {
	if o.Doubt != 0 && (s.Doubt == 0 || o.Intact < s.Intact) {
		s.Intact = o.Intact
	}
	s.DatedThreshold, s.Doubt = max(s.DatedThreshold, o.DatedThreshold), max(s.Doubt, o.Doubt)
}

// Copied returns spans that earlier attempts at a manifest have finished, in order. None overlap.
func Copied(ctx context.Context, b Bucket, n Name) (spans []*Span, _ error) {
	files, err := b.List(ctx, n.DataPrefix())
	if err != nil {
		return nil, err
	}
	slices.Sort(files)
	var all []*Span
	err = inGroups(slices.DeleteFunc(files, func(file string) bool { return strings.HasSuffix(file, partialSuffix) }),
		func(file string) ([]*Span, error) {
			spans, err := ListSpans(ctx, b, file)
			if errors.Is(err, ErrDamaged) || errors.Is(err, ErrWithheld) || errors.Is(err, ErrLocked) { // its keys are copied again
				return nil, nil
			}
			return spans, err
		}, func(more []*Span) error {
			all = append(all, more...)
			return nil
		})
	slices.SortStableFunc(all, func(x, y *Span) int { return cmp.Or(bytes.Compare(x.Start, y.Start), keys.CompareEnds(y.End, x.End)) })
	for _, s := range all {
		if len(spans) == 0 || !keys.Before(s.Start, spans[len(spans)-1].End) {
			spans = append(spans, s)
		}
	}
	return spans, err
}

// Gaps returns the keys that some spans, which are in order, leave out.
func Gaps(spans []*Span) (gaps []keys.Span) {
	var next []byte
	for _, s := range spans {
		if !bytes.Equal(next, s.Start) {
			gaps = append(gaps, keys.Span{Start: next, End: s.Start})
		}
		if next = s.End; len(next) == 0 {
			return gaps
		}
	}
	return append(gaps, keys.Span{Start: next})
}
