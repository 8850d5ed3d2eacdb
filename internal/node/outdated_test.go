package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/node/membership"
)

// awaitOutdated waits for a node to stop because it runs among backups.
func awaitOutdated(t *testing.T, n *node.Node) {
	t.Helper()
	select {
	case err := <-n.Failed():
		if !errors.Is(err, membership.ErrOutdated) {
			t.Fatalf("%s ended with %v", n.Addr(), err)
		}
	case <-time.After(40 * time.Second):
		t.Fatalf("%s goes on", n.Addr())
	}
}

// Nothing tells the three from a power cut until they meet the fourth, which has heard them all get further.
func TestBackupsStopServingOnceTheyAreShownToBeOld(t *testing.T) {
	t.Parallel()
	for name, known := range map[string]bool{"by a stranger": false, "by a node that they know": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.gated = true
			voters := s.found(3)
			witness := s.add(1, voters...)[0]
			all := append(slices.Clone(voters), witness)
			if known {
				s.start(witness)
				s.awaitWhole(all...)
			}
			s.kill(all...)
			var backups []string
			for _, m := range voters {
				backups = append(backups, t.TempDir())
				must(t, os.CopyFS(backups[len(backups)-1], os.DirFS(m.dir)))
			}
			s.start(all...)
			s.awaitWhole(all...)
			s.put("new", all...)
			witness.hearGoOn(voters...)

			s.isolate(witness)
			s.kill(voters...)
			for i, m := range voters {
				m.replaceDisk(backups[i])
			}
			s.start(voters...)
			s.awaitWhole(voters...)
			s.isolate()
			for _, m := range voters {
				awaitOutdated(t, m.node)
			}
			s.expectOnly("new", time.Second, voters...)
			if len(witness.node.Failed()) > 0 {
				t.Error("the witness has stopped")
			}

			s.kill(all...)
			for _, m := range voters {
				if _, err := membership.Load(vfs.Default, m.dir); !errors.Is(err, membership.ErrOutdated) {
					t.Errorf("the folder may start again: %v", err)
				}
				must(t, os.Remove(filepath.Join(m.dir, "FENCED")))
			}
			s.start(voters...)
			s.expect("old", voters...)
		})
	}
}
