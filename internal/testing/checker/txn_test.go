package checker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"
)

// A flaw is a mistake that a bank makes now and then.
type flaw string

// bank is a model that also runs transactions, on the balances "m" to "o" and the other keys.
type bank struct {
	model
	flaw flaw
	// The flaw strikes once, and not while the reply is to be lost: that may leave no trace.
	struck, lost bool
}

const floorOfBalances = -1 << 39

func bankHistory(seed uint64, flaw flaw) *bank {
	b := &bank{flaw: flaw, model: model{
		Rand: rand.New(rand.NewPCG(seed, 1)), now: 1000,
		keys: []string{"a", "b", "c", "d", "e", "m", "n", "o"}, versions: map[string][]Row{},
		history: &History{Began: time.Unix(0, 0), Aftermath: &Aftermath{Ranges: []Range{{}}}},
	}}
	for i := range 300 {
		if b.IntN(2) == 0 {
			b.transact(i)
			continue
		}
		before := b.versions["n"]
		if b.step(i); b.history.Ops[len(b.history.Ops)-1].Kind == Add && b.history.Ops[len(b.history.Ops)-1].Outcome == Unknown {
			b.history.Ops, b.versions["n"] = b.history.Ops[:len(b.history.Ops)-1], before
		}
	}
	final := &Op{Kind: Scan, Final: true, Outcome: OK, Call: never - 2, Return: never - 1}
	b.now += 10
	b.read(final)
	b.history.Ops = append(b.history.Ops, final)
	return b
}

func (b *bank) strikes(f flaw) bool {
	hit := b.flaw == f && !b.lost && !b.struck && b.now > 1200
	b.struck = b.struck || hit
	return hit
}

func (b *bank) request(i int) *Op {
	receipt := func(branch string) Leg { return Leg{Kind: Put, Key: fmt.Sprintf("r%03d", i), Value: branch} }
	b.keys = append(b.keys, receipt("").Key)
	op, keys := &Op{Kind: Txn}, b.Perm(5)
	x, y := b.keys[keys[0]], b.keys[keys[1]]
	switch b.IntN(4) {
	case 0:
		op.If = []Leg{{Kind: Get, Key: x, Expect: b.seenBefore(&Op{Key: x})}}
		if b.IntN(2) == 0 {
			op.If[0].Expect = ""
		}
		op.Then = []Leg{{Kind: Get, Key: "n"}, {Kind: Put, Key: x, Value: fmt.Sprint("x", i)}, {Kind: Delete, Key: y}, receipt("then")}
		op.Else = []Leg{{Kind: Get, Key: x}, {Kind: Put, Key: y, Value: fmt.Sprint("y", i)}, receipt("else")}
	case 1:
		op.Then = []Leg{{Kind: Scan, Key: "b", End: "o"}, {Kind: DeleteSpan, Key: "a", End: "c"}, receipt("then")}
	default:
		accounts, amount := b.Perm(3), b.Int64N(1<<39)
		op.RequestID = fmt.Sprint("id", i)
		op.Then = []Leg{
			{Kind: Add, Key: b.keys[5+accounts[0]], Delta: -amount, Floor: new(int64(floorOfBalances))},
			{Kind: Add, Key: b.keys[5+accounts[1]], Delta: amount}, receipt("then"),
		}
	}
	return op
}

func (op *Op) again(call, ret int64) *Op {
	c := *op
	c.If, c.Then, c.Else = slices.Clone(op.If), slices.Clone(op.Then), slices.Clone(op.Else)
	c.Call, c.Return = time.Duration(call), time.Duration(ret)
	return &c
}

func (b *bank) transact(i int) {
	b.now += 2 + b.Int64N(3)
	request := b.request(i)
	op := request.again(b.now-b.Int64N(8), b.now+b.Int64N(8))
	if b.lost = b.IntN(8) == 0; !b.lost || b.IntN(2) == 0 {
		b.commit(op)
	}
	switch {
	case b.lost:
		op = request.again(int64(op.Call)-20, int64(op.Call)-19)
		op.Outcome = Unknown
	case op.RequestID != "" && b.IntN(4) == 0:
		replay := op.again(int64(op.Return)+1, int64(op.Return)+5)
		if replay.Replayed = !b.strikes("hides a replay"); op.Outcome == OK && b.strikes("applies a replay") {
			b.now++
			b.apply(op.Then[:2])
		}
		b.history.Ops = append(b.history.Ops, replay)
	}
	b.history.Ops = append(b.history.Ops, op)
}

func (b *bank) total(key string) int64 {
	n, _ := strconv.ParseInt(b.at(key, b.now).Value, 10, 64)
	return n
}

func (b *bank) commit(op *Op) {
	op.Outcome, op.TS = OK, b.now
	branch := op.Then
	for _, c := range op.If {
		holds := b.at(c.Key, b.now).Value == c.Expect
		if holds && b.strikes("takes the other branch") || !holds && (c.Expect == "" || !b.strikes("ignores a condition")) {
			op.Outcome, branch = Refused, op.Else
		}
	}
	for i, l := range branch {
		switch total := b.total(l.Key); {
		case l.Floor == nil:
		case total+l.Delta < *l.Floor && !b.strikes("overdraws") || total > 1<<41 && b.strikes("declines for no reason"):
			op.Outcome, branch[i].Blamed = Refused, true
			if b.strikes("declines after the credit") {
				b.apply(branch[1:2])
			}
			return
		}
		if l.isRead() {
			read := &Op{Kind: l.Kind, Key: l.Key}
			if l.Key == "n" && len(b.versions[l.Key]) > 1 && b.strikes("reads the past") {
				read.At = b.at(l.Key, b.now).TS - 1
			}
			b.read(read)
			branch[i].Rows = slices.DeleteFunc(read.Rows, func(r Row) bool { return !l.covers(r.Key) })
		}
	}
	switch transfer := branch[0].Kind == Add; {
	case transfer && b.strikes("loses a credit"):
		b.apply(slices.Delete(slices.Clone(branch), 1, 2))
	case transfer && b.strikes("loses a receipt"):
		b.apply(branch[:2])
	case transfer && b.strikes("commits at two timestamps"):
		b.apply(branch[:2])
		b.now++
		b.apply(branch[2:])
	default:
		b.apply(branch)
	}
	if b.struck && b.flaw != "" { // at once, before a later add can hide a wrong timestamp
		audit := &Op{Kind: Scan, Outcome: OK, Call: time.Duration(b.now), Return: time.Duration(b.now)}
		b.read(audit)
		b.history.Ops, b.flaw = append(b.history.Ops, audit), ""
	}
}

func (b *bank) apply(legs []Leg) {
	for _, l := range legs {
		if l.Kind == Add {
			l.Value = strconv.FormatInt(b.total(l.Key)+l.Delta, 10)
		}
		for _, key := range b.keys {
			if !l.isRead() && l.covers(key) {
				b.versions[key] = append(b.versions[key], Row{key, l.Value, b.now})
			}
		}
	}
}

func TestCorrectTransactionsPass(t *testing.T) {
	for seed := range uint64(300) {
		if v := Judge(bankHistory(seed, "").history, time.Minute); !v.OK() {
			t.Fatalf("seed %d:\n%s", seed, report(v))
		}
	}
}

func TestFlawedBanksAreCaught(t *testing.T) {
	for _, f := range []flaw{
		"loses a credit", "loses a receipt", "commits at two timestamps", "overdraws", "declines for no reason",
		"declines after the credit", "ignores a condition", "takes the other branch", "reads the past", "applies a replay", "hides a replay",
	} {
		for seed, struck := uint64(0), 0; struck < 20; seed++ {
			if b := bankHistory(seed, f); b.struck {
				if struck++; Judge(b.history, time.Minute).OK() {
					t.Errorf("seed %d: a bank that %s passes", seed, f)
				}
			}
		}
	}
}

// These histories are right for each key and at each timestamp, and fail only as a whole.
func TestOrderOfTransactions(t *testing.T) {
	transfer := func(call, ret time.Duration, ts int64, from, to string, amount int64) *Op {
		return &Op{Kind: Txn, Call: call, Return: ret, Outcome: OK, TS: ts, Then: []Leg{{Kind: Add, Key: from, Delta: -amount}, {Kind: Add, Key: to, Delta: amount}}}
	}
	floored := func(floor int64, op *Op) *Op {
		op.Then[0].Floor = &floor
		return op
	}
	declined := func(op *Op) *Op {
		op.Outcome, op.Then[0].Blamed = Refused, true
		return op
	}
	get := func(call, ret time.Duration, key string, rows ...Row) *Op {
		return &Op{Kind: Get, Key: key, Call: call, Return: ret, Outcome: OK, Rows: rows}
	}
	for name, c := range map[string]struct {
		ops   []*Op
		final []Row
		want  Check
	}{
		"a key's adds are against real time": {
			[]*Op{transfer(0, 1, 20, "a", "h", 1), transfer(2, 3, 10, "b", "h", 2)},
			[]Row{{"a", "-1", 20}, {"b", "-2", 10}, {"h", "3", 20}}, AcrossKeys,
		},
		"a debit may rely on a credit of its timestamp": {
			[]*Op{floored(0, transfer(0, 5, 20, "h", "a", 2)), transfer(2, 3, 20, "b", "h", 2)},
			[]Row{{"a", "2", 20}, {"b", "-2", 20}, {"h", "0", 20}}, "",
		},
		"and may come before one with a lower floor": {
			[]*Op{floored(-4, transfer(0, 5, 20, "h", "a", 2)), floored(-2, transfer(2, 3, 20, "h", "b", 2))},
			[]Row{{"a", "2", 20}, {"b", "2", 20}, {"h", "-4", 20}}, "",
		},
		"two debits of one timestamp overdraw together": {
			[]*Op{floored(-3, transfer(0, 5, 20, "h", "a", 2)), floored(-3, transfer(2, 3, 20, "h", "b", 2))},
			[]Row{{"a", "2", 20}, {"b", "2", 20}, {"h", "-4", 20}}, Floor,
		},
		"a decline misses a credit of an earlier timestamp": {
			[]*Op{transfer(0, 5, 10, "b", "h", 2), declined(floored(0, transfer(0, 5, 20, "h", "a", 2)))},
			[]Row{{"b", "-2", 10}, {"h", "2", 10}}, Floor,
		},
		"a total is returned at another add's timestamp": {
			[]*Op{transfer(0, 5, 20, "a", "h", 1), {Kind: Txn, Return: 5, Outcome: OK, TS: 20, Then: []Leg{{Kind: Add, Key: "h", Delta: 2, Total: new(int64(2))}}}},
			[]Row{{"a", "-1", 20}, {"h", "3", 20}}, Timestamps,
		},
		"adds with no totals may share a timestamp": {
			[]*Op{transfer(0, 5, 20, "a", "h", 1), transfer(2, 3, 20, "b", "h", 2)},
			[]Row{{"a", "-1", 20}, {"b", "-2", 20}, {"h", "3", 20}}, "",
		},
		"but a current read may not show the later alone": {
			[]*Op{transfer(0, 1, 20, "a", "h", 1), transfer(2, 3, 10, "b", "h", 2), get(0, 9, "h", Row{"h", "2", 10})},
			[]Row{{"a", "-1", 20}, {"b", "-2", 10}, {"h", "3", 20}}, AcrossKeys,
		},
		"one get sees the debit, and a later one no credit": {
			[]*Op{transfer(0, 9, 20, "a", "b", 1), get(1, 2, "a", Row{"a", "-1", 20}), get(3, 4, "b")},
			[]Row{{"a", "-1", 20}, {"b", "1", 20}}, AcrossKeys,
		},
		"each of two transactions reads before the other's write": {
			[]*Op{
				{Kind: Txn, Return: 9, Outcome: OK, TS: 10, If: []Leg{{Kind: Get, Key: "a"}}, Then: []Leg{{Kind: Put, Key: "b", Value: "1"}}},
				{Kind: Txn, Return: 9, Outcome: OK, TS: 20, If: []Leg{{Kind: Get, Key: "b"}}, Then: []Leg{{Kind: Put, Key: "a", Value: "2"}}},
			},
			[]Row{{"a", "2", 20}, {"b", "1", 10}}, Conditions,
		},
		"a span that was required to be empty was not": {
			[]*Op{
				{Kind: Put, Key: "b", Value: "1", Return: 9, Outcome: OK, TS: 10},
				{Kind: Txn, Return: 9, Outcome: OK, TS: 20, If: []Leg{{Kind: Scan, Key: "a", End: "c"}}, Then: []Leg{{Kind: Put, Key: "a", Value: "2"}}},
			},
			[]Row{{"a", "2", 20}, {"b", "1", 10}}, Conditions,
		},
		"one request ID serves two transactions": {
			[]*Op{
				{Kind: Txn, RequestID: "x", Return: 1, Outcome: OK, TS: 10, Then: []Leg{{Kind: Add, Key: "a", Delta: 1}}},
				{Kind: Txn, RequestID: "x", Call: 2, Return: 3, Outcome: OK, TS: 20, Then: []Leg{{Kind: Add, Key: "a", Delta: 2}}},
			},
			[]Row{{"a", "3", 20}}, Once,
		},
		"a transfer with no receipt was never answered": {
			[]*Op{{Kind: Txn, Return: 1, Outcome: Unknown, Then: []Leg{{Kind: Add, Key: "a", Delta: 1}}}}, nil, Undecided,
		},
	} {
		t.Run(name, func(t *testing.T) {
			final := &Op{Kind: Scan, Final: true, Call: 50, Return: 51, Outcome: OK, TS: 100, Rows: c.final}
			v := Judge(&History{Ops: append(c.ops, final), Aftermath: &Aftermath{Ranges: []Range{{}}}}, time.Minute)
			if c.want != "" {
				mustFail(t, v, c.want)
			} else if !v.OK() {
				t.Error(report(v))
			}
		})
	}
}

func TestTransactionsAreSaved(t *testing.T) {
	var file bytes.Buffer
	want := bankHistory(1, "").history
	if err := want.Write(&file); err != nil {
		t.Fatal(err)
	}
	got, err := Read(&file)
	if err != nil || !reflect.DeepEqual(Judge(got, time.Minute), Judge(want, time.Minute)) {
		t.Errorf("the saved history is judged differently (%v)", err)
	}
}
