package recovery

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var (
	// -long searches wider bounds. It is off by default, as that takes about 40 minutes on three cores, against 10 s
	// on two. Give it, by "make model", after a change to the rule for returning disks (journal/decisions/recovery-model.md).
	long      = flag.Bool("long", false, "run the searches that take minutes")
	maxStates = flag.Int("states", 100e6, "how many states a search may visit, at about 70 bytes each, before it fails")
	walks     = flag.Int("walks", 200, "how many random walks each storm takes")
)

// scenario is a start and the bounds of a search. A leads in term 1 at the start.
type scenario struct {
	voters, learners string
	// spare lists further stores, and empty the members that have had no snapshot yet.
	spare, empty string
	// twoRanges starts with L and R. Otherwise L holds both keys.
	twoRanges bool
	// plan is the changes of members that a leader may propose, in order, for L or for R.
	plan      []entry
	planRight bool
	// opening is moves, as a schedule prints them, that come before the search.
	opening []string

	budget
	// victims may be restored from a copy, losable be declared gone, and cloned have its folder copied and started.
	victims, losable, cloned string
	// lingers keeps a gone store running.
	lingers bool
	// fine adds appends that stop short, heartbeats, duplicates, and crashes that lose the commit index.
	fine bool
	// live checks liveness. oneAway also asks it with each store away, until a disk returns or is gone.
	live, oneAway bool
	// enough names stores that must serve every key by themselves, from every state.
	enough string
	// witnessed follows one witnessed read, and judges that in place of the leaders' own.
	witnessed bool

	removed guard
	early   wait
	// healing says when a second store may be restored, and unpromised allows any faults at all.
	healing    healing
	unpromised bool
	// answering lets a voter's answer stand in for its acknowledgement.
	answering bool
	// successor may vote before it has data, by all of its rules but those in lax.
	successor string
	lax       successorRule
	// lastOfTwo lets one of two voters go on alone if it counts in full, the other is gone, and a survey has passed.
	lastOfTwo bool
}

type trial struct {
	name string
	scenario
}

const abc, abcd, abcde = "ABC", "ABCD", "ABCDE"

func plan(changes ...entry) []entry { return changes }

// opening joins moves, which are written as a schedule prints them.
func opening(parts ...string) []string { return strings.Split(strings.Join(parts, "; "), "; ") }

// agree is an opening in which A, as leader, commits an entry at an index and some followers take it.
func agree(what string, index int, followers string) string {
	prefix := ""
	if rest, ok := strings.CutPrefix(what, "R: "); ok {
		prefix, what = "R: ", rest
	}
	moves := []string{"A logs " + what}
	for _, k := range followers {
		moves = append(moves, fmt.Sprintf("A sends %c up to %d", k, index))
	}
	moves = append(moves, fmt.Sprint("A commits ", index))
	if strings.Contains("add drop joint leave", strings.Split(what, "(")[0]) {
		moves = append(moves, "A applies the change")
	}
	return prefix + strings.Join(moves, "; "+prefix)
}

func begin(t *testing.T, sc scenario) (*model, state) {
	if testing.Short() {
		t.Skip("the model is slow, and has none of the store's code")
	}
	m := newModel(sc)
	start, err := m.play(m.first, sc.opening)
	if err != nil {
		t.Fatal(err)
	}
	return m, start
}

func search(t *testing.T, sc scenario) (*model, result) {
	m, start := begin(t, sc)
	res := m.exhaust(start)
	if res.states > *maxStates {
		t.Fatalf("gave up after %d states", res.states)
	}
	return m, res
}

// mustBreak returns a shortest schedule that breaks a promise, opening included.
func mustBreak(t *testing.T, sc scenario) []string {
	m, res := search(t, sc)
	if t.Log(m.report(res)); res.broken == none {
		t.Fatal("nothing breaks")
	}
	return slices.Concat(sc.opening, m.formatAll(res.schedule))
}

func mustHold(t *testing.T, sc scenario) {
	m, res := search(t, sc)
	if res.broken != none {
		t.Fatal(m.report(res))
	}
	t.Logf("%d states", res.states)
}
