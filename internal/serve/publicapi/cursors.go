package publicapi

import (
	"context"
	"math"
	"strconv"
	"time"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/client"
)

// The node's service for cursors judges the caller's certificate itself.

func (s *service) CreateCursor(ctx context.Context, r *apipb.CreateCursorRequest) (*apipb.Cursor, error) {
	p := forReading(ctx)
	if r.Span == nil {
		p.refuse(`"span" is missing; an empty one is every key`)
	} else if r.TtlSeconds < 0 || r.TtlSeconds > math.MaxInt32 {
		p.refuse(`"ttl_seconds" is negative, or far too large`)
	}
	span := p.span(r.Span)
	if p.err != nil {
		return nil, p.err
	}
	return cursorOr(client.CreateCursorAsOf(ctx, s.c, r.AsOf, r.Name, span.Start, span.End, time.Duration(r.TtlSeconds)*time.Second))
}

func (s *service) AdvanceCursor(ctx context.Context, r *apipb.AdvanceCursorRequest) (*apipb.Cursor, error) {
	to := r.Position
	if (to == "") == (r.Timestamp == 0) {
		return nil, invalid(`it needs exactly one of "position" and "timestamp"`)
	} else if to == "" {
		to = strconv.FormatInt(r.Timestamp, 10)
	}
	return cursorOr(s.c.AdvanceCursor(ctx, r.Name, to))
}

func (s *service) ListCursors(ctx context.Context, _ *apipb.ListCursorsRequest) (*apipb.ListCursorsResponse, error) {
	list, asOf, err := client.CursorsAsOf(ctx, s.c)
	if err != nil {
		return nil, failureOf(err)
	}
	resp := &apipb.ListCursorsResponse{AsOf: asOf}
	for _, c := range list {
		resp.Cursors = append(resp.Cursors, cursorOf(c))
	}
	return resp, nil
}

func (s *service) DropCursor(ctx context.Context, r *apipb.DropCursorRequest) (*apipb.DropCursorResponse, error) {
	if err := client.DropCursorAsOf(ctx, s.c, r.AsOf, r.Name); err != nil {
		return nil, failureOf(err)
	}
	return new(apipb.DropCursorResponse), nil
}

func cursorOr(c client.Cursor, err error) (*apipb.Cursor, error) {
	if err != nil {
		return nil, failureOf(err)
	}
	return cursorOf(c), nil
}

func cursorOf(c client.Cursor) *apipb.Cursor {
	out := &apipb.Cursor{Name: c.Name, Timestamp: c.Timestamp, Position: c.Position, Expires: c.Timestamp + int64(c.TTL), By: c.By, New: c.New}
	out.Start, out.StartBytes = textOrBytes(c.Start)
	out.End, out.EndBytes = textOrBytes(c.End)
	return out
}
