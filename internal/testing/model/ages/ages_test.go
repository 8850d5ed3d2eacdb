//go:build !race

package ages

import (
	"errors"
	"testing"

	"github.com/seamkv/seam/internal/testing/model/explore"
)

// Times are in ticks. The mark is of the timestamp early, which is the only one that the clocks need show.
const (
	life, overrun, longestUp = 4, 1, 3
	early, late              = 1, 2
)

const (
	spanIsRead       = "a mark follows a read of the span"
	timedAfterRead   = "a mark is timed from the end of that read"
	overrunAllowed   = "each store allows for what its clock may gain"
	restoreDropsOwn  = "a restore ends a store's marks"
	restoreDropsSave = "a restore ends the saved marks"
	agesAreSaved     = "ages are saved"
)

type mark struct {
	exists, restored bool
	age              int8
}

type store struct {
	mark mark
	// reading is 1 once it has asked the range, and more if it counts the ticks since. answered is set once the range has.
	reading  int8
	answered bool
	// missed is a tick that it may yet count.
	missed bool
	up     int8
}

type state struct {
	// The key's version has a timestamp, and was sent so long ago.
	stamp, age       int8
	closed, restored bool
	stores           [2]store
	saving, saved    mark
}

type model struct {
	without string
	// restarting has no store stay up for the key's life. Its clocks are right, and it has no restore.
	restarting bool
}

func (m model) learn(s *store, age int8, restored bool) {
	if m.without != overrunAllowed {
		age -= overrun
	}
	if !s.mark.exists || age > s.mark.age {
		s.mark = mark{true, restored, age}
	}
}

func (m model) count(s *store) {
	if s.mark.exists {
		s.mark.age = min(s.mark.age+1, life)
	}
	if s.reading > 0 && m.without == timedAfterRead {
		s.reading = min(s.reading+1, life)
	}
}

func (m model) moves(from state, try func(string, func(*state))) {
	if max(from.stores[0].up, from.stores[1].up) < longestUp {
		for counted := range 4 { // a store that is paused, or hears no other, counts nothing
			try("tick", func(s *state) {
				s.age = min(s.age+1, life)
				for i := range s.stores {
					if m.restarting {
						s.stores[i].up++
					}
					if counted>>i&1 == 1 || m.restarting {
						m.count(&s.stores[i])
					} else if i == 1 {
						s.stores[i].missed = true
					}
				}
			})
		}
	}
	try("write", func(s *state) { s.stamp, s.age = late, 0 })
	if !from.closed {
		try("write by a clock that is behind", func(s *state) { s.stamp, s.age = early, 0 })
	}
	if !from.restored && !m.restarting {
		try("restore", func(s *state) {
			s.restored, s.stamp, s.age = true, early, 0
			for i := range s.stores {
				if m.without != restoreDropsOwn {
					s.stores[i] = store{missed: s.stores[i].missed}
				}
			}
		})
	}
	if from.saving.exists {
		try("a save arrives", func(s *state) { s.saved, s.saving = s.saving, mark{} })
	}
	for i := range from.stores {
		m.storeMoves(from, i, try)
	}
}

func (m model) storeMoves(from state, i int, try func(string, func(*state))) {
	own := from.stores[i]
	do := func(name string, change func(*state, *store)) {
		try([]string{"A ", "B "}[i]+name, func(s *state) { change(s, &s.stores[i]) })
	}
	do("restarts", func(_ *state, st *store) { *st = store{} })
	if own.missed {
		do("catches up", func(_ *state, st *store) { st.missed = false; m.count(st) })
	}
	switch {
	case own.reading == 0 && !own.mark.exists:
		do("asks the range", func(_ *state, st *store) { st.reading = 1 })
	case own.reading > 0 && !own.answered:
		do("is answered", func(s *state, st *store) { s.closed, st.answered = s.closed || m.without != spanIsRead, true })
	case own.answered:
		do("marks", func(s *state, st *store) {
			m.learn(st, st.reading-1, s.restored)
			st.reading, st.answered = 0, false
		})
	}
	if own.mark.exists && m.without != agesAreSaved {
		do("saves", func(s *state, st *store) { s.saving = mark{true, st.mark.restored, max(st.mark.age, 0)} })
	}
	if from.saved.exists && (from.saved.restored == from.restored || m.without == restoreDropsSave) {
		do("polls", func(s *state, st *store) { m.learn(st, s.saved.age, s.restored) })
	}
}

func (m model) search() (states, due int, err error) {
	states, err = explore.All(state{stamp: early}, m.moves, func(s state) error {
		for _, st := range s.stores {
			if st.mark.exists && st.mark.age >= life && s.stamp <= early {
				if due++; s.age < life {
					return errors.New("the key expires early")
				}
			}
		}
		return nil
	})
	return states, due, err
}

func TestKeysExpireThroughRestartsAndNeverEarly(t *testing.T) {
	t.Parallel()
	for _, m := range []model{{}, {restarting: true}} {
		states, due, err := m.search()
		if t.Log(states, "states"); err != nil {
			t.Fatal(err)
		} else if due == 0 {
			t.Fatal("the key never expires")
		}
	}
}

func TestEachGuardIsNeeded(t *testing.T) {
	for _, guard := range []string{spanIsRead, timedAfterRead, overrunAllowed, restoreDropsOwn, restoreDropsSave, agesAreSaved} {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			_, due, err := model{guard, guard == agesAreSaved}.search()
			if t.Log(err); err == nil && due > 0 {
				t.Fatal("nothing goes wrong without it")
			}
		})
	}
}
