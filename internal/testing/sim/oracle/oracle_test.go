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

// Each story begins with an add that makes "a" 1 at timestamp 10.
func TestVerdicts(t *testing.T) {
	one, two := item("1", 10, 10, 1), item("2", 10, 20, 2)
	deleteAll := &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN}
	right := map[string]func(*story){
		"reads before and after":        func(s *story) { s.get(9, nil); s.get(10, one) },
		"a write in doubt applied":      func(s *story) { s.add(); s.get(19, one); s.get(25, two) },
		"two applied, one seen":         func(s *story) { s.add(); s.add(); s.get(35, item("3", 10, 30, 3)) },
		"a span delete in doubt":        func(s *story) { s.send(deleteAll); s.get(30, nil) },
		"deleted and made again, blind": func(s *story) { s.add(); s.send(deleteAll); s.get(30, item("1", 20, 20, 1)) },
	}
	wrong := map[string]func(*story){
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
