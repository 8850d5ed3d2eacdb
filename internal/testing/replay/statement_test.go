package replay

import "testing"

// books are a correct record: an account is opened, two postings share a timestamp, and two are declined.
type books struct {
	opening, twice, beside, short, absent *posting
	rows                                  []row
}

func newBooks() *books {
	return &books{
		opening: &posting{entry: "e1", adds: []add{{account: "a", delta: 10}}, answers: []outcome{{ts: 10}}},
		twice:   &posting{entry: "e2", adds: []add{{"a", -10, true, true}, {"a", 4, false, true}}, answers: []outcome{{ts: 20}, {ts: 20}}},
		beside:  &posting{entry: "e3", adds: []add{{account: "a", delta: 1}}, doubt: true},
		short:   &posting{entry: "e4", adds: []add{{"a", -3, true, false}, {"a", -3, true, false}}, answers: []outcome{{30, shortAt(1, 2)}}},
		absent:  &posting{entry: "e5", adds: []add{{"b", 1, false, true}}, answers: []outcome{{40, absentAt(0)}}},
		rows:    []row{{"a", "5", 20, 10, 4}, {"e1", "10 1 10", 10, 10, 1}, {"e2", "20 3 4 3 4", 20, 20, 1}, {"e3", "20 4 5", 20, 20, 1}},
	}
}

func TestFlawedStatementsFail(t *testing.T) {
	for name, flaw := range map[string]func(*books){
		"":                                  func(*books) {},
		"a lost entry":                      func(b *books) { b.rows = b.rows[:3] },
		"a wrong balance":                   func(b *books) { b.rows[2].value = "20 3 5 3 5" },
		"a wrong commit time":               func(b *books) { b.rows[1].value = "11 1 10" },
		"a sequence that is used twice":     func(b *books) { b.rows[2].value = "20 4 4 4 4" },
		"an account that disagrees":         func(b *books) { b.rows[0].value = "6" },
		"a floor that is passed on the way": func(b *books) { b.twice.adds[0].delta, b.twice.adds[1].delta = -11, 5 },
		"an add to an absent account":       func(b *books) { b.opening.adds[0].mustExist = true },
		"a decline that opens an account":   func(b *books) { b.rows = append(b.rows, row{"b", "1", 40, 40, 1}) },
		"a decline of the wrong leg":        func(b *books) { b.short.answers[0].decline = shortAt(0, 5) },
		"a repeat with another answer":      func(b *books) { b.twice.answers[1].ts = 21 },
		"a lost line":                       func(b *books) { b.opening.lines = true },
		"a line under another time": func(b *books) {
			b.opening.stamped, b.rows = true, append(b.rows, row{stampPrefix + "0000000000000000011", "e1", 10, 10, 1})
		},
		"a ceiling that is passed":          func(b *books) { b.opening.ceiling = 9 },
		"a deadline that is passed":         func(b *books) { b.opening.deadline = 10 },
		"a deadline that declines too soon": func(b *books) { b.short.deadline, b.short.answers[0].decline = 31, tooLate },
		"a write that changed nothing":      func(b *books) { b.beside.doubt = false },
	} {
		b := newBooks()
		flaw(b)
		if found := judgePostings([]*posting{b.opening, b.twice, b.beside, b.short, b.absent}, b.rows); (name == "") != (len(found) == 0) {
			t.Errorf("%q gives %v", name, found)
		}
	}
}
