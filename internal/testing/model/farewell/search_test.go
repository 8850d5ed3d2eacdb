package farewell

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

// -long searches wider bounds. It is off by default, as that takes a minute and several gigabytes.
// Give it, by "make model", after a change to the protocol (journal/decisions/farewells.md).
var long = flag.Bool("long", false, "run the wider searches")

// scenario is a start and the bounds of a search.
type scenario struct {
	// stoppers may stop cleanly and keepers be asked for tokens. crashers may crash, mortals die
	// for good, and victims be imaged, and then restored or started twice. The dead never run.
	stoppers, keepers, crashers, mortals, victims, dead string
	// firstRangeVoters are the stores that F needs a quorum of. To restore F is to roll all of them back.
	firstRangeVoters string
	budget
	tornImages, noReboots bool
	// inTurn has a store stop only while all others run, or are dead.
	inTurn bool
	// live has a stop ask every keeper that answers and a start never give up, and
	// requires that every store that is not dead can go on in its first incarnation.
	live    bool
	without rule
}

type violation string

const (
	none           violation = ""
	oldDisk        violation = "an old disk counts in its old incarnation"
	twoProcesses   violation = "two processes share an incarnation"
	cannotContinue violation = "a store cannot go on in its incarnation"
)

func (sc *scenario) first() (s state) {
	for n := range (stores(sc.stoppers+sc.keepers+sc.firstRangeVoters) &^ stores(sc.dead)).all {
		s.machine[n] = machine{disk: disk{incarnation: 1}, store: n, counter: 1, process: process{phase: running}}
		s.incarnations[n] = 1
	}
	return s
}

func (sc *scenario) judge(s *state) violation {
	clone := &s.machine[spare]
	for n := range s.machine {
		switch me := &s.machine[n]; {
		case n == firstRange || !sc.speaks(me):
		case me.missed != 0:
			return oldDisk
		case me != clone && sc.speaks(clone) && me.store == clone.store && me.incarnation == clone.incarnation:
			return twoProcesses
		}
	}
	if sc.live && !sc.settles(*s) {
		return cannotContinue
	}
	return none
}

// settles lets the stores run with no more faults, by the protocol's own steps.
func (sc *scenario) settles(s state) bool {
	for before := (state{}); s != before; {
		before = s
		for n := range uint8(firstRange) {
			for k := range sc.mayAsk(&s, n).all {
				if sc.mayAsk(&s, n).has(k) {
					sc.ask(&s, n, k)
				}
			}
			switch me := &s.machine[n]; me.phase {
			case stopping, leaving:
				sc.leave(me)
			case down:
				sc.start(&s, n)
			}
		}
	}
	return !slices.ContainsFunc(s.machine[:], func(me machine) bool { return me.phase != absent && (me.phase != running || me.incarnation != 1) })
}

// trail is the moves that lead to a state.
type trail struct {
	parent *trail
	move   move
}

func (t *trail) String() string {
	names := [...]string{"A", "B", "C", "D", "E", "the first range", "the other machine"}
	var texts []string
	for ; t != nil; t = t.parent {
		texts = append(texts, strings.NewReplacer("$n", names[t.move.n], "$k", names[t.move.k]).Replace(t.move.text))
	}
	slices.Reverse(texts)
	return strings.Join(texts, "; ")
}

// exhaust visits every state breadth first, so the schedule that it finds is a shortest one.
func (sc *scenario) exhaust() (states int, broken violation, schedule *trail) {
	type visit struct {
		state
		*trail
	}
	seen := map[state]struct{}{sc.first(): {}}
	var next state
	for queue := []visit{{state: sc.first()}}; len(queue) > 0 && broken == none; queue = queue[1:] {
		from := &queue[0]
		sc.moves(&from.state, func(when bool, mv move, do func(*state)) {
			if !when || broken != none {
				return
			}
			next = from.state
			if do(&next); next == from.state {
				return
			}
			if _, ok := seen[next]; !ok {
				seen[next], schedule, broken = struct{}{}, &trail{from.trail, mv}, sc.judge(&next)
				queue = append(queue, visit{next, schedule})
			}
		})
	}
	return len(seen), broken, schedule
}

func expect(t *testing.T, sc scenario, want violation) {
	t.Helper()
	if testing.Short() {
		t.Skip("the model has none of the store's code")
	}
	switch states, broken, schedule := sc.exhaust(); {
	case broken == none && want == none:
		t.Logf("%d states", states)
	case broken == none:
		t.Errorf("nothing breaks in %d states, want: %s", states, want)
	case broken == want:
		t.Logf("%s, in %d states:\n%v", broken, states, schedule)
	default:
		t.Errorf("%s, in %d states:\n%v", broken, states, schedule)
	}
}
