package apply

import (
	"encoding/binary"
	"fmt"

	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// ReplicaTombstone returns the tombstone of a range's last replica here; it is empty if there was none.
func ReplicaTombstone(engine *mvcc.Engine, rangeID uint64) (*wire.ReplicaTombstone, error) {
	tombstone := &wire.ReplicaTombstone{}
	return tombstone, readRecord(engine, replicaTombstoneRecord, rangeID, tombstone.UnmarshalVT)
}

// EachReplicaTombstone calls fn for all that the store has.
func EachReplicaTombstone(engine *mvcc.Engine, fn func(rangeID uint64, _ *wire.ReplicaTombstone)) error {
	return engine.ScanMeta([]byte{replicaTombstoneRecord}, func(key, value []byte) error {
		tombstone := &wire.ReplicaTombstone{}
		if len(key) != recordKeySize || tombstone.UnmarshalVT(value) != nil {
			return fmt.Errorf("%w: a replica's tombstone", ErrUndecodable)
		}
		fn(binary.BigEndian.Uint64(key[1:]), tombstone)
		return nil
	})
}

// Erase swaps the machine's records for its replica's tombstone (R6).
func (m *Machine) Erase(w MetaWriter, s *Scratch, tombstone *wire.ReplicaTombstone) {
	w.SetMeta(recordKey(replicaTombstoneRecord, m.rangeID), wire.Encode(tombstone))
	if m.State.Initialized() {
		for _, kind := range []byte{rangeStateRecord, sourcesRecord, progressRecord} {
			w.DeleteMeta(recordKey(kind, m.rangeID))
		}
		m.spanDeletes.replace(w, m.rangeID, mvcc.Tombstones{})
		m.lockRecords.erase(w, s, m.rangeID)
	}
}
