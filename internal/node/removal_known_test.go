//go:build knownbugs

package node_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// One node alone has recorded the first removal when it stops. The others have forgotten the
// write-off, here by a restart, and otherwise in a minute.
func TestForcedRemovalDoesNotMissOneThatASilentNodeRecorded(t *testing.T) {
	if knownbug.Shows(t, "removals-miss-each-other") {
		return
	}
	s := newSite(t)
	voters := s.found(3)
	witness, first, second := voters[0], voters[1], voters[2]
	recorder := s.add(1, voters...)[0]
	s.start(recorder)
	s.awaitWhole(append(slices.Clone(voters), recorder)...)
	stores := storesOf(first, second)
	first.kill()
	recorder.awaitNode("the first to be missed", func(n *seampb.NodeStatus) bool { return n.Store == stores[0] && n.State != seampb.NodeStatus_LIVE })
	ctx := suspendedAtMark{t.Context(), sync.OnceFunc(func() { s.kill(witness, second) })}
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
