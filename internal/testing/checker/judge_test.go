package checker

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// story is a small correct history whose operations have names.
type story struct {
	*History
	op map[string]*Op
}

// newStory runs one operation after another, 10 ns apart.
func newStory() story {
	s := story{op: map[string]*Op{}, History: &History{
		Began:   time.Unix(0, 0).UTC(),
		Demands: Demands{Successes: map[string]int{"go put": 3}, Counters: map[string]int64{"merges": 1}, Recovery: time.Second},
		Faults:  []Fault{{5, "kill node1"}},
		Aftermath: &Aftermath{
			Ranges:   []Range{{"", "b"}, {"b", "m"}, {"m", ""}},
			Counters: map[string]int64{"merges": 1},
		},
	}}
	do := func(name string, op Op) {
		op.Via, op.Call = "go", time.Duration(10*len(s.Ops))
		op.Return = op.Call + 5
		if op.Outcome == "" {
			op.Outcome = OK
		}
		s.Ops, s.op[name] = append(s.Ops, &op), &op
	}
	a1, a2, b1, c1, u1 := Row{"a", "a1", 100}, Row{"a", "a2", 200}, Row{"b", "b1", 110}, Row{"c", "c1", 120}, Row{"u", "u1", 210}
	floor := int64(0)
	do("put a", Op{Kind: Put, Key: "a", Value: "a1", TS: 100})
	do("put b", Op{Kind: Put, Key: "b", Value: "b1", TS: 110})
	do("put c", Op{Kind: Put, Key: "c", Value: "c1", TS: 120})
	do("read ahead", Op{Kind: Get, Key: "a", At: 150, Rows: []Row{a1}})
	do("swap", Op{Kind: Swap, Key: "a", Expect: "a1", Value: "a2", TS: 200})
	do("refused", Op{Kind: Create, Key: "a", Value: "a3", Outcome: Refused, Previous: &a2})
	do("failed", Op{Kind: Put, Key: "a", Value: "a4", Outcome: Failed})
	do("unknown", Op{Kind: Put, Key: "u", Value: "u1", Outcome: Unknown})
	do("get", Op{Kind: Get, Key: "a", Rows: []Row{a2}})
	do("scan", Op{Kind: Scan, Key: "a", TS: 220, Rows: []Row{a2, b1, c1, u1}})
	do("page", Op{Kind: Scan, Key: "a", Limit: 2, More: true, Recent: true, TS: 190, Rows: []Row{a1, b1}})
	do("archive", Op{Kind: DeleteSpan, Key: "b", End: "d", TS: 300})
	do("old scan", Op{Kind: Scan, Key: "a", End: "d", At: 215, Rows: []Row{a2, b1, c1}})
	do("new scan", Op{Kind: Scan, Key: "b", End: "d", At: 300})
	do("credit", Op{Kind: Add, Key: "n", Delta: 100, Total: 100, TS: 400})
	do("lost reply", Op{Kind: Add, Key: "n", Delta: 20, RequestID: "r", Outcome: Unknown})
	do("retry", Op{Kind: Add, Key: "n", Delta: 20, RequestID: "r", Total: 120, TS: 410})
	do("retry again", Op{Kind: Add, Key: "n", Delta: 20, RequestID: "r", Total: 120, TS: 410})
	do("overdraft", Op{Kind: Add, Key: "n", Delta: -500, Floor: &floor, Total: 120, Outcome: Refused})
	do("unknown add", Op{Kind: Add, Key: "n", Delta: 3, Outcome: Unknown})
	do("debit", Op{Kind: Add, Key: "n", Delta: -50, Floor: &floor, Total: 73, TS: 430})
	do("last add", Op{Kind: Add, Key: "n", Delta: 1000, Total: 1073, TS: 440})
	do("final", Op{Kind: Scan, Final: true, TS: 500, Rows: []Row{a2, {"n", "1073", 440}, u1}})
	return s
}

func (s story) drop(name, key string) {
	s.op[name].Rows = slices.DeleteFunc(s.op[name].Rows, func(r Row) bool { return r.Key == key })
}

var corruptions = []struct {
	name    string
	check   Check
	corrupt func(s story)
}{
	{"a current read is stale", Linearizable, func(s story) { s.op["get"].Rows = []Row{{"a", "a1", 100}} }},
	{"a current read finds nothing", Linearizable, func(s story) { s.drop("get", "a") }},
	{"a read at T misses a write acknowledged after it", ExactAt, func(s story) { s.op["read ahead"].At = 205 }},
	{"a read at T sees a later write", ExactAt, func(s story) { s.op["old scan"].At = 199 }},
	{"a follower scan is partial", ExactAt, func(s story) { s.drop("old scan", "b") }},
	{"a follower scan is empty", ExactAt, func(s story) { s.op["old scan"].Rows = nil }},
	{"a recent scan is not at its timestamp", ExactAt, func(s story) { s.op["page"].TS = 201 }},
	{"a read at T misses an unknown write that others saw", ExactAt, func(s story) { s.op["old scan"].End = "" }},
	{"a scan drops a range", Snapshot, func(s story) { s.drop("scan", "c") }},
	{"a scan is torn", Snapshot, func(s story) { s.op["scan"].TS = 205 }},
	{"a scan is exact but old", Snapshot, func(s story) {
		s.op["scan"].TS, s.op["scan"].Rows = 115, []Row{{"a", "a1", 100}, {"b", "b1", 110}}
	}},
	{"a scan hides that there is more", ExactAt, func(s story) { s.op["page"].More = false }},
	{"a scan repeats a key", Shape, func(s story) { s.op["scan"].Rows[2] = s.op["scan"].Rows[1] }},
	{"a scan leaves its span", Shape, func(s story) { s.op["old scan"].End = "c" }},
	{"a scan passes its limit", Shape, func(s story) { s.op["page"].Limit = 1 }},
	{"a count misses a key", Shape, func(s story) { s.op["scan"].Counted, s.op["scan"].Total = true, 3 }},
	{"a recent read is minutes old", Fresh, func(s story) { s.Began = s.Began.Add(2 * time.Minute) }},
	{"a value comes from nowhere", Origin, func(s story) { s.op["get"].Rows[0].Value = "x" }},
	{"a failed write is seen", Origin, func(s story) { s.op["get"].Rows[0].Value = "a4" }},
	{"a refused write is seen", Origin, func(s story) { s.op["get"].Rows[0].Value = "a3" }},
	{"two versions share a timestamp", Timestamps, func(s story) {
		s.op["failed"].Outcome, s.op["failed"].TS = OK, 200
	}},
	{"timestamps go back", Timestamps, func(s story) { s.op["failed"].Outcome, s.op["failed"].TS = OK, 50 }},
	{"a swap ignores its condition", Conditions, func(s story) { s.op["swap"].Expect = "" }},
	{"a create is refused on an absent key", Conditions, func(s story) { s.op["refused"].Previous = &Row{} }},
	{"a span delete skips a key", SpanDelete, func(s story) { s.op["new scan"].Rows = []Row{{"c", "c1", 120}} }},
	{"a span delete passes its end", Durable, func(s story) { s.drop("final", "u") }},
	{"a put is applied twice", Once, func(s story) { s.op["final"].Rows[2].TS = 450 }},
	{"a retry is answered anew", Once, func(s story) { s.op["retry again"].Total = 140 }},
	{"a retried add is applied twice", Once, func(s story) { s.op["debit"].Total = 90 }},
	{"an unknown add is applied twice", Once, func(s story) { s.op["last add"].Total = 1076 }},
	{"an add is lost", Durable, func(s story) { s.op["last add"].Total = 1123 }},
	{"an add overdraws", Floor, func(s story) { s.op["debit"].Floor = new(int64(80)) }},
	{"an add is refused above its floor", Floor, func(s story) { s.op["overdraft"].Delta = -7 }},
	{"an add is refused on a stale total", Linearizable, func(s story) { s.op["overdraft"].Total = 100 }},
	{"the last add is lost", Durable, func(s story) { s.op["final"].Rows[1] = Row{"n", "73", 430} }},
	{"a put is lost", Durable, func(s story) { s.drop("final", "a") }},
	{"nothing is read back", Durable, func(s story) { s.op["final"].Outcome = Failed }},
	{"too many adds are unknown", Undecided, func(s story) {
		for i := range maxUnknownAdds {
			s.Ops = append(s.Ops, &Op{Kind: Add, Key: "n", Delta: 1 << (20 + i), Outcome: Unknown})
		}
	}},
	{"ranges leave a gap", Tiling, func(s story) { s.Aftermath.Ranges[1].Start = "c" }},
	{"ranges overlap", Tiling, func(s story) { s.Aftermath.Ranges[1].End = "" }},
	{"ranges stop short", Tiling, func(s story) { s.Aftermath.Ranges[2].End = "z" }},
	{"replicas disagree", SelfCheck, func(s story) { s.Aftermath.CheckFailure = "replicas disagree" }},
	{"a node crashed", NoExit, func(s story) { s.Aftermath.Exits = []string{"node1: exit status 2"} }},
	{"staged bytes leak", Staged, func(s story) { s.Aftermath.StagedBytes = 1 }},
	{"a hold is left", Holds, func(s story) { s.Aftermath.Holds = 1 }},
	{"a decision is never closed", Holds, func(s story) { s.Aftermath.Decisions = 1 }},
	{"the cluster stays down", Recovery, func(s story) { s.Aftermath.NotRecovered = "unavailable" }},
	{"the cluster recovers late", Recovery, func(s story) { s.Aftermath.Recovery = time.Minute }},
	{"the history is cut short", Recovery, func(s story) { s.Aftermath = nil }},
	{"a forgetful majority served", Script, func(s story) { s.Aftermath.Unmet = "it served" }},
	{"a request failed while a majority was there", Progress, func(s story) {
		s.Ops = append(s.Ops, &Op{Kind: Get, Key: "a", Outcome: Failed, Required: true})
	}},
	{"too little succeeded", Sufficient, func(s story) { s.Demands.Successes["etcd put"] = 1 }},
	{"nothing merged", Sufficient, func(s story) { s.Aftermath.Counters = nil }},
}

func report(v *Verdict) string {
	var b strings.Builder
	v.Print(&b)
	return b.String()
}

func mustFail(t *testing.T, v *Verdict, check Check) {
	t.Helper()
	if !slices.ContainsFunc(v.Violations, func(bad Violation) bool { return bad.Check == check }) {
		t.Errorf("check %s did not fail:\n%s", check, report(v))
	}
}

func TestCorruptedHistoriesFail(t *testing.T) {
	if v := Judge(newStory().History, time.Minute); !v.OK() {
		t.Fatalf("the history fails before it is corrupted:\n%s", report(v))
	}
	for _, c := range corruptions {
		t.Run(c.name, func(t *testing.T) {
			s := newStory()
			c.corrupt(s)
			v := Judge(s.History, time.Minute)
			mustFail(t, v, c.check)
			t.Log(report(v))
		})
	}
}

func TestAnUnknownDeleteExcusesOneAbsence(t *testing.T) {
	h := &History{Ops: []*Op{
		{Call: 0, Return: 1, Kind: Delete, Key: "k", Outcome: Unknown},
		{Call: 2, Return: 3, Kind: Put, Key: "k", Value: "1", Outcome: OK, TS: 10},
		{Call: 4, Return: 5, Kind: Put, Key: "k", Value: "2", Outcome: OK, TS: 20, Previous: &Row{}},
		{Call: 6, Return: 7, Kind: Scan, Final: true, Outcome: OK, TS: 30},
	}}
	v := Judge(h, time.Minute)
	mustFail(t, v, Durable)
	mustFail(t, v, Linearizable)
}

func TestATimeoutIsNotAPass(t *testing.T) {
	// Sixty concurrent reads, and an impossible one that is tried after every subset of them.
	h := &History{Ops: []*Op{{Call: 0, Return: 1, Kind: Put, Key: "k", Value: "v", Outcome: OK, TS: 1}}}
	for range 60 {
		h.Ops = append(h.Ops, &Op{Call: 2, Return: 9, Kind: Get, Key: "k", Outcome: OK, Rows: []Row{{"k", "v", 1}}})
	}
	h.Ops = append(h.Ops, &Op{Call: 3, Return: 4, Kind: Get, Key: "k", Outcome: OK})
	mustFail(t, Judge(h, 20*time.Millisecond), Undecided)
}

func TestAPartialRunSaysSo(t *testing.T) {
	h := modelHistory(1, 100)
	h.Aftermath.Unasked = 2
	if text := report(Judge(h, time.Minute)); !strings.Contains(text, "PARTIAL PASS") {
		t.Error(text)
	}
}

func TestFileRoundTrip(t *testing.T) {
	var file bytes.Buffer
	want := newStory().History
	if err := want.Write(&file); err != nil {
		t.Fatal(err)
	}
	newer := strings.Replace(file.String(), fmt.Sprintf(`"version":%d`, fileVersion), `"version":99`, 1)
	if _, err := Read(strings.NewReader(newer)); err == nil {
		t.Error("a newer format was read")
	}
	if got, err := Read(&file); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read back %+v, %v", got, err)
	}
}

func FuzzRead(f *testing.F) {
	var file bytes.Buffer
	if err := newStory().Write(&file); err != nil {
		f.Fatal(err)
	}
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := Read(bytes.NewReader(data)); err == nil {
			report(Judge(h, time.Second))
		}
	})
}
