package wire

import "encoding/binary"

// An append in a frame is a row of unsigned varints, and then each entry after its length.
const appendFields = 11

// Add packs an APPEND that has no introduction. It gets the frame's next number.
func (f *Frame) Add(m *Message) {
	var pressing uint64
	if m.Pressing {
		pressing = 1
	}
	data := f.Appends
	for _, field := range [appendFields]uint64{
		m.Range, m.From, m.To, m.Term, m.Index, m.LogTerm, m.EntriesTerm, m.Commit, m.Kept, pressing, uint64(len(m.Entries)),
	} {
		data = binary.AppendUvarint(data, field)
	}
	for _, e := range m.Entries {
		data = append(binary.AppendUvarint(data, uint64(len(e))), e...)
	}
	f.Appends = data
}

// Appends reads a frame's appends in place.
type Appends struct {
	rest   []byte
	number uint64
}

// Read begins at the first append.
func (f *Frame) Read() Appends { return Appends{f.Appends, f.First} }

// Next fills in a message that is new, or that only Next has filled before. Its entries alias
// the frame. It reports false at the end, and at whatever no store would have packed.
func (a *Appends) Next(m *Message) bool {
	var f [appendFields]uint64
	for i := range f {
		var ok bool
		if f[i], ok = a.uvarint(); !ok {
			return false
		}
	}
	m.Range, m.From, m.To, m.Term, m.Index, m.LogTerm, m.EntriesTerm, m.Commit, m.Kept = f[0], f[1], f[2], f[3], f[4], f[5], f[6], f[7], f[8]
	m.Pressing, m.Number, m.Entries = f[9] != 0, a.number, m.Entries[:0]
	for range f[10] {
		size, ok := a.uvarint()
		if !ok || size > uint64(len(a.rest)) {
			a.rest = nil
			return false
		}
		m.Entries, a.rest = append(m.Entries, a.rest[:size:size]), a.rest[size:]
	}
	a.number++
	return true
}

func (a *Appends) uvarint() (uint64, bool) {
	value, n := binary.Uvarint(a.rest)
	if n <= 0 {
		a.rest = nil
		return 0, false
	}
	a.rest = a.rest[n:]
	return value, true
}

// Acknowledges reports whether a batch, which may be nil, is one that follows a sync. Commits wait for those.
func (b *Batch) Acknowledges() bool { return len(b.GetFrames()) > 0 && len(b.Frames[0].Acked) > 0 }

// Runs is a set of numbers, as pairs of a first one and a count. While nothing goes wrong, it is one pair.
type Runs []uint64

// With adds a number.
func (r Runs) With(number uint64) Runs {
	if n := len(r); n > 0 && r[n-2]+r[n-1] == number {
		r[n-1]++
		return r
	}
	return append(r, number, 1)
}

// All yields the start and the end of each run.
func (r Runs) All(yield func(lo, hi uint64) bool) {
	for ; len(r) >= 2 && yield(r[0], r[0]+r[1]); r = r[2:] {
	}
}
