// Package history is what a node remembers of its last hours, so that an operator who
// comes late can see what happened. It is bounded, and kept only in memory.
package history

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// SampleEvery is how often a node adds a sample, and maxSamples makes that three hours.
	SampleEvery = 30 * time.Second
	maxSamples  = 360
	// Each message has a bound of its own, so that a storm of one kind pushes out no other.
	maxMessages, maxEach = 100, 32
	maxDetail            = 400
	// actorKey names the certificate behind a line. Such a line is part of the audit trail.
	actorKey = "by"
)

// History is safe for concurrent use.
type History struct {
	mu      sync.Mutex
	samples []*seampb.Sample
	events  map[string][]*seampb.Event
}

// New returns an empty history.
func New() *History { return &History{events: map[string][]*seampb.Event{}} }

func keep[T any](list []T, next T, most int) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-most, 0)), next)
}

// AddSample keeps s, which must not be changed afterwards.
func (h *History) AddSample(s *seampb.Sample) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.samples = keep(h.samples, s, maxSamples)
}

func (h *History) addEvent(e *seampb.Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if list, known := h.events[e.Message]; known || len(h.events) < maxMessages {
		h.events[e.Message] = keep(list, e, maxEach)
	}
}

// Read returns all that is remembered, oldest first.
func (h *History) Read() *seampb.HistoryResponse {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := &seampb.HistoryResponse{Samples: slices.Clone(h.samples)}
	for _, list := range h.events {
		r.Events = append(r.Events, list...)
	}
	slices.SortFunc(r.Events, func(a, b *seampb.Event) int { return cmp.Compare(a.Time, b.Time) })
	return r
}

// Logger returns one that writes to another, and makes an event of each line that is not for debugging.
func (h *History) Logger(next *slog.Logger) *slog.Logger {
	return slog.New(slog.NewMultiHandler(next.Handler(), recorder{h: h}))
}

type recorder struct {
	h     *History
	attrs []slog.Attr
}

func (recorder) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (r recorder) WithAttrs(attrs []slog.Attr) slog.Handler {
	return recorder{r.h, slices.Concat(r.attrs, attrs)}
}

func (r recorder) WithGroup(string) slog.Handler { return r }

func (r recorder) Handle(_ context.Context, line slog.Record) error {
	var words []string
	var audited bool
	add := func(a slog.Attr) bool {
		words, audited = append(words, a.String()), audited || a.Key == actorKey
		return true
	}
	for _, a := range r.attrs {
		add(a)
	}
	line.Attrs(add)
	detail := strings.Join(words, " ")
	r.h.addEvent(&seampb.Event{
		Time: line.Time.UnixNano(), Level: strings.ToLower(line.Level.String()), Message: line.Message, Audited: audited,
		Detail: strings.ToValidUTF8(detail[:min(len(detail), maxDetail)], "?"),
	})
	return nil
}
