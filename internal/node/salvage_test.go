package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/storage/backup"
)

// salvage ends the machines that can be found from one, and requires that the files have a value of k, with some support.
func (s *site) salvage(via *machine, value string, supports ...salvage.Support) (dir string) {
	s.t.Helper()
	ctx, dir := s.t.Context(), s.t.TempDir()
	run, err := s.operator(via).FindSurvivors(ctx, dir)
	must(s.t, err)
	must(s.t, run.End(ctx))
	result, err := run.Export(ctx, func(string, int, int) {})
	must(s.t, err)
	must(s.t, run.Finish(ctx, result, []byte("{}")))

	bucket, err := backup.Open(dir)
	must(s.t, err)
	manifest, err := backup.ReadManifest(ctx, bucket)
	must(s.t, err)
	var got string
	must(s.t, backup.ReadSpan(ctx, bucket, manifest.Spans[0], func(c *backup.Chunk) error {
		got = string(c.Versions[0].Value)
		return nil
	}))
	if got != value || !slices.Contains(supports, result.Sources[0].Support) {
		s.t.Fatalf("the salvage has %q from %v, want %q with support %v", got, result.Sources, value, supports)
	}
	return dir
}

// Their ranges have recorded them, so only the nodes know that they are old.
func TestSalvageDoesNotVouchForOutdatedNodes(t *testing.T) {
	t.Parallel()
	s, voters, witnesses, backups := stoppedWithWitnesses(t, 1)
	all := slices.Concat(voters, witnesses)
	s.start(all...)
	s.awaitWhole(all...)
	s.put("new", all...)
	witnesses[0].hearGoOn(voters...)
	s.isolate(witnesses...)
	s.restoreTogether(voters, backups)
	s.isolate()
	s.expectRefusal(voters...)
	s.salvage(voters[0], "old", salvage.Support_UNRECORDED)
}

func TestSalvageOfTwoOldDisksTakesTheThird(t *testing.T) {
	t.Parallel()
	s, all, _, backups := stoppedWithWitnesses(t, 0)
	s.start(all...)
	s.awaitWhole(all...)
	all[2].lead()
	s.put("new", all...)
	all[2].hearGoOn(all[:2]...)
	s.startOn(backups, all[:2]...)
	s.expectOnly("no answer", time.Second, all...)
	s.salvage(all[0], "new", salvage.Support_MINORITY)
}

// The originals may be a cluster that is in use, of which someone has only tried to salvage a backup.
func TestSalvageOfACopyDoesNotEndItsOriginals(t *testing.T) {
	t.Parallel()
	for name, known := range map[string]bool{"known to be old": true, "like a disk that has rebooted": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, all, _, backups := stoppedWithWitnesses(t, 0)
			s.start(all...)
			s.put("before", all...)
			if known {
				s.powerOff(all[0]) // its peers remember a reboot through a restart, and tell the copy by it
				s.start(all[0])
				s.awaitWhole(all...)
			}
			s.kill(all...)
			s.startOn(backups, all[0])
			s.salvage(all[0], "old", salvage.Support_MINORITY)

			s.start(all[1:]...)
			time.Sleep(3 * time.Second) // for them to meet
			if s.expectOnly("no answer", time.Second, all[0]); !known {
				s.expectOnly("before", time.Second, all[1:]...)
				s.kill(all[0]) // while it runs, they may take themselves for lost disks that have turned up, and wait
			}
			s.expect("before", all[1:]...)
		})
	}
}

// The command reaches every node. One of them hears from no other, just as a copy that is kept out.
func TestSalvageEndsNoOtherSideUnasked(t *testing.T) {
	t.Parallel()
	s, all, _, backups := stoppedWithWitnesses(t, 0)
	s.isolate(all[0])
	s.start(all[1:]...)
	s.put("new", all[1:]...)
	s.startOn(backups, all[0])
	if _, err := s.operator(all[0]).FindSurvivors(t.Context(), t.TempDir()); err == nil || !strings.Contains(err.Error(), "--endpoints") {
		t.Errorf("a salvage through the copy would end the originals: %v", err)
	}
	s.expectSalvaged("new", all...)
}

// The operator has agreed to a plan with all three.
func TestSalvageLeavesOutNoNodeThatItsPlanHad(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	run, err := s.operator(all[0]).FindSurvivors(t.Context(), t.TempDir())
	must(t, err)
	all[2].replaceDisk("")
	s.start(all[2])
	if err := run.End(t.Context()); err == nil {
		t.Error("it went on without a store")
	}
}
