package publicapi

import (
	"context"
	"iter"
	"time"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
)

const (
	// With one more change and what that replaced, a response is still within the 4 MiB that gRPC's clients take by default.
	watchBytes = 512 << 10
	// A feed that has stood still this long ends, since this node may be the one that is cut off.
	watchPatience = 15 * time.Second
	// A response waits for memory for up to roomWithin.
	roomWithin, roomEvery = 8 * time.Second, 50 * time.Millisecond
)

func (s *service) Watch(r *apipb.WatchRequest, stream apipb.Seam_WatchServer) error {
	return s.watch(stream.Context(), r, func(resp *apipb.WatchResponse) error { return sendCounted(stream, resp) })
}

func (s *service) watch(ctx context.Context, r *apipb.WatchRequest, send func(*apipb.WatchResponse) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p, options := forReading(ctx), client.WatchOptions{Position: r.GetPosition(), After: r.GetAfter(), Previous: r.ReturnPrevious}
	asked := &apipb.Span{Start: r.Start, StartBytes: r.StartBytes, End: r.End, EndBytes: r.EndBytes, Prefix: r.Prefix}
	var ofCursor *apipb.Span
	if r.Cursor != nil {
		if asked.SizeVT() > 0 {
			return invalid(`a cursor has its own span, so leave out "prefix", "start" and "end"`)
		}
		cursor, err := s.c.Cursor(ctx, *r.Cursor)
		if err != nil {
			return failureOf(err)
		}
		asked.StartBytes, asked.EndBytes, ofCursor = cursor.Start, cursor.End, asked
		if r.After == nil && r.Position == nil {
			options.Position = cursor.Position
		}
	}
	span := p.span(asked)
	if r.After != nil && *r.After <= 0 { // or a caller that had saved a checkpoint of 0 would skip to now
		p.refuse(`"after" must be a timestamp`)
	} else if r.Position != nil && *r.Position == "" {
		p.refuse(`"position" is empty: save only one that is not`)
	}
	if hasUnknownFields(r.ProtoReflect()) {
		return errUnknownField
	} else if p.err != nil {
		return p.err
	}
	stalled := time.AfterFunc(watchPatience, cancel)
	defer stalled.Stop()
	for batch, err := range s.c.Watch(ctx, span.Start, span.End, options) {
		if !stalled.Stop() {
			return fail(apipb.Error_UNAVAILABLE, "this node cannot reach some range of the span; resume from the last position")
		} else if err != nil {
			return failureOf(err)
		}
		for resp := range responsesOf(batch) {
			resp.Position, resp.Span, ofCursor = client.PositionAt(s.c, resp.Checkpoint), ofCursor, nil
			if err := send(resp); err != nil {
				return err
			}
		}
		stalled.Reset(watchPatience)
	}
	return nil
}

// sendCounted counts the encoded response, which waits while the reader is slow. A full pool drops those who do not read, and that is waited for.
func sendCounted(stream apipb.Seam_WatchServer, resp *apipb.WatchResponse) error {
	held := claimFor(stream.Context())
	defer held.release()
	for began, bytes := time.Now(), 2*int64(resp.SizeVT()); held.take(bytes) != nil; {
		if held.account.NoteProgress(); time.Since(began) > roomWithin || !sleep.For(stream.Context(), roomEvery) {
			return errNoMemory
		}
	}
	return stream.Send(resp)
}

func responsesOf(batch client.ChangeBatch) iter.Seq[*apipb.WatchResponse] {
	return func(yield func(*apipb.WatchResponse) bool) {
		rest := batch.Changes
		for {
			n, resp := fitting(rest), &apipb.WatchResponse{Checkpoint: batch.Checkpoint}
			if n < len(rest) {
				if resp.Checkpoint = rest[n-1].Modified; rest[n].Modified == resp.Checkpoint {
					resp.Checkpoint = 0
				}
			}
			for _, change := range rest[:n] {
				resp.Changes = append(resp.Changes, changeOf(change))
			}
			if rest = rest[n:]; !yield(resp) || len(rest) == 0 {
				return
			}
		}
	}
}

// fitting returns how many changes the next response takes. It ends between two timestamps unless the first alone is too large.
func fitting(changes []client.Change) int {
	var size int64
	whole := 0
	for i, change := range changes {
		if i > 0 && change.Modified != changes[i-1].Modified {
			whole = i
		}
		if size >= watchBytes && whole > 0 {
			return whole
		} else if size >= watchBytes {
			return i
		}
		if size += sizeOf(change.Item); change.Previous != nil {
			size += sizeOf(*change.Previous)
		}
	}
	return len(changes)
}

func changeOf(change client.Change) *apipb.Change {
	out := &apipb.Change{Item: itemOf(change.Item), Deleted: change.Deleted, Archived: change.Archived}
	if change.Deleted {
		out.Item.Value = nil
	}
	if change.Previous != nil {
		out.Previous = itemOf(*change.Previous)
	}
	return out
}
