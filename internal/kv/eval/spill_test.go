package eval

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/cell"
	"github.com/seamkv/seam/internal/txn/plan"
	"github.com/seamkv/seam/internal/txn/steps"
)

// asTransaction runs a write as its coordinator would at a timestamp, once its key has spilled.
func asTransaction(t *testing.T, w *seampb.Write, held cell.Cell, ts int64) (*seampb.Response, *seampb.RequestStatus, cell.Cell) {
	var p plan.Plan
	var run plan.Run
	check(t, p.Make(plan.Spill(w)))
	run.Begin(&p)
	run.See(0, w.Key, &held)
	goesAhead := run.Decide()
	run.Outcome.Timestamp = ts
	switch kind, value := run.Change(0, new([]byte)); {
	case !goesAhead, kind == seampb.Step_READ:
	case kind == seampb.Step_DELETE:
		held = cell.Cell{}
	default:
		held.Write(kind, value, ts)
	}
	status, err := statusOfTransaction(steps.AppendRecord(nil, 0, &run.Outcome), nil)
	check(t, err)
	return plan.SpillResponse(w, p.Result(&run.Outcome, false)), status, held
}

// bothWays applies a write to a replica, and requires the same of it as a transaction.
func (r *replica) bothWays(t *testing.T, w *seampb.Write) *seampb.Response {
	t.Helper()
	before := cell.Of(r.get(string(w.Key)))
	want := r.apply(w)
	got, status, after := asTransaction(t, w, before, r.Closed)
	if !got.EqualVT(want) {
		t.Fatalf("%.600v\nis answered %.300v\nand as a transaction %.300v", w, want, got)
	}
	if left := cell.Of(r.get(string(w.Key))); !bytes.Equal(left.Value, after.Value) ||
		[...]int64{left.Modified, left.Created, left.Version} != [...]int64{after.Modified, after.Created, after.Version} {
		t.Fatalf("%.600v\nleaves %.20v, and as a transaction %.20v", w, left, after)
	}
	branches := 0
	for m := w.Mutation; m != nil; m = m.Otherwise {
		branches++
	}
	truth := decided(want.Error == nil && !want.BelowFloor && int(want.Skipped) < branches, want.Timestamp)
	if told := r.ask(string(w.Key), string(w.RequestId)).Request; !told.EqualVT(truth) || !status.EqualVT(truth) || truth.Timestamp == 0 {
		t.Fatalf("%.600v\nwas %v, but its status is %v, and as a transaction %v", w, truth, told, status)
	}
	return want
}

func randomChain(rng *rand.Rand, length int) (m *seampb.Mutation) {
	value := func() []byte {
		return []byte([]string{"", "0", "7", "-7", "text", "+3", " 1", fmt.Sprint(math.MaxInt64)}[rng.IntN(8)])
	}
	number := func() int64 { return []int64{0, 1, 2, -7, 70, math.MaxInt64, math.MinInt64}[rng.IntN(7)] }
	for range length {
		m = &seampb.Mutation{Otherwise: m}
		switch m.Kind = []seampb.Mutation_Kind{seampb.Mutation_NONE, seampb.Mutation_PUT, seampb.Mutation_DELETE, seampb.Mutation_ADD, seampb.Mutation_TOUCH}[rng.IntN(5)]; m.Kind {
		case seampb.Mutation_PUT:
			m.Value = value()
		case seampb.Mutation_ADD:
			if m.Delta = number(); rng.IntN(2) == 0 {
				m.Floor = new(number())
			}
		}
		for range rng.IntN(3) + 5*(length/seampb.MaxChain) {
			m.Conditions = append(m.Conditions, &seampb.Condition{
				Target: seampb.Condition_Target(rng.IntN(4)), Relation: seampb.Condition_Relation(rng.IntN(4)), Value: value(), Number: number(),
			})
		}
	}
	return m
}

func TestRandomWritesGetTheSameAnswersAsTransactions(t *testing.T) {
	r, rng := newReplica(t), rand.New(rand.NewPCG(1, 2))
	r.proposal.Strict = true
	reasons := make(map[seampb.Decline_Reason]bool)
	for i := range 5000 {
		chain := randomChain(rng, []int{1, 1, 1, 2, 2, 3, 5, seampb.MaxChain}[rng.IntN(8)])
		got := r.bothWays(t, &seampb.Write{Key: []byte("k"), Mutation: chain, RequestId: fmt.Append(nil, i), WantPrevious: rng.IntN(2) == 0})
		reasons[got.Error.GetDeclined()] = true
	}
	if len(reasons) != 4 {
		t.Errorf("the only reasons were %v", reasons)
	}
}

func TestLargestWritesGetTheSameAnswersAsTransactions(t *testing.T) {
	r, large := newReplica(t), make([]byte, keys.MaxValueSize)
	r.proposal.Strict = true
	putLarge := func(otherwise *seampb.Mutation, conditions ...*seampb.Condition) *seampb.Mutation {
		return &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: large, Conditions: conditions, Otherwise: otherwise}
	}
	never, touch := &seampb.Condition{}, &seampb.Mutation{Kind: seampb.Mutation_TOUCH}
	for i, m := range []*seampb.Mutation{
		putLarge(nil), putLarge(nil, &seampb.Condition{Value: large}), putLarge(putLarge(nil), never), putLarge(add(1), never), touch, putLarge(touch, never),
	} {
		w := &seampb.Write{Key: bytes.Repeat([]byte("k"), keys.MaxKeySize), Mutation: m, RequestId: fmt.Append(nil, i), WantPrevious: true}
		if err := plan.CheckSpill(w); err != nil {
			t.Errorf("write %d: %v", i, err)
		} else {
			r.bothWays(t, w)
		}
	}
}

// A replica of an earlier build must make the same record.
func TestEntryFromBeforeStrictRecordsNothingNew(t *testing.T) {
	r := newReplica(t)
	r.request("open", 0, put("text"))
	expect(t, r.request("sum", 0, add(1)), `error {code: INVALID_ARGUMENT}`)
	if got := r.request("upsert", 0, mutation(t, `conditions {} otherwise {kind: PUT value: "1"}`)); got.RanOtherwise {
		t.Errorf("the record is %v", got)
	}
	r.request("refused", 0, mutation(t, `kind: PUT conditions {}`))
	expect(t, r.ask("k", "upsert"), `request {state: APPLIED timestamp: 3}`)
	expect(t, r.ask("k", "refused"), `request {state: DECLINED timestamp: 4}`)
}
