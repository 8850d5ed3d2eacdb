package server

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/net/certs"
)

const (
	// feedWindow is longer than a client takes between two reports.
	feedWindow = 6 * time.Second
	// shownBytes is how much of a feed's bounds is kept.
	shownBytes = 64
)

// feedReports has the slowest feed that clients have reported in this window of time, and in the one before.
type feedReports struct {
	mu          sync.Mutex
	window      time.Duration
	now, before *seampb.Feed
}

// note takes a report, which may be nil, and returns the slowest.
func (r *feedReports) note(at time.Duration, f *seampb.Feed) *seampb.Feed {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range min(at/feedWindow-r.window, 2) {
		r.window, r.now, r.before = at/feedWindow, nil, r.now
	}
	r.now = r.now.Slower(f)
	return r.now.Slower(r.before)
}

// noteFeed takes a caller's word only for a feed that it may read.
func (s *Server) noteFeed(ctx context.Context, f *seampb.Feed) {
	if from, _ := ctx.Value(fromKey{}).(string); f != nil && certs.GrantIn(ctx).Allows(keys.Span{Start: f.Start, End: f.End}, false) == nil {
		s.feeds.note(time.Since(s.epoch), shown(f, from))
	}
}

// SlowestFeed returns that among a feed of the node's own and those that clients have lately reported. Any may be nil.
func (s *Server) SlowestFeed(own *seampb.Feed) *seampb.Feed {
	return s.feeds.note(time.Since(s.epoch), nil).Slower(shown(own, s.cfg.Addr))
}

func shown(f *seampb.Feed, reader string) *seampb.Feed {
	if f == nil {
		return nil
	}
	short := func(key []byte) []byte { return bytes.Clone(key[:min(len(key), shownBytes)]) }
	return &seampb.Feed{Start: short(f.Start), End: short(f.End), Lag: max(f.Lag, 0), Reader: reader}
}
