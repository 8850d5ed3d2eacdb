package replica

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
)

// maxLullParts bounds what a range remembers of those that it has absorbed.
const maxLullParts = 64

// A lull is a run of entries that raised the closed timestamp or merged, and wrote nothing. It says
// when each part of the range was the closed timestamp written to, where the closed timestamp alone would say too late.
//
// It counts only while the closed timestamp and the descriptor are as it left them. Every write raises
// last, so a write ends the lull without touching it.
type lull struct {
	generation uint64
	closed     int64
	parts      []lullPart
}

// A lullPart is a span that has had no write after a timestamp.
type lullPart struct {
	keys.Span
	written int64
}

// lullParts tiles the range with what is known of its writes.
func (r *Replica) lullParts() []lullPart {
	if l := r.lull; l.generation == r.desc().Generation && l.closed == r.data.Closed && l.parts != nil {
		return l.parts
	}
	return []lullPart{{r.desc().Span(), r.data.Closed}}
}

// resumeLull follows an entry that wrote nothing, with the parts from before it.
func (r *Replica) resumeLull(parts ...[]lullPart) {
	r.lull = lull{r.desc().Generation, r.data.Closed, slices.Concat(parts...)}
	if len(r.lull.parts) > maxLullParts {
		r.lull = lull{}
	}
}

// written returns a timestamp after which the range has written to none of a read's keys.
func (r *Replica) written(read *seampb.Read) (latest int64) {
	for _, p := range r.lullParts() {
		if p.Overlaps(eval.SpanOf(read)) {
			latest = max(latest, p.written)
		}
	}
	return latest
}
