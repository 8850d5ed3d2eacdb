package replica

import (
	"encoding/binary"
	"fmt"

	"github.com/seamkv/seam/internal/eval"
	"github.com/seamkv/seam/internal/mvcc"
	"github.com/seamkv/seam/internal/wire"
)

// A replica's records are in the engine's metadata, under a kind and the range's ID.
const (
	layoutRecord     = 'l'
	progressRecord   = 'p'
	tombstonesRecord = 't'
	graveRecord      = 'g'
)

func recordKey(kind byte, rangeID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), kind), rangeID)
}

// metaWriter is a batch, or the list of writes that goes with a snapshot.
type metaWriter interface {
	SetMeta(key, value []byte)
	DeleteMeta(key []byte)
}

type metaList []mvcc.MetaWrite

func (l *metaList) SetMeta(key, value []byte) {
	*l = append(*l, mvcc.MetaWrite{Key: key, Value: value})
}
func (l *metaList) DeleteMeta(key []byte) { l.SetMeta(key, nil) }

func (r *Replica) saveAll(w metaWriter) {
	r.saveLayout(w)
	r.saveProgress(w)
	r.saveTombstones(w)
}

func (r *Replica) saveLayout(w metaWriter) {
	w.SetMeta(recordKey(layoutRecord, r.rangeID), encode(0, r.layout))
}

func (r *Replica) saveProgress(w metaWriter) {
	w.SetMeta(recordKey(progressRecord, r.rangeID), encode(0, r.progress()))
}

func (r *Replica) saveTombstones(w metaWriter) {
	if key := recordKey(tombstonesRecord, r.rangeID); r.data.Tombstones.Len() == 0 {
		w.DeleteMeta(key)
	} else {
		w.SetMeta(key, r.data.Tombstones.Encode())
	}
}

func (r *Replica) progress() *wire.Progress {
	d := &r.data
	return &wire.Progress{
		Index: r.applied.index, Term: r.applied.term,
		Last: d.Last, Horizon: d.Horizon, RequestHorizon: d.RequestHorizon, RecordsUntil: d.RecordsUntil,
		LiveBytes: d.LiveBytes, GarbageBytes: d.GarbageBytes, GarbageSince: d.GarbageSince,
		RequestsSince: d.RequestsSince, SizeStale: r.sizeStale(),
	}
}

func dataFrom(p *wire.Progress, tombstones mvcc.Tombstones) eval.State {
	return eval.State{
		Last: p.Last, Horizon: p.Horizon, RequestHorizon: p.RequestHorizon, RecordsUntil: p.RecordsUntil,
		LiveBytes: p.LiveBytes, GarbageBytes: p.GarbageBytes, GarbageSince: p.GarbageSince,
		RequestsSince: p.RequestsSince, SizeStale: p.SizeStale, Tombstones: tombstones,
	}
}

// readRecord passes a record to decode, if it exists.
func (e *Env) readRecord(kind byte, rangeID uint64, decode func([]byte) error) error {
	return e.Engine.ScanMeta(recordKey(kind, rangeID), func(_, value []byte) error {
		if err := decode(value); err != nil {
			return fmt.Errorf("%w: range %d: %w", ErrSenseless, rangeID, err)
		}
		return nil
	})
}

// Grave returns the grave of a range's last replica here; it is empty if there was none.
func (e *Env) Grave(rangeID uint64) (*wire.Grave, error) {
	grave := &wire.Grave{}
	return grave, e.readRecord(graveRecord, rangeID, grave.UnmarshalVT)
}
