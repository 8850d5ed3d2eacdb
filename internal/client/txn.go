package client

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// A Txn is a transaction that is being put together, for [Client.Commit]. Its methods
// add legs, which are numbered from 0, and return the Txn so that calls can be chained.
// It refers to the slices that it was given.
//
// All its legs happen at one timestamp, or none does. Conditions and reads see the state
// just before that. It may name [MaxKeys] keys in any ranges, or [MaxLegs] if any is a span, and write each key once, or add to it any number of times.
type Txn struct {
	checks []*seampb.Check
	// checkLegs and stepLegs give the number of the leg that each check and step belongs to.
	checkLegs []int
	steps     []*seampb.Step
	stepLegs  []int
	legs      int
	// The steps from otherwise on are those of Else, if hasElse.
	otherwise int
	hasElse   bool
	whole     bool
	archival  bool
	balanced  bool
	counted   bool
	err       error
}

// NewTxn returns a transaction with no legs.
func NewTxn() *Txn {
	const usual = 4
	return &Txn{steps: make([]*seampb.Step, 0, usual), stepLegs: make([]int, 0, usual)}
}

// Transfer moves an amount from one counter to another. It is two legs: the debit,
// which takes the options, such as a [Floor], and the credit, which takes only a [Ceiling], [WithTotal] and [MustExist].
func (t *Txn) Transfer(from, to []byte, amount int64, options ...WriteOption) *Txn {
	if amount < 0 { // the floor would guard the wrong account
		t.refuse("the amount of a transfer is negative")
	} else if bytes.Equal(from, to) {
		t.refuse("the transfer is from a counter to itself, which would be written twice")
	}
	o := mergeWriteOptions(options)
	credit := WriteOption{given: o.given & (optValue | optMustExist | optCeiling), ceiling: o.ceiling}
	o.given &^= optCeiling
	return t.Add(from, -amount, o).Add(to, amount, credit)
}

// Add adds delta to a counter, which is decimal text and 0 if absent. Below its [Floor] or above its [Ceiling],
// the whole transaction is declined. Several adds to one key run in turn, each within its own bounds.
func (t *Txn) Add(key []byte, delta int64, options ...WriteOption) *Txn {
	return t.write(aLegThatAdds, &seampb.Step{Kind: seampb.Step_ADD, Key: key, Delta: delta}, options)
}

// AddWide is [Txn.Add] for a counter of 128 bits. It takes its floor and its ceiling, which may be nil, in place of those options,
// and gives its totals in WideTotal. Once a counter is beyond 64 bits, any other add to it fails with [ErrNotCounter].
func (t *Txn) AddWide(key []byte, delta, floor, ceiling *big.Int, options ...WriteOption) *Txn {
	text := func(n *big.Int) string {
		if n == nil {
			return ""
		} else if n.BitLen() > 128 {
			t.refuse("a number does not fit in 128 bits")
			return ""
		}
		return n.String()
	}
	if delta == nil {
		t.refuse("the delta is nil")
	}
	return t.write(aWideLeg, &seampb.Step{Kind: seampb.Step_ADD, Key: key, Wide: &seampb.Wide{Delta: text(delta), Floor: text(floor), Ceiling: text(ceiling)}}, options)
}

// Put sets a key's value. Like Add and Delete, it takes [If] and [WithPrevious].
func (t *Txn) Put(key, value []byte, options ...WriteOption) *Txn {
	return t.write(aLeg, &seampb.Step{Kind: seampb.Step_PUT, Key: key, Value: value}, options)
}

// A Field is one piece of the value of a [Txn.PutEntry], or of the key or the value of a [Txn.PutLine].
type Field struct {
	text []byte
	// number is set if it is one that is known only once the transaction runs.
	number *seampb.Placeholder
}

// Text is a field that is written as it is.
func Text(text string) Field { return Field{text: []byte(text)} }

// CommitTime is the transaction's timestamp, in decimal.
func CommitTime() Field {
	return Field{number: &seampb.Placeholder{Kind: seampb.Placeholder_COMMIT_TIME}}
}

// BalanceOf is a counter's value after the transaction, which must add to it in the same branch.
func BalanceOf(counter []byte) Field {
	return Field{number: &seampb.Placeholder{Kind: seampb.Placeholder_BALANCE, Key: counter}}
}

// SequenceOf is such a counter's [Item.Version] after the transaction. It puts the entries of
// one account in order, where their commit times are the same.
func SequenceOf(counter []byte) Field {
	return Field{number: &seampb.Placeholder{Kind: seampb.Placeholder_SEQUENCE, Key: counter}}
}

// PutEntry is [Txn.Put] of a value that is its fields, one after another, such as a line of a statement.
func (t *Txn) PutEntry(key []byte, fields []Field, options ...WriteOption) *Txn {
	s := &seampb.Step{Kind: seampb.Step_PUT, Key: key}
	s.Value = spell(s, fields, false)
	return t.write(aLeg, s, options)
}

// PutLine is [Txn.PutEntry] under a key that is made of fields too, so that a scan gives a statement in order. Those begin with
// [Text], and have a [SequenceOf] or a [CommitTime], which are padded with zeros to 19 digits. The leg's result has the key.
// It never overwrites: if the key exists, the transaction is declined with [ErrExists]. That may name no span.
func (t *Txn) PutLine(key, value []Field) *Txn {
	s := &seampb.Step{Kind: seampb.Step_PUT}
	if s.Key = spell(s, key, true); !s.ComputesKey() {
		t.refuse("a computed key needs a sequence number or the commit time")
	}
	s.Value = spell(s, value, false)
	return t.step(s)
}

// spell returns the text of some fields, and gives a step their placeholders.
func spell(s *seampb.Step, fields []Field, inKey bool) (text []byte) {
	for _, f := range fields {
		if text = append(text, f.text...); f.number != nil {
			s.Placeholders = append(s.Placeholders, &seampb.Placeholder{Kind: f.number.Kind, Key: f.number.Key, Offset: uint32(len(text)), InKey: inKey})
		}
	}
	return text
}

// PutIfAbsent creates a key, on the condition that it does not exist.
func (t *Txn) PutIfAbsent(key, value []byte, options ...WriteOption) *Txn {
	return t.Put(key, value, append(slices.Clip(options), If(VersionIs(0)))...)
}

// Delete removes a key.
func (t *Txn) Delete(key []byte, options ...WriteOption) *Txn {
	return t.write(aLeg, &seampb.Step{Kind: seampb.Step_DELETE, Key: key}, options)
}

// DeleteSpan removes the keys from start up to end. An open side must be asked for, with
// [FromStart] or [ToEnd]. [WithPrevious] returns them as [LegResult.Items].
func (t *Txn) DeleteSpan(start, end []byte, options ...WriteOption) *Txn {
	o := mergeWriteOptions(options)
	t.note(o.checkBounds(start, end))
	start, end = bounds(start, end)
	return t.write(aLegOverASpan, &seampb.Step{Kind: seampb.Step_DELETE, Key: start, End: end}, options)
}

// Get reads a key.
func (t *Txn) Get(key []byte) *Txn {
	return t.step(&seampb.Step{Kind: seampb.Step_READ, Key: key, WantValue: true})
}

// Scan reads all the keys from start up to end.
func (t *Txn) Scan(start, end []byte) *Txn {
	start, end = bounds(start, end)
	return t.step(&seampb.Step{Kind: seampb.Step_READ, Key: start, End: end, WantValue: true})
}

// If makes the transaction depend on a key that it need not write.
func (t *Txn) If(key []byte, conditions ...*seampb.Condition) *Txn {
	t.check(key, nil, conditions)
	t.legs++
	return t
}

// IfSpan is If for every key from start up to end, or for an absent key if there is
// none. So VersionIs(0) says that the span is empty.
func (t *Txn) IfSpan(start, end []byte, conditions ...*seampb.Condition) *Txn {
	start, end = bounds(start, end)
	t.check(start, end, conditions)
	t.legs++
	return t
}

// IfCommitTime makes the transaction depend on its own timestamp, by [Before] and [NotBefore].
// It then shares a version of a counter with no other.
func (t *Txn) IfCommitTime(conditions ...*seampb.Condition) *Txn {
	const secondsIn2001 = 1e9 // a smaller number is meant as the beginning of time
	if len(conditions) == 0 {
		t.refuse("a condition on the commit time needs a time that it is before, or not before")
	}
	for _, c := range conditions {
		at := c.GetNumber()
		if c.GetRelation() == seampb.Condition_GREATER {
			at = max(at, at+1)
		}
		if c.GetTarget() != seampb.Condition_COMMIT_TIME {
			t.refuse("IfCommitTime takes only Before and NotBefore")
		} else if err := seampb.CheckDate(at); err != nil && (at < 0 || at >= secondsIn2001) {
			t.refuse("the commit time: " + err.Error())
		}
	}
	return t.If(nil, conditions...)
}

// Balanced makes the transaction [ErrInvalid] unless the deltas of its adds sum to 0, and likewise those after [Txn.Else].
func (t *Txn) Balanced() *Txn {
	t.balanced = true
	return t
}

func (t *Txn) checkBalance() error {
	if !t.balanced {
		return nil
	}
	for _, succeeded := range [...]bool{true, false} {
		var sum, delta big.Int // 64 bits could wrap round to 0
		steps, _ := t.branch(succeeded)
		for _, s := range steps {
			if delta.SetInt64(s.Delta); s.Wide.GetDelta() != "" {
				delta.SetString(s.Wide.Delta, 10)
			}
			sum.Add(&sum, &delta)
		}
		if sum.Sign() != 0 {
			return invalid("the transaction is not balanced: its adds sum to %s, and not to 0", sum.String())
		}
	}
	return nil
}

// Else begins the legs that happen in place of the others if a condition fails. Reads
// there show why it did. They have no conditions of their own.
func (t *Txn) Else() *Txn {
	if t.hasElse {
		t.refuse("a transaction has only one Else")
	}
	t.otherwise, t.hasElse = len(t.steps), true
	return t
}

// LimitReads has a transaction with no [RequestID] get all that it reads with its answer, as one with an ID does.
// So it may fail with [ErrReadsTooLarge] and change nothing, but never with [ErrReadsLost].
func (t *Txn) LimitReads() *Txn {
	t.whole = true
	return t
}

// Archival says that the keys which the transaction deletes are saved elsewhere. A feed gives those deletions as [Change.Archived].
func (t *Txn) Archival() *Txn {
	t.archival = true
	return t
}

// Counted is for a node that counts the transaction itself, as its caller sees it.
func (t *Txn) Counted() *Txn {
	t.counted = true
	return t
}

// bounds returns the sides of a span as a step has them, where only a key's end is nil.
func bounds(start, end []byte) (_, _ []byte) {
	if len(start) == 0 {
		start = []byte{0}
	}
	if end == nil {
		end = []byte{}
	}
	return start, end
}

func (t *Txn) write(kind *callKind, s *seampb.Step, options []WriteOption) *Txn {
	o := mergeWriteOptions(options)
	if t.note(o.check(kind)); o.given.has(optFloor) {
		s.Floor = new(o.floor)
	}
	if o.given.has(optCeiling) {
		s.Ceiling = new(o.ceiling)
	}
	s.WantValue, s.MustExist = o.given.has(optValue), o.given.has(optMustExist)
	t.check(s.Key, s.End, o.conditions)
	return t.step(s)
}

func (t *Txn) check(key, end []byte, conditions []*seampb.Condition) {
	for _, c := range conditions {
		if t.hasElse {
			t.refuse("a condition comes after Else")
		}
		t.checks, t.checkLegs = append(t.checks, &seampb.Check{Key: key, End: end, Condition: c}), append(t.checkLegs, t.legs)
	}
}

func (t *Txn) step(s *seampb.Step) *Txn {
	t.steps, t.stepLegs = append(t.steps, s), append(t.stepLegs, t.legs)
	t.legs++
	return t
}

// note keeps the first mistake, which Commit reports.
func (t *Txn) note(err error) {
	if err != nil && t.err == nil {
		t.err = fmt.Errorf("%w (leg %d)", err, t.legs)
	}
}

func (t *Txn) refuse(why string) { t.note(invalid("%s", why)) }

// branch returns the steps that run if the conditions hold, or if they do not, and their legs.
func (t *Txn) branch(succeeded bool) ([]*seampb.Step, []int) {
	end := len(t.steps)
	if t.hasElse {
		end = t.otherwise
	}
	if succeeded {
		return t.steps[:end], t.stepLegs[:end]
	}
	return t.steps[end:], t.stepLegs[end:]
}
