package holds

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A decision is kept encoded, since a busy home has thousands and looks at next to none.
type decision struct {
	home, encoded []byte
	at            time.Duration
}

// Decide keeps a copy of a decision until it is closed (R30). at is as in Hold.
func (t *Table) Decide(d *seampb.Decision, at time.Duration) {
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
	if old, ok := t.decisions[id]; ok { // a caller had both halves of a merge decide it
		t.bytes -= recordSize(len(old.encoded))
	}
	t.decisions[id], t.bytes = d, t.bytes+recordSize(len(d.encoded))
	t.unsaved = append(t.unsaved, change{id: id, decision: d.encoded})
}

// Decision returns an attempt's decision, or nil.
func (t *Table) Decision(id ID) *seampb.Decision {
	if t == nil {
		return nil
	}
	d, ok := t.decisions[id]
	if !ok {
		return nil
	}
	decoded := new(seampb.Decision)
	_ = decoded.UnmarshalVT(d.encoded) // it was encoded or checked here
	return decoded
}

// Close forgets a decision, if there is one.
func (t *Table) Close(id ID) {
	if t == nil {
		return
	}
	if d, ok := t.decisions[id]; ok {
		delete(t.decisions, id)
		t.bytes -= recordSize(len(d.encoded))
		t.unsaved = append(t.unsaved, change{id: id, gone: true})
	}
}

// Decisions returns how many are not closed.
func (t *Table) Decisions() int {
	if t == nil {
		return 0
	}
	return len(t.decisions)
}

// DecidedBy returns the attempts whose decisions were here by some time, oldest first.
func (t *Table) DecidedBy(by time.Duration) (ids []ID) {
	for id, d := range t.decisions {
		if d.at <= by {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, compareIDs)
	return ids
}

func (t *Table) sortedDecisions() []ID { return slices.SortedFunc(maps.Keys(t.decisions), compareIDs) }

func compareIDs(a, b ID) int {
	return cmp.Or(cmp.Compare(a.Born, b.Born), cmp.Compare(a.Nonce, b.Nonce))
}

func decodeDecision(data []byte) (ID, decision, bool) {
	var d seampb.Decision
	ok := d.UnmarshalVT(data) == nil && d.Outcome != nil
	return ID{d.Nonce, d.Born}, decision{home: d.Home, encoded: bytes.Clone(data)}, ok
}
