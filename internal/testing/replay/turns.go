package replay

import (
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
)

// Adds that return nothing may share a timestamp, and one may then spend what another has brought. No answer
// tells their order, so a search proposes one. They are judged in it, each on the balance that the others have left.

// arrange moves the writes of one timestamp, which are in the order of their calls, to one that
// agrees with real time and passes no floor. If there is none, it leaves them to fail.
func (m *model) arrange(writes []*op) {
	if len(writes) < 2 {
		return
	}
	t := turns{model: m, deadEnds: map[string]bool{}, moved: map[string]int64{}, writes: writes, taken: make([]byte, len(writes))}
	for _, o := range writes {
		steps := o.txn.Then
		if m.firstFalseCheck(o) >= 0 {
			steps = o.txn.Otherwise
		}
		o.reads = nil
		t.adds = append(t.adds, slices.DeleteFunc(slices.Clone(steps), func(s *seampb.Step) bool {
			return s.Kind != seampb.Step_ADD || strings.HasPrefix(o.got, "declined")
		}))
	}
	if t.search() {
		copy(writes, t.order)
	}
}

type turns struct {
	*model
	writes, order []*op
	adds          [][]*seampb.Step
	taken         []byte
	moved         map[string]int64
	deadEnds      map[string]bool
}

// maxDeadEnds bounds the search of a record that is wrong.
const maxDeadEnds = 100_000

func (t *turns) search() bool {
	if len(t.order) == len(t.writes) {
		return true
	} else if t.deadEnds[string(t.taken)] || len(t.deadEnds) > maxDeadEnds {
		return false
	}
	for i, o := range t.writes {
		if !t.mayBeNext(i) {
			continue
		}
		t.taken[i], t.order = 1, append(t.order, o)
		if t.move(i, 1); t.search() {
			return true
		}
		t.taken[i], t.order = 0, t.order[:len(t.order)-1]
		t.move(i, -1)
	}
	t.deadEnds[string(t.taken)] = true
	return false
}

func (t *turns) move(i int, sign int64) {
	for _, s := range t.adds[i] {
		t.moved[string(s.Key)] += sign * s.Delta
	}
}

func (t *turns) mayBeNext(i int) bool {
	o := t.writes[i]
	for j, other := range t.writes {
		if t.taken[j] == 0 && other.ret != 0 && other.ret < o.call {
			return false
		}
	}
	return t.taken[i] == 0 && !slices.ContainsFunc(t.adds[i], func(s *seampb.Step) bool {
		total, _ := t.total(s.Key, o.ts-1)
		return s.Floor != nil && total+t.moved[string(s.Key)]+s.Delta < *s.Floor
	})
}
