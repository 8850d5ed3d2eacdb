package apply

import (
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// MaxHandled is how many bytes of stored values an entry may copy or examine before it
// takes no more writes, and a round before it takes no more entries. Without it, a few
// kilobytes of log could ask every replica for gigabytes, at each start. Replicas must agree on it.
// A strict entry takes all its writes, since its leader has left out the rest.
const MaxHandled = 4 << 20

// Entry is a committed entry of the log.
type Entry struct {
	rangestate.Position
	Change *wire.Change
	// Writes is what Decode makes of Encoded.
	Encoded []byte
	Writes  *wire.Writes
	// Now is the replica's monotonic clock, which only dates its locks.
	Now time.Duration
	// Responses is nil unless the writes are awaited. It is then filled in from its start, with one for
	// each write that is Done. Items is memory for theirs.
	Responses []seampb.Response
	Items     []seampb.Item
}

// Result is what an entry did.
type Result struct {
	// Changed is set if its change took effect on the machine's State.
	Changed bool
	// Fates has one for each of its writes, and lasts until the Scratch is next used.
	Fates []Fate
}

// Fate is what became of a write. Any but Done has changed nothing on any replica, and may be tried again.
type Fate uint8

const (
	// Done writes were evaluated.
	Done Fate = iota
	// Overtaken writes came after a Freeze, or after a split that took their key.
	Overtaken
	// PutOff writes came after their entry had reached MaxHandled.
	PutOff
	// Blocked writes met a lock (R27).
	Blocked
)

// Decode returns the writes in an entry, or nil. They last until it is next called
// with that Scratch. It changes nothing, so an entry that it refuses is not half applied.
func (m *Machine) Decode(s *Scratch, encoded []byte) (*wire.Writes, error) {
	if encoded == nil || m.State.Legacy != nil {
		return nil, nil
	}
	writes, err := s.decoder.Decode(encoded)
	if err != nil {
		return nil, err
	}
	for _, w := range writes.Writes {
		if invalid := eval.ValidateLogged(w); invalid != nil {
			return nil, errors.New(invalid.Message)
		}
	}
	return writes, nil
}

// Plain reports whether writes are what Decode last returned, and a machine would keep none of their bytes.
func (s *Scratch) Plain(writes *wire.Writes) bool { return s.decoder.Plain(writes) }

// Apply puts the next entry in the batch. A split and a Commit are for Split and Merge instead.
// After an error the batch and the machine must be dropped.
func (m *Machine) Apply(b *mvcc.Batch, s *Scratch, e *Entry) (Result, error) {
	switch {
	case e.Change.GetRestore() != nil:
		return m.applyRestore(b, e)
	case e.Change != nil:
		return Result{Changed: m.applyChange(e.Change, e.Position)}, nil
	case m.State.Frozen != nil:
		return Result{Fates: slices.Repeat([]Fate{Overtaken}, len(e.Writes.GetWrites()))}, nil
	case m.State.Legacy != nil:
		return Result{}, m.applyLegacy(b, e)
	case e.Writes == nil:
	case len(e.Writes.Writes) == 0:
		m.advance(e.Writes.Proposed)
	default:
		return m.applyWrites(b, s, e)
	}
	return Result{}, nil
}

func (m *Machine) applyWrites(b *mvcc.Batch, s *Scratch, e *Entry) (Result, error) {
	proposed := eval.Proposal{At: e.Writes.Proposed, Latest: e.Writes.Latest, Spills: e.Writes.Spills, NamesFull: e.Writes.NamesFull, Strict: e.Writes.Strict, Applied: e.Now}
	proposed.Restored = m.State.Restoration.GetCleared()
	result, handled, done := Result{Fates: s.fates[:0]}, m.Data.Handled, 0
	for _, w := range e.Writes.Writes {
		if w.Step.Unlocks() && m.span.Contains(w.Key) && m.State.Takes(w) {
			unlock := eval.Unlock
			if w.Step.Session.Legacy {
				unlock = legacy.Unlock
			}
			if err := unlock(b, &m.Data, proposed, w.Step); err != nil {
				return Result{}, err
			}
		}
	}
	for _, w := range e.Writes.Writes {
		fate := Overtaken
		switch {
		case !m.span.Contains(w.Key), !m.State.Takes(w):
		case m.Data.Handled-handled > MaxHandled && w.Step == nil && !proposed.Strict:
			fate = PutOff
		default:
			var response *seampb.Response
			if e.Responses != nil {
				response, proposed.Item = &e.Responses[done], &e.Items[done]
			}
			switch blocked, err := m.write(b, proposed, w, response); {
			case err != nil:
				return Result{}, err
			case !blocked:
				fate, done = Done, done+1
			default:
				fate = Blocked
			}
		}
		result.Fates = append(result.Fates, fate)
	}
	s.fates = result.Fates
	return result, nil
}

// write evaluates one write. An Open raises the closed timestamp and touches no key. No fence keeps it out, so it must not spoil a seal.
func (m *Machine) write(b *mvcc.Batch, proposed eval.Proposal, w *seampb.Write, out *seampb.Response) (blocked bool, err error) {
	if w.Step != nil && w.Step.Kind == seampb.SessionStep_OPEN {
		parts := m.lastWrites()
		defer m.keepLastWrites(parts)
	}
	return eval.Write(b, &m.Data, m.span, proposed, w, out)
}

// advance applies an entry that only raises the closed timestamp.
func (m *Machine) advance(to int64) {
	parts := m.lastWrites()
	m.Data.Closed = max(m.Data.Closed, to)
	m.keepLastWrites(parts)
}

// applyChange reports whether the State has changed. Package rangestate says how.
func (m *Machine) applyChange(c *wire.Change, at rangestate.Position) bool {
	old := m.State
	if c.Thresholds != nil && old.Frozen == nil {
		m.raiseThresholds(c.Thresholds)
	}
	if m.setState(old.Apply(c, at)); c.Suspect && m.State != old {
		m.Data.Suspect = m.Data.Closed
	}
	return m.State != old
}

// applyRestore takes the range into another phase. rangestate/restore.go has the protocol.
func (m *Machine) applyRestore(b *mvcc.Batch, e *Entry) (Result, error) {
	if !m.applyChange(e.Change, e.Position) {
		return Result{}, nil
	}
	m.raiseThresholds(e.Change.Restore.Thresholds)
	if to := e.Change.Restore.Rewind; to != 0 {
		return Result{Changed: true}, m.Data.Rewind(b, m.span, to)
	} else if m.State.Phase() != seampb.Restoration_LOADING {
		return Result{Changed: true}, nil
	}
	m.spanDeletes.replace(b, m.rangeID, mvcc.Tombstones{})
	return Result{Changed: true}, m.Data.Clear(b, m.span)
}

func (m *Machine) raiseThresholds(t *wire.Thresholds) {
	d := &m.Data
	d.GCThreshold, d.RequestThreshold = max(d.GCThreshold, t.History), max(d.RequestThreshold, t.Requests)
	d.DatedThreshold, d.CallThreshold = max(d.DatedThreshold, d.RequestThreshold, t.Dated), max(d.CallThreshold, t.Calls)
	latest := max(d.GCThreshold, d.DatedThreshold, d.CallThreshold)
	if m.State.Legacy == nil { // an old entry keeps its result
		latest = seampb.Round(latest)
	}
	d.Closed = max(d.Closed, latest)
	if d.RaiseDoubt(t.Doubt, t.Intact); t.ClearDoubt {
		d.ClearDoubt()
	}
}
