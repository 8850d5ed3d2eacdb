package replay

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/checker"
)

// A model is the map that the writes are run through, with every version that it ever had.
type model struct {
	keys     []string // in order
	versions map[string][]version
	findings []checker.Finding
	// firstWrong is the wrong answer that saw the earliest state.
	firstWrong *op
}

type version struct {
	row
	// commutes says that it is of an add that returns nothing. Only those may share a timestamp.
	commutes bool
	by       *op
}

// judge requires each answer to be what the model gives, and one order of them all that agrees with real time.
// Each undecided write may have happened once after it was called, or not at all.
func judge(ops []*op, undecided ...*op) []checker.Finding {
	ops = explain(ops, undecided)
	m := replay(ops)
	m.checkOrder(ops)
	return m.findings
}

// replay sorts the operations by their timestamps, and compares each answer with a model's.
func replay(ops []*op) *model {
	m := &model{versions: map[string][]version{}}
	for _, o := range ops {
		for _, s := range slices.Concat(o.txn.GetThen(), o.txn.GetOtherwise()) {
			m.keys = append(m.keys, string(s.Key))
		}
	}
	slices.Sort(m.keys)
	m.keys = slices.Compact(m.keys)
	slices.SortStableFunc(ops, func(a, b *op) int { return cmp.Or(cmp.Compare(a.ts, b.ts), cmp.Compare(a.call, b.call)) })
	var writes []*op
	for _, o := range ops {
		if o.reads = nil; o.kind != read {
			writes = append(writes, o)
		}
	}
	for len(writes) > 0 {
		n := sort.Search(len(writes), func(i int) bool { return writes[i].ts > writes[0].ts })
		m.arrange(writes[:n])
		for _, o := range writes[:n] {
			if want := m.run(o); o.answered && o.got != want {
				m.failAnswer(checkWrite, o, want)
			}
		}
		writes = writes[n:]
	}
	for _, o := range ops {
		if o.kind == read {
			m.checkRead(o)
		}
	}
	return m
}

func (m *model) failAnswer(check checker.Check, o *op, want string) {
	m.fail(check, "%v\n%s", o, difference(o.got, want))
	if m.firstWrong == nil || o.sees() < m.firstWrong.sees() {
		m.firstWrong = o
	}
}

func (m *model) fail(check checker.Check, format string, args ...any) {
	m.findings = append(m.findings, checker.Finding{Check: check, What: fmt.Sprintf(format, args...)})
}

func (m *model) within(s span) []string {
	return m.keys[sort.SearchStrings(m.keys, s.start):sort.SearchStrings(m.keys, s.end)]
}

// upTo is how many versions a key has at a timestamp.
func (m *model) upTo(key string, ts int64) int {
	v := m.versions[key]
	return sort.Search(len(v), func(i int) bool { return v[i].modified > ts })
}

func (m *model) at(key string, ts int64) row {
	if n := m.upTo(key, ts); n > 0 && m.versions[key][n-1].live() {
		return m.versions[key][n-1].row
	}
	return row{key: key}
}

func (m *model) rows(s span, ts int64) (rows []row) {
	for _, key := range m.within(s) {
		if r := m.at(key, ts); r.live() {
			rows = append(rows, r)
		}
	}
	return rows
}

func (m *model) checkRead(o *op) {
	seen, rows := o.span, m.rows(o.span, o.ts)
	if o.limit > 0 && len(rows) > o.limit {
		seen.end = rows[o.limit-1].key + "\x00"
	}
	o.reads = []span{seen}
	if want := o.want(rows); o.got != want {
		m.failAnswer(checkRead, o, want)
	}
}

// run applies a write, and returns the answer that it should have had.
func (m *model) run(o *op) string {
	if o.got == readsTooLarge && m.mayReadTooMuch(o) {
		return readsTooLarge
	}
	steps, answer := o.txn.Then, "then: "
	if failed := m.firstFalseCheck(o); failed >= 0 {
		steps, answer = o.txn.Otherwise, o.otherwise(failed, m.at(string(o.txn.Checks[failed].Key), o.ts-1))
	}
	for _, s := range steps {
		if s.Kind != seampb.Step_ADD {
			continue
		}
		if total, isCounter := m.total(s.Key, o.ts); !isCounter || s.Floor != nil && total+s.Delta < *s.Floor {
			o.reads = append(o.reads, spanOf(s.Key, nil))
			return declined(s.Key, isCounter, total)
		}
	}
	for _, s := range steps {
		answer += m.step(o, s) + "; "
	}
	return answer
}

// mayReadTooMuch reports whether a named transaction, with all that its steps could return, is over the documented limit.
func (m *model) mayReadTooMuch(o *op) bool {
	const limit, perKey = 2 << 20, 256
	size := o.txn.SizeVT()
	for _, s := range slices.Concat(o.txn.Then, o.txn.Otherwise) {
		for _, r := range m.rows(spanOf(s.Key, s.End), o.ts-1) {
			if s.Kind == seampb.Step_READ || s.WantValue {
				size += len(r.key) + len(r.value) + perKey
			}
		}
	}
	return o.name != "" && size > limit
}

// firstFalseCheck returns -1 if all of a write's checks hold.
func (m *model) firstFalseCheck(o *op) int {
	failed := -1
	for i, c := range o.txn.Checks {
		s := spanOf(c.Key, c.End)
		o.reads = append(o.reads, s)
		rows := m.rows(s, o.ts-1)
		if len(rows) == 0 {
			rows = []row{{}}
		}
		if failed < 0 && slices.ContainsFunc(rows, func(r row) bool { return !holds(c.Condition, r) }) {
			failed = i
		}
	}
	return failed
}

func holds(c *seampb.Condition, r row) bool {
	var order int
	switch c.Target {
	case seampb.Condition_VALUE:
		if !r.live() {
			return false
		}
		order = strings.Compare(r.value, string(c.Value))
	case seampb.Condition_VERSION:
		order = cmp.Compare(r.version, c.Number)
	case seampb.Condition_CREATED:
		order = cmp.Compare(r.created, c.Number)
	case seampb.Condition_MODIFIED:
		order = cmp.Compare(r.modified, c.Number)
	}
	switch c.Relation {
	case seampb.Condition_NOT_EQUAL:
		return order != 0
	case seampb.Condition_LESS:
		return order < 0
	case seampb.Condition_GREATER:
		return order > 0
	}
	return order == 0
}

func (m *model) total(key []byte, ts int64) (total int64, isCounter bool) {
	total, err := strconv.ParseInt(cmp.Or(m.at(string(key), ts).value, "0"), 10, 64)
	return total, err == nil
}

// step applies one step of a write, and returns its part of the answer.
func (m *model) step(o *op, s *seampb.Step) string {
	key, covered, before := string(s.Key), spanOf(s.Key, s.End), o.ts-1
	blind := s.Kind == seampb.Step_ADD && !s.WantValue && o.kind == commit
	if !blind {
		o.reads = append(o.reads, covered)
	}
	was := o.previous(s, m.at(key, before))
	switch s.Kind {
	case seampb.Step_READ:
		if o.kind == etcdTxn { // whose reads see its earlier writes
			return textOf(m.rows(covered, o.ts), true)
		}
		return textOf(m.rows(covered, before), true)
	case seampb.Step_PUT:
		m.put(o, key, string(s.Value), false)
		return was
	case seampb.Step_ADD:
		total, _ := m.total(s.Key, o.ts) // after any other add of this timestamp
		m.put(o, key, strconv.FormatInt(total+s.Delta, 10), blind)
		if blind {
			return ""
		}
		return fmt.Sprint(was, " ", total+s.Delta)
	}
	gone := m.rows(covered, before)
	for _, r := range gone {
		m.append(version{row: row{key: r.key, modified: o.ts}, by: o})
	}
	switch {
	case o.kind == etcdTxn:
		return fmt.Sprint(len(gone), " ", textOf(gone, true))
	case s.End == nil:
		return was
	case s.WantValue:
		return textOf(gone, true)
	}
	return ""
}

func (m *model) put(o *op, key, value string, commutes bool) {
	old := m.at(key, o.ts)
	m.append(version{row{key, value, o.ts, cmp.Or(old.created, o.ts), old.version + 1}, commutes, o})
}

func (m *model) append(v version) {
	if all := m.versions[v.key]; len(all) > 0 {
		if last := all[len(all)-1]; last.modified == v.modified && !(last.commutes && v.commutes) {
			m.fail(checkTimestamps, "two writes to %q share a timestamp:\n%v\n%v", v.key, last.by, v.by)
		}
	}
	m.versions[v.key] = append(m.versions[v.key], v)
}
