//go:build knownbugs

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The cluster is whole between the two, so nothing is lost. Only a fourth node knows that the disks were old, and is heard afterwards.
func TestTwoRestoresInSeparatePowerCutsNeedNoOperator(t *testing.T) {
	if knownbug.Shows(t, "two-restores-in-power-cuts") {
		return
	}
	s, voters, witnesses, _ := stoppedWithWitnesses(t, 1)
	witness, all := witnesses[0], slices.Concat(voters, witnesses)
	s.isolate(witness)
	s.start(all...)
	for _, m := range voters[:2] {
		s.awaitWhole(voters...)
		m.kill()
		backup := m.copyFolder()
		s.setCuts(func(a, b *machine, lane transport.Lane) bool {
			return a == witness && b != m || a == m && b != witness && lane == transport.Lane_NEWS
		})
		s.start(m)
		s.put("later", voters...)
		witness.hearGoOn(m)
		s.powerOff(voters...)
		m.replaceDisk(backup)
		s.isolate(witness)
		s.start(voters...)
	}
	s.awaitWhole(voters...)
	s.isolate()
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if refusals := s.warned("taken for sound"); refusals != "" {
			t.Fatal(refusals)
		}
	}
	s.put("new", all...)
	s.expect("new", all...)
}
