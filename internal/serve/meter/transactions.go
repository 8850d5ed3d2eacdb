package meter

import (
	"log/slog"
	"time"

	"github.com/seamkv/seam/api/seampb"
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

// Transactions counts those that callers send, each at one node. Its exported fields are set before it is used.
type Transactions struct {
	Logger *slog.Logger
	// SlowAfter returns the setting request.slow-after.
	SlowAfter func() time.Duration

	by   [Outcomes]Latencies
	slow sample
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
	t.slow.note(took, func() []any {
		return append([]any{"request_id", Shown(requestID), "outcome", o.String(), "took", Rounded(took)}, where()...)
	}, func(attrs []any, noted int) { t.Logger.Info("slow transaction", append(attrs, "slow_in_2s", noted)...) })
}
