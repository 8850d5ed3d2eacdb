package recovery

import (
	"testing"
)

// A successor takes a dead voter's place before it has any data. It has the descriptor and the log, so it votes and
// acknowledges as any voter does. The store does not do this yet (journal/decisions/successors.md).

type successorRule uint8

const (
	// successorLeads lets it be elected, so that it can hand a voter the entries that only it has left. It serves nothing.
	successorLeads successorRule = 1 << iota
	// logReachesBack begins its log no later than where each other voter's ends, as it can send no snapshot.
	logReachesBack
	// dataKeepsTheLog has the data arrive beneath its log, and not in place of that.
	dataKeepsTheLog
)

func (m *model) keeps(r successorRule) bool { return m.lax&r == 0 }

// canFeed reports whether a leader has the entries that follow a replica's.
func (r *replica) canFeed(v *replica) bool { return !r.bare || v.holds(r.position(r.base)) }

// takeData acknowledges nothing, since the log stays as it is.
func (r *replica) takeData(at uint8) bool {
	if at >= r.base {
		r.bare, r.base = false, 0
	}
	return false
}

// successorMoves lists what leader n may do to where node k's log begins.
func (m *model) successorMoves(s *state, n, rng, k uint8, l *moveList) {
	r, v := &s.node[n].replica[rng], &s.node[k].replica[rng]
	if !stores(m.successor).has(k) {
		return
	}
	for store := range (stores(m.voters) &^ stores(dead)).all {
		if m.keeps(logReachesBack) && !s.node[store].replica[rng].holds(r.position(r.applied)) {
			return
		}
	}
	l.add(!v.filled, move{op: opMakeBare, n: n, rng: rng, k: k, at: r.applied})
	l.add(v.bare && v.base < r.applied && r.applied <= v.commit, move{op: opTruncate, n: n, rng: rng, k: k, at: r.applied})
}

func (m *model) makeBare(s *state, mv move) bool {
	m.send(s, snapshot, mv)
	v := &s.node[mv.k].replica[mv.rng]
	v.bare, v.base = true, mv.at
	return v.filled
}

// dead is the voter that D succeeds. It may speak at any time.
const dead = "C"

var (
	succeed = plan(add('D'), joint("ABD"), leave)

	bare      = agree("add(D)", 1, "B") + "; A sends D only the descriptor at 1; " + agree("record(D1)", 2, "BD")
	succeeded = bare + "; " + agree("joint(ABD)", 3, "BD") + "; " + agree("leave", 4, "BD") + "; " + agree("a write", 5, "BD")
)

func withSuccessor(sc scenario) scenario {
	sc.voters, sc.spare, sc.successor, sc.plan = abc, "D", "D", succeed
	sc.records++ // the opening's, or the one without which D cannot vote
	return sc
}

func TestSuccessorIsSafe(t *testing.T) {
	trials := []trial{{"it is restored", scenario{victims: "D", opening: opening(succeeded), budget: budget{writes: 1, restores: 1, campaigns: 1}}}}
	if *long {
		trials = append(trials,
			trial{"a restore as it joins", scenario{victims: "BD", opening: opening(bare), budget: budget{restores: 1, campaigns: 1}}},
			trial{"a restore once it votes", scenario{victims: "ABD", opening: opening(succeeded), budget: budget{writes: 2, restores: 1, campaigns: 1, records: 1}}},
			trial{"its data comes late", scenario{opening: opening(succeeded), budget: budget{writes: 2, campaigns: 1, holds: 1}}},
			trial{"it is cloned", scenario{cloned: "D", opening: opening(succeeded), budget: budget{writes: 1, campaigns: 1, records: 1}}})
	}
	for _, trial := range trials {
		t.Run(trial.name, func(t *testing.T) { mustHold(t, withSuccessor(trial.scenario)) })
	}
	t.Run("a storm", func(t *testing.T) {
		sc := storm(withSuccessor(scenario{}))
		sc.gone, sc.live = 0, false // liveness has the tests below
		m, start := begin(t, sc)
		if res := m.wander(start, *walks); res.broken != none {
			t.Fatal(m.report(res))
		}
	})
}

// These are what the early drop stops for good, and what it was made to survive. No data reaches D in any of them.
func TestSuccessorOutlastsASecondFault(t *testing.T) {
	anyMoment, voting := budget{writes: 1}, budget{writes: 3}
	reboots, powerCut := budget{writes: 1, reboots: 1}, budget{writes: 2, powerCuts: 1}
	if *long {
		voting.campaigns, powerCut.campaigns, reboots = 1, 1, budget{writes: 2, reboots: 2, records: 1}
	}
	for _, trial := range []trial{
		{"C returns and A dies, at any moment", scenario{enough: "BCD", budget: anyMoment}},
		{"C returns and B dies, at any moment", scenario{enough: "ACD", budget: anyMoment}},
		{"A dies", scenario{enough: "BD", opening: opening(succeeded), budget: voting}},
		{"B dies", scenario{enough: "AD", opening: opening(succeeded), budget: voting}},
		{"D dies", scenario{enough: "AB", opening: opening(succeeded), budget: voting}},
		{"reboots", scenario{enough: "ABD", fine: true, opening: opening(succeeded), budget: reboots}},
		{"a power cut", scenario{enough: "ABD", fine: true, opening: opening(succeeded), budget: powerCut}},
	} {
		t.Run(trial.name, func(t *testing.T) { mustHold(t, withSuccessor(trial.scenario)) })
	}
}

func TestSuccessorNeedsEachRule(t *testing.T) {
	for rule, trial := range map[successorRule]trial{
		successorLeads:  {"it leads", scenario{enough: "BD", budget: budget{writes: 2}}},
		logReachesBack:  {"its log reaches back", scenario{enough: "BD", budget: budget{writes: 3}}},
		dataKeepsTheLog: {"its data keeps the log", scenario{budget: budget{writes: 2, campaigns: 1, holds: 1}}},
	} {
		trial.lax, trial.opening = rule, opening(succeeded)
		t.Run(trial.name, func(t *testing.T) { mustBreak(t, withSuccessor(trial.scenario)) })
	}
}

// Each case is a schedule, and the stores that are then left alone.
func TestSuccessorHasLimitsAndAPrice(t *testing.T) {
	for name, c := range map[string]struct {
		schedule []string
		left     string
	}{
		"a reboot before the change is over":       {opening(bare, agree("joint(ABD)", 3, "BD"), "B reboots"), "ABD"},
		"C returns, and both B and D die":          {opening(succeeded), "AC"},
		"B reboots while D is away":                {opening(succeeded, "B reboots"), "AB"},
		"both voters with data die, and C returns": {opening(succeeded), "CD"},
	} {
		t.Run(name, func(t *testing.T) {
			m, s := begin(t, withSuccessor(scenario{enough: c.left, opening: c.schedule, budget: budget{writes: 1, reboots: 1}}))
			if got := m.judge(&s); got != stuck {
				t.Errorf("got %v", got)
			}
		})
	}
}
