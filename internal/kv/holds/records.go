package holds

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
)

// Each hold and each decision has a record of its own, which is its kind and its encoding.
const (
	holdRecord     = 'h'
	decisionRecord = 'd'
)

// recordSize is the most that a record takes in Encode.
func recordSize(encoded int) int64 { return int64(encoded) + 1 + binary.MaxVarintLen32 }

// A change adds or removes a hold, or else a decision.
type change struct {
	hold     *seampb.Hold
	id       ID
	decision []byte
	gone     bool
}

// appendName appends what tells the change's record from the range's others.
func (c change) appendName(b []byte) []byte {
	h := c.hold
	if h == nil {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, decisionRecord), uint64(c.id.Born)), c.id.Nonce)
	}
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, holdRecord), uint64(h.Timestamp)), h.Nonce)
	// A caller chooses all that, and may choose the same for many keys.
	b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, uint64(h.Born)), uint64(h.Leg.Index))
	return append(b, h.Leg.Key...)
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

// Writer takes records, which it copies.
type Writer interface {
	SetMeta(key, value []byte)
	DeleteMeta(key []byte)
}

// write gives changes to a writer, under keys that begin with a prefix. It may use the prefix's spare room.
func write(w Writer, prefix []byte, changes []change) {
	for _, c := range changes {
		key := c.appendName(prefix)
		if c.gone {
			w.DeleteMeta(key)
		} else {
			w.SetMeta(key, c.appendRecord(key[len(key):]))
		}
	}
}

// Unsaved reports whether the table has changed since it was last saved.
func (t *Table) Unsaved() bool { return t != nil && len(t.unsaved) > 0 }

// Save writes what has changed since the table was last saved.
func (t *Table) Save(w Writer, prefix []byte) {
	write(w, prefix, t.unsaved)
	clear(t.unsaved)
	t.unsaved = t.unsaved[:0]
}

// SaveAll writes every record, where there are none.
func (t *Table) SaveAll(w Writer, prefix []byte) {
	if t != nil {
		write(w, prefix, t.all(false))
		t.unsaved = nil
	}
}

// Erase deletes every record that was saved.
func (t *Table) Erase(w Writer, prefix []byte) {
	if t != nil {
		t.Save(w, prefix)
		write(w, prefix, t.all(true))
	}
}

func (t *Table) all(gone bool) (changes []change) {
	for h := range t.set.All() {
		changes = append(changes, change{hold: h.Hold, gone: gone})
	}
	for _, id := range t.sortedDecisions() {
		changes = append(changes, change{id: id, decision: t.decisions[id].encoded, gone: gone})
	}
	return changes
}

var errMalformed = errors.New("a malformed record of a transaction")

// Load adds what a saved record holds.
func (t *Table) Load(record []byte) error {
	defer func() { t.unsaved = nil }()
	if len(record) > 0 && record[0] == decisionRecord {
		id, d, ok := decodeDecision(record[1:])
		if !ok {
			return errMalformed
		}
		t.putDecision(id, d)
		return nil
	}
	h := new(seampb.Hold)
	if len(record) == 0 || record[0] != holdRecord || h.UnmarshalVT(record[1:]) != nil || h.Leg == nil || h.Timestamp <= 0 {
		return errMalformed
	}
	if adds := h.Mode == seampb.Hold_RESERVED || h.Mode == seampb.Hold_COMMITTED; adds && len(h.Leg.Writes) != 1 {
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
	for _, c := range t.all(false) {
		record = c.appendRecord(record[:0])
		b = append(binary.AppendUvarint(b, uint64(len(record))), record...)
	}
	return b
}

// Digest hashes every record, in no order: a restart changes that.
func (t *Table) Digest() (sum uint64) {
	if t == nil {
		return 0
	}
	var record []byte
	for _, c := range t.all(false) {
		record = c.appendRecord(record[:0])
		sum += xxhash.Sum64(record)
	}
	return sum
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

// Arrived says when a table that was just loaded or decoded came to this replica.
func (t *Table) Arrived(at time.Duration) {
	if t == nil {
		return
	}
	for _, list := range [][]Hold{t.set.points, t.set.spans} {
		for i := range list {
			list[i].At = at
		}
	}
	for id, d := range t.decisions {
		d.at = at
		t.decisions[id] = d
	}
}
