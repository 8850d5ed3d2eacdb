package node_test

import (
	"bytes"
	"context"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// suspendedAtMark holds a command up whenever it has all its answers and is about to send a write-off or a mark.
type suspendedAtMark struct {
	context.Context
	suspend func()
}

func (c suspendedAtMark) Deadline() (time.Time, bool) {
	if bytes.Contains(debug.Stack(), []byte(").markAt(")) {
		c.suspend()
	}
	return c.Context.Deadline()
}

func TestSuspendedForcedRemovalDoesNotMissAnother(t *testing.T) {
	t.Parallel()
	removeBesideASuspendedRemoval(t, false)
}

func TestForcedRemovalThatWasCalledOffDoesNotGoOnToMissAnother(t *testing.T) {
	t.Parallel()
	removeBesideASuspendedRemoval(t, true)
}

// removeBesideASuspendedRemoval holds a forced removal up before its write-off, or after one that is then called off.
func removeBesideASuspendedRemoval(t *testing.T, writtenOff bool) {
	s := newSite(t)
	all := s.found(3)
	witness, first, second := all[0], all[1], all[2]
	stores, suspended := storesOf(first, second), false
	first.kill()
	removeSecond := sync.OnceFunc(func() {
		suspended = true
		witness.kill() // and so forgets the question, as it would in a minute
		s.start(witness, first)
		s.awaitWhole(all...)
		if writtenOff {
			must(t, s.operator(witness).Stay(t.Context(), &seampb.NodeStatus{Store: stores[0]}))
		}
		second.kill()
		s.removeByForce(stores[1:], witness)
		first.kill()
		witness.awaitNode("the first to be missed", func(n *seampb.NodeStatus) bool { return n.Store == stores[0] && n.State != seampb.NodeStatus_LIVE })
	})
	ctx := suspendedAtMark{t.Context(), func() {
		if !writtenOff || isPastWriteOff() {
			removeSecond()
		}
	}}
	var err error
	eventually(t, "the removal to come to its mark", func() bool {
		err = s.operator(witness).DeclareGone(ctx, &seampb.NodeStatus{Store: stores[0]})
		return suspended
	})
	status := witness.status()
	gone := func(n *seampb.NodeStatus) bool { return n.Store == stores[0] && n.State == seampb.NodeStatus_GONE }
	if err == nil || slices.ContainsFunc(slices.Concat(status.Nodes, status.Departed), gone) {
		t.Errorf("two of three stores are gone, and the command returned %v", err)
	}
}

func TestForcedRemovalMakesNoMarkOnceAnotherHasBegun(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	witness, stores, suspended := all[0], storesOf(all[1:]...), false
	all[1].kill()
	ctx := suspendedAtMark{t.Context(), func() {
		if isPastWriteOff() && !suspended {
			suspended = true
			for _, m := range []*machine{witness, all[2]} {
				_, err := seampb.NewAdminClient(dial(t, m.addr, insecure.NewCredentials())).Inspect(t.Context(), &seampb.InspectRequest{WriteOff: stores[1]})
				must(t, err)
			}
		}
	}}
	var err error
	eventually(t, "the removal to come to its mark", func() bool {
		err = s.operator(witness).DeclareGone(ctx, &seampb.NodeStatus{Store: stores[0]})
		return suspended
	})
	if err == nil {
		t.Error("the store was declared gone on answers that knew of no other removal")
	}
}

func TestNodeRecordsNoWriteOffThatMissesAnother(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	first, second := c.Node(1).StoreID(), c.Node(2).StoreID()
	for _, store := range []uint64{first, second} {
		_, err := c.Admin(0).Inspect(t.Context(), &seampb.InspectRequest{WriteOff: store})
		must(t, err)
	}
	_, err := c.Admin(0).Remove(t.Context(), &seampb.RemoveRequest{Store: first, WriteOff: true, WrittenOff: []uint64{first}})
	if admin.Code(err) != codes.Aborted {
		t.Errorf("got %v", err)
	}
}

// One node alone has recorded the first removal, or its write-off, when it stops. The others have
// forgotten that they were asked, here by a restart, and otherwise in a minute.
func TestForcedRemovalDoesNotMissOneThatASilentNodeRecorded(t *testing.T) {
	t.Parallel()
	for name, now := range map[string]func() bool{"the first step": func() bool { return true }, "the last step": isPastWriteOff} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			removeBesideASilentRecorder(t, now)
		})
	}
}

func isPastWriteOff() bool { return !bytes.Contains(debug.Stack(), []byte(").writeOff")) }

// removeBesideASilentRecorder stops the other nodes at the first step of a forced removal for which now is true.
func removeBesideASilentRecorder(t *testing.T, now func() bool) {
	s := newSite(t)
	voters := s.found(3)
	witness, first, second := voters[0], voters[1], voters[2]
	recorder := s.add(1, voters...)[0]
	s.start(recorder)
	s.awaitWhole(append(slices.Clone(voters), recorder)...)
	stores := storesOf(first, second)
	first.kill()
	recorder.awaitNode("the first to be missed", func(n *seampb.NodeStatus) bool { return n.Store == stores[0] && n.State != seampb.NodeStatus_LIVE })
	stop := sync.OnceFunc(func() { s.kill(witness, second) })
	ctx := suspendedAtMark{t.Context(), func() {
		if now() {
			stop()
		}
	}}
	_ = s.operator(recorder).DeclareGone(ctx, &seampb.NodeStatus{Store: stores[0]}) // it cannot spread the mark
	recorder.kill()

	s.start(voters...)
	s.expect("old", voters...)
	second.kill()
	soon, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for operator := s.operator(witness); soon.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if operator.DeclareGone(soon, &seampb.NodeStatus{Store: stores[1]}) == nil {
			break
		}
	}
	s.start(recorder)
	recorder.awaitNode("the witness", func(n *seampb.NodeStatus) bool { return n.Addr == witness.addr && n.State == seampb.NodeStatus_LIVE })
	gone := map[uint64]bool{}
	for _, status := range []*seampb.StatusResponse{witness.status(), recorder.status()} {
		for _, n := range slices.Concat(status.GetNodes(), status.GetDeparted()) {
			gone[n.Store] = gone[n.Store] || n.State == seampb.NodeStatus_GONE
		}
	}
	if gone[stores[0]] && gone[stores[1]] {
		t.Error("two of the range's three voters are gone")
	}
}

func TestUnfinishedForcedRemovalHoldsUpAnotherUntilItIsCalledOff(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	witness, first, second := all[0], all[1], all[2]
	stores := storesOf(first, second)
	first.kill()
	interrupted, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	eventually(t, "the removal to come to its mark", func() bool {
		_ = s.operator(witness).DeclareGone(suspendedAtMark{interrupted, func() {
			if isPastWriteOff() {
				interrupt()
			}
		}}, &seampb.NodeStatus{Store: stores[0]})
		return interrupted.Err() != nil
	})
	s.kill(all...)
	s.start(all...)
	s.awaitWhole(all...)
	witness.awaitNode("word of the removal", func(n *seampb.NodeStatus) bool { return n.Store == stores[0] && n.WrittenOff })

	second.kill()
	if err := s.operator(witness).DeclareGone(t.Context(), &seampb.NodeStatus{Store: stores[1]}); err == nil || !strings.Contains(err.Error(), "--cancel") {
		t.Fatalf("the second removal ended with %v", err)
	}
	must(t, s.operator(witness).Stay(t.Context(), &seampb.NodeStatus{Store: stores[0]}))
	s.removeByForce(stores[1:], witness)
	s.expect("old", witness, first)
}

// One node alone has the mark, and is down while the removal is called off and another is made.
func TestForcedRemovalThatWasCalledOffStaysOffWhenItsRecorderReturns(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	voters := s.found(3)
	witness, first, second := voters[0], voters[1], voters[2]
	recorder := s.add(1, voters...)[0]
	s.start(recorder)
	s.awaitWhole(append(slices.Clone(voters), recorder)...)
	stores := storesOf(first, second)
	first.kill()
	recorder.awaitNode("the first to be missed", func(n *seampb.NodeStatus) bool { return n.Store == stores[0] && n.State != seampb.NodeStatus_LIVE })
	stop := sync.OnceFunc(func() { s.kill(witness, second) })
	eventually(t, "the removal to come to its mark", func() bool {
		_ = s.operator(recorder).DeclareGone(suspendedAtMark{t.Context(), func() {
			if isPastWriteOff() {
				stop()
			}
		}}, &seampb.NodeStatus{Store: stores[0]})
		return witness.node == nil
	})
	recorder.markGone(stores[0]) // it may have refused the command, if only the two that have stopped had missed the first
	isGone := func(m *machine) bool {
		status := m.status()
		return slices.ContainsFunc(slices.Concat(status.GetNodes(), status.GetDeparted()), func(n *seampb.NodeStatus) bool {
			return n.Store == stores[0] && n.State == seampb.NodeStatus_GONE
		})
	}
	eventually(t, "the mark to count", func() bool { return isGone(recorder) })
	recorder.kill()

	s.start(voters...)
	s.expect("old", voters...)
	must(t, s.operator(witness).Stay(t.Context(), &seampb.NodeStatus{Store: stores[0]}))
	second.kill()
	s.removeByForce(stores[1:], witness)
	s.start(recorder)
	s.awaitWhole(witness, first, recorder)
	if s.expect("old", witness); first.node.StoreID() != stores[0] || isGone(recorder) || isGone(witness) {
		t.Error("the store is gone, though it was to stay")
	}
}
