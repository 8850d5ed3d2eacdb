package main

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A job is one process. It runs some tests of one program, or one case of a test, or a command.
type job struct {
	*program
	rule *rule
	// tests are those that must give a verdict. None must in the job of one case, which may be gone.
	tests []string
	// only is the one case, as "TEST/CASE". The job of its test leaves out all such, which are its without.
	only    string
	without []string
	// seconds is how long it is expected to take.
	seconds float64
}

// jobSeconds is how full a job is packed: enough to keep its cores busy, and little beside the whole run.
const jobSeconds = 90

// plan puts each test in exactly one job, and orders the jobs. Those of two slots come first, so that none waits for
// neighbors to end at once. Patient ones come last, since they may need no slot. Otherwise the longest come first, so that none is left to run alone at the end.
func (r *runner) plan(programs []*program, recorded times) (jobs []*job) {
	for _, p := range programs {
		if p.suite.command != "" {
			jobs = append(jobs, &job{program: p, rule: r.ruleOf(p.name("")), seconds: recorded.of(p.name(""))})
		}
		filling := map[*rule]*job{}
		for _, test := range slices.SortedStableFunc(slices.Values(p.tests), func(a, b string) int {
			return cmp.Compare(recorded.of(p.name(b)), recorded.of(p.name(a)))
		}) {
			if divisible.MatchString(p.name(test)) {
				jobs = append(jobs, r.divide(p, test, recorded)...)
			} else if r.run.MatchString(test) {
				rule, seconds := r.ruleOf(p.name(test)), recorded.of(p.name(test))
				j := filling[rule]
				if j == nil || j.seconds+seconds > jobSeconds {
					j = &job{program: p, rule: rule}
					filling[rule], jobs = j, append(jobs, j)
				}
				j.tests, j.seconds = append(j.tests, test), j.seconds+seconds
			}
		}
	}
	slices.SortFunc(jobs, func(a, b *job) int {
		return cmp.Or(cmp.Compare(a.rule.turn(), b.rule.turn()), cmp.Compare(b.seconds, a.seconds), cmp.Compare(a.String(), b.String()))
	})
	return jobs
}

func (r *rule) turn() int {
	switch {
	case r.size == twoSlots:
		return 0
	case r.patient:
		return 2
	}
	return 1
}

// divide makes a job of each case that has a recorded time, and one of whatever other cases the test now has.
func (r *runner) divide(p *program, test string, recorded times) (jobs []*job) {
	// Nothing says how long the others take, so they start early.
	others := &job{program: p, rule: r.ruleOf(p.name(test)), tests: []string{test}, seconds: jobSeconds}
	for _, name := range recorded.cases(p.name(test)) {
		others.without = append(others.without, name)
		if only := test + "/" + name; r.run.MatchString(only) {
			jobs = append(jobs, &job{program: p, rule: r.ruleOf(p.name(only)), only: only, seconds: recorded.of(p.name(only))})
		}
	}
	if r.run.MatchString(test) {
		jobs = append(jobs, others)
	}
	return jobs
}

func (r *runner) ruleOf(name string) *rule {
	return &r.rules[slices.IndexFunc(r.rules, func(r rule) bool { return r.match.MatchString(name) })]
}

// selection returns the flags that have the program run this job's tests.
func (j *job) selection() []string {
	exactly := func(names ...string) string {
		var quoted []string
		for _, name := range names {
			quoted = append(quoted, regexp.QuoteMeta(name))
		}
		return "^(" + strings.Join(quoted, "|") + ")$"
	}
	if test, name, ok := strings.Cut(j.only, "/"); ok {
		return []string{"-test.run=" + exactly(test) + "/" + exactly(name)}
	}
	if len(j.without) > 0 {
		return []string{"-test.run=" + exactly(j.tests...), "-test.skip=" + exactly(j.tests...) + "/" + exactly(j.without...)}
	}
	return []string{"-test.run=" + exactly(j.tests...)}
}

func (j *job) String() string {
	switch len(j.tests) {
	case 0:
		return j.name(j.only)
	case 1:
		return j.name(j.tests[0])
	}
	return fmt.Sprintf("%s and %d more", j.name(j.tests[0]), len(j.tests)-1)
}
