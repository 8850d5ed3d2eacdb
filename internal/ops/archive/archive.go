// Package archive moves the keys of a prefix out of a live cluster, into a place.
//
// A run takes the keys as they were at one timestamp, a part at a time. It writes the part to a file, reads that back,
// and only then deletes its keys, on the condition that none has been put since the timestamp (R43).
// Nothing else is remembered. A run that is killed leaves keys that are saved twice at worst, and Read gives those once.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	// A part ends with the page that takes it to partBytes, where each key counts for keyBytes more.
	partBytes, keyBytes = 16 << 20, 64
	// partsAtOnce hides the round trips to S3.
	partsAtOnce = 3
)

// Run is one archival.
type Run struct {
	Client *client.Client
	Place  backup.Bucket
	Prefix []byte
	// Rate is the most keys that it reads in a second, and likewise deletes. 0 is no limit.
	Rate int
	// Progress, unless it is nil, is told how many keys have been read.
	Progress func(keys int64)
	// PartBytes is for tests.
	PartBytes int

	reads, deletes *rate.Limiter
}

// Result says that the prefix had Keys keys at Timestamp. They are saved. They are deleted too, unless they were put again meanwhile.
type Result struct{ Keys, Timestamp int64 }

// Do may be interrupted at any point, and may run beside other runs.
func (r Run) Do(ctx context.Context) (Result, error) {
	if v, err := client.ClusterVersion(ctx, r.Client); err != nil {
		return Result{}, err
	} else if v < version.Four {
		return Result{}, fmt.Errorf(`%w: an earlier release would not mark the deletions as archival, so finish the upgrade with "seam upgrade"`, client.ErrRefused)
	}
	r.reads, r.deletes = limiterOf(r.Rate), limiterOf(r.Rate)
	rest := keys.Prefix(r.Prefix)
	at, err := r.snapshot(ctx, rest)
	if err != nil {
		return Result{}, err
	} else if err := Begin(ctx, r.Place); err != nil {
		return Result{}, fmt.Errorf("cannot write to the place: %w", err)
	}
	result := Result{Timestamp: at}
	parts, ctx := errgroup.WithContext(ctx)
	parts.SetLimit(partsAtOnce)
	for more := true; more && err == nil; {
		var part []client.Item
		part, more, err = r.read(ctx, rest, &at, result.Timestamp)
		if len(part) > 0 {
			parts.Go(func() error { return r.move(ctx, part, result.Timestamp) })
			if rest.Start, result.Keys = spanOf(part).End, result.Keys+int64(len(part)); r.Progress != nil {
				r.Progress(result.Keys)
			}
		}
	}
	if failed := parts.Wait(); failed != nil {
		return result, failed
	}
	return result, err
}

// Begin marks a place as an archive, unless it is of the other kind. Every run does so.
func Begin(ctx context.Context, b backup.Bucket) error {
	if err := backup.CheckKind(ctx, b); err != nil {
		return err
	} else if err := backup.WriteMark(ctx, b, PlaceMark); err != nil {
		return err
	}
	return backup.ClaimKind(ctx, b)
}

func limiterOf(perSecond int) *rate.Limiter {
	if perSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(perSecond), pieceKeys)
}

// snapshot returns a timestamp that has every write to a span which was acknowledged before.
func (r Run) snapshot(ctx context.Context, span keys.Span) (int64, error) {
	page, err := r.Client.Scan(ctx, span.Start, span.End, client.Snapshot(), client.ForPaging(), client.KeysOnly(), client.Limit(1))
	return page.Timestamp, err
}

// read returns the first part of a span, less the keys that were put after some time. It asks for little at once, so that no node is busy for long.
func (r Run) read(ctx context.Context, span keys.Span, at *int64, through int64) (part []client.Item, more bool, _ error) {
	room := partBytes
	if r.PartBytes != 0 {
		room = r.PartBytes
	}
	for count := pieceKeys; count == pieceKeys; {
		if err := r.reads.WaitN(ctx, pieceKeys); err != nil {
			return nil, false, cmp.Or(ctx.Err(), context.DeadlineExceeded)
		}
		count = 0
		for item, err := range r.items(ctx, span, at) {
			if err != nil {
				return nil, false, err
			} else if room <= 0 {
				return part, true, nil
			} else if count++; item.Modified <= through {
				part, room = append(part, item), room-len(item.Key)-len(item.Value)-keyBytes
			}
			span.Start = item.Key
		}
		span.Start = keys.Next(span.Start)
	}
	return part, false, nil
}

// items yields a piece of a span. Once the history is gone it goes on from a later snapshot, which still has every key that has not been written since.
func (r Run) items(ctx context.Context, span keys.Span, at *int64) iter.Seq2[client.Item, error] {
	return func(yield func(client.Item, error) bool) {
		for left, again := pieceKeys, true; again && left > 0; {
			again = false
			for item, err := range r.Client.Iterate(ctx, span.Start, span.End, client.AtConfirmed(*at), client.Limit(left)) {
				if errors.Is(err, client.ErrTooOld) {
					var later int64
					later, err = r.snapshot(ctx, span)
					*at, again = max(*at, later), err == nil
				}
				if again {
					break
				} else if !yield(item, err) || err != nil {
					return
				}
				span.Start, left = keys.Next(item.Key), left-1
			}
		}
	}
}

func spanOf(items []client.Item) keys.Span {
	return keys.Span{Start: items[0].Key, End: keys.Next(items[len(items)-1].Key)}
}

func (r Run) move(ctx context.Context, part []client.Item, at int64) error {
	if err := r.save(ctx, part, at); err != nil {
		return err
	}
	for piece := range slices.Chunk(part, pieceKeys) {
		if err := r.deletes.WaitN(ctx, len(piece)); err != nil {
			return cmp.Or(ctx.Err(), context.DeadlineExceeded)
		} else if err := (sweep{r.Client, at}).delete(ctx, []keys.Span{spanOf(piece)}, len(piece)); err != nil {
			return err
		}
	}
	return nil
}

// save returns once the place gives a part back, and has a receipt by which its loss would show.
func (r Run) save(ctx context.Context, part []client.Item, at int64) error {
	from, _ := client.ParsePosition(client.PositionAt(r.Client, at)) // the client knows its cluster by now
	named := r.Prefix
	if r.Place.Keys().Encrypts() { // a reader then opens every file's index
		named = nil
	}
	file, bounds := nameOf(named, from.Cluster, at, rand.Text()[:16]).file, spanOf(part)
	_, err := backup.WriteFile(ctx, r.Place, file, func(w *backup.Writer) error {
		w.Begin(&backup.Span{Start: bounds.Start, End: bounds.End, Timestamp: at})
		var version seampb.Item
		for _, item := range part {
			version.Key, version.Value, version.Modified, version.Created, version.Version = item.Key, item.Value, item.Modified, item.Created, item.Version
			if err := w.Put(&version); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("cannot write to the place: %w", err)
	}
	if err := r.readBack(ctx, file, part); err != nil {
		return fmt.Errorf("the place does not give back what was written there: %w", err)
	}
	for _, receipt := range receiptsOf(file) {
		if err := backup.WriteMark(ctx, r.Place, receipt); err != nil {
			return err
		}
	}
	return nil
}

// readBack reads a file as Read will.
func (r Run) readBack(ctx context.Context, file string, part []client.Item) error {
	span, err := spanIn(ctx, r.Place, file)
	if err != nil {
		return err
	}
	for got, err := range itemsIn(ctx, r.Place, span) {
		if err != nil {
			return err
		} else if len(part) == 0 || !bytes.Equal(got.Key, part[0].Key) || !bytes.Equal(got.Value, part[0].Value) || got.Modified != part[0].Modified {
			return fmt.Errorf("%s has another version of %q", file, got.Key)
		}
		part = part[1:]
	}
	if len(part) > 0 {
		return fmt.Errorf("%s lacks %q", file, part[0].Key)
	}
	return nil
}
