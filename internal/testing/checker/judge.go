package checker

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Check names one test of a history. docs/promises.md says what each covers.
type Check string

// The checks of what clients saw.
const (
	Linearizable Check = "linearizable"
	AcrossKeys   Check = "across-keys"
	ExactAt      Check = "exact-at"
	Snapshot     Check = "snapshot"
	Shape        Check = "shape"
	Fresh        Check = "fresh"
	Origin       Check = "origin"
	Timestamps   Check = "timestamps"
	Conditions   Check = "conditions"
	SpanDelete   Check = "span-delete"
	Once         Check = "once"
	Floor        Check = "floor"
	Balanced     Check = "balanced"
	Durable      Check = "durable"
	// Undecided means that a search gave up, which is not a pass.
	Undecided Check = "undecided"
)

// The checks of the run as a whole.
const (
	Tiling     Check = "tiling"
	SelfCheck  Check = "self-check"
	NoExit     Check = "no-exit"
	Staged     Check = "staged"
	Holds      Check = "holds"
	Recovery   Check = "recovery"
	Progress   Check = "progress"
	Sufficient Check = "sufficient"
	Script     Check = "script"
	Alarm      Check = "alarm"
)

// Violation is one failure of a check, with the operations that show it.
type Violation struct {
	Check    Check
	Key      string
	What     string
	Evidence []*Op
}

// Verdict is the judgement of a history.
type Verdict struct {
	Violations []Violation
	// Outcomes counts the operations of each class by how they ended.
	Outcomes map[string]map[Outcome]int
	// Unasked is that of the Aftermath.
	Unasked int
	// closest describes the demand that was met with the least margin.
	closest string
	margin  float64
}

// Judge runs every check. The search for one key's linearization may take up
// to timeout.
func Judge(h *History, timeout time.Duration) *Verdict {
	v := &Verdict{Outcomes: map[string]map[Outcome]int{}}
	for _, op := range h.Ops {
		class := op.Class()
		if v.Outcomes[class] == nil {
			v.Outcomes[class] = map[Outcome]int{}
		}
		v.Outcomes[class][op.Outcome]++
	}
	v.checkRun(h)
	keys := byKey(v.checkReads(h.Began, v.splitTxns(h.Ops)))
	var next atomic.Int64
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(keys)); i = next.Add(1) - 1 {
				keys[i].judge(timeout)
			}
		})
	}
	wg.Wait()
	for _, k := range keys {
		v.Violations = append(v.Violations, k.violations...)
	}
	v.checkAcrossKeys(keys)
	return v
}

func (v *Verdict) fail(check Check, what string, evidence ...*Op) {
	v.Violations = append(v.Violations, Violation{Check: check, What: what, Evidence: evidence})
}

// OK reports whether every check passed.
func (v *Verdict) OK() bool { return len(v.Violations) == 0 }

// Print writes the counts of operations, and the earliest few violations of
// each check: later ones are often their consequences.
func (v *Verdict) Print(w io.Writer) {
	const shown = 3
	fmt.Fprintf(w, "%-20s %9s %9s %9s %9s\n", "operation", OK, Refused, Failed, Unknown)
	for _, class := range slices.Sorted(maps.Keys(v.Outcomes)) {
		n := v.Outcomes[class]
		fmt.Fprintf(w, "%-20s %9d %9d %9d %9d\n", class, n[OK], n[Refused], n[Failed], n[Unknown])
	}
	if v.closest != "" {
		fmt.Fprintln(w, "the closest demand:", v.closest)
	}
	byCheck := map[Check][]Violation{}
	for _, bad := range v.Violations {
		byCheck[bad.Check] = append(byCheck[bad.Check], bad)
	}
	for _, check := range slices.Sorted(maps.Keys(byCheck)) {
		all := byCheck[check]
		slices.SortStableFunc(all, func(a, b Violation) int { return cmp.Compare(a.time(), b.time()) })
		fmt.Fprintf(w, "FAIL %s (%d)\n", check, len(all))
		for _, bad := range all[:min(shown, len(all))] {
			if bad.Key != "" {
				bad.What = "key " + bad.Key + ": " + bad.What
			}
			fmt.Fprintf(w, "  %s\n", strings.ReplaceAll(bad.What, "\n", "\n    "))
			for _, op := range bad.Evidence {
				fmt.Fprintf(w, "    %v\n", op)
			}
		}
	}
	switch {
	case v.OK() && v.Unasked > 0:
		fmt.Fprintf(w, "PARTIAL PASS: every check holds, but %d of the nodes got no etcd request, and their own copies were not read back\n", v.Unasked)
	case v.OK():
		fmt.Fprintln(w, "PASS: every check holds")
	}
}

func (bad Violation) time() (latest time.Duration) {
	for _, op := range bad.Evidence {
		latest = max(latest, op.Call)
	}
	return latest
}
