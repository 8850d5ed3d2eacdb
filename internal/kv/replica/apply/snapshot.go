package apply

import (
	"math"

	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/locks"
)

// Attachment is what a snapshot carries of a range besides the entries under its keys.
type Attachment struct {
	tombstones mvcc.Tombstones
	locks      *locks.Table
}

// encode returns the locks, each after its length, then a zero, and then the tombstones. An
// empty attachment has no bytes.
func (a Attachment) encode() []byte {
	data := a.locks.Encode(nil)
	if a.tombstones.Len() > 0 {
		data = append(append(data, 0), a.tombstones.Encode()...)
	}
	return data
}

// DecodeAttachment takes a snapshot's, and does not keep data.
func DecodeAttachment(data []byte) (a Attachment, err error) {
	if a.locks, data, err = locks.Decode(data, 0); err == nil && len(data) > 0 {
		a.tombstones, err = mvcc.DecodeTombstones(data[1:])
	}
	return a, err
}

// Comparison returns one for the snapshot that has the attachment, with nothing in it yet.
func (a Attachment) Comparison(h *wire.SnapshotHeader) *mvcc.Comparison {
	return mvcc.NewComparison(a.tombstones, h.Progress.GcThreshold, h.Progress.RequestThreshold)
}

// Complete returns the resolved timestamp, up to which the replica has every write (R28).
func (m *Machine) Complete() int64 {
	if m.State.Loading() {
		return 0
	}
	return m.Data.Locks.Resolved(m.Data.Closed)
}

// ComparableRequests returns the time after which the replica's records of request IDs must be like any later replica's.
// None of an earlier format need be, since they are yet to be converted.
func (m *Machine) ComparableRequests() int64 {
	if m.State.Legacy != nil || m.State.Loading() {
		return math.MaxInt64
	}
	return m.Data.RequestThreshold
}

// Describe puts the state, which is as of a position, in a snapshot's header.
func (m *Machine) Describe(h *wire.SnapshotHeader, at rangestate.Position) {
	h.RangeState, h.Progress, h.Attachment = m.State.RangeState, new(m.progress(at)), Attachment{m.Data.Tombstones, m.Data.Locks}.encode()
}
