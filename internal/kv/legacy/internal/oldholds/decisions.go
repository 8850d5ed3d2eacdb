package oldholds

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
)

// A decision is kept encoded, since a busy home has thousands and looks at next to none.
type decision struct {
	home, encoded []byte
	at            time.Duration
}

// Decide keeps a copy of a decision until it is closed (R30). at is as in Hold.
func (t *Table) Decide(d *oldpb.Decision, at time.Duration) {
	size := d.SizeVT()
	both := make([]byte, size+len(d.Home))
	_, _ = d.MarshalToSizedBufferVT(both[:size]) // generated code has no way to fail
	copy(both[size:], d.Home)
	t.putDecision(ID{d.Nonce, d.Born}, decision{both[size:], both[:size:size], at})
}

func (t *Table) putDecision(id ID, d decision) {
	if t.decisions == nil {
		t.decisions = map[ID]decision{}
	}
	t.decisions[id] = d
}

// Decision returns an attempt's decision, or nil.
func (t *Table) Decision(id ID) *oldpb.Decision {
	if t == nil {
		return nil
	}
	d, ok := t.decisions[id]
	if !ok {
		return nil
	}
	decoded := new(oldpb.Decision)
	_ = decoded.UnmarshalVT(d.encoded) // it was encoded or checked here
	return decoded
}

// Close forgets a decision, if there is one.
func (t *Table) Close(id ID) {
	if t != nil {
		delete(t.decisions, id)
	}
}

func (t *Table) sortedDecisions() []ID { return slices.SortedFunc(maps.Keys(t.decisions), compareIDs) }

func compareIDs(a, b ID) int {
	return cmp.Or(cmp.Compare(a.Born, b.Born), cmp.Compare(a.Nonce, b.Nonce))
}

func decodeDecision(data []byte) (ID, decision, bool) {
	var d oldpb.Decision
	ok := d.UnmarshalVT(data) == nil && d.Outcome != nil
	return ID{d.Nonce, d.Born}, decision{home: d.Home, encoded: bytes.Clone(data)}, ok
}

// Decisions returns them all, oldest first.
func (t *Table) Decisions() (all []*oldpb.Decision) {
	if t != nil {
		for _, id := range t.sortedDecisions() {
			all = append(all, t.Decision(id))
		}
	}
	return all
}
