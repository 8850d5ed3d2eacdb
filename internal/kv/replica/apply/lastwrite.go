package apply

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
func (m *Machine) lastWrites() []lastWrite {
	if m.knowsLastWrites() {
		return m.lastWritten.parts
	}
	return []lastWrite{{m.Desc().Span(), m.Data.Closed}}
}

func (m *Machine) knowsLastWrites() bool {
	l := &m.lastWritten
	return l.closed == m.Data.Closed && l.parts != nil && l.generation == m.Desc().Generation
}

// LastWritten is Written for all the range's keys.
func (m *Machine) LastWritten() (latest int64) {
	if !m.knowsLastWrites() {
		return m.Data.Closed
	}
	for _, p := range m.lastWritten.parts {
		latest = max(latest, p.written)
	}
	return latest
}

// keepLastWrites carries the parts over an entry that wrote nothing.
func (m *Machine) keepLastWrites(parts ...[]lastWrite) {
	m.lastWritten = lastWriteCache{m.Desc().Generation, m.Data.Closed, slices.Concat(parts...)}
	if len(m.lastWritten.parts) > maxLastWrites {
		m.lastWritten = lastWriteCache{}
	}
}

// Written returns a timestamp after which the range has written to none of a read's keys.
func (m *Machine) Written(read *seampb.Read) (latest int64) {
	for _, p := range m.lastWrites() {
		if p.Overlaps(eval.SpanOf(read)) {
			latest = max(latest, p.written)
		}
	}
	return latest
}
