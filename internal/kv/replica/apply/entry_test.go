package apply

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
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
