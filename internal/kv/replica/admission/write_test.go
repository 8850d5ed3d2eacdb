package admission

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestATransactionsSpanDeleteIsOne(t *testing.T) {
	span := &seampb.Leg{End: []byte("z")}
	w := &seampb.Write{Mutation: new(seampb.Mutation), Txn: &seampb.TxnCommand{Legs: []*seampb.Leg{span}}}
	reads := w.DeletesSpan()
	if span.Writes = []*seampb.LegWrite{{Kind: seampb.Step_DELETE}}; reads || !w.DeletesSpan() {
		t.Fatalf("a leg that reads a span counts: %v; one that deletes it: %v", reads, w.DeletesSpan())
	}
}
