package apply

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A replica's records are in the engine's metadata, under a kind and the range's ID.
const (
	rangeStateRecord       = 'l'
	progressRecord         = mvcc.Progress
	spanDeleteRecord       = 't'
	lockRecord             = mvcc.Fleeting
	replicaTombstoneRecord = 'g'
	sourcesRecord          = 'c'
)

const recordKeySize = 9

func recordKey(kind byte, rangeID uint64) []byte {
	return appendRecordKey(make([]byte, 0, recordKeySize), kind, rangeID)
}

func appendRecordKey(b []byte, kind byte, rangeID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, kind), rangeID)
}

// MetaWriter is a batch, or the list of writes that goes with a snapshot. It copies
// what it is given.
type MetaWriter interface {
	SetMeta(key, value []byte)
	DeleteMeta(key []byte)
	SetProgress(t *mvcc.Track, record []byte, index uint64)
}

// MetaList is the MetaWriter that goes with a snapshot.
type MetaList []mvcc.MetaWrite

func (l *MetaList) SetMeta(key, value []byte) {
	*l = append(*l, mvcc.MetaWrite{Key: slices.Clone(key), Value: slices.Clone(value)})
}

func (l *MetaList) DeleteMeta(key []byte) { l.SetMeta(key, nil) }

func (l *MetaList) SetProgress(t *mvcc.Track, record []byte, _ uint64) { l.SetMeta(t.Key(), record) }

// The progress comes last, since all that is before it in the batch becomes durable with it (R17).

// SaveAll writes every record, as of a position.
func (m *Machine) SaveAll(w MetaWriter, s *Scratch, at rangestate.Position) {
	m.saveRangeState(w)
	m.spanDeletes.replace(w, m.rangeID, m.Data.Tombstones)
	m.lockRecords.save(w, s, m.rangeID, m.Data.Locks)
	m.saveProgress(w, s, at)
}

// Save writes what the entries up to a position have changed, in the batch that has their writes (R31).
func (m *Machine) Save(w MetaWriter, s *Scratch, at rangestate.Position) {
	if m.State != m.savedState || m.State.Legacy != nil { // nothing is deferred that a conversion, which commits in pieces, could overtake
		m.saveRangeState(w)
	}
	if m.Data.Tombstones.Len() != m.spanDeletes.saved.Len() {
		m.spanDeletes.add(w, m.rangeID, m.Data.Tombstones)
	}
	m.lockRecords.save(w, s, m.rangeID, m.Data.Locks)
	m.saveProgress(w, s, at)
}

// SaveCollected writes what a garbage collection has changed.
func (m *Machine) SaveCollected(w MetaWriter, s *Scratch, at rangestate.Position) {
	m.spanDeletes.update(w, m.rangeID, m.Data.Tombstones)
	m.saveProgress(w, s, at)
}

func (m *Machine) saveRangeState(w MetaWriter) {
	w.SetMeta(recordKey(rangeStateRecord, m.rangeID), wire.Encode(m.State.RangeState))
	m.savedState = m.State
}

func (m *Machine) saveProgress(w MetaWriter, scratch *Scratch, at rangestate.Position) {
	progress := m.progress(at)
	size := progress.SizeVT()
	scratch.record = slices.Grow(scratch.record[:0], size)[:size]
	_, _ = progress.MarshalToSizedBufferVT(scratch.record) // generated code has no way to fail
	w.SetProgress(m.Track, scratch.record, at.Index)
}

// progress returns a value, so that applying an entry need not allocate one.
func (m *Machine) progress(at rangestate.Position) wire.Progress {
	d := &m.Data
	return wire.Progress{
		Index: at.Index, Term: at.Term,
		Closed: d.Closed, GcThreshold: d.GCThreshold, RequestThreshold: d.RequestThreshold, RecordsUntil: d.RecordsUntil,
		LiveBytes: d.LiveBytes, GarbageBytes: d.GarbageBytes, GarbageSince: d.GarbageSince,
		DatedThreshold: d.DatedThreshold, DatedSince: d.DatedSince, NamedBytes: d.NamedBytes, DatedBytes: d.DatedBytes,
		CallThreshold: d.CallThreshold, Doubt: d.Doubt, Intact: d.Intact, RareUntil: d.RareUntil, Suspect: d.Suspect, RequestsSince: d.RequestsSince, SizeStale: m.SizeStale(),
		StoredBytes: d.StoredBytes, Divided: d.Divided, DeletedBytes: d.DeletedBytes, DeletedSince: d.DeletedSince, VacantAt: d.VacantAt,
	}
}

// Data returns the state of which the attachment and the progress are the parts.
func (a Attachment) Data(p *wire.Progress) eval.State {
	return eval.State{
		Closed: p.Closed, GCThreshold: p.GcThreshold, RequestThreshold: p.RequestThreshold, RecordsUntil: p.RecordsUntil,
		LiveBytes: p.LiveBytes, GarbageBytes: p.GarbageBytes, GarbageSince: p.GarbageSince,
		DatedThreshold: p.DatedThreshold, DatedSince: p.DatedSince, NamedBytes: p.NamedBytes, DatedBytes: p.DatedBytes,
		CallThreshold: p.CallThreshold, Doubt: p.Doubt, Intact: p.Intact, RareUntil: p.RareUntil, Suspect: p.Suspect, RequestsSince: p.RequestsSince, SizeStale: p.SizeStale, Tombstones: a.tombstones, Locks: a.locks,
		StoredBytes: p.StoredBytes, Divided: p.Divided, DeletedBytes: p.DeletedBytes, DeletedSince: p.DeletedSince, VacantAt: p.VacantAt,
	}
}

// readRecord passes a record to decode, if it exists; or each of them, if there are many.
func readRecord(engine *mvcc.Engine, kind byte, rangeID uint64, decode func([]byte) error) error {
	return engine.ScanMeta(recordKey(kind, rangeID), func(_, value []byte) error {
		if err := decode(value); err != nil {
			return fmt.Errorf("%w: range %d: %w", ErrUndecodable, rangeID, err)
		}
		return nil
	})
}

// ErrUndecodable means that one of a replica's records cannot be decoded.
var ErrUndecodable = errors.New("undecodable record")

// LoadStates returns the state of each initialized replica that the engine has.
func LoadStates(engine *mvcc.Engine) (states []rangestate.State, err error) {
	err = engine.ScanMeta([]byte{rangeStateRecord}, func(_, value []byte) error {
		state := &wire.RangeState{}
		if state.UnmarshalVT(value) != nil || state.Range == nil {
			return fmt.Errorf("%w: a range's state", ErrUndecodable)
		}
		states = append(states, rangestate.Pack(state))
		return nil
	})
	return states, err
}

// Load installs one of those with the rest of its records, and returns the position as of which they are.
func (m *Machine) Load(engine *mvcc.Engine, state rangestate.State, now time.Duration) (rangestate.Position, error) {
	var progress wire.Progress
	err := errors.Join(
		m.spanDeletes.load(engine, m.rangeID),
		m.lockRecords.load(engine, m.rangeID, now),
		readRecord(engine, progressRecord, m.rangeID, progress.UnmarshalVT),
	)
	m.Install(state, Attachment{m.spanDeletes.saved, m.lockRecords.saved}.Data(&progress))
	m.savedState = state
	return rangestate.Position{Index: progress.Index, Term: progress.Term}, err
}

// SaveLineage writes which stores a replica's data was copied from, and which it has contradicted (R22).
// That is kept beside its other records, but is not replicated.
func SaveLineage(w MetaWriter, rangeID uint64, l *wire.Lineage) {
	if key := recordKey(sourcesRecord, rangeID); l.SizeVT() == 0 {
		w.DeleteMeta(key)
	} else {
		w.SetMeta(key, wire.Encode(l))
	}
}

// LoadLineage returns what SaveLineage wrote.
func LoadLineage(engine *mvcc.Engine, rangeID uint64) (*wire.Lineage, error) {
	l := new(wire.Lineage)
	return l, readRecord(engine, sourcesRecord, rangeID, l.UnmarshalVT)
}
