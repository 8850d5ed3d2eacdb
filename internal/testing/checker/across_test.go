package checker

import (
	"testing"
	"time"
)

// In each history every key alone is linearizable, and every scan exact at its timestamp.
func TestRealTimeOrderAcrossKeys(t *testing.T) {
	a, z := Row{"a", "debit", 200}, Row{"z", "credit", 100}
	put := func(r Row, call, ret time.Duration) *Op {
		return &Op{Kind: Put, Key: r.Key, Value: r.Value, TS: r.TS, Call: call, Return: ret}
	}
	get := func(key string, call time.Duration, rows ...Row) *Op {
		return &Op{Kind: Get, Key: key, Rows: rows, Call: call, Return: call + 1}
	}
	scan := func(snapshot bool) *Op {
		return &Op{Kind: Scan, Snapshot: snapshot, TS: 150, Rows: []Row{z}, Call: 0, Return: 50}
	}
	for name, test := range map[string]struct {
		ops   []*Op
		legal bool
	}{
		"a scan has a later write without an earlier": {[]*Op{scan(false), put(a, 10, 20), put(z, 30, 40)}, false},
		"a snapshot scan may":                         {[]*Op{scan(true), put(a, 10, 20), put(z, 30, 40)}, true},
		"the writes overlap":                          {[]*Op{scan(false), put(a, 10, 35), put(z, 30, 40)}, true},
		"gets have put them in order":                 {[]*Op{scan(false), put(a, 1, 45), put(z, 1, 45), get("a", 10, a), get("z", 20)}, false},
		"gets agree with the scan":                    {[]*Op{scan(false), put(a, 1, 45), put(z, 1, 45), get("z", 10, z), get("a", 20)}, true},
	} {
		h := newStory().History
		h.Demands, h.Ops = Demands{Recovery: time.Second}, append(test.ops, &Op{Kind: Scan, Final: true, TS: 300, Rows: []Row{a, z}, Call: 60, Return: 70})
		for _, op := range h.Ops {
			op.Outcome = OK
		}
		if v := Judge(h, time.Minute); v.OK() != test.legal || !v.OK() && v.Violations[0].Check != AcrossKeys {
			t.Errorf("%s:\n%s", name, report(v))
		}
	}
}
