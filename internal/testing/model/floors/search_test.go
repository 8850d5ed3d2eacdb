package floors

import (
	"flag"
	"fmt"
	"hash/maphash"
	"testing"
	"unsafe"
)

var long = flag.Bool("long", false, "also search the larger clusters")

// A guard is a rule of the protocol.
type guard string

type model[S any] interface {
	moves(from *S, try func(name string, change func(*S)))
	check(*S) error
}

// search returns how many states there are and how many meet the goal, or the way to a violation.
// It knows a state by a hash of 64 bits of its bytes, so a state's fields must all be bytes.
func search[S comparable](m model[S], from S, goal func(*S) bool) (states, goals int, violation error) {
	seed, seen := maphash.MakeSeed(), map[uint64]struct{}{}
	var visit func(s *S) error
	visit = func(s *S) error {
		hash := maphash.Bytes(seed, unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s)))
		if _, ok := seen[hash]; ok {
			return nil
		}
		seen[hash] = struct{}{}
		if goal(s) {
			goals++
		}
		err := m.check(s)
		var next S
		m.moves(s, func(name string, change func(*S)) {
			if err != nil {
				return
			}
			next = *s
			if change(&next); next != *s {
				if err = visit(&next); err != nil {
					err = fmt.Errorf("%s; %w", name, err)
				}
			}
		})
		return err
	}
	violation = visit(&from)
	return len(seen), goals, violation
}

func searchRanges(without guard, b budget, asked uint8) (states, closed int, violation error) {
	m := rangesModel{without}
	return search(m, newCluster(b, asked), m.closed)
}

var (
	deposing   = budget{writes: 1, elections: 2}
	restarting = budget{writes: 1, elections: 1, restarts: 1}
	returning  = budget{writes: 1, elections: 1, returns: 1}
	locking    = budget{locks: 1, elections: 1}
	splitting  = budget{writes: 1, splits: 1, elections: 1}
	merging    = budget{writes: 1, merges: 1}
	stranding  = budget{writes: 1, merges: 1, deposed: true}
)

func TestClosedRangeIsExact(t *testing.T) {
	budgets := []budget{restarting, returning, locking, merging, {locks: 1, merges: 1}}
	if !testing.Short() {
		budgets = append(budgets, deposing, splitting, stranding)
	}
	if *long {
		budgets = append(budgets, budget{writes: 1, elections: 2, returns: 1}, budget{writes: 1, locks: 1, elections: 1}, budget{locks: 1, splits: 1, elections: 1}, budget{writes: 1, merges: 1, elections: 1})
	}
	for _, b := range budgets {
		for asked := range 1 + b.splits + b.merges {
			t.Run(fmt.Sprintf("%+v range %d", b, asked), func(t *testing.T) {
				t.Parallel()
				states, closed, err := searchRanges("", b, asked)
				if t.Log(states, "states,", closed, "closed"); err != nil {
					t.Fatal(err)
				} else if closed == 0 {
					t.Fatal("the range is never closed")
				}
			})
		}
	}
}

func TestIdleRangeClosesWithoutAnEntry(t *testing.T) {
	if _, closed, err := searchRanges("", budget{}, left); closed == 0 || err != nil {
		t.Fatalf("it is closed in %d states: %v", closed, err)
	}
}

func TestEachGuardIsNeeded(t *testing.T) {
	needed := func(g guard, search func() (int, int, error)) {
		t.Run(string(g), func(t *testing.T) {
			t.Parallel()
			_, _, err := search()
			if t.Log(err); err == nil {
				t.Fatal("nothing goes wrong without it")
			}
		})
	}
	for _, c := range []struct {
		budget
		asked  uint8
		guards []guard
	}{
		{restarting, left, []guard{writeAboveFloor, voteCarriesFloor, floorIsSynced, onlyLeader, allApplied, majority, noLaterTerm, answerNamesFloor, waitForIndex}},
		{deposing, left, []guard{entryOfOwnTerm}},
		{returning, left, []guard{recordAboveFloor, onlyRecorded, sameRecords, oldDiskIsDoubted}},
		{locking, left, []guard{grantAboveFloor, noLocks}},
		{splitting, left, []guard{boundsFromRow}},
		{merging, right, []guard{freezeAboveFloor, mergeTakesLarger, notFrozen}},
		{stranding, right, []guard{witnessHasRow}},
	} {
		for _, g := range c.guards {
			needed(g, func() (int, int, error) { return searchRanges(g, c.budget, c.asked) })
		}
	}
}
