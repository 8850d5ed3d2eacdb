package oracle

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// Txn is a transaction that is not nested, with all its attempts, by however many callers.
//
// Once its home is seen to have committed it, it is a write to each of its keys at one timestamp.
// Every read of any of them must then fit, so none can see half of it, and no total can be wrong.
type Txn struct {
	h   *History
	txn *seampb.Txn
	// floors and addFloors are the history's, when it began.
	floors, addFloors []int64
	began, answered   int64

	attempts []*Attempt
	// committed is the one attempt that may, and outcome is its decision.
	committed *Attempt
	outcome   *seampb.Outcome
	result    *seampb.TxnResult
}

// Attempt is one whose Commit has been sent. It is in doubt until it is Aborted or Decided.
type Attempt struct {
	t       *Txn
	writes  []*Write
	aborted bool
	// unknown marks one that stands for whichever left the record of a request ID.
	unknown bool
}

// BeginTxn is called before a transaction's first attempt.
func (h *History) BeginTxn(txn *seampb.Txn) *Txn {
	h.transacts = true
	return &Txn{h: h, txn: txn, floors: slices.Clone(h.floors), addFloors: slices.Clone(h.addFloors), began: h.tick()}
}

func (t *Txn) String() string {
	return fmt.Sprintf("[%d %d] the transaction {%v} at %d", t.began, t.answered, t.txn, t.outcome.GetTimestamp())
}

func extent(key, end []byte) keys.Span {
	if end == nil {
		return single(key)
	}
	return keys.Span{Start: key, End: end}
}

// observed calls fn for each check, and each step whose result tells what a key held.
func (t *Txn) observed(fn func(keys.Span)) {
	for _, c := range t.txn.Checks {
		fn(extent(c.Key, c.End))
	}
	for _, s := range slices.Concat(t.txn.Then, t.txn.Otherwise) {
		if s.Kind != seampb.Step_ADD || s.WantValue {
			fn(extent(s.Key, s.End))
		}
	}
}

// commutes reports whether the transaction does nothing to a key but add to it.
func (t *Txn) commutes(key []byte) bool {
	only := true
	t.observed(func(s keys.Span) { only = only && !s.Contains(key) })
	return only
}

// writeOf returns a step as a write, or nil.
func (t *Txn) writeOf(s *seampb.Step) *Write {
	kinds := map[seampb.Step_Kind]seampb.Mutation_Kind{
		seampb.Step_PUT: seampb.Mutation_PUT, seampb.Step_DELETE: seampb.Mutation_DELETE,
		seampb.Step_ADD: seampb.Mutation_ADD, seampb.Step_TOUCH: seampb.Mutation_TOUCH,
	}
	m := &seampb.Mutation{Kind: kinds[s.Kind], Value: s.Value, Delta: s.Delta, Floor: s.Floor, End: s.End}
	if m.Kind == seampb.Mutation_NONE {
		return nil
	} else if s.End != nil {
		m.Kind = seampb.Mutation_DELETE_SPAN
	}
	w := t.h.BeginWrite(&seampb.Write{Key: s.Key, Mutation: m})
	w.txn, w.commutes = t, s.End == nil && t.commutes(s.Key)
	for i := range w.floors {
		if w.floors[i] = t.floors[w.first+i]; !w.commutes {
			w.floors[i] = max(w.floors[i], t.addFloors[w.first+i])
		}
	}
	return w
}

// Committing is called before an attempt's Commit is first sent.
func (t *Txn) Committing() *Attempt {
	a := t.newAttempt()
	t.attempts = append(t.attempts, a)
	return a
}

func (t *Txn) newAttempt() *Attempt {
	a := &Attempt{t: t}
	for _, s := range slices.Concat(t.txn.Then, t.txn.Otherwise) {
		a.writes = append(a.writes, t.writeOf(s))
	}
	return a
}

func (a *Attempt) settle() {
	for _, w := range a.writes {
		if w != nil {
			w.Refused()
		}
	}
}

// Committed reports whether the attempt was Decided.
func (a *Attempt) Committed() bool { return a.t.committed == a }

// Aborted takes anyone's word that the attempt will never commit.
func (a *Attempt) Aborted() error {
	if a.Committed() {
		return fmt.Errorf("%v has committed, and was said not to", a.t)
	}
	a.aborted = true
	a.settle()
	if a.t.committed != nil {
		return a.t.checkRecord()
	}
	return nil
}

// checkRecord fails if there is no attempt that could have left the record of the request ID.
func (t *Txn) checkRecord() error {
	if !slices.ContainsFunc(t.attempts, func(a *Attempt) bool { return !a.aborted }) {
		return fmt.Errorf("%v has a record, though no attempt has committed", t)
	}
	return nil
}

// Decided takes the home's word that the attempt has committed.
func (a *Attempt) Decided(o *seampb.Outcome, from string) error {
	t, h, at := a.t, a.t.h, o.Timestamp
	switch {
	case a.aborted:
		return fmt.Errorf("%v committed at %d, after it was said never to", t, at)
	case t.committed != nil && t.outcome.Timestamp == at && (t.committed == a || t.committed.unknown):
		t.committed = a
		a.settle()
		return nil
	case t.committed != nil:
		return fmt.Errorf("%v committed again, at %d", t, at)
	}
	t.committed, t.outcome, t.answered = a, o, h.tick()
	h.txns = append(h.txns, t)
	a.settle()
	taken := a.writes[:len(t.txn.Then)]
	if len(o.Failed) > 0 {
		taken = a.writes[len(t.txn.Then):]
	}
	for _, w := range taken {
		if w == nil || o.Declined() != nil {
			continue
		}
		if err := w.follows(at-1, w.first+len(w.floors)); err != nil {
			return err
		}
		for k := w.first; k < w.first+len(w.floors); k++ {
			h.points[k] = append(h.points[k], point{at: at, write: w, reply: &seampb.Response{}, from: from})
			if w.commutes {
				h.addFloors[k] = max(h.addFloors[k], at)
			} else {
				h.floors[k] = max(h.floors[k], at)
			}
		}
	}
	return nil
}

// Recorded takes the outcome that the record of its request ID has.
func (t *Txn) Recorded(o *seampb.Outcome) error {
	if err := t.checkRecord(); err != nil || t.committed != nil {
		return err
	}
	a := t.newAttempt()
	a.unknown = true
	return a.Decided(o, "a record")
}

// Answered takes what a caller was told. own says whether one of that caller's attempts has committed.
func (t *Txn) Answered(result *seampb.TxnResult, own bool) error {
	if t.committed == nil || result.Timestamp != t.outcome.Timestamp || result.Replayed == own {
		return fmt.Errorf("%v was answered with {%v}", t, result)
	}
	result = result.CloneVT()
	if result.Replayed = false; t.result != nil && !t.result.EqualVT(result) {
		return fmt.Errorf("%v was answered with {%v} and with {%v}", t, t.result, result)
	}
	t.result = result
	for i, r := range result.Branch.Steps {
		if s := t.taken(result.Branch.Succeeded)[i]; s.End == nil && (s.Kind != seampb.Step_ADD || s.WantValue) {
			k, _ := t.h.within(single(s.Key))
			t.h.saw(k, point{at: result.Timestamp - 1, item: r.Before, bare: !s.WantValue, from: "a transaction"})
			if counter, _ := strconv.ParseInt(string(r.Before.GetValue()), 10, 64); s.Kind == seampb.Step_ADD && r.Total != counter+s.Delta {
				return fmt.Errorf("%v has the wrong total in {%v}", t, result)
			}
		}
	}
	return nil
}

func (t *Txn) taken(succeeded bool) []*seampb.Step {
	if succeeded {
		return t.txn.Then
	}
	return t.txn.Otherwise
}

var errInDoubt = errors.New("a key has writes in doubt")

// checkDecision works out afresh which branch the transaction had to take, and whether it had to
// be declined. It passes one that names a key whose state is in doubt.
func (t *Txn) checkDecision(replays []*replay) error {
	want, err := t.decide(replays)
	if err != nil {
		return nil
	}
	got := verdict{failed: -1, declined: -1}
	if id := t.outcome.FirstFailed(1); id != nil {
		got.failed = int(id.Index)
	}
	if b := t.outcome.Declined(); b != nil {
		if got.declined, got.counter = int(b.Step), b.Counter; got.failed >= 0 {
			got.declined -= len(t.txn.Then)
		}
	}
	if r := t.result; r != nil && got == want {
		got = verdict{failed: -1, declined: -1}
		if !r.Branch.Succeeded {
			got.failed = int(r.Branch.FailedCheck)
		}
		if r.Decline != nil {
			got.declined, got.counter = int(r.Decline.Step), r.Decline.Counter
		}
	}
	if got != want {
		return fmt.Errorf("%v was decided as %+v, and should have been %+v", t, got, want)
	}
	return nil
}

// A verdict has the first check that fails and the first step that cannot run, or -1 for none.
type verdict struct {
	failed, declined int
	counter          int64
}

func (t *Txn) decide(replays []*replay) (v verdict, err error) {
	before := func(span keys.Span) (live []cell) {
		first, limit := t.h.within(span)
		for _, r := range replays[first:limit] {
			if len(r.doubts) > 0 {
				err = errInDoubt
			} else if c := r.cellAt(t.outcome.Timestamp - 1); c.version > 0 {
				live = append(live, c)
			}
		}
		if live == nil {
			return []cell{{}}
		}
		return live
	}
	v.failed = slices.IndexFunc(t.txn.Checks, func(check *seampb.Check) bool {
		return slices.ContainsFunc(before(extent(check.Key, check.End)), func(c cell) bool { return !c.meets([]*seampb.Condition{check.Condition}) })
	})
	v.declined = slices.IndexFunc(t.taken(v.failed < 0), func(s *seampb.Step) bool {
		c := before(single(s.Key))[0]
		counter, _ := strconv.ParseInt(c.value, 10, 64) // absent is 0
		total := new(big.Int).Add(big.NewInt(counter), big.NewInt(s.Delta))
		if s.Kind == seampb.Step_ADD && (!total.IsInt64() || s.Floor != nil && total.Int64() < *s.Floor) {
			v.counter = counter
			return true
		}
		return s.Kind == seampb.Step_TOUCH && c.version == 0
	})
	return v, err
}
