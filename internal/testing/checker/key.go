package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// key is all that a history says of one key. Keys are judged apart: a scan is
// one snapshot exactly if every key in it is right at the scan's timestamp.
// Only the order of real time is then judged across them.
type key struct {
	name       string
	touches    []touch
	steps      []*step
	violations []Violation
	// lineage is all that is kept for the check across keys.
	lineage lineage
}

// touch is an operation that covers a key, and the row that it returned if any.
type touch struct {
	op  *Op
	row *Row
}

// step is one operation's part in the story of one key.
type step struct {
	op *Op
	// It took effect, if at all, between these times.
	call, ret time.Duration

	// seen is what it found in the key, or nil. That was the state at seenAt,
	// unless seenAt is 0.
	seen   *Row
	seenAt int64

	// A step that writes leaves value in the key, or deletes it if value is
	// empty. It did so at ts, unless ts is 0.
	writes bool
	value  string
	ts     int64
	// certain means that the step took effect: it was answered, or what it
	// wrote was seen.
	certain bool
}

const never = time.Duration(math.MaxInt64)

var absent = &Row{}

// byKey sorts the operations by the keys that they cover. A span covers every
// key in it that any operation names.
func byKey(ops []*Op) []*key {
	named := map[string]*key{}
	var keys []*key
	name := func(s string) {
		if named[s] == nil {
			named[s] = &key{name: s}
			keys = append(keys, named[s])
		}
	}
	for _, op := range ops {
		if op.Kind != Scan && op.Kind != DeleteSpan {
			name(op.Key)
		}
		for _, r := range op.Rows {
			name(r.Key)
		}
	}
	slices.SortFunc(keys, func(a, b *key) int { return cmp.Compare(a.name, b.name) })
	for _, op := range ops {
		rows := op.Rows
		for _, k := range covered(keys, op) {
			t := touch{op, absent}
			if len(rows) > 0 && rows[0].Key == k.name {
				t.row, rows = &rows[0], rows[1:]
			}
			k.touches = append(k.touches, t)
		}
	}
	return keys
}

func covered(keys []*key, op *Op) []*key {
	from := func(keys []*key, s string) int {
		i, _ := slices.BinarySearchFunc(keys, s, func(k *key, s string) int { return cmp.Compare(k.name, s) })
		return i
	}
	start, end := op.reach()
	switch keys = keys[from(keys, start):]; {
	case op.Kind != Scan && op.Kind != DeleteSpan:
		return keys[:1]
	case end != "":
		return keys[:from(keys, end)]
	}
	return keys
}

func (k *key) fail(check Check, what string, evidence ...*Op) {
	evidence = slices.DeleteFunc(evidence, func(op *Op) bool { return op == nil })
	k.violations = append(k.violations, Violation{check, k.name, what, evidence})
}

func (k *key) judge(timeout time.Duration) {
	defer func() { k.touches, k.steps = nil, nil }()
	k.makeSteps()
	k.checkReadBack()
	if k.isBalance() {
		k.judgeBalance()
		return
	}
	// The later checks rest on knowing which writes were applied.
	if k.resolveAdds() && k.resolvePuts() {
		k.checkTimeline()
		k.checkLinearizable(timeout)
		if len(k.violations) == 0 {
			k.lineage = k.newLineage()
		}
	}
}

// makeSteps gives a step to each operation that saw or may have changed the
// key. All the attempts under one request ID are one step.
func (k *key) makeSteps() {
	requests := map[string]*step{}
	for _, t := range k.touches {
		if t.op.Outcome == Failed {
			continue
		}
		s := k.newStep(t)
		if first := requests[t.op.RequestID]; first != nil {
			k.joinAttempts(first, s)
			continue
		}
		if t.op.RequestID != "" {
			requests[t.op.RequestID] = s
		}
		k.steps = append(k.steps, s)
	}
}

func (k *key) newStep(t touch) *step {
	op := t.op
	s := &step{op: op, call: op.Call, ret: op.Return, certain: op.Outcome != Unknown}
	if op.IsRead() {
		s.seen, s.seenAt = t.row, op.moment()
		return s
	}
	s.writes, s.value, s.seen = op.Outcome != Refused, op.Value, op.Previous
	if !s.certain {
		s.ret = never
	}
	if op.Kind == Swap || op.Kind == Create {
		if s.seen != nil && (s.seen.Value == op.Expect) != s.writes {
			k.fail(Conditions, fmt.Sprintf("the outcome is %s though the key held %v", op.Outcome, s.seen), op)
		}
		if s.seen == nil && s.writes {
			s.seen = &Row{Value: op.Expect}
		}
	}
	if op.Outcome == OK && (op.Kind != DeleteSpan || op.txn != nil) {
		if op.TS == 0 {
			k.fail(Timestamps, "an acknowledged write has no timestamp", op)
		}
		s.ts = op.TS
	}
	if op.Kind == Delete && s.seen != nil && s.seen.Value == "" {
		s.writes, s.ts = false, 0 // there was nothing to delete
	}
	return s
}

// joinAttempts folds another attempt at a request into s.
func (k *key) joinAttempts(s, again *step) {
	a, b := s.op, again.op
	if s.certain && again.certain && (a.Outcome != b.Outcome || a.Total != b.Total || s.ts != again.ts) {
		k.fail(Once, "two attempts at one request got different answers", a, b)
	}
	call, ret := min(s.call, again.call), min(s.ret, again.ret)
	if !s.certain {
		*s = *again
	}
	s.call, s.ret = call, ret
}

// checkReadBack makes sure that a lost write could not have gone unnoticed.
func (k *key) checkReadBack() {
	var last *Op
	final := time.Duration(-1)
	for _, s := range k.steps {
		if s.op.Final {
			final = max(final, s.call)
		} else if s.writes && s.certain && (last == nil || s.op.whole().Return > last.Return) {
			last = s.op.whole()
		}
	}
	if last != nil && final < last.Return {
		k.fail(Durable, "it was not read back after its last write", last)
	}
}

// resolvePuts traces each value seen to the write that it came from. A put with
// an unknown outcome thereby becomes certain, and gets its timestamp. One that
// nobody saw is dropped: it might as well have happened after the run.
func (k *key) resolvePuts() bool {
	before := len(k.violations)
	source := map[string]*step{}
	for _, s := range k.steps {
		if s.writes && s.value != "" {
			source[s.value] = s
		}
	}
	for _, s := range k.steps {
		if s.seen == nil || s.seen.Value == "" || s.op.Outcome == Unknown {
			continue
		}
		w := source[s.seen.Value]
		switch {
		case w == nil || w.call > s.ret:
			k.fail(Origin, fmt.Sprintf("%v was seen, and no write can have stored it", s.seen), k.writer(s.seen.Value), s.op)
			continue
		case w.ts == 0:
			w.ts = s.seen.TS
		case s.seen.TS != 0 && s.seen.TS != w.ts:
			k.fail(Once, fmt.Sprintf("%v was seen, and was also stored at %d", s.seen, w.ts), w.op, s.op)
		}
		if w.op.Outcome == Unknown {
			w.certain, w.ret = true, min(w.ret, s.ret)
		}
	}
	k.steps = slices.DeleteFunc(k.steps, func(s *step) bool { return !s.certain && s.op.Kind != Delete && s.op.Kind != DeleteSpan })
	return len(k.violations) == before
}

// writer finds the operation that tried to store a value, whatever its outcome.
func (k *key) writer(value string) *Op {
	for _, t := range k.touches {
		if t.op.Value == value {
			return t.op
		}
	}
	return nil
}
