package node_test

import (
	"bytes"
	"context"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// suspendedAtMark holds a command up once, when it has all its answers and is about to send its mark.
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
	s := newSite(t)
	all := s.found(3)
	witness, first, second := all[0], all[1], all[2]
	stores, suspended := storesOf(first, second), false
	first.kill()
	ctx := suspendedAtMark{t.Context(), sync.OnceFunc(func() {
		suspended = true
		witness.kill() // and so forgets the write-off, as it would in a minute
		s.start(witness, first)
		s.awaitWhole(all...)
		second.kill()
		s.removeByForce(stores[1:], witness)
		first.kill()
		witness.awaitNode("the first to be missed", func(n *seampb.NodeStatus) bool { return n.Store == stores[0] && n.State != seampb.NodeStatus_LIVE })
	})}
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
