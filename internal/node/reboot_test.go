package node_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func isReady(n *node.Node) bool {
	response, err := http.Get("http://" + n.HTTPAddr() + "/readyz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// With no sync counter, every restart is as a reboot.
func startWithoutSyncCounters(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.SyncCounterDir, cfg.HTTP = "", "127.0.0.1:0" }})
}

// awaitUnrecorded requires that very reason, since a node that has not caught up is not ready either.
func awaitUnrecorded(t *testing.T, n *node.Node) {
	t.Helper()
	eventually(t, "the node to say that its restart is unrecorded", func() bool {
		why := n.Ready()
		return why != nil && strings.Contains(why.Error(), "yet to record")
	})
}

func TestRebootedNodeIsReadyOnlyOnceItsRestartIsRecorded(t *testing.T) {
	t.Parallel()
	c := startWithoutSyncCounters(t)
	write(t, c)
	c.Kill(0)
	c.Restart(1)
	for range 30 {
		if time.Sleep(100 * time.Millisecond); isReady(c.Node(1)) {
			t.Fatal("it is ready, though no range can have recorded its restart")
		}
	}
	awaitUnrecorded(t, c.Node(1))
	c.Restart(0)
	eventually(t, "the node to be ready", func() bool { return isReady(c.Node(1)) })
}

func TestRebootingInTurnStopsNoRange(t *testing.T) {
	t.Parallel()
	c := startWithoutSyncCounters(t)
	check := write(t, c)
	for i := range 6 {
		c.Kill(i % 3)
		check()
		c.Restart(i % 3)
		for deadline := time.Now().Add(time.Minute); !isReady(c.Node(i % 3)); {
			if time.Now().After(deadline) {
				t.Fatal("the node is not ready")
			}
		}
	}
}

// The ranges wait until a second store has saved a note of the disks that they take on trust.
func TestClusterGoesOnAfterAPowerCutOnceItsDisksHaveRoomForTheirPeers(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	s.powerOff(all...)
	var room atomic.Bool
	for _, m := range all {
		m.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, "PEERS.new") && !room.Load() {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	s.start(all...)
	eventually(t, "a log to say why", func() bool { return s.warned("cannot save the list of peers") != "" })
	s.expectOnly("no answer", 2*time.Second, all...)
	room.Store(true)
	s.expect("old", all...)
}

// The node has since become a voter, and its range cannot record its restart while another voter is down.
func TestNodeRestoredToBeforeItHadAReplicaIsNotReadyUntilItIsRecorded(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.settings.NodeDeadAfter = 2 * time.Second
	all := s.found(3)
	spare := s.add(1, all...)[0]
	s.start(spare)
	s.awaitWhole(append(all, spare)...)
	backup := spare.backUp()
	all[0].kill()
	eventually(t, "the spare to become a voter", spare.holds)
	s.awaitWhole(all[1], all[2], spare)
	spare.replaceDisk(backup)
	all[1].kill()
	s.start(spare)
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if spare.node.Ready() == nil {
			t.Fatal("it is ready, though its range cannot have recorded its restart")
		}
	}
	awaitUnrecorded(t, spare.node)
	s.start(all[1])
	eventually(t, "the node to be ready", func() bool { return spare.node.Ready() == nil })
}
