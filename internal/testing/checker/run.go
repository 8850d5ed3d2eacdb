package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Demands say how much must happen in a run for it to prove anything.
type Demands struct {
	// Successes is the least number of successful operations of each class.
	Successes map[string]int `json:"successes,omitempty"`
	// Counters is the least growth of each metric, summed over the nodes.
	Counters map[string]int64 `json:"counters,omitempty"`
	// Recovery is how long the cluster may take to serve again once healed.
	Recovery time.Duration `json:"recovery"`
}

// Aftermath is the state of the cluster after the faults have ended.
type Aftermath struct {
	// Recovery is how long it took until every range served reads and writes
	// through every node, unless NotRecovered says why that never happened.
	Recovery     time.Duration `json:"recovery"`
	NotRecovered string        `json:"not_recovered,omitempty"`
	// Unmet is what the run's script expected of the cluster and did not get.
	Unmet string `json:"unmet,omitempty"`
	// Unasked is how many nodes were sent no requests of their own, which weakens the verdict.
	Unasked int `json:"unasked,omitempty"`
	// Ranges is the output of seam range list.
	Ranges []Range `json:"ranges"`
	// CheckFailure is the complaint of seam check or seam status, if they had one.
	CheckFailure string `json:"check_failure,omitempty"`
	// Exits describes each node process that ended without being told to, or had a replica halt.
	Exits       []string         `json:"exits,omitempty"`
	StagedBytes int64            `json:"staged_bytes"`
	Counters    map[string]int64 `json:"counters,omitempty"`
	// Holds counts those that transactions have left on keys, over all replicas.
	Holds int64 `json:"holds"`
	// Decisions counts those that transactions' homes still keep, over all replicas.
	Decisions int64 `json:"decisions"`
	// Findings are those of another judge, whose record is not in this history.
	Findings []Finding `json:"findings,omitempty"`
}

// Finding is one failure of a check, in words.
type Finding struct {
	Check Check  `json:"check"`
	What  string `json:"what"`
}

// Range is the span of one range. Empty strings are the keyspace's open ends.
type Range struct {
	Start string `json:"start"`
	End   string `json:"end"`
}

// checkRun judges all that is not an answer to a client.
func (v *Verdict) checkRun(h *History) {
	for _, class := range slices.Sorted(maps.Keys(h.Demands.Successes)) {
		got := v.Outcomes[class][OK]
		v.demand(fmt.Sprintf("%q succeeded %d times", class, got), int64(got), int64(h.Demands.Successes[class]))
	}
	for _, op := range h.Ops {
		if op.Required && op.Outcome != OK {
			v.fail(Progress, "a request failed under a fault that left every range a majority", op)
		}
	}
	after := h.Aftermath
	if after == nil {
		v.fail(Recovery, "the history ends before the cluster was examined")
		return
	}
	v.Unasked = after.Unasked
	for _, f := range after.Findings {
		v.fail(f.Check, f.What)
	}
	for _, name := range slices.Sorted(maps.Keys(h.Demands.Counters)) {
		got := after.Counters[name]
		v.demand(fmt.Sprintf("%s grew by %d", name, got), got, h.Demands.Counters[name])
	}
	if after.NotRecovered != "" {
		v.fail(Recovery, "the healed cluster does not serve: "+after.NotRecovered)
	} else if after.Recovery > h.Demands.Recovery {
		v.fail(Recovery, fmt.Sprintf("the healed cluster took %v to serve, and may take %v", after.Recovery, h.Demands.Recovery))
	}
	if after.Unmet != "" {
		v.fail(Script, after.Unmet)
	}
	if err := Tile(after.Ranges); err != nil {
		v.fail(Tiling, err.Error())
	}
	if after.CheckFailure != "" {
		v.fail(SelfCheck, strings.TrimSpace(after.CheckFailure))
	}
	for _, exit := range after.Exits {
		v.fail(NoExit, exit)
	}
	if after.StagedBytes != 0 {
		v.fail(Staged, fmt.Sprintf("%d bytes of snapshots are still staged", after.StagedBytes))
	}
	if after.Holds != 0 {
		v.fail(Holds, fmt.Sprintf("transactions still have %d holds on keys", after.Holds))
	}
	if after.Decisions != 0 {
		v.fail(Holds, fmt.Sprintf("replicas still keep %d decisions of transactions", after.Decisions))
	}
}

func (v *Verdict) demand(what string, got, want int64) {
	what = fmt.Sprintf("%s, and the run needs %d", what, want)
	if got < want {
		v.fail(Sufficient, what)
	} else if margin := float64(got) / float64(want); want > 0 && (v.closest == "" || margin < v.margin) {
		v.closest, v.margin = what, margin
	}
}

// Tile returns an error unless every key belongs to exactly one of the ranges,
// which are in key order.
func Tile(ranges []Range) error {
	reached := ""
	for i, r := range ranges {
		if r.Start != reached || i > 0 && reached == "" || r.End != "" && r.End == r.Start {
			return fmt.Errorf("range [%q, %q) follows a boundary at %q", r.Start, r.End, reached)
		}
		reached = r.End
	}
	if len(ranges) == 0 || reached != "" {
		return fmt.Errorf("no range holds the keys from %q on", reached)
	}
	return nil
}
