//go:build !race

package salvage

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// oneStepEach is stores on which entry 11 of each range is one step of an attempt, if it has any.
type oneStepEach struct {
	*payment
	steps map[uint64]*seampb.TxnCommand
	paid  [3]int64
}

func (o *oneStepEach) replay(b *mvcc.Batch, s *Source, visit Visitor) (*eval.State, error) {
	data, step := new(eval.State), o.steps[s.Range]
	if visit(10, nil, data); step == nil || s.Omits(raftgroup.Entry{Position: rangestate.Position{Index: 11}}) {
		return data, nil
	}
	w := &seampb.Write{Key: step.Legs[0].Key, Nonce: 1, Born: 1, Txn: step}
	_, err := eval.Write(b, data, keys.Span{}, eval.Proposal{}, w, nil)
	visit(11, &wire.Writes{Writes: []*seampb.Write{w}}, data)
	return data, err
}

func (o *oneStepEach) Examine(requests []*Request) (responses []*Response, _ error) {
	for _, req := range requests {
		response, err := Disk{Engine: o.engine, Replay: o.replay}.Examine(context.Background(), req)
		must(o.t, err)
		responses = append(responses, response)
	}
	return responses, nil
}

func (o *oneStepEach) Export(requests []*Request) ([]*Response, error) {
	for _, req := range requests {
		for _, part := range req.Parts {
			b := o.engine.NewBatch()
			data, err := o.replay(b, part.Source, func(uint64, *wire.Writes, *eval.State) {})
			must(o.t, err)
			must(o.t, part.endHolds(b, data))
			for i := range o.paid {
				if key := []byte{byte('a' + i)}; part.Source.Span().Contains(key) {
					v, err := b.Present(key, data.Tombstones)
					must(o.t, err)
					o.paid[i] = v.Count
				}
			}
		}
	}
	return nil, nil
}

// expectPaid checks how often a salvage pays "a", "b" and "c".
func expectPaid(t *testing.T, want [3]int64, steps map[uint64]*seampb.TxnCommand, survivors ...*Survivor) {
	t.Helper()
	engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
	must(t, err)
	defer engine.Close()
	stores := &oneStepEach{payment: &payment{t: t, engine: engine}, steps: steps}
	result, err := Run(survivors, stores)
	if must(t, err); stores.paid != want {
		t.Errorf("it pays %v, not %v, and reports %d attempts, from %s", stores.paid, want, len(result.Doubts), summarize(result.Sources))
	}
}

func pay(accounts string) (legs []*seampb.Leg) {
	for _, key := range []byte(accounts) {
		legs = append(legs, &seampb.Leg{Key: []byte{key}, Writes: []*seampb.LegWrite{{Kind: seampb.Step_ADD, Delta: 1}}})
	}
	return legs
}

var splitAtB = &wire.Change{Generation: 5, Split: &wire.Split{Key: []byte("b"), Right: 3}}

// The request ID is free in a sound range, so a retry will pay both keys.
func TestRefutedCommitIsCutFromBothHalvesOfALaterSplit(t *testing.T) {
	for _, accounts := range []string{"ab", "ba"} {
		steps := map[uint64]*seampb.TxnCommand{
			1: {Kind: seampb.TxnCommand_COMMIT, Legs: pay(accounts), Outcome: &seampb.Outcome{}, Held: []*seampb.Leg{{Key: []byte("id")}}, HeldId: 1},
		}
		home := func() *Replica { return copyOf(rangeOf(1, "", "c", 5), 2, nil, splitAtB) }
		atID := func() *Replica { return copyOf(rangeOf(2, "c", "", 5), 2) }
		expectPaid(t, [3]int64{}, steps, store(1, home(), atID()), store(2, atID()).with(removed(1)))
		expectPaid(t, [3]int64{}, steps, store(1, home(), atID()), store(2, home(), atID()).with(rebooted))
	}
}

// Stores 1 and 3 committed a payment and a split. Store 2 took the left half's snapshot, and helped
// to settle the split. Then 3 was lost, and 1 rebooted without having heard that either was committed.
func TestRebootDividesNoPaymentWhoseHomeIsInASettledSplit(t *testing.T) {
	steps := map[uint64]*seampb.TxnCommand{
		1: {Kind: seampb.TxnCommand_COMMIT, Legs: pay("b"), Outcome: &seampb.Outcome{Timestamp: 100}, Held: []*seampb.Leg{{Key: []byte("c")}}},
		2: {Kind: seampb.TxnCommand_PREPARE, Legs: pay("c"), Home: []byte("b")},
	}
	home := rangeOf(1, "", "c", 5)
	left := home.Apply(splitAtB, rangestate.Position{Index: 12, Term: 2}).Apply(&wire.Change{SettleSplit: 3}, rangestate.Position{Index: 13, Term: 2})
	installed := &Replica{Stages: []*Stage{{Index: 13, Term: 2, State: left.RangeState}}, Committed: 13, Usable: 13, Last: &wire.Position{Index: 13, Term: 2}}
	held := func() *Replica { return copyOf(rangeOf(2, "c", "", 5), 2, nil) }
	expectPaid(t, [3]int64{0, 1, 1}, steps, store(1, copyOf(home, 2, nil, splitAtB), held()).with(rebooted), store(2, installed, held()))
}
