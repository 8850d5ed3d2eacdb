package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/membership/quarantine"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// FirstDamageSeed and the billion seeds from it run with Config.Damage.
const FirstDamageSeed = 1_000_000_000

func damages(seed uint64) bool { return seed/FirstDamageSeed == 1 }

const storesSetAside = "stores set aside"

func (n *Node) folder() quarantine.Folder {
	return quarantine.Folder{FS: n.disk, Store: dataDir, Counted: func(store uint64) uint64 {
		_, syncs := n.syncCounter.of(store)
		return syncs
	}}
}

// Damage harms some file in a folder, whether or not the node is running.
func (n *Node) Damage(dir string, harm disk.Harm) {
	if what := n.disk.Damage(dir, harm, n.c.rnd); what != "" {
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

// mended reports whether an error that has set nothing aside was for the end of a log.
func (n *Node) mended(cause error) bool {
	read, ok := errors.AsType[*store.ReadError](cause)
	return ok && n.damaged && read.Replaying
}

// replace follows the failure of a store on a damaged disk. It waits a little, to give
// the store the chance to say something that it should not.
func (p *process) replace(cause error) {
	n := p.node
	p.c.After(p.c.between(time.Millisecond, 300*time.Millisecond), func() {
		if p.ended {
			return
		}
		n.Crash(Kill)
		if f, ok := errors.AsType[*store.ReplicaError](cause); ok {
			p.c.Logf("%s: pauses its replica of r%d", n.Name, f.Range)
			n.start(append(p.halted, f))
		} else {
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
	// Frequent damage meets a store that is refilling, and rare damage one with a past.
	s.faults = append(s.faults, slices.Repeat([]fault{{"damage", 1, (*storm).damage}}, pick(c, 0, 1, len(s.faults)))...)
}

// aimDamage now and then harms what the bad disk's engine has just written for a merge.
func (s *storm) aimDamage(p Packet) {
	c := s.c
	if p.To == c.badDisk && commitsMerge(p.Batch) && c.chance(0.15) {
		s.after(c.between(5*time.Millisecond, 200*time.Millisecond), func() {
			c.counts.fault("damage after a merge")
			s.damageIn(engineDir)
		})
	}
}

func commitsMerge(b *wire.Batch) bool {
	return slices.ContainsFunc(b.Messages, func(m *wire.Message) bool {
		return slices.ContainsFunc(m.Entries, func(e []byte) bool {
			change, _ := raftgroup.ChangeIn(e)
			return change.GetCommit() != nil
		})
	})
}

func (s *storm) damage(*Node) func() {
	s.damageIn(dataDir)
	return func() {}
}

func (s *storm) damageIn(dir string) {
	n, harm := s.lost, pick(s.c, disk.Flip, disk.Flip, disk.Flip, disk.Zero, disk.Unreadable, disk.Cut, disk.Lose, disk.Stale, disk.Misplaced)
	if n.retired {
		return
	}
	if s.c.chance(0.7) {
		n.Crash(s.anyCrash())
		s.after(s.c.between(time.Millisecond, time.Second), func() { s.restart(n) })
	}
	n.Damage(dir, harm)
}

// hearOfSetAside models an operator who declares a damaged store gone as soon as its successor is known.
func (v *view) hearOfSetAside(stores []*identity) {
	succeeded := false
	for i, s := range slices.Backward(stores) {
		if r := &v.rumors[i]; s.node.damaged && r.facts != nil {
			if succeeded {
				r.status = placement.Gone
			}
			succeeded = true
		}
	}
}
