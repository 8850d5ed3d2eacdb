//go:build knownbugs

package node_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// stoppedWithWitnesses returns a cluster that is off: three voters, with a backup of each, and some nodes that joined them.
func stoppedWithWitnesses(t *testing.T, count int) (s *site, voters, witnesses []*machine, backups []string) {
	s = newSite(t)
	s.gated = true
	voters = s.found(3)
	witnesses = s.add(count, voters...)
	all := slices.Concat(voters, witnesses)
	s.start(witnesses...)
	s.awaitWhole(all...)
	s.kill(all...)
	for _, m := range voters {
		backups = append(backups, m.copyFolder())
	}
	return s, voters, witnesses, backups
}

// copyFolder copies the folder of a machine that is off.
func (m *machine) copyFolder() string {
	copied := m.site.t.TempDir()
	must(m.site.t, os.CopyFS(copied, os.DirFS(m.dir)))
	return copied
}

// restoreTogether puts the backups back across a reboot, and starts them.
func (s *site) restoreTogether(machines []*machine, backups []string) {
	for i, m := range machines {
		m.replaceDisk(backups[i])
	}
	s.start(machines...)
	s.awaitWhole(machines...)
}

// expectNoExit fails the test if a node stops in the time that it takes to meet its peers.
func expectNoExit(t *testing.T, machines ...*machine) {
	t.Helper()
	time.Sleep(2 * electionsWait)
	for _, m := range machines {
		if len(m.node.Failed()) > 0 {
			t.Fatalf("a node of the only cluster that serves has stopped: %v", <-m.node.Failed())
		}
	}
}

func TestBackupsStopServingThoughAPeerThatHeardOnlyTwoCameFirst(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, "backups-keep-serving") {
		return
	}
	s, voters, witnesses, backups := stoppedWithWitnesses(t, 2)
	partial, full := witnesses[0], witnesses[1]
	s.start(voters[0], voters[1], partial, full)
	partial.hearGoOn(voters[:2]...)
	s.isolate(partial)
	s.start(voters[2])
	s.put("new", voters...)
	full.hearGoOn(voters...)

	s.setCuts(func(a, _ *machine, _ transport.Lane) bool { return slices.Contains(witnesses, a) })
	s.restoreTogether(voters, backups)
	s.isolate(full)
	s.awaitWhole(append(voters, partial)...)
	s.isolate()
	time.Sleep(2 * electionsWait) // for them to meet
	s.expectOnly("new", electionsWait, voters...)
}

// The go-between was off from before the backups were made, so both sides admit it.
func TestBackupsStopServingThoughTheProofComesAsGossip(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, "backups-keep-serving") {
		return
	}
	s, voters, witnesses, backups := stoppedWithWitnesses(t, 2)
	between, witness := witnesses[0], witnesses[1]
	s.start(append(voters, witness)...)
	s.put("new", voters...)
	witness.hearGoOn(voters...)

	s.isolate(witness)
	s.restoreTogether(voters, backups)
	s.start(between)
	s.awaitWhole(append(voters, between)...)
	s.setCuts(func(a, b *machine, _ transport.Lane) bool { return a == witness && b != between })
	time.Sleep(2 * electionsWait) // for the news to pass
	s.isolate()
	time.Sleep(2 * electionsWait) // for them to meet
	s.expectOnly("new", electionsWait, voters...)
}

// Only the witness hears each voter get past its backup, and no write is lost.
func TestRestoresInTurnDoNotStopACluster(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, "restored-cluster-exits") {
		return
	}
	s, voters, witnesses, backups := stoppedWithWitnesses(t, 1)
	witness := witnesses[0]
	s.setCuts(func(_, _ *machine, lane transport.Lane) bool { return !onlyGossip(lane) })
	s.start(witness)
	for _, m := range slices.Backward(voters) {
		s.start(m)
		witness.hearGoOn(m)
		m.kill()
	}
	s.isolate(witness)
	s.start(voters[2])
	for i, m := range voters {
		m.replaceDisk(backups[i])
		if s.start(m); i > 0 {
			s.awaitWhole(voters...)
			s.put("new", voters...)
		}
	}
	s.isolate()
	expectNoExit(t, voters...)
}

// The cluster was put back whole, on purpose, and has taken writes since. One node is then restored from the line that was given up.
func TestOneLaterBackupDoesNotStopARestoredCluster(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, "restored-cluster-exits") {
		return
	}
	s, voters, _, backups := stoppedWithWitnesses(t, 0)
	s.start(voters...)
	s.put("given up", voters...)
	voters[0].hearGoOn(voters...)
	s.powerOff(voters[1]) // which has the others save what they have heard
	s.start(voters[1])
	s.awaitWhole(voters...)
	s.kill(voters...)
	later := voters[0].copyFolder()

	s.restoreTogether(voters, backups)
	s.put("new", voters...)
	voters[0].replaceDisk(later)
	s.start(voters[0])
	expectNoExit(t, voters[1:]...)
}
