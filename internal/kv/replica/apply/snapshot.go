package apply

import (
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Attachment is what a snapshot carries of a range besides the entries under its keys.
type Attachment struct {
	tombstones mvcc.Tombstones
	holds      *holds.Table
}

// encode returns the holds, each after its length, then a zero, and then the tombstones. An
// empty attachment has no bytes.
func (a Attachment) encode() []byte {
	data := a.holds.Encode(nil)
	if a.tombstones.Len() > 0 {
		data = append(append(data, 0), a.tombstones.Encode()...)
	}
	return data
}

// DecodeAttachment takes a snapshot's, and does not keep data.
func DecodeAttachment(data []byte) (a Attachment, err error) {
	if a.holds, data, err = holds.Decode(data); err == nil && len(data) > 0 {
		a.tombstones, err = mvcc.DecodeTombstones(data[1:])
	}
	return a, err
}

// Comparison returns one for the snapshot that has the attachment, with nothing in it yet.
func (a Attachment) Comparison(h *wire.SnapshotHeader) *mvcc.Comparison {
	return mvcc.NewComparison(a.tombstones, h.Progress.GcThreshold)
}

// Complete returns the time up to which the replica has every write (R28).
func (m *Machine) Complete() int64 {
	if m.State.Loading() {
		return 0
	}
	if unstored := m.Data.Holds.Holds().Unstored(); unstored != 0 {
		return min(m.Data.Closed, unstored-1)
	}
	return m.Data.Closed
}

// Describe puts the state, which is as of a position, in a snapshot's header.
func (m *Machine) Describe(h *wire.SnapshotHeader, at rangestate.Position) {
	h.RangeState, h.Progress, h.Attachment = m.State.RangeState, new(m.progress(at)), Attachment{m.Data.Tombstones, m.Data.Holds}.encode()
}
