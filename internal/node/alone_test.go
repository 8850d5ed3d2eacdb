package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// soleVotersWait outlasts the time that a sole voter gives others to find it.
const soleVotersWait = 6 * time.Second

// awaitDoubt waits until a sole voter says why it waits, and which command ends that.
func (m *machine) awaitDoubt(why string) {
	m.site.t.Helper()
	m.awaitNode("status to say that "+why, func(n *seampb.NodeStatus) bool { return strings.Contains(n.Doubt, why) })
	if line := m.site.warned(why); !strings.Contains(line, "seam salvage") {
		m.site.t.Errorf("it logged %q", line)
	}
}

// outgrow has a lone node joined by two others, and k overwritten. It then stops them all.
func (s *site) outgrow(first *machine, later []*machine) (all []*machine) {
	all = append([]*machine{first}, later...)
	s.start(later...)
	s.awaitWhole(all...)
	s.put("new", all...)
	s.kill(all...)
	return all
}

func TestFoundersOldDiskDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	founder := s.found(1)[0]
	backup := founder.backUp()
	all := s.outgrow(founder, s.add(2, founder))
	founder.replaceDisk(backup)
	s.start(founder)
	founder.awaitDoubt("is a copy")

	// Its folder is no better for having been run.
	s.powerOff(founder)
	s.start(founder)
	s.expectOnly("new", soleVotersWait, founder)
	s.start(all[1:]...)
	s.awaitWhole(all...)
	s.expect("new", founder)
}

// image copies a stopped machine's folder as a snapshot of its file system would, which brings back the very same files.
func (m *machine) image() string {
	t := m.site.t
	image := t.TempDir()
	must(t, os.CopyFS(image, os.DirFS(m.dir)))
	must(t, os.Remove(filepath.Join(image, "PEERS")))
	must(t, os.Link(filepath.Join(m.dir, "PEERS"), filepath.Join(image, "PEERS")))
	return image
}

// The machine's sync counter still tells.
func TestFoundersRolledBackDiskDoesNotServeAlone(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	founder := s.found(1)[0]
	founder.kill()
	backup := founder.image()
	s.start(founder)
	s.outgrow(founder, s.add(2, founder))
	founder.dir = backup
	s.start(founder)
	s.expectOnly("new", soleVotersWait, founder)
}

func TestFoundersOldDiskDoesNotServeWithANewNode(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.add(3)
	founder := all[0]
	s.start(founder)
	_, err := s.operator(founder).Init(t.Context(), true)
	must(t, err)
	s.put("old", founder)
	backup := founder.backUp()
	s.outgrow(founder, all[1:])

	founder.replaceDisk(backup)
	spare := s.add(1, all...)[0]
	s.start(founder, spare)
	s.expectOnly("new", soleVotersWait, founder)
	s.start(all[1:]...)
	s.awaitWhole(append(all, spare)...)
	s.expect("new", spare)
}

// A disk image that was rolled back looks just the same.
func TestSoleVoterWaitsForItsSeedsAfterAReboot(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.add(3)
	s.start(all[0])
	_, err := s.operator(all[0]).Init(t.Context(), true)
	must(t, err)
	s.put("old", all[0])
	s.powerOff(all[0])
	s.start(all[:2]...)
	all[0].awaitDoubt("answered at " + all[2].addr)
	s.expectOnly("", soleVotersWait, all[0])
	s.start(all[2])
	s.expect("old", all[0])
}

func TestLoneNodeServesAfterARebootAndWaitsAfterARestore(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	lone := s.found(1)[0]
	reboot := func() {
		s.powerOff(lone)
		s.start(lone)
	}
	reboot()
	s.expect("old", lone)

	lone.replaceDisk(lone.backUp())
	s.start(lone)
	lone.awaitDoubt("is a copy")
	lone.refuseInit()
	s.expectOnly("no answer", soleVotersWait, lone)
	s.expectSalvaged("old", lone)
}

func TestInitOnAWipedNodeFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	s.kill(all...)
	all[0].replaceDisk("")
	s.start(all[0])
	if _, err := s.operator(all[0]).Init(t.Context(), false); err == nil || !strings.Contains(err.Error(), all[1].addr) {
		t.Fatalf("init ended with %v", err)
	}
	s.start(all[1:]...)
	s.awaitWhole(all...)
	s.expect("old", all[0])
}

// An image has the very same files, and the reboot has lost the sync counter. Only --join can tell it from a power cut.
func TestFoundersImageWaitsAfterARebootOnlyIfItsJoinListNamesALaterNode(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	founder := s.found(1)[0]
	founder.kill()
	image := founder.image()
	s.start(founder)
	all := s.outgrow(founder, s.add(2, founder))
	founder.replaceDisk(image)
	founder.join = addrsOf(all...)
	s.start(founder)
	founder.awaitDoubt("no member of its cluster has answered")
	s.expectOnly("new", soleVotersWait, founder)

	// This is outside the fault model of docs/guarantees.md.
	s.powerOff(founder)
	founder.join = nil
	s.start(founder)
	s.expect("old", founder)
}

// The founder is its own only seed, so once it is wiped only --cluster can tell it from a new node.
func TestInitOnWipedSeedsIsRefusedOnlyIfTheyWereToldTheirCluster(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	founder := s.found(1)[0]
	first := founder.status().GetCluster()
	s.outgrow(founder, s.add(2, founder))
	founder.replaceDisk("")
	founder.cluster = first
	s.start(founder)
	if _, err := s.operator(founder).Init(t.Context(), false); err == nil || !strings.Contains(err.Error(), first) {
		t.Fatalf("init ended with %v", err)
	}

	// This is outside the fault model of docs/guarantees.md.
	founder.kill()
	founder.cluster = ""
	s.start(founder)
	if second, err := s.operator(founder).Init(t.Context(), false); err != nil || second.Cluster == first {
		t.Errorf("init gave %v, %v", second, err)
	}
}

func TestClusterOnWipedSeedsAndTheOldOneBothTellOfEachOtherAndKeepTheirData(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	seed := s.found(1)[0]
	old := s.add(2, seed)
	s.start(old...)
	s.awaitWhole(seed, old[0], old[1])
	s.isolate(seed)
	seed.replaceDisk("")
	s.start(seed)
	_, err := s.operator(seed).Init(t.Context(), false)
	must(t, err)
	s.put("new", seed)

	s.setCuts(nil)
	for m, other := range map[*machine]*machine{seed: old[0], old[0]: seed} {
		theirs := other.status().GetCluster()
		m.awaitNode("word of the other cluster", func(n *seampb.NodeStatus) bool { return strings.Contains(n.OtherCluster, theirs) })
		if !strings.Contains(s.warned("two clusters have met"), theirs) {
			t.Errorf("no log tells of cluster %s", theirs)
		}
	}
	s.expect("old", old...)
	s.expect("new", seed)
}

// The cluster has grown from two nodes to three, which were all in --join from the start.
func TestImagesOfTheFirstTwoNodesWaitForTheLaterOnes(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.add(3)
	two := all[:2]
	s.start(two...)
	_, err := s.operator(all[0]).Init(t.Context(), true)
	must(t, err)
	s.put("old", two...)
	s.kill(two...)
	var images []string
	for _, m := range two { // an image keeps its inodes, so it is the copy that goes on
		goesOn := t.TempDir()
		must(t, os.CopyFS(goesOn, os.DirFS(m.dir)))
		images, m.dir = append(images, m.dir), goesOn
	}
	s.start(all...)
	s.awaitWhole(all...)
	s.put("new", all...)
	s.kill(all...)
	s.startOn(images, two...)
	s.expectOnly("new", electionsWait, two...)
}

func TestTwoNodesServeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	two := s.add(2)
	s.start(two...)
	_, err := s.operator(two[0]).Init(t.Context(), false)
	must(t, err)
	s.put("old", two...)
	s.powerOff(two...)
	s.start(two...)
	s.expect("old", two...)
}
