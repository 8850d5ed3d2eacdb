package checker

import (
	"testing"
	"time"
)

func TestOnlyWhatARecoveryShowedMayStayUnknown(t *testing.T) {
	whole, half := []Row{{"b", "-1", 20}, {"d", "1", 20}, {"r", "1", 20}}, []Row{{"b", "-1", 20}, {"r", "1", 20}}
	shown := func(start, end string, until int64, ended time.Duration) []Rebuilt {
		return []Rebuilt{{Range{start, end}, until, ended}}
	}
	for name, c := range map[string]struct {
		rebuilt []Rebuilt
		final   []Row
		ok      bool
	}{
		"it is whole":                       {shown("a", "c", 19, 9), whole, true},
		"it never happened":                 {shown("a", "c", 19, 9), nil, true},
		"only its request ID was rebuilt":   {shown("x", "", 19, 9), whole, true},
		"half of it is there":               {shown("a", "c", 19, 9), half, false},
		"it is there without its receipt":   {shown("a", "c", 19, 9), whole[:2], false},
		"there was no recovery":             {nil, whole, false},
		"other keys were rebuilt":           {shown("c", "d", 19, 9), whole, false},
		"it committed by the time shown":    {shown("a", "c", 20, 9), whole, false},
		"it began after the recovery ended": {shown("a", "c", 19, 4), nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			transfer := &Op{
				Kind: Txn, RequestID: "x", Call: 5, Return: 6, Outcome: Unknown, Err: "a recovery may have undone some of it",
				Then: []Leg{{Kind: Add, Key: "b", Delta: -1}, {Kind: Add, Key: "d", Delta: 1}, {Kind: Put, Key: "r", Value: "1"}},
			}
			final := &Op{Kind: Scan, Final: true, Call: 50, Return: 51, Outcome: OK, TS: 100, Rows: c.final}
			v := Judge(&History{Ops: []*Op{transfer, final}, Aftermath: &Aftermath{Ranges: []Range{{}}, Rebuilt: c.rebuilt}}, time.Minute)
			if v.OK() != c.ok {
				t.Error(report(v))
			}
		})
	}
}
