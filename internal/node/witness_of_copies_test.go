package node_test

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// The copies only waited, but the third node's list of peers has them as the holders of both stores.
func TestNewestDisksAdmitARebootedNodeThatLastHeardTheirCopies(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	two, third := all[:2], all[2]
	backups := []string{two[0].backUp(), two[1].backUp()}
	s.put("new", all...)
	third.lead()
	third.hearGoOn(two...)
	newest := []string{two[0].dir, two[1].dir}
	s.startOn(backups, two...)
	third.awaitNode("the old disks to be reported", func(n *seampb.NodeStatus) bool { return len(n.OldDisks) == 2 })
	s.powerOff(all...)
	s.startOn(newest, two...)
	s.start(third)
	s.awaitWhole(all...)
	s.expect("new", all...)
}
