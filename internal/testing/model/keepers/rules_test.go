package keepers

import (
	"slices"
	"testing"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/membership/farewell"
)

// built is the store's rule, which draws as package node does.
func built(c *placement.Cluster, store uint64, answers func(uint64) bool) (p proof) {
	var drawn []*farewell.Token
	candidates := farewell.Candidates(c, store)
	for some := range slices.Chunk(candidates[:min(len(candidates), 2*farewell.Keepers)], farewell.Keepers) {
		if farewell.Enough(drawn, c, store) {
			break
		}
		for _, id := range some {
			if answers(id) {
				drawn = append(drawn, &farewell.Token{Keeper: id})
			}
		}
	}
	for _, t := range farewell.Choose(drawn, c, store, c.IDs()) {
		p.keepers = append(p.keepers, t.Keeper)
	}
	p.restart, p.reboot = (len(p.keepers)+1)/2, len(p.keepers)/2+1
	return p
}

// counting takes one keeper on each other machine, and counts the machines that are down. The store does not use it yet.
func counting(c *placement.Cluster, store uint64, answers func(uint64) bool) (p proof) {
	self, _ := c.Store(store)
	seen, down, stopped := []string{self.Machine}, 0, 0
	for _, id := range c.IDs() {
		switch s, _ := c.Store(id); {
		case slices.Contains(seen, s.Machine):
		case answers(id):
			seen, p.keepers = append(seen, s.Machine), append(p.keepers, id)
		case s.Status != placement.Live:
			seen, down = append(seen, s.Machine), down+1
			if s.Draining {
				stopped++
			}
		}
	}
	switch n := len(p.keepers); {
	case stopped >= 2, stopped == 1 && n == 1: // it is a full stop, or may be one that cannot spare this keeper
		return proof{}
	case n >= 4 || n == 3 && down == 0: // any one keeper may be lost
		p.restart, p.reboot = 2, n-1
	case down > 0: // the one loss has come already
		p.restart, p.reboot = 1, n
	default:
		return proof{}
	}
	return p
}

// failures counts the stories of a kind that a rule fails, on layouts of three machines and of more.
func (r rule) failures(t *testing.T, k kind) (three, more int) {
	var all int
	for _, l := range layouts {
		_, machines := l.stores()
		for s := range k.stories(machines) {
			switch all++; {
			case r.holds(l, s):
			case len(machines) == 3:
				three++
			default:
				if more++; more == 1 {
					t.Logf("%s, on %q: %+v", k.name, l, s)
				}
			}
		}
	}
	t.Logf("%s: of %d stories, %d fail on three machines, and %d on more", k.name, all, three, more)
	return three, more
}

// Among three machines, no rule outlasts a death during a reboot, nor both a reboot beside a stop and a full stop.
func TestCountingMachinesKeepsEveryPromiseThatCanBeKept(t *testing.T) {
	for _, k := range kinds {
		beyondThree := k.name == "a death during a reboot" || k.name == "a reboot beside a stop"
		if three, more := rule(counting).failures(t, k); more > 0 || three > 0 && !beyondThree {
			t.Errorf("it fails %s", k.name)
		}
	}
}

// That is the price: a reboot that needs all its keepers but one does not outlast a zone of them.
func TestCountingMachinesOutlastsNoZoneDuringAReboot(t *testing.T) {
	const l = "11 11 11"
	during := story{stops: []string{"A"}, rebooted: "A", lost: []string{"E", "F"}}
	if !rule(built).holds(l, during) || rule(counting).holds(l, during) {
		t.Error("the rules do not differ so")
	}
	during.rebooted = ""
	if !rule(counting).holds(l, during) {
		t.Error("nor does a restart outlast it")
	}
}

func TestBuiltRuleOutlastsADeathDuringARestart(t *testing.T) {
	if three, more := rule(built).failures(t, kinds[5]); three+more > 0 {
		t.Error("it does not")
	}
}
