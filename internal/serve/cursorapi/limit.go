package cursorapi

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/system"
)

// A cursor that ends costs its reader a new copy, but a disk that fills stops the payments. So each node ends one that keeps too much there.
const (
	weighEvery = 2 * time.Second
	// It must do so for this long, and gain meanwhile. History that an advance or another cursor's end has freed is then on its way out.
	leastPatience, mostPatience = 20 * time.Second, 2 * time.Minute
)

// An excess is a cursor's bytes when it was first seen to keep too many, or last seen to keep fewer.
type excess struct {
	created, bytes int64
	since          time.Time
}

// excesses are by name.
type excesses map[string]excess

// after returns those that go on, and the cursors that are to end.
func (old excesses) after(kept map[*seampb.Cursor]int64, limit int64, patience time.Duration, now time.Time) (next excesses, over []*seampb.Cursor) {
	next = excesses{}
	for cursor, bytes := range kept {
		e := old[cursor.Name]
		switch due := now.Sub(e.since) >= patience; {
		case bytes <= limit:
			continue
		case e.created != cursor.Created, due && bytes < e.bytes:
			e = excess{cursor.Created, bytes, now}
		case due:
			over = append(over, cursor)
		}
		next[cursor.Name] = e
	}
	return next, over
}

// LimitBytes applies cursor.max-bytes until ctx ends.
func (s *Service) LimitBytes(ctx context.Context) {
	var known excesses
	for sleep.About(ctx, weighEvery) {
		st, err := s.cfg.Store()
		kept := s.cfg.Kept()
		if err != nil || len(kept) == 0 {
			known = nil
			s.used.Store(0)
			continue
		}
		settings, most := st.Settings(), int64(0)
		limit := cmp.Or(settings.CursorMaxBytes, max(2*s.cfg.Free(), 1))
		for _, bytes := range kept {
			most = max(most, bytes)
		}
		s.used.Store(math.Float64bits(float64(most) / float64(limit)))
		var over []*seampb.Cursor
		known, over = known.after(kept, limit, min(max(settings.HistoryKeep, leastPatience), mostPatience), time.Now())
		for _, cursor := range over {
			if s.end(ctx, cursor) {
				s.cfg.Logger.Warn("a cursor has been ended, since it kept too much history", "cursor", cursor.Name, "bytes", kept[cursor], "limit", limit)
			}
		}
	}
}

// end leaves alone a cursor that has moved since the node's copy was made.
func (s *Service) end(ctx context.Context, weighed *seampb.Cursor) bool {
	var tried, gone bool
	err := s.cfg.System.Update(ctx, func(now *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		cursor := now.Cursors.Named(weighed.Name)
		if gone = cursor == nil; !cursor.EqualVT(weighed) {
			return nil, nil
		}
		tried = true
		return []*seampb.SystemUpdate_Put{s.logged(now).LapseCursor(weighed)}, nil
	})
	return err == nil && tried && gone
}

// BytesUsed is the largest part of its limit that a cursor keeps on this node.
func (s *Service) BytesUsed() float64 { return math.Float64frombits(s.used.Load()) }
