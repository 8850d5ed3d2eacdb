package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A transaction is judged by first finding its fate: whether it was applied, which
// branch, and at what timestamp. Each leg then becomes an operation on its own keys at
// that timestamp, which is held to every check. So half a transaction is a missing
// version of some key. The check across keys joins the legs again.

// Leg is one condition or one step of a transaction.
type Leg struct {
	// Kind is Get, Scan, Put, Delete, DeleteSpan or Add. Reads see the state before the
	// transaction. A condition is a Get that must find Expect, or a Scan that must find nothing.
	Kind   Kind   `json:"kind"`
	Key    string `json:"key"`
	End    string `json:"end,omitempty"`
	Value  string `json:"value,omitempty"`
	Expect string `json:"expect,omitempty"`
	Delta  int64  `json:"delta,omitempty"`
	Floor  *int64 `json:"floor,omitempty"`

	// Blamed marks the leg for which the transaction was declined.
	Blamed bool `json:"blamed,omitempty"`
	// Total is the counter after an add, or unchanged if that was blamed; nil if not reported.
	Total *int64 `json:"total,omitempty"`
	// Rows is what a read found.
	Rows []Row `json:"rows,omitempty"`
}

func (l Leg) isRead() bool { return l.Kind == Get || l.Kind == Scan }

func (l Leg) covers(key string) bool {
	return key == l.Key || (l.Kind == Scan || l.Kind == DeleteSpan) && key > l.Key && (l.End == "" || key < l.End)
}

// request describes what the leg asked for.
func (l Leg) request() string {
	text := fmt.Sprint(l.Kind, " ", l.Key)
	for _, part := range [][2]string{{"..", l.End}, {" = ", l.Value}, {" is ", l.Expect}} {
		if part[1] != "" {
			text += part[0] + part[1]
		}
	}
	if l.Kind == Add {
		text += fmt.Sprintf(" %+d", l.Delta)
	}
	if l.Floor != nil {
		text += fmt.Sprint(" floor ", *l.Floor)
	}
	return text
}

func (l Leg) String() string {
	text := l.request()
	if l.Blamed {
		text += " FAILS"
	}
	if l.Total != nil {
		text += fmt.Sprint(" total ", *l.Total)
	}
	if len(l.Rows) > 0 {
		text += fmt.Sprint(" ", l.Rows)
	}
	return text
}

// describeLegs lists the legs of a transaction.
func (op *Op) describeLegs(describe func(Leg) string) string {
	var parts []string
	for i, legs := range [][]Leg{op.If, op.Then, op.Else} {
		var texts []string
		for _, l := range legs {
			texts = append(texts, describe(l))
		}
		if texts != nil {
			parts = append(parts, [...]string{"if", "then", "else"}[i]+" {"+strings.Join(texts, "; ")+"}")
		}
	}
	return strings.Join(parts, " ")
}

func (op *Op) answered() bool { return op.Outcome == OK || op.Outcome == Refused }

// whole is the transaction of which the operation is a leg, or else the operation.
func (op *Op) whole() *Op { return cmp.Or(op.txn, op) }

// fate is what became of a transaction, over all the attempts at it.
type fate struct {
	// by is the first attempt to be answered, if any was.
	by        *Op
	outcome   Outcome
	ts        int64
	call, ret time.Duration
}

// splitTxns replaces each transaction by its legs.
func (v *Verdict) splitTxns(ops []*Op) (split []*Op) {
	var txns [][]*Op
	index := map[[2]string]int{}
	for _, op := range ops {
		if op.Kind != Txn {
			split = append(split, op)
			continue
		}
		if op.Outcome == Failed {
			continue
		}
		request := [2]string{op.RequestID, op.describeLegs(Leg.request)}
		i, repeated := index[request]
		if !repeated || op.RequestID == "" {
			i, index[request], txns = len(txns), len(txns), append(txns, nil)
		}
		txns[i] = append(txns[i], op)
	}
	seen, named := firstSightings(ops, txns), map[string]*Op{}
	for _, attempts := range txns {
		f := v.joinTxn(attempts)
		if f.outcome == Unknown {
			f.infer(seen)
		}
		if id := f.by.RequestID; id != "" && f.outcome != Unknown && f.outcome != Failed {
			if named[id] != nil {
				v.fail(Once, "one request ID served two different transactions", named[id], f.by)
			}
			named[id] = f.by
		}
		v.checkRefusal(f.by)
		split = append(split, f.legs()...)
	}
	return split
}

// joinTxn requires all the attempts at one transaction to get one answer.
func (v *Verdict) joinTxn(attempts []*Op) fate {
	f := fate{by: attempts[0], outcome: Unknown, call: never, ret: never}
	for _, op := range attempts {
		if f.call = min(f.call, op.Call); op.answered() && op.Return < f.ret {
			f.by, f.outcome, f.ts, f.ret = op, op.Outcome, op.TS, op.Return
		}
	}
	for _, op := range attempts {
		switch {
		case !op.answered():
		case op.Outcome != f.outcome || op.TS != f.ts || op.blamed().Key != f.by.blamed().Key:
			v.fail(Once, "two attempts at one transaction got different answers", f.by, op)
		case op.Call > f.ret && !op.Replayed:
			v.fail(Once, "a repeated transaction does not say that it is a replay", f.by, op)
		case len(attempts) == 1 && op.Replayed:
			v.fail(Once, "a transaction that was sent once says that it is a replay", op)
		}
	}
	return f
}

func (op *Op) blamed() Leg {
	for _, l := range slices.Concat(op.If, op.Then) {
		if l.Blamed {
			return l
		}
	}
	return Leg{}
}

// A sighting is the first answer that showed a value.
type sighting struct {
	ts  int64
	ret time.Duration
}

// firstSightings looks for the values of the transactions that have attempts of unknown outcome.
func firstSightings(ops []*Op, txns [][]*Op) map[Row]sighting {
	seen := map[Row]sighting{}
	for _, op := range slices.Concat(txns...) {
		for _, l := range slices.Concat(op.Then, op.Else) {
			if op.Outcome == Unknown && l.Kind == Put {
				seen[Row{Key: l.Key, Value: l.Value}] = sighting{ret: never}
			}
		}
	}
	for _, op := range ops {
		if !op.answered() {
			continue
		}
		rows := slices.Clip(op.Rows)
		if op.Previous != nil {
			rows = append(rows, Row{op.Key, op.Previous.Value, op.Previous.TS})
		}
		for _, l := range slices.Concat(op.Then, op.Else) {
			rows = append(rows, l.Rows...)
		}
		for _, r := range rows {
			value := Row{Key: r.Key, Value: r.Value}
			if first, wanted := seen[value]; wanted && op.Return < first.ret {
				seen[value] = sighting{r.TS, op.Return}
			}
		}
	}
	return seen
}

// infer settles an unknown outcome by what others saw of the transaction's puts. If it has
// puts and none was seen, not even its receipt when everything was read back, it never happened.
func (f *fate) infer(seen map[Row]sighting) {
	for i, branch := range [][]Leg{f.by.Then, f.by.Else} {
		for _, l := range branch {
			if l.Kind != Put {
				continue
			}
			if s := seen[Row{Key: l.Key, Value: l.Value}]; s.ret < f.ret {
				f.outcome, f.ts, f.ret = [...]Outcome{OK, Refused}[i], s.ts, max(s.ret, f.call)
			} else if f.outcome == Unknown {
				f.outcome = Failed
			}
		}
	}
}

// checkRefusal requires a reason: a leg that is blamed, or a condition that is not
// shown to hold by what the other branch read.
func (v *Verdict) checkRefusal(op *Op) {
	if op.Outcome != Refused || op.blamed().Kind == Add {
		return
	}
	for _, c := range op.If {
		i := slices.IndexFunc(op.Else, func(l Leg) bool { return l.Kind == c.Kind && l.Key == c.Key && l.End == c.End })
		if i < 0 {
			return
		}
		if found := append(slices.Clip(op.Else[i].Rows), Row{})[0]; found.Value != c.Expect && (c.Blamed || op.blamed().Kind == "") {
			return
		}
	}
	v.fail(Conditions, "a transaction was refused, and shows that its conditions held", op)
}

// legs returns an operation for each leg that took effect or saw something.
func (f fate) legs() (ops []*Op) {
	add := func(l Leg, outcome Outcome, ts int64) *Op {
		op := &Op{
			txn: f.by, Call: f.call, Return: f.ret, Outcome: outcome, TS: ts, committed: f.ts,
			Kind: l.Kind, Key: l.Key, End: l.End, Value: l.Value, Delta: l.Delta, Floor: l.Floor, Rows: l.Rows,
		}
		if op.noTotal = l.Total == nil || !f.by.answered(); !op.noTotal {
			op.Total = *l.Total
		}
		ops = append(ops, op)
		return op
	}
	branch, conditions := f.by.Then, f.by.If
	switch blamed := f.by.blamed(); {
	case f.outcome == Failed:
		return nil
	case f.outcome == Refused && blamed.Kind == Add:
		return []*Op{add(blamed, Refused, 0)}
	case f.outcome == Refused:
		branch, conditions = f.by.Else, nil
	}
	// A read shows the state at the transaction's timestamp, less its own writes.
	moment := func(read Leg) int64 {
		if slices.ContainsFunc(branch, func(l Leg) bool { return !l.isRead() && (l.covers(read.Key) || read.covers(l.Key)) }) {
			return f.ts - 1
		}
		return f.ts
	}
	for _, c := range conditions {
		if c.Rows = nil; c.Expect != "" {
			c.Rows = []Row{{Key: c.Key, Value: c.Expect}}
		}
		if f.outcome != Unknown {
			add(c, OK, moment(c))
		}
	}
	for _, l := range branch {
		switch {
		case f.outcome == Unknown && !l.isRead():
			add(l, Unknown, 0)
		case !l.isRead():
			add(l, OK, f.ts)
		case f.by.answered():
			add(l, OK, moment(l))
		}
	}
	return ops
}
