package meter

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// Of the slow requests in each slowWindow, the slowest slowLines are logged.
	slowWindow, slowLines = 2 * time.Second, 4
	// shownBytes is the most of a key that a line has.
	shownBytes = 256
)

// A sample keeps the slowest requests of a window.
type sample struct {
	// bar is the time that a request must pass to be kept.
	bar atomic.Int64

	mu      sync.Mutex
	slowest []slowLine
	noted   int
}

type slowLine struct {
	took  time.Duration
	attrs []any
}

// note makes a line only for a request that it keeps. At the window's end, log gets each with the number of calls.
func (s *sample) note(took time.Duration, line func() []any, log func(attrs []any, noted int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.noted++; s.noted == 1 {
		time.AfterFunc(slowWindow, func() { s.flush(log) })
	}
	place, _ := slices.BinarySearchFunc(s.slowest, took, func(l slowLine, took time.Duration) int { return cmp.Compare(took, l.took) })
	if place < slowLines {
		if s.slowest = slices.Insert(s.slowest[:min(len(s.slowest), slowLines-1)], place, slowLine{took, line()}); len(s.slowest) == slowLines {
			s.bar.Store(int64(s.slowest[slowLines-1].took))
		}
	}
}

func (s *sample) flush(log func(attrs []any, noted int)) {
	s.mu.Lock()
	lines, noted := s.slowest, s.noted
	s.slowest, s.noted = nil, 0
	s.bar.Store(0)
	s.mu.Unlock()
	for _, l := range lines {
		log(l.attrs, noted)
	}
}

// SlowWrites logs the slowest single writes. When all are slow, nearly every one costs only a load.
type SlowWrites struct {
	Logger *slog.Logger
	slow   sample
}

// Note takes a write that has applied, and keeps no part of it. It spent some time before it reached its range,
// some there before it was proposed, and some in being committed and applied.
func (s *SlowWrites) Note(w *seampb.Write, locked bool, client, queue, commit time.Duration) {
	took := client + queue + commit
	if int64(took) <= s.slow.bar.Load() {
		return
	}
	s.slow.note(took, func() []any {
		waited, longest := "queue", "commit"
		if locked {
			waited = "locks"
		}
		if client > max(queue, commit) {
			longest = "client"
		} else if queue > commit {
			longest = waited
		}
		return []any{
			"request_id", Shown(w.RequestId), "took", Rounded(took), "waited_for", longest, "at_key", Shown(w.Key),
			"client", Rounded(client), waited, Rounded(queue), "commit", Rounded(commit),
		}
	}, func(attrs []any, _ int) { s.Logger.Info("slow write", attrs...) })
}

// Shown returns a key as a line of the log has it.
func Shown(key []byte) string { return keys.Escape(key[:min(len(key), shownBytes)]) }

// Rounded returns a time likewise.
func Rounded(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }
