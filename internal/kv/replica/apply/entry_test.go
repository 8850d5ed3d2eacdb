package apply

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Commit ef3e152a logged it, and then crashed at each start.
func TestEntryWithAMixedWriteOpensAndLoadsNothing(t *testing.T) {
	load := &seampb.Load{Records: []*seampb.RequestRecord{{Key: []byte("k"), Id: []byte{1}}}}
	entry := wire.EncodeChecked(0, &wire.Writes{Writes: []*seampb.Write{{Asks: true, Mutation: new(seampb.Mutation), Load: load}}})
	m := &Machine{State: rangestate.State{RangeState: new(wire.RangeState)}}
	writes, err := m.Decode(new(Scratch), entry[1:])
	if err != nil {
		t.Fatal(err)
	}
	if w := writes.Writes[0]; w.Kind() != seampb.LoadWrite || len(w.Load.Records) > 0 {
		t.Errorf("it would apply %v", w)
	}
}

// No leader proposes such an entry any more, but an upgraded log may hold one. Only its leader has answers to fill in.
func TestEveryReplicaCutsACostlyEntryOfAnEarlierVersionAtTheSameWrite(t *testing.T) {
	const valueBytes, touches = 256 << 10, 100
	writes := []*seampb.Write{{Key: []byte("key"), Nonce: 1, Born: 1, Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: make([]byte, valueBytes)}}}
	for i := range uint64(touches) {
		writes = append(writes, &seampb.Write{Key: []byte("key"), Nonce: 2 + i, Born: 1, Mutation: &seampb.Mutation{Kind: seampb.Mutation_TOUCH}})
	}
	for _, leads := range []bool{false, true} {
		engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
		if err != nil {
			t.Fatal(err)
		}
		entry := &Entry{Writes: &wire.Writes{Proposed: 1, Writes: writes}}
		if leads {
			entry.Responses, entry.Items = make([]seampb.Response, len(writes)), make([]seampb.Item, len(writes))
		}
		m, b := &Machine{State: rangestate.State{RangeState: new(wire.RangeState)}}, engine.NewBatch()
		result, err := m.Apply(b, new(Scratch), entry)
		if err := errors.Join(err, b.Commit(), engine.Close()); err != nil {
			t.Fatal(err)
		}
		const taken = 1 + MaxHandled/valueBytes + 1 // the put, the touches that fit, and the one that goes over
		if want := slices.Concat(slices.Repeat([]Fate{Done}, taken), slices.Repeat([]Fate{PutOff}, len(writes)-taken)); !slices.Equal(result.Fates, want) {
			t.Errorf("a replica that leads: %v; the fates are %v, want %v", leads, result.Fates, want)
		}
	}
}
