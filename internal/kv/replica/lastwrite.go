package replica

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
)

// maxLastWrites bounds what a range remembers of those that it has absorbed.
const maxLastWrites = 64

// lastWriteCache says when each part of the range was last written to. The closed timestamp is
// an upper bound on that, but too late a one after entries that only raised it or merged. A
// scan that knows better need not start again (seal.go).
//
// The cache is valid only while the closed timestamp and the generation are the ones that it
// names. Every write raises the closed timestamp, and so empties the cache without touching it.
type lastWriteCache struct {
	generation uint64
	closed     int64
	parts      []lastWrite
}

// A lastWrite is a span that has had no write after a timestamp.
type lastWrite struct {
	keys.Span
	written int64
}

// lastWrites tiles the range with what is known of its writes.
func (r *Replica) lastWrites() []lastWrite {
	if l := r.lastWritten; l.generation == r.desc().Generation && l.closed == r.data.Closed && l.parts != nil {
		return l.parts
	}
	return []lastWrite{{r.desc().Span(), r.data.Closed}}
}

// keepLastWrites carries the parts over an entry that wrote nothing.
func (r *Replica) keepLastWrites(parts ...[]lastWrite) {
	r.lastWritten = lastWriteCache{r.desc().Generation, r.data.Closed, slices.Concat(parts...)}
	if len(r.lastWritten.parts) > maxLastWrites {
		r.lastWritten = lastWriteCache{}
	}
}

// written returns a timestamp after which the range has written to none of a read's keys.
func (r *Replica) written(read *seampb.Read) (latest int64) {
	for _, p := range r.lastWrites() {
		if p.Overlaps(eval.SpanOf(read)) {
			latest = max(latest, p.written)
		}
	}
	return latest
}
