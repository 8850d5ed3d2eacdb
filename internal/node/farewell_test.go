package node_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/membership/farewell"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/storage/synccounter/countertest"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// shutDown stops the node cleanly, and turns its machine off.
func (m *machine) shutDown() {
	m.site.t.Helper()
	must(m.site.t, m.node.Stop(m.site.t.Context()))
	m.node, m.memory = nil, countertest.Dir(m.site.t)
}

func (m *machine) hasFarewell() bool {
	_, err := os.Stat(filepath.Join(m.dir, farewell.File))
	return err == nil
}

// foundWithSpare returns three machines that hold the only range, and a fourth.
func (s *site) foundWithSpare() []*machine {
	all := s.found(3)
	all = append(all, s.add(1, all...)...)
	s.start(all[3])
	s.awaitWhole(all...)
	s.awaitAcquainted(all)
	return all
}

func (s *site) awaitAcquainted(all []*machine) {
	for _, m := range all {
		for _, other := range all {
			m.awaitNode("the nodes to know each other", func(n *seampb.NodeStatus) bool {
				return n.Store == other.node.StoreID() && n.State == seampb.NodeStatus_LIVE
			})
		}
	}
}

func TestCleanRebootsBesideADeadNodeStopNoRange(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	s.awaitAcquainted(all)
	s.powerOff(all[0])
	for _, m := range []*machine{all[1], all[2], all[1]} {
		m.shutDown()
		s.start(m)
		m.awaitReady()
		s.awaitAcquainted(all[1:])
		s.expect("old", all[1:]...)
	}
}

// A hungKeeper answers no request for a token, and notes how long each caller would wait.
type hungKeeper struct {
	farewell.UnimplementedTokensServer
	patience chan time.Duration
}

func (k hungKeeper) Draw(ctx context.Context, _ *farewell.DrawRequest) (*farewell.Token, error) {
	deadline, _ := ctx.Deadline()
	k.patience <- time.Until(deadline)
	<-ctx.Done()
	return nil, ctx.Err()
}

// Kubernetes may leave a node only two seconds to stop in.
func TestCleanStopHardlyWaitsForASilentPeer(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	s.awaitAcquainted(all)
	s.powerOff(all[0])
	all[1].awaitNode("the dead node to be silent", func(n *seampb.NodeStatus) bool {
		return n.Addr == all[0].addr && n.State == seampb.NodeStatus_SILENT
	})
	listener, err := net.Listen("tcp", all[0].addr)
	must(t, err)
	server, keeper := grpc.NewServer(), hungKeeper{patience: make(chan time.Duration, 1)}
	farewell.RegisterTokensServer(server, keeper)
	go server.Serve(listener)
	defer server.Stop()

	if all[1].shutDown(); !all[1].hasFarewell() {
		t.Error("it left no farewell")
	}
	select {
	case patience := <-keeper.patience:
		if patience > time.Second {
			t.Errorf("it gave the silent peer %v", patience)
		}
	default: // it gave up before the request arrived
	}
}

func TestDeathDuringACleanRebootStopsNoRange(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.foundWithSpare()
	all[1].shutDown()
	s.powerOff(all[0])
	s.start(all[1])
	s.expect("old", all[1:]...)
	if all[1].hasFarewell() {
		t.Error("the farewell is still there")
	}
}

// The files stay the same ones, as they do when a disk's snapshot is put back.
func TestImageOfACleanStopIsAnOldDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.foundWithSpare()
	all[1].shutDown()
	path := filepath.Join(all[1].dir, farewell.File)
	used, err := os.ReadFile(path)
	must(t, err)
	s.start(all[1])
	all[1].awaitReady()
	s.powerOff(all[0], all[1])
	must(t, os.WriteFile(path, used, 0o600))
	s.start(all[1])
	awaitUnrecorded(t, all[1].node)
}

func TestStartWaitsForItsKeepers(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.foundWithSpare()
	all[1].shutDown()
	s.kill(all[0], all[2], all[3])
	s.start(all[1])
	if all[1].node.StoreID() != 0 || s.warned("waits for the peers") == "" {
		t.Fatal("the store has opened with no keeper running, or the node has not said why it waits")
	}
	s.start(all[2], all[3])
	s.expect("old", all[1:]...)
}

// Two keepers stand for the four of a larger cluster.
func TestHalfOfItsKeepersVouchForANodeThatHasNotRebooted(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.foundWithSpare()
	lost := all[0].node.StoreID()
	kept := all[2].node.StoreID()
	must(t, all[1].node.Stop(t.Context()))
	all[1].node = nil
	f := farewell.Load(vfs.Default, all[1].dir)
	f.Tokens = slices.DeleteFunc(f.Tokens, func(t *farewell.Token) bool { return t.Keeper != lost && t.Keeper != kept })
	must(t, farewell.Leave(vfs.Default, all[1].dir, f, nil))
	s.powerOff(all[0])
	s.start(all[1])
	all[1].awaitStore()
	s.expect("old", all[1:]...)
}

func TestStartGivesUpOnItsKeepers(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.settings.NodeDeadAfter = 3 * time.Second
	all := s.foundWithSpare()
	all[1].shutDown()
	s.kill(all[0], all[2], all[3])
	s.start(all[1])
	all[1].awaitStore()
	s.start(all[0], all[2])
	s.expect("old", all[:3]...)
}

func TestKeeperAnswersBeforeItHasHeardTheTime(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Secure: true})
	c.WaitHealthy()
	c.Kill(0)
	c.Stop(1)
	if _, err := os.Stat(filepath.Join(c.Dir(1), farewell.File)); err != nil {
		t.Fatal(err)
	}
	c.Kill(2)
	c.Restart(2)
	c.Restart(1)
	eventually(t, "its store to open", func() bool { return c.Node(1).StoreID() != 0 })
	_, err := connect(t, c.Endpoints(), c.TLS(certs.Client)).Put(t.Context(), []byte("k"), nil)
	must(t, err)
}

// The first start takes the tokens, which are granted once, and then meets a mistake in its flags.
func TestStartThatFailsKeepsTheProofOfTheStop(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	s.awaitAcquainted(all)
	s.powerOff(all[0])
	all[1].shutDown()
	if all[1].cluster = "another"; all[1].tryStart() == nil {
		t.Fatal("the node has started in another cluster")
	}
	all[1].cluster = ""
	s.start(all[1])
	s.expect("old", all[1:]...)
}
