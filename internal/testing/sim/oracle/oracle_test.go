package oracle

import (
	"errors"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// story tells a history of the keys "a" and "b", and gathers the complaints.
type story struct {
	*History
	err error
}

func item(value string, created, modified, version int64) *seampb.Item {
	return &seampb.Item{Value: []byte(value), Created: created, Modified: modified, Version: version}
}

func (s *story) send(m *seampb.Mutation) *Write {
	return s.BeginWrite(&seampb.Write{Key: []byte("a"), Mutation: m})
}

func (s *story) add() *Write { return s.send(&seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}) }

func (s *story) answer(w *Write, at, total int64, previous *seampb.Item) {
	s.err = errors.Join(s.err, w.Answered(&seampb.Response{Timestamp: at, Total: total, Item: previous}, "n1"))
}

func (s *story) read(mode seampb.Read_Mode, shape seampb.Read_Shape, reply *seampb.Response) {
	r := s.BeginRead(&seampb.Read{Key: []byte("a"), Mode: mode, Shape: shape, Timestamp: reply.Timestamp})
	s.err = errors.Join(s.err, r.Answered(reply, "n2"))
}

func (s *story) get(at int64, found *seampb.Item) {
	s.read(seampb.Read_AT, seampb.Read_GET, &seampb.Response{Timestamp: at, Item: found})
}

func (s *story) note(err error) { s.err = errors.Join(s.err, err) }

// transact begins a transaction that puts "b".
func (s *story) transact() *Txn {
	return s.BeginTxn(&seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_PUT, Key: []byte("b")}}})
}

func (s *story) describe(at int64) {
	r := s.BeginRead(&seampb.Read{Key: []byte("a"), Mode: seampb.Read_CURRENT, Shape: seampb.Read_BOUNDS, Describe: true})
	s.note(r.Answered(&seampb.Response{Timestamp: at}, "n2"))
}

// Each story begins with an add that makes "a" 1 at timestamp 10.
func TestVerdicts(t *testing.T) {
	one, two := item("1", 10, 10, 1), item("2", 10, 20, 2)
	deleteAll := &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN}
	outcome := &seampb.Outcome{Timestamp: 20}
	replayed := &seampb.TxnResult{Timestamp: 20, Replayed: true, Branch: &seampb.Branch{Succeeded: true}}
	right := map[string]func(*story){
		"a descriptor from beneath a lock": func(s *story) { s.note(s.transact().Committing().Decided(outcome, "n1")); s.describe(10) },
		"a repeat's answer": func(s *story) {
			t := s.transact()
			s.note(errors.Join(t.Committing().Decided(outcome, "n1"), t.Answered(replayed, nil)))
		},
		"reads before and after":        func(s *story) { s.get(9, nil); s.get(10, one) },
		"a write in doubt applied":      func(s *story) { s.add(); s.get(19, one); s.get(25, two) },
		"two applied, one seen":         func(s *story) { s.add(); s.add(); s.get(35, item("3", 10, 30, 3)) },
		"a span delete in doubt":        func(s *story) { s.send(deleteAll); s.get(30, nil) },
		"deleted and made again, blind": func(s *story) { s.add(); s.send(deleteAll); s.get(30, item("1", 20, 20, 1)) },
	}
	wrong := map[string]func(*story){
		"a descriptor from before a write": func(s *story) { s.transact(); s.describe(9) },
		"a record of no attempt":           func(s *story) { s.note(s.transact().Answered(replayed, nil)) },
		"a record of an attempt in doubt":  func(s *story) { t := s.transact(); t.Committing(); s.note(t.Answered(replayed, nil)) },
		"an attempt that commits and aborts": func(s *story) {
			a := s.transact().Committing()
			s.note(errors.Join(a.Decided(outcome, "n1"), a.Aborted()))
		},
		"two attempts that commit": func(s *story) {
			t := s.transact()
			s.note(errors.Join(t.Committing().Decided(outcome, "n1"), t.Committing().Decided(outcome, "n1")))
		},
		"a lost write":               func(s *story) { s.get(30, nil) },
		"a read from the future":     func(s *story) { s.get(9, one) },
		"a write from nowhere":       func(s *story) { s.get(25, two) },
		"a refused write applied":    func(s *story) { s.add().Refused(); s.get(25, two) },
		"one in doubt applied twice": func(s *story) { s.add(); s.get(35, item("3", 10, 30, 3)) },
		"a wrong total":              func(s *story) { s.answer(s.add(), 20, 5, item("", 10, 10, 1)) },
		"a read that a later write undercuts": func(s *story) {
			s.get(25, one)
			s.answer(s.add(), 20, 2, item("", 10, 10, 1))
		},
		"answered twice": func(s *story) {
			w := s.add()
			s.answer(w, 20, 2, item("", 10, 10, 1))
			s.answer(w, 30, 3, item("", 10, 20, 2))
		},
		"a stale current read": func(s *story) { s.read(seampb.Read_CURRENT, seampb.Read_GET, &seampb.Response{Timestamp: 9}) },
		"an empty scan":        func(s *story) { s.read(seampb.Read_AT, seampb.Read_SCAN, &seampb.Response{Timestamp: 11}) },
		"a wrong count":        func(s *story) { s.read(seampb.Read_AT, seampb.Read_COUNT, &seampb.Response{Timestamp: 11, Count: 2}) },
	}
	verdict := func(tell func(*story)) error {
		s := &story{History: New([]string{"a", "b"})}
		s.answer(s.add(), 10, 1, nil)
		tell(s)
		return errors.Join(s.err, s.Check())
	}
	for name, tell := range right {
		if err := verdict(tell); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for name, tell := range wrong {
		if verdict(tell) == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

// Each story begins with a quiet add to "a" that its home has committed at timestamp 30. What follows has timestamp 20.
func TestNothingGoesBeneathAnAddThatHasCommitted(t *testing.T) {
	add := &seampb.Step{Kind: seampb.Step_ADD, Key: []byte("a"), Delta: 1}
	commit := func(s *story, step *seampb.Step, at int64) *Attempt {
		a := s.BeginTxn(&seampb.Txn{Then: []*seampb.Step{step}}).Committing()
		s.note(a.Decided(&seampb.Outcome{Timestamp: at}, "n1"))
		return a
	}
	verdict := func(first *seampb.Step, tell func(*story, *Attempt)) error {
		s := &story{History: New([]string{"a", "b"})}
		tell(s, commit(s, first, 30))
		return errors.Join(s.err, s.Check(), s.Fork().Check())
	}
	beneath := func(s *story, _ *Attempt) { commit(s, add, 20) }
	total := &seampb.Step{Kind: seampb.Step_ADD, Key: []byte("a"), Delta: 1, WantValue: true}
	if verdict(add, beneath) == nil || verdict(total, beneath) == nil {
		t.Error("an add beneath another went unnoticed")
	}
	answered := func(replayed bool) func(*story, *Attempt) {
		return func(s *story, a *Attempt) {
			result, own := &seampb.TxnResult{Timestamp: 30, Replayed: replayed, Branch: &seampb.Branch{Succeeded: true}}, []*Attempt{a}
			if replayed {
				own = nil
			}
			if err := a.t.Answered(result, own); err != nil {
				t.Error(err)
			}
			beneath(s, a)
		}
	}
	for name, tell := range map[string]func(*story, *Attempt){
		"an add after its answer":          answered(false),
		"an add after its repeat's answer": answered(true),
		"an add after a read of it":        func(s *story, a *Attempt) { s.get(30, item("2", 20, 30, 2)); beneath(s, a) },
		"an add that returns the total":    func(s *story, _ *Attempt) { commit(s, total, 20) },
		"a put":                            func(s *story, _ *Attempt) { commit(s, &seampb.Step{Kind: seampb.Step_PUT, Key: []byte("a")}, 20) },
		"a plain add":                      func(s *story, _ *Attempt) { s.answer(s.add(), 20, 1, nil) },
		"a current read between the two": func(s *story, a *Attempt) {
			beneath(s, a)
			s.read(seampb.Read_CURRENT, seampb.Read_GET, &seampb.Response{Timestamp: 25, Item: item("1", 20, 20, 1)})
		},
	} {
		if verdict(add, tell) == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

// A span delete of "a" ends, and then a put of "b" begins. A scan beside both shows the put, at a timestamp before the delete's.
func TestScanMayMissOnlyASpanDeleteThatFoundNothing(t *testing.T) {
	for name, c := range map[string]struct{ live, doubted, deletedFirst, right bool }{
		"absent": {right: true}, "live": {live: true}, "perhaps live": {doubted: true}, "deleted before the scan began": {deletedFirst: true},
	} {
		s, reply := &story{History: New([]string{"a", "b"})}, &seampb.Response{Timestamp: 30, Whole: true}
		if c.live {
			s.answer(s.add(), 10, 1, nil)
			reply.Items = append(reply.Items, &seampb.Item{Key: []byte("a"), Value: []byte("1"), Created: 10, Modified: 10, Version: 1})
		} else if c.doubted {
			s.add()
		}
		deleteA := func() {
			s.answer(s.send(&seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: []byte("b")}), 40, 0, nil)
		}
		if c.deletedFirst {
			deleteA()
		}
		scan := s.BeginRead(&seampb.Read{Key: []byte("a"), Shape: seampb.Read_SCAN})
		if !c.deletedFirst {
			deleteA()
		}
		s.answer(s.BeginWrite(&seampb.Write{Key: []byte("b"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}}), 30, 1, nil)
		reply.Items = append(reply.Items, &seampb.Item{Key: []byte("b"), Value: []byte("1"), Created: 30, Modified: 30, Version: 1})
		if err := errors.Join(s.err, scan.Answered(reply, "n2"), s.Check()); (err == nil) != c.right {
			t.Errorf("%s: %v", name, err)
		}
	}
}
