package raftgroup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/cluster/quorum"
)

// A wait is why a range cannot go on, though most of its voters answer.
type wait struct {
	stores, oldDisks []uint64
	why              string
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
	if !slices.Equal(awaited, t.WaitingFor()) || !slices.Equal(old, t.OldDisks()) {
		t.awaited.Store(&wait{awaited, old, t.explainWait(awaited)})
	}
	return verdict != quorum.Short
}

// endWait is for when the range has shown that it can go on.
func (t *Tally) endWait() { t.awaited.Store(nil) }

// WaitingFor lists the stores that must answer before the range can record a restart and go on. One that is gone
// is listed only if no other could help. A sole voter lists its own if it doubts its disk. It may be called from anywhere.
func (t *Tally) WaitingFor() []uint64 {
	if awaited := t.awaited.Load(); awaited != nil {
		return awaited.stores
	}
	return nil
}

// OldDisks lists the voters' stores that are known to have forgotten, while the range waits. It may be called from anywhere.
func (t *Tally) OldDisks() []uint64 {
	if awaited := t.awaited.Load(); awaited != nil {
		return awaited.oldDisks
	}
	return nil
}

// WhyWaiting explains WaitingFor to a caller, or returns "" if the range waits for nobody.
func (t *Tally) WhyWaiting() string { return t.explainWait(t.WaitingFor()) }

// WhyWaitBegan is WhyWaiting as it was when the wait began. It may be called from anywhere.
func (t *Tally) WhyWaitBegan() string {
	if awaited := t.awaited.Load(); awaited != nil {
		return awaited.why
	}
	return ""
}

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
