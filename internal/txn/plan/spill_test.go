package plan

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/cell"
)

// With another spelling, a repeat would miss the record that an earlier release made.
func TestSpillIDNeverChanges(t *testing.T) {
	if got := SpillID([]byte("house"), []byte("fee-17")); string(got) != "house\x005b939d41ffb6fd4afaf8ae2e706eb792" {
		t.Errorf("got %q", got)
	}
}

func TestSpilledPutStillCreates(t *testing.T) {
	w := &seampb.Write{Key: []byte("k"), RequestId: []byte("id"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT, Creates: true}}
	var p Plan
	var r Run
	if err := p.Make(Spill(w)); err != nil {
		t.Fatal(err)
	}
	r.Begin(&p)
	r.See(0, w.Key, &cell.Cell{Modified: 1, Created: 1, Version: 1})
	if r.Decide() || SpillResponse(w, p.Result(&r.Outcome, false)).Error.GetDeclined() != seampb.Decline_APPEND_ONLY {
		t.Errorf("the outcome is %v", &r.Outcome)
	}
}
