package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A replica's records are in the engine's metadata, under a kind and the range's ID.
const (
	rangeStateRecord       = 'l'
	progressRecord         = mvcc.Restless
	spanDeleteRecord       = 't'
	holdRecord             = mvcc.Fleeting
	replicaTombstoneRecord = 'g'
)

const recordKeySize = 9

func recordKey(kind byte, rangeID uint64) []byte {
	return appendRecordKey(make([]byte, 0, recordKeySize), kind, rangeID)
}

func appendRecordKey(b []byte, kind byte, rangeID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, kind), rangeID)
}

// metaWriter is a batch, or the list of writes that goes with a snapshot. It copies
// what it is given.
type metaWriter interface {
	SetMeta(key, value []byte)
	DeleteMeta(key []byte)
}

type metaList []mvcc.MetaWrite

func (l *metaList) SetMeta(key, value []byte) {
	*l = append(*l, mvcc.MetaWrite{Key: slices.Clone(key), Value: slices.Clone(value)})
}

func (l *metaList) DeleteMeta(key []byte) { l.SetMeta(key, nil) }

func (r *Replica) saveAll(w metaWriter) {
	r.saveRangeState(w)
	r.checker.lineage.save(w, r.rangeID)
	r.saveProgress(w)
	r.spanDeletes.replace(w, r.rangeID, r.data.Tombstones)
	r.saveHolds(w, r.data.Holds)
}

func (r *Replica) saveRangeState(w metaWriter) {
	w.SetMeta(recordKey(rangeStateRecord, r.rangeID), wire.Encode(r.rangeState.RangeState))
}

func (r *Replica) saveProgress(w metaWriter) {
	scratch, progress := r.host.Scratch(), r.progress()
	size := progress.SizeVT()
	scratch.record = slices.Grow(appendRecordKey(scratch.record[:0], progressRecord, r.rangeID), size)
	key, value := scratch.record, scratch.record[recordKeySize:][:size]
	_, _ = progress.MarshalToSizedBufferVT(value) // generated code has no way to fail
	w.SetMeta(key, value)
}

// progress returns a value, so that applying an entry need not allocate one.
func (r *Replica) progress() wire.Progress {
	d := &r.data
	return wire.Progress{
		Index: r.raft.Applied().Index, Term: r.raft.Applied().Term,
		Closed: d.Closed, GcThreshold: d.GCThreshold, RequestThreshold: d.RequestThreshold, RecordsUntil: d.RecordsUntil,
		LiveBytes: d.LiveBytes, GarbageBytes: d.GarbageBytes, GarbageSince: d.GarbageSince,
		DatedThreshold: d.DatedThreshold, DatedSince: d.DatedSince, NamedBytes: d.NamedBytes, DatedBytes: d.DatedBytes,
		CallThreshold: d.CallThreshold, Doubt: d.Doubt, RareUntil: d.RareUntil, RequestsSince: d.RequestsSince, SizeStale: r.gc.sizeStale(),
		StoredBytes: d.StoredBytes, Divided: d.Divided, DeletedBytes: d.DeletedBytes, DeletedSince: d.DeletedSince, VacantAt: d.VacantAt,
	}
}

func dataFrom(p *wire.Progress, a Attachment) eval.State {
	return eval.State{
		Closed: p.Closed, GCThreshold: p.GcThreshold, RequestThreshold: p.RequestThreshold, RecordsUntil: p.RecordsUntil,
		LiveBytes: p.LiveBytes, GarbageBytes: p.GarbageBytes, GarbageSince: p.GarbageSince,
		DatedThreshold: p.DatedThreshold, DatedSince: p.DatedSince, NamedBytes: p.NamedBytes, DatedBytes: p.DatedBytes,
		CallThreshold: p.CallThreshold, Doubt: p.Doubt, RareUntil: p.RareUntil, RequestsSince: p.RequestsSince, SizeStale: p.SizeStale, Tombstones: a.tombstones, Holds: a.holds,
		StoredBytes: p.StoredBytes, Divided: p.Divided, DeletedBytes: p.DeletedBytes, DeletedSince: p.DeletedSince, VacantAt: p.VacantAt,
	}
}

// readRecord passes a record to decode, if it exists; or each of them, if there are many.
func (e *Env) readRecord(kind byte, rangeID uint64, decode func([]byte) error) error {
	return e.Engine.ScanMeta(recordKey(kind, rangeID), func(_, value []byte) error {
		if err := decode(value); err != nil {
			return fmt.Errorf("%w: range %d: %w", ErrUndecodable, rangeID, err)
		}
		return nil
	})
}

// ReplicaTombstone returns the tombstone of a range's last replica here; it is empty if there was none.
func (e *Env) ReplicaTombstone(rangeID uint64) (*wire.ReplicaTombstone, error) {
	tombstone := &wire.ReplicaTombstone{}
	return tombstone, e.readRecord(replicaTombstoneRecord, rangeID, tombstone.UnmarshalVT)
}

// ErrUndecodable means that one of a replica's records cannot be decoded.
var ErrUndecodable = errors.New("undecodable record")
