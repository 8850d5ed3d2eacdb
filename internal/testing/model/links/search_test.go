package links

import (
	"flag"
	"fmt"
	"hash/maphash"
	"testing"
)

var (
	sendsFlag  = flag.Uint("sends", 2, "how many appends the leader sends, up to 3")
	faultsFlag = flag.Uint("faults", 2, "how many faults there are")
)

// search returns how many states there are, or the way to a violation. It knows a state by a hash of 64 bits.
func (m model) search(from state) (states int, violation error) {
	seed, seen := maphash.MakeSeed(), map[uint64]bool{}
	var visit func(s *state) error
	visit = func(s *state) (err error) {
		var next state
		m.moves(s, func(name string, change func(*state) error) {
			if err != nil {
				return
			}
			next = *s
			if err = change(&next); err == nil && next != *s {
				if hash := maphash.Comparable(seed, next); !seen[hash] {
					seen[hash] = true
					err = visit(&next)
				}
			}
			if err != nil {
				err = fmt.Errorf("%s; %w", name, err)
			}
		})
		return err
	}
	violation = visit(&from)
	return len(seen), violation
}

func TestNumbersMeanWhatMessagesWould(t *testing.T) {
	t.Parallel()
	states, err := model{}.search(initial(uint8(*sendsFlag), uint8(*faultsFlag)))
	if t.Log(states, "states"); err != nil {
		t.Fatal(err)
	}
}

func TestEachGuardIsNeeded(t *testing.T) {
	for _, g := range guards {
		t.Run(string(g), func(t *testing.T) {
			t.Parallel()
			_, err := model{without: g}.search(initial(2, 1))
			if t.Log(err); err == nil {
				t.Fatal("nothing goes wrong without it")
			}
		})
	}
}
