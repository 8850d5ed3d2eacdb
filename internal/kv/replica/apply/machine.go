// Package apply is a replica's state machine: its replicated state, what each entry of the log does to
// that, and the records in which the engine keeps it. It knows of no Raft, caller, timer or other store.
package apply

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Machine is a range's replicated state, as of the entry last applied. It belongs to one goroutine.
type Machine struct {
	// Only this package changes these two, but for the sizes and span deletes that a collection puts right.
	State rangestate.State
	Data  eval.State
	// Counting is set while a collection has taken over Data.SizeStale.
	Counting bool
	// Track is its changes in the engine, marked with their indexes. Each Install begins another.
	Track *mvcc.Track

	rangeID uint64
	// span is the descriptor's, without the pointers to follow.
	span        keys.Span
	lastWritten lastWriteCache
	// These are how much of the state the engine has.
	savedState  rangestate.State
	spanDeletes spanDeleteRecords
	lockRecords lockRecords
}

// New returns the machine of a replica that is not initialized.
func New(rangeID uint64) Machine { return Machine{rangeID: rangeID} }

// Desc returns nil until the machine is initialized.
func (m *Machine) Desc() *seampb.Descriptor { return m.State.GetRange() }

// Span returns the range's keys.
func (m *Machine) Span() keys.Span { return m.span }

// SizeStale reports whether the sizes in Data are not to be trusted.
func (m *Machine) SizeStale() bool { return m.Data.SizeStale || m.Counting }

// Install replaces the whole state.
func (m *Machine) Install(state rangestate.State, data eval.State) {
	m.setState(state)
	m.Data, m.Track = data, mvcc.NewTrack(recordKey(progressRecord, m.rangeID))
}

func (m *Machine) setState(s rangestate.State) { m.State, m.span = s, s.Range.Span() }

// Clone returns a copy that can apply entries by itself. It must not be saved.
func (m *Machine) Clone() *Machine {
	c := &Machine{rangeID: m.rangeID}
	c.Install(m.State, m.Data)
	return c
}

// Split takes the state that a split leaves, and returns the state and the data of the right half. No key moves.
func (m *Machine) Split(left rangestate.State, leftBytes int64) (rangestate.State, eval.State, error) {
	m.Data.SizeStale = m.SizeStale()
	right := left.RightHalf()
	data := m.Data.Divide(left.Range.Span(), right.Range.Span(), leftBytes)
	right, err := legacy.Divide(right, &data)
	if err == nil {
		err = m.takeLegacy(legacy.Divide(left, &m.Data))
	}
	return right, data, err
}

// Merge takes the state that a Commit leaves, and the data of the right range. No key moves.
func (m *Machine) Merge(merged rangestate.State, right *Machine) error {
	before := m.lastWrites()
	merged, err := legacy.Join(merged, m.State, right.State, &m.Data, &right.Data)
	if err != nil {
		return err
	}
	m.setState(merged)
	m.Data.Join(&right.Data)
	m.Data.SizeStale = m.SizeStale() || right.SizeStale()
	m.keepLastWrites(before, right.lastWrites())
	return nil
}

// Scratch is memory that machines use in turn.
type Scratch struct {
	decoder wire.WritesDecoder
	fates   []Fate
	record  []byte
	name    [32]byte
}
