package checker

import (
	"slices"
	"strings"
	"time"
)

// A transaction with a request ID is owed an answer, with one exception. A span that was rebuilt from its last
// replica cannot know what the lost ones did after that replica's time, and so cannot confirm it.

// Rebuilt is a span that "seam range recover" showed, and rebuilt.
type Rebuilt struct {
	Range
	// Until is the timestamp up to which it was said to lose no write.
	Until int64 `json:"until"`
	// Ended is when the command ended.
	Ended time.Duration `json:"ended"`
}

// BlamesRecovery reports whether an error says that a recovery has left a transaction's outcome unknown for good.
func BlamesRecovery(err string) bool {
	return strings.Contains(err, "a recovery may have undone") || strings.Contains(err, "a recovery of its keys")
}

// MayStayUnknown reports whether a transaction touches a rebuilt span, was first sent before that recovery
// ended, and was not decided by the time that it showed. ts is 0 if the transaction has left no trace.
func MayStayUnknown(rebuilt []Rebuilt, touched []Range, call time.Duration, ts int64) bool {
	return slices.ContainsFunc(rebuilt, func(r Rebuilt) bool {
		return call < r.Ended && (ts == 0 || ts > r.Until) && slices.ContainsFunc(touched, r.overlaps)
	})
}

// Only returns the span that holds one key.
func Only(key string) Range { return Range{key, key + "\x00"} }

func (r Range) overlaps(o Range) bool {
	return (o.End == "" || r.Start < o.End) && (r.End == "" || o.Start < r.End)
}

// checkBlame holds the attempts at a transaction with a request ID to that exception.
func (v *Verdict) checkBlame(rebuilt []Rebuilt, attempts []*Op, f fate) {
	i := slices.IndexFunc(attempts, func(op *Op) bool { return op.RequestID != "" && BlamesRecovery(op.Err) })
	if i < 0 {
		return
	}
	touched := []Range{Only(f.by.RequestID)}
	for _, l := range slices.Concat(f.by.If, f.by.Then, f.by.Else) {
		if l.Kind == Scan || l.Kind == DeleteSpan {
			touched = append(touched, Range{l.Key, l.End})
		} else {
			touched = append(touched, Only(l.Key))
		}
	}
	if !MayStayUnknown(rebuilt, touched, f.call, f.ts) {
		v.fail(Recovery, "a transaction was left unknown, though no recovery showed its keys and its time", f.by, attempts[i])
	}
}
