package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/salvage"
	"github.com/seamkv/seam/internal/sim/disk"
)

// FirstDamageSeed and the billion seeds from it run with Config.Damage.
const FirstDamageSeed = 1_000_000_000

func damages(seed uint64) bool { return seed/FirstDamageSeed == 1 }

const storesSetAside = "stores set aside"

func (n *Node) folder() salvage.Folder { return salvage.Folder{FS: n.disk, Store: dataDir} }

// Damage harms some file of the node's store, whether or not it is running.
func (n *Node) Damage(harm disk.Harm) {
	if what := n.disk.Damage(dataDir, harm, n.c.rnd); what != "" {
		n.c.Logf("%s: %s", n.Name, what)
		n.damaged, n.c.unproven = true, true
	}
}

// Kept returns the paths of what the node keeps as a way back.
func (n *Node) Kept() (paths []string) {
	kept, _ := n.folder().Kept()
	for _, k := range kept {
		paths = append(paths, k.Path)
	}
	return paths
}

// setAside does as a real node does after its store's error, and reports whether it has.
func (n *Node) setAside(cause error) bool {
	if cause == nil || !n.damaged {
		return false
	}
	verdict := n.folder().Diagnose(cause)
	if verdict == nil {
		return false
	}
	if _, err := n.folder().SetAside(verdict); err != nil {
		n.c.Failf("%s cannot set its store aside: %w", n.Name, err)
	}
	n.c.Logf("%s: set its store aside: %v", n.Name, cause)
	n.c.counts.note(storesSetAside)
	return true
}

// replace follows the failure of a store on a damaged disk. It waits a little, to give
// the store the chance to say something that it should not.
func (p *process) replace(cause error) {
	n := p.node
	p.c.After(p.c.between(time.Millisecond, 300*time.Millisecond), func() {
		if !p.ended {
			n.Crash(Kill)
			n.setAside(cause)
			n.Start()
		}
	})
}

// addBadDisk gives the storm a disk that is damaged again and again. It is the same in all
// of a run's storms and the only one to be lost, since damage may lie unnoticed for long.
func (s *storm) addBadDisk() {
	c := s.c
	c.badDisk = cmp.Or(c.badDisk, pick(c, s.members()...))
	s.lost = c.badDisk
	s.faults = append(s.faults, slices.Repeat([]fault{{"damage", 1, (*storm).damage}}, len(s.faults))...)
}

func (s *storm) damage(*Node) func() {
	n := s.lost
	if n.retired {
		return nil
	}
	harm := pick(s.c, disk.Flip, disk.Flip, disk.Flip, disk.Zero, disk.Unreadable, disk.Cut, disk.Lose)
	if s.c.chance(0.3) {
		n.Damage(harm)
		return func() {}
	}
	n.Crash(s.anyCrash())
	n.Damage(harm)
	s.after(s.c.between(time.Millisecond, time.Second), func() { s.restart(n) })
	return func() {}
}
