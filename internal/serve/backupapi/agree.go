package backupapi

// A replica that has gone wrong may be replaced or refilled before any check finds it, and nothing would then
// tell a backup to stop resting on what it gave. So a page is written only once two replicas have given the same (R41).

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
)

// An agreedReader reads the pages of one file.
type agreedReader struct {
	ask    func(context.Context, *seampb.Read, client.Replicas) (client.ReplicaChanges, error)
	logger *slog.Logger
	// seconder last agreed, and is asked first, so that a replica which is behind does not delay every page.
	seconder uint64
}

// read returns a page on which two voters agree, or that of a range's only voter.
func (r *agreedReader) read(ctx context.Context, read *seampb.Read) (*seampb.Changes, error) {
	var pages []*seampb.Changes
	for from := (client.Replicas{Prefer: r.seconder}); ; {
		page, err := r.ask(ctx, read.CloneVT(), from)
		switch {
		case err != nil && len(pages) > 1 && !errors.Is(err, client.ErrTooOld):
			return nil, errDiffer
		case err != nil, len(page.Voters) == 1:
			return page.Changes, err
		}
		for _, other := range pages {
			if agreed := agreedPart(other, page.Changes); agreed != nil {
				r.seconder = page.Store
				return agreed, nil
			}
		}
		if pages, from.Except = append(pages, page.Changes), append(from.Except, page.Store); len(pages) > 1 {
			r.logger.Warn(`replicas have given a backup different data: run "seam check"`, "stores", from.Except)
		}
		if len(pages) >= len(page.Voters) {
			return nil, errDiffer
		}
	}
}

var errDiffer = status.Error(codes.Unavailable, `replicas give different data, and no other that answers agrees with either: run "seam check"`)

// agreedPart takes two answers to one read. It returns the one that ends first, or nil if the other differs that far.
func agreedPart(a, b *seampb.Changes) *seampb.Changes {
	if b.More && (!a.More || endOf(b).compare(endOf(a)) < 0) {
		a, b = b, a
	}
	end, expired := endOf(a), max(a.RequestThreshold, b.RequestThreshold)
	beyond := func(p position) bool { return a.More && p.compare(end) >= 0 }
	versions := func(page *seampb.Changes) []*seampb.Item {
		return slices.DeleteFunc(slices.Clone(page.Versions), func(v *seampb.Item) bool { return beyond(position{v.Key, nil, v.Modified}) })
	}
	// A replica that has applied more may have let a record expire, or have added one that vouches for no write.
	records := func(page *seampb.Changes) []*seampb.RequestRecord {
		return slices.DeleteFunc(slices.Clone(page.Records), func(r *seampb.RequestRecord) bool {
			return beyond(position{r.Key, r.Id, r.Timestamp}) || r.Timestamp <= expired || r.Committed == 0
		})
	}
	if !slices.EqualFunc(versions(a), versions(b), (*seampb.Item).EqualVT) || !slices.EqualFunc(records(a), records(b), (*seampb.RequestRecord).EqualVT) {
		return nil
	}
	a.Suspect = max(a.Suspect, b.Suspect)
	return a
}

// A position is that of a change among a span's: by key, a key's versions before its records, and the newest first.
type position struct {
	key, record []byte
	timestamp   int64
}

func (p position) compare(q position) int {
	return cmp.Or(bytes.Compare(p.key, q.key), bytes.Compare(p.record, q.record), cmp.Compare(q.timestamp, p.timestamp))
}

// endOf returns the first position that a page leaves to the next.
func endOf(page *seampb.Changes) position {
	if page.Progress == nil {
		return position{page.Next, nil, math.MaxInt64}
	}
	return position{page.Next, page.Progress.Record, page.Progress.Before - 1}
}
