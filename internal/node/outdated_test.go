package node_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/admin"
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

// letOnlyHear lets news pass only between a witness and one voter. The voters can still hold an election,
// which makes each sync its log. One that restarts alone may have nothing to write.
func (s *site) letOnlyHear(witness, voter *machine) {
	s.setCuts(func(a, b *machine, lane transport.Lane) bool {
		return a == witness && !onlyGossip(lane) || lane == transport.Lane_NEWS && !(a == witness && b == voter || a == voter && b == witness)
	})
}

// awaitOutdated waits until a node says that it refuses all requests.
func awaitOutdated(t *testing.T, n *node.Node) {
	t.Helper()
	operator := admin.New([]string{n.Addr()}, nil)
	defer operator.Close()
	eventually(t, n.Addr()+" to know that it is outdated", func() bool {
		status, _ := operator.Status(t.Context())
		return slices.ContainsFunc(status.GetFindings(), func(f *seampb.Finding) bool { return strings.Contains(f.Reason, "taken for sound") })
	})
}

// expectRefusal waits until some machines are outdated, and fails the test if they then answer a read or take a write.
func (s *site) expectRefusal(machines ...*machine) {
	s.t.Helper()
	for _, m := range machines {
		awaitOutdated(s.t, m.node)
	}
	s.expectOnly("no answer", time.Second, machines...)
	kv := s.client(machines...)
	defer kv.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second/2)
	defer cancel()
	if _, err := kv.Put(ctx, []byte("other"), nil); err == nil {
		s.t.Fatal("an outdated node took a write")
	}
}

// Nothing tells the three from a power cut until they meet the fourth, which has heard them all get further.
func TestBackupsStopServingOnceTheyAreShownToBeOld(t *testing.T) {
	t.Parallel()
	for name, known := range map[string]bool{"by a stranger": false, "by a node that they know": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			count := 0
			if known {
				count = 1
			}
			s, voters, witnesses, backups := stoppedWithWitnesses(t, count)
			witness := append(witnesses, s.add(1-count, voters...)...)[0]
			all := append(slices.Clone(voters), witness)
			s.start(all...)
			s.awaitWhole(all...)
			s.put("new", all...)
			witness.hearGoOn(voters...)

			s.isolate(witness)
			s.restoreTogether(voters, backups)
			s.isolate()
			s.expectRefusal(voters...)
			if len(witness.node.Failed()) > 0 {
				t.Error("the witness has stopped")
			}

			s.powerOff(all...)
			s.start(voters...)
			s.expectRefusal(voters...)
			s.expectSalvaged("old", voters...)
		})
	}
}

func TestBackupsStopServingThoughAPeerThatHeardOnlyTwoCameFirst(t *testing.T) {
	t.Parallel()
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
	s.expectRefusal(append(voters, partial)...)
	s.isolate()
	s.expectOnly("new", electionsWait, voters...)
}

// The go-between was off from before the backups were made, so both sides admit it.
func TestBackupsStopServingThoughTheProofComesAsGossip(t *testing.T) {
	t.Parallel()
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
	s.expectRefusal(voters...)
	s.isolate()
	s.expectOnly("new", electionsWait, voters...)
}

// Only the witness hears each voter get past its backup. No write is lost, but the first two came back
// together, and look just like two that had committed by themselves.
func TestRestoresThatOverlapCostASalvageAndNoWrite(t *testing.T) {
	t.Parallel()
	s, voters, witnesses, backups := stoppedWithWitnesses(t, 1)
	witness := witnesses[0]
	s.letOnlyHear(witness, voters[2])
	s.start(append(voters, witness)...)
	for _, m := range slices.Backward(voters) {
		s.letOnlyHear(witness, m)
		witness.hearGoOn(m)
	}
	s.kill(voters...)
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
	s.expectRefusal(voters...)
	witness.kill() // it keeps the backups out
	s.expectSalvaged("new", voters...)
}

// Each voter is restored while the other two are recorded, and only the witness has heard it get further.
func TestSingleRestoresAndPowerCutsNeedNoOperator(t *testing.T) {
	t.Parallel()
	s, voters, witnesses, _ := stoppedWithWitnesses(t, 1)
	witness, all := witnesses[0], slices.Concat(voters, witnesses)
	s.isolate(witness)
	s.start(all...)
	for _, m := range voters {
		s.awaitWhole(voters...)
		m.kill()
		backup := m.copyFolder()
		s.setCuts(func(a, b *machine, lane transport.Lane) bool {
			return a == witness && b != m || a == m && b != witness && lane == transport.Lane_NEWS
		})
		s.start(m)
		s.put("later", voters...)
		witness.hearGoOn(m)
		m.replaceDisk(backup)
		s.isolate(witness)
		s.start(m)
	}
	s.awaitWhole(voters...)
	s.isolate()
	s.awaitWhole(all...)
	s.put("new", all...)
	s.powerOff(all...)
	s.start(all...)
	s.awaitWhole(all...)
	s.expect("new", all...)
	if refusals := s.warned("taken for sound"); refusals != "" {
		t.Error(refusals)
	}
}

// The cluster was put back whole, on purpose, and has taken writes since. One node is then restored from the line that was given up.
func TestOneLaterBackupCostsARestoredClusterNoWrite(t *testing.T) {
	t.Parallel()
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
	s.expectRefusal(voters[1:]...)
	s.expectSalvaged("new", voters[1:]...)
}

// The third voter knows one disk to be old, and takes the other for sound. Only the witness knows better.
func TestDiskThatWasTrustedBesideAnOldOneStopsTheClusterOnceItIsShownToBeOld(t *testing.T) {
	t.Parallel()
	s, voters, witnesses, backups := stoppedWithWitnesses(t, 1)
	witness := witnesses[0]
	s.letOnlyHear(witness, voters[1])
	s.start(voters[0], voters[1], witness)
	witness.hearGoOn(voters[1])
	s.kill(voters[:2]...)
	s.isolate(witness)
	voters[1].replaceDisk(backups[1])
	s.start(voters[0], voters[2])
	s.put("later", voters[0], voters[2])
	voters[2].hearGoOn(voters[0])
	voters[0].replaceDisk(backups[0])
	s.start(voters[:2]...)
	s.awaitWhole(voters...)
	s.isolate()
	s.expectRefusal(voters...)
}

// Whoever counted the backups' words dies for good, and no news has left it.
func TestBackupsStopServingThoughTheLeaderThatTrustedThemIsLost(t *testing.T) {
	t.Parallel()
	s, voters, witnesses, backups := stoppedWithWitnesses(t, 1)
	witness := witnesses[0]
	s.start(append(voters, witness)...)
	s.put("new", voters...)
	witness.hearGoOn(voters...)

	s.setCuts(func(a, _ *machine, lane transport.Lane) bool { return a == witness || lane == transport.Lane_NEWS })
	for i, m := range voters {
		m.replaceDisk(backups[i])
	}
	s.start(voters...)
	eventually(t, "every voter to be recorded", func() bool {
		return !slices.ContainsFunc(voters, func(m *machine) bool { return m.node.Ready() != nil })
	})
	answer, err := s.operator(voters[0]).Inspect(t.Context(), voters[0].addr, new(seampb.InspectRequest))
	must(t, err)
	lost := max(slices.Index(storesOf(voters...), answer.Replicas[0].Route.Leader), 0)
	voters[lost].kill()
	s.isolate()
	s.expectRefusal(slices.Delete(voters, lost, lost+1)...)
}
