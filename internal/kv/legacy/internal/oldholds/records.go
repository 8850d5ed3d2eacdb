package oldholds

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
)

// Each hold and each decision has a record of its own, which is its kind and its encoding.
const (
	holdRecord     = 'h'
	decisionRecord = 'd'
)

// A change is a hold, or else a decision.
type change struct {
	hold     *oldpb.Hold
	id       ID
	decision []byte
}

func (c change) appendRecord(b []byte) []byte {
	if c.hold == nil {
		return append(append(b, decisionRecord), c.decision...)
	}
	size := c.hold.SizeVT()
	b = slices.Grow(append(b, holdRecord), size)
	_, _ = c.hold.MarshalToSizedBufferVT(b[len(b):][:size]) // generated code has no way to fail
	return b[:len(b)+size]
}

func (t *Table) all() (changes []change) {
	for h := range t.set.All() {
		changes = append(changes, change{hold: h.Hold})
	}
	for _, id := range t.sortedDecisions() {
		changes = append(changes, change{id: id, decision: t.decisions[id].encoded})
	}
	return changes
}

var errMalformed = errors.New("a malformed record of a transaction")

// Load adds what a saved record holds.
func (t *Table) Load(record []byte) error {
	if len(record) > 0 && record[0] == decisionRecord {
		id, d, ok := decodeDecision(record[1:])
		if !ok {
			return errMalformed
		}
		t.putDecision(id, d)
		return nil
	}
	h := new(oldpb.Hold)
	if len(record) == 0 || record[0] != holdRecord || h.UnmarshalVT(record[1:]) != nil || h.Leg == nil || h.Timestamp <= 0 {
		return errMalformed
	}
	if adds := h.Mode == oldpb.Hold_RESERVED || h.Mode == oldpb.Hold_COMMITTED; adds && len(h.Leg.Writes) != 1 {
		return errMalformed
	}
	t.Add(Hold{Hold: h})
	return nil
}

// Encode appends the whole table, for a snapshot.
func (t *Table) Encode(b []byte) []byte {
	if t == nil {
		return b
	}
	var record []byte
	for _, c := range t.all() {
		record = c.appendRecord(record[:0])
		b = append(binary.AppendUvarint(b, uint64(len(record))), record...)
	}
	return b
}

// Decode reverses Encode, up to a zero byte or the end, and returns the rest. It does not keep data.
func Decode(data []byte) (t *Table, rest []byte, err error) {
	for len(data) > 0 && data[0] != 0 {
		if t == nil {
			t = new(Table)
		}
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n) {
			return nil, nil, errMalformed
		}
		if err := t.Load(data[n:][:size]); err != nil {
			return nil, nil, err
		}
		data = data[n+int(size):]
	}
	return t, data, nil
}
