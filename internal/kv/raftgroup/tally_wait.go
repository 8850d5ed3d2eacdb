package raftgroup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/cluster/quorum"
)

// A Wait is why a range cannot go on, though most of its voters answer. It is zero if the range waits for nobody.
type Wait struct {
	// Stores must answer before the range can record a restart. One that is gone is listed
	// only if no other could help. A sole voter lists its own if it doubts its disk.
	Stores []uint64
	// OldDisks are the voters' stores that are known to have forgotten.
	OldDisks []uint64
	// Why is what WhyWaiting said when the wait began.
	Why string
}

// Wait may be called from anywhere.
func (t *Tally) Wait() Wait {
	if awaited := t.awaited.Load(); awaited != nil {
		return *awaited
	}
	return Wait{}
}

// quorumReachable reports whether the stores that answer could elect and commit. If
// they are a majority and could not, it notes whom the range is waiting for.
func (t *Tally) quorumReachable(campaign *ballots) bool {
	c, answering := t.config.members, t.reachable()
	words := t.credible(answering)
	var awaited, old []uint64
	verdict := c.Count(words, 0, t.goneMembers())
	switch {
	case verdict == quorum.Short && c.Majority(t.senders(answering)):
		silent := c.Voters() &^ t.senders(words)
		awaited = slices.DeleteFunc(c.Stores(cmp.Or(silent&^t.goneMembers(), silent)), func(store uint64) bool { return store == t.env.Store })
		forgetful, _ := t.suspects(answering)
		old = c.Stores(forgetful)
	case verdict == quorum.IfSurveyed && !t.surveyed(words):
		verdict, awaited = quorum.Short, t.unsurveyed()
		if t.doubtful() && t.config.votes() {
			awaited = append(awaited, t.env.Store)
		}
	case verdict == quorum.Enough && t.survey != nil && t.wonHollow(campaign): // it asks on, since a voter may yet apply the split
		awaited = t.unsurveyed()
	}
	if was := t.Wait(); !slices.Equal(awaited, was.Stores) || !slices.Equal(old, was.OldDisks) {
		t.awaited.Store(&Wait{awaited, old, t.explainWait(awaited)})
	}
	return verdict != quorum.Short
}

// endWait is for when the range has shown that it can go on.
func (t *Tally) endWait() { t.awaited.Store(nil) }

// WhyWaiting explains the Wait to a caller, or returns "" if the range waits for nobody.
func (t *Tally) WhyWaiting() string { return t.explainWait(t.Wait().Stores) }

func (t *Tally) explainWait(awaited []uint64) string {
	if len(awaited) == 0 {
		return ""
	}
	restarted := t.config.members.Stores(t.config.members.Voters() & t.senders(slices.DeleteFunc(t.reachable(), func(w quorum.Word) bool { return !t.unrecorded(w) })))
	const salvage = `; see "seam status", and if a disk is lost, "seam salvage"`
	if slices.ContainsFunc(awaited, func(store uint64) bool { return slices.Contains(restarted, store) }) {
		return fmt.Sprintf("%s may run on an old copy of its disk%s", nameStores(awaited), salvage)
	}
	return fmt.Sprintf("%s restarted, so the range waits for %s%s", nameStores(restarted), nameStores(awaited), salvage)
}

func nameStores(stores []uint64) string {
	names := make([]string, len(stores))
	for i, store := range stores {
		names[i] = fmt.Sprint("node ", store)
	}
	return cmp.Or(strings.Join(names, " and "), "a node")
}
