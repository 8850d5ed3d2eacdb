package checker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

// model is a correct store that keeps every version. It makes histories whose
// operations overlap, and whose writes often lose their replies and apply late.
type model struct {
	*rand.Rand
	now      int64
	keys     []string
	versions map[string][]Row
	history  *History
}

func modelHistory(seed uint64, ops int) *History {
	m := &model{
		Rand:     rand.New(rand.NewPCG(seed, 0)),
		now:      1000,
		keys:     []string{"a", "b", "c", "d", "e", "n"},
		versions: map[string][]Row{},
		history:  &History{Began: time.Unix(0, 0), Aftermath: &Aftermath{Ranges: []Range{{}}}},
	}
	for i := range ops {
		m.step(i)
	}
	final := &Op{Kind: Scan, Final: true, Outcome: OK, Call: never - 2, Return: never - 1}
	m.read(final)
	m.history.Ops = append(m.history.Ops, final)
	return m.history
}

func (m *model) step(i int) {
	m.now += 1 + m.Int64N(3)
	kinds := []Kind{Put, Put, Swap, Create, Delete, DeleteSpan, Add, Add, Get, Get, Scan, Scan}
	op := &Op{Kind: kinds[m.IntN(len(kinds))], Key: m.keys[m.IntN(5)], Outcome: OK}
	op.Call, op.Return = time.Duration(m.now-m.Int64N(8)), time.Duration(m.now+m.Int64N(8))
	m.history.Ops = append(m.history.Ops, op)
	switch op.Kind {
	case Get, Scan:
		if m.IntN(2) == 0 {
			op.At = m.now - m.Int64N(100)
		}
		if op.Kind == Scan {
			op.Limit = m.IntN(4)
		}
		m.read(op)
		return
	case Put, Swap, Create:
		op.Value = fmt.Sprint("v", i)
		if op.Kind == Swap {
			op.Expect = m.seenBefore(op)
		}
	case DeleteSpan:
		op.End = op.Key + "\x00"
		if m.IntN(2) == 0 {
			op.End = "f"
		}
	case Add:
		op.Key, op.Delta, op.Floor = "n", m.Int64N(1<<40)-1<<39, new(int64)
	}
	request := *op
	lost := m.IntN(12) == 0
	if !lost || m.IntN(2) == 0 {
		m.write(op)
	}
	if lost {
		*op = request
		op.Outcome, op.Call = Unknown, op.Call-time.Duration(m.Int64N(50))
		op.Return = op.Call + 1
	}
}

// seenBefore picks a value for a swap to expect from those that a client has read.
func (m *model) seenBefore(swap *Op) string {
	for _, op := range slices.Backward(m.history.Ops) {
		if r := op.row(swap.Key); r.Value != "" {
			return r.Value
		}
	}
	return "never written"
}

func (m *model) at(key string, ts int64) Row {
	for _, r := range slices.Backward(m.versions[key]) {
		if r.TS <= ts {
			if r.Value == "" {
				break
			}
			return r
		}
	}
	return Row{}
}

func (m *model) read(op *Op) {
	op.TS = m.now
	for _, key := range m.keys {
		r := m.at(key, op.TS)
		if op.At != 0 {
			r = m.at(key, op.At)
		}
		if r.Value == "" || key < op.Key || op.Kind == Get && key != op.Key {
			continue
		}
		if op.Limit > 0 && len(op.Rows) == op.Limit {
			op.More = true
			return
		}
		op.Rows = append(op.Rows, r)
	}
}

func (m *model) write(op *Op) {
	set := func(key, value string) { m.versions[key] = append(m.versions[key], Row{key, value, m.now}) }
	was := m.at(op.Key, m.now)
	op.TS = m.now
	switch op.Kind {
	case DeleteSpan:
		for _, key := range m.keys {
			if key >= op.Key && key < op.End {
				set(key, "")
			}
		}
		op.TS += m.Int64N(5)
	case Add:
		op.Total, _ = strconv.ParseInt(was.Value, 10, 64)
		if op.Total+op.Delta < *op.Floor {
			op.Outcome = Refused
			return
		}
		op.Total += op.Delta
		set(op.Key, strconv.FormatInt(op.Total, 10))
	default:
		op.Previous = &was
		if (op.Kind == Swap || op.Kind == Create) && was.Value != op.Expect {
			op.Outcome = Refused
			return
		}
		set(op.Key, op.Value)
	}
}

func TestCorrectHistoriesPass(t *testing.T) {
	for seed := range uint64(1000) {
		if v := Judge(modelHistory(seed, 400), time.Minute); !v.OK() {
			t.Fatalf("seed %d:\n%s", seed, report(v))
		}
	}
}

// TestAnOlderVersionIsCaught makes one read at a timestamp return the version
// before the right one, wherever the right one was acknowledged.
func TestAnOlderVersionIsCaught(t *testing.T) {
	tried := 0
	for seed := range uint64(300) {
		h := modelHistory(seed, 200)
		replaced := map[string]Row{}
		for _, op := range h.Ops {
			if op.Outcome == OK && op.Value != "" && op.Previous.Value != "" {
				replaced[op.Value] = *op.Previous
			}
		}
		i := slices.IndexFunc(h.Ops, func(op *Op) bool {
			return op.At != 0 && len(op.Rows) > 0 && replaced[op.Rows[0].Value].Value != ""
		})
		if i >= 0 {
			h.Ops[i].Rows[0] = replaced[h.Ops[i].Rows[0].Value]
			mustFail(t, Judge(h, time.Minute), ExactAt)
			tried++
		}
	}
	if tried < 200 {
		t.Errorf("only %d histories could be corrupted", tried)
	}
}
