package meter

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// An Outcome is what the caller of a transaction was told.
type Outcome int

// A repeat has the outcome of its first call.
const (
	Applied Outcome = iota
	// Declined means that a guard or a condition said no.
	Declined
	// Invalid means that the request was wrong, or not allowed.
	Invalid
	// Unavailable and Unknown are the failures. The Go client retries those by itself, and each of its attempts counts.
	Unavailable
	Unknown
	Outcomes
)

func (o Outcome) String() string {
	return [...]string{"applied", "declined", "invalid", "unavailable", "unknown"}[o]
}

const (
	// Of the slow transactions in each slowWindow, the slowest slowLines are logged.
	slowWindow, slowLines = 2 * time.Second, 4
	// shownBytes is the most of a key that a line has.
	shownBytes = 256
)

// Transactions counts those that callers send, each at one node. Its exported fields are set before it is used.
type Transactions struct {
	Logger *slog.Logger
	// SlowAfter returns the setting request.slow-after.
	SlowAfter func() time.Duration

	by [Outcomes]Latencies

	mu sync.Mutex
	// slowest are of this window, which has had slow in all.
	slowest []slowLine
	slow    int
}

type slowLine struct {
	took  time.Duration
	attrs []any
}

// Count takes a transaction that has been answered.
func (t *Transactions) Count(o Outcome, took time.Duration) { t.by[o].Observe(took, 1) }

// Of returns the times of one outcome.
func (t *Transactions) Of(o Outcome) *Latencies { return &t.by[o] }

// Describe adds the counts to a node's. A failure has no time there, since its caller may still be waiting.
func (t *Transactions) Describe(a *seampb.Activity) {
	applied, declined := t.by[Applied].Histogram(), t.by[Declined].Histogram()
	for i, n := range declined.Counts {
		applied.Counts[i] += n
	}
	a.TransactionSeconds, a.Declined = applied, declined.Total()
	a.Errors += t.by[Unavailable].Histogram().Total() + t.by[Unknown].Histogram().Total()
}

// NoteSlow may log a transaction that took at least SlowAfter. Only then does it ask where that waited.
func (t *Transactions) NoteSlow(requestID []byte, o Outcome, took time.Duration, where func() []any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.slow++; t.slow == 1 {
		time.AfterFunc(slowWindow, t.logSlowest)
	}
	place, _ := slices.BinarySearchFunc(t.slowest, took, func(l slowLine, took time.Duration) int { return cmp.Compare(took, l.took) })
	if place < slowLines {
		attrs := append([]any{"request_id", Shown(requestID), "outcome", o.String(), "took", Rounded(took)}, where()...)
		t.slowest = slices.Insert(t.slowest[:min(len(t.slowest), slowLines-1)], place, slowLine{took, attrs})
	}
}

func (t *Transactions) logSlowest() {
	t.mu.Lock()
	lines, slow := t.slowest, t.slow
	t.slowest, t.slow = nil, 0
	t.mu.Unlock()
	for _, l := range lines {
		t.Logger.Info("slow transaction", append(l.attrs, "slow_in_2s", slow)...)
	}
}

// Shown returns a key as a line of the log has it.
func Shown(key []byte) string { return keys.Escape(key[:min(len(key), shownBytes)]) }

// Rounded returns a time likewise.
func Rounded(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }
