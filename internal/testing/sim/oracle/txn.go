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
	// floors are the history's, when it began.
	floors          []int64
	began, answered int64

	// outcome is that of the one attempt that may commit.
	outcome *seampb.Outcome
	result  *seampb.TxnResult
}

// Attempt is one whose Commit has been sent. Nothing of it may show until it is Decided.
type Attempt struct {
	t       *Txn
	aborted bool
	// own stands for it once it is decided. That is t, unless t only reads, and has run before.
	own *Txn
}

// BeginTxn is called before a transaction's first attempt.
func (h *History) BeginTxn(txn *seampb.Txn) *Txn {
	h.transacts = true
	return &Txn{h: h, txn: txn, floors: slices.Clone(h.floors), began: h.tick()}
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

// onlyAdds reports whether the transaction does nothing to a key but add to it.
func (t *Txn) onlyAdds(key string) bool {
	only := true
	t.observed(func(s keys.Span) { only = only && !s.Contains([]byte(key)) })
	return only
}

// writesOf returns what an outcome has it write, as writes in doubt. The adds to one key make one version, and checkDecision judges their floors.
func (t *Txn) writesOf(h *History, o *seampb.Outcome) (writes []*Write) {
	kinds := map[seampb.Step_Kind]seampb.Mutation_Kind{
		seampb.Step_PUT: seampb.Mutation_PUT, seampb.Step_DELETE: seampb.Mutation_DELETE,
		seampb.Step_ADD: seampb.Mutation_ADD, seampb.Step_TOUCH: seampb.Mutation_TOUCH,
	}
	adds := map[string]*seampb.Mutation{}
	for _, s := range t.taken(len(o.Failed) == 0) {
		m := &seampb.Mutation{Kind: kinds[s.Kind], Value: s.Value, Delta: s.Delta, Floor: s.Floor, End: s.End}
		switch first := adds[string(s.Key)]; {
		case m.Kind == seampb.Mutation_NONE || o.Declined() != nil:
			continue
		case s.End != nil:
			m.Kind = seampb.Mutation_DELETE_SPAN
		case m.Kind == seampb.Mutation_ADD && first != nil:
			first.Delta, first.Floor = first.Delta+s.Delta, s.Floor
			continue
		case m.Kind == seampb.Mutation_ADD:
			adds[string(s.Key)] = m
		}
		w := h.BeginWrite(&seampb.Write{Key: s.Key, Mutation: m})
		w.txn, writes = t, append(writes, w)
		if m.Kind == seampb.Mutation_ADD {
			w.addsAt = o.Timestamp
		}
		copy(w.floors, t.floors[w.first:])
	}
	return writes
}

// Committing is called before an attempt's Commit is first sent.
func (t *Txn) Committing() *Attempt { return &Attempt{t: t} }

// Doubt has a history allow for the attempt's writes, where nobody will say whether it has committed.
func (a *Attempt) Doubt(h *History, o *seampb.Outcome) { a.t.writesOf(h, o) }

// harmless reports whether the transaction may commit any number of times.
func (t *Txn) harmless() bool {
	return len(t.txn.RequestId) == 0 && !slices.ContainsFunc(slices.Concat(t.txn.Then, t.txn.Otherwise), func(s *seampb.Step) bool { return s.Kind != seampb.Step_READ })
}

// Aborted takes its coordinator's word that the attempt will never commit.
func (a *Attempt) Aborted() error {
	if a.aborted = !a.t.harmless(); a.aborted && a.own != nil {
		return fmt.Errorf("%v has committed, and was said not to", a.t)
	}
	return nil
}

// Decided takes the home's word that the attempt has committed. A batch's attempts come in the order in which they ran.
func (a *Attempt) Decided(o *seampb.Outcome, from string) error {
	t, h, at := a.t, a.t.h, o.Timestamp
	switch {
	case a.aborted:
		return fmt.Errorf("%v committed at %d, after it was said never to", t, at)
	case t.harmless():
		t = &Txn{h: h, txn: t.txn, floors: t.floors, began: t.began}
	case t.outcome != nil:
		return fmt.Errorf("%v committed again, at %d", t, at)
	}
	a.own, t.outcome, t.answered = t, o, h.tick()
	h.txns = append(h.txns, t)
	for _, w := range t.writesOf(h, o) {
		w.Refused() // it is in no doubt
		if err := w.follows(at-1, w.first+len(w.floors)); err != nil {
			return err
		}
		for k := w.first; k < w.first+len(w.floors); k++ {
			h.points[k] = append(h.points[k], point{at: at, write: w, reply: &seampb.Response{}, from: from})
			h.floors[k] = max(h.floors[k], at)
		}
	}
	return nil
}

// Answered takes what a caller was told, after some attempts of its own.
func (t *Txn) Answered(result *seampb.TxnResult, attempts []*Attempt) error {
	own := len(attempts) > 0 && attempts[len(attempts)-1].own != nil
	if own {
		t = attempts[len(attempts)-1].own
	}
	if result.Timestamp != t.outcome.GetTimestamp() || result.Replayed == own {
		return fmt.Errorf("%v was answered with {%v}", t, result)
	}
	result = result.CloneVT()
	if result.Replayed = false; t.result != nil && !t.result.EqualVT(result) {
		return fmt.Errorf("%v was answered with {%v} and with {%v}", t, t.result, result)
	}
	t.result = result
	added := map[string]int64{}
	for i, r := range result.Branch.Steps {
		s := t.taken(result.Branch.Succeeded)[i]
		if added[string(s.Key)] += s.Delta; s.End == nil && (s.Kind != seampb.Step_ADD || s.WantValue) {
			k, _ := t.h.within(single(s.Key))
			t.h.saw(k, point{at: result.Timestamp - 1, item: r.Before, bare: !s.WantValue, from: "a transaction"})
			if counter, _ := strconv.ParseInt(string(r.Before.GetValue()), 10, 64); s.Kind == seampb.Step_ADD && r.Total != counter+added[string(s.Key)] {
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
			} else if c := r.cellBefore(t); c.version > 0 {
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
	added := map[string]int64{}
	v.declined = slices.IndexFunc(t.taken(v.failed < 0), func(s *seampb.Step) bool {
		c := before(single(s.Key))[0]
		counter, _ := strconv.ParseInt(c.value, 10, 64) // absent is 0
		if counter += added[string(s.Key)]; s.MustExist && c.version == 0 {
			return true
		}
		added[string(s.Key)] += s.Delta
		total := new(big.Int).Add(big.NewInt(counter), big.NewInt(s.Delta))
		if s.Kind == seampb.Step_ADD && (!total.IsInt64() || s.Floor != nil && total.Int64() < *s.Floor) {
			v.counter = counter
			return true
		}
		return s.Kind == seampb.Step_TOUCH && c.version == 0
	})
	return v, err
}
