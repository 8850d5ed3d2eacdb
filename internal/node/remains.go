package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/node/repair"
)

// A store that cannot open waits at the same gate as any other (spare.go). Its word on which keys it
// holds is worthless, so every range is asked. Meanwhile the node runs no store, and a salvage reads the remains.

// errHeld puts that wait off until the node has started.
var errHeld = errors.New("it is kept until its ranges can do without it")

const aloneWarning = `the store serves nobody, and there are no other nodes to rebuild it from: put its files back and restart the node, restore a backup, or run "seam salvage"`

// alone reports whether the node knows of no other.
func (n *Node) alone(saved *membership.Saved) bool {
	peers := saved.Peers()
	if len(peers) == 0 { // the list of peers is damaged too
		peers = n.company()
	}
	return !slices.ContainsFunc(peers, func(addr string) bool { return addr != n.addr })
}

// awaitSpared returns nil once a store that will not run again may be set aside. The only node's never may.
// It returns errReadable if the disk recovers first, and no salvage has ended the store.
func (n *Node) awaitSpared(saved *membership.Saved, cause error, readable func() bool) error {
	var irreplaceable error
	if n.alone(saved) {
		irreplaceable = fmt.Errorf("%w; %w", cause, errNoPeers)
	}
	if _, unbound := errors.AsType[*store.UnboundError](cause); membership.Fences(cause) && !unbound {
		return irreplaceable // it was held while it ran, or has no part in this cluster's history
	}
	b := repair.NewBroken(store.Config{FS: n.cfg.FS, Dir: n.path(storeFolder), Settings: n.cfg.Settings}, saved, cause, n.lastEvidence)
	cluster := saved.Identity().GetCluster()
	if cluster == "" {
		cluster = b.OwnCluster()
	}
	if cluster == "" && len(saved.Peers()) < 2 { // nothing shows that it ever joined one
		return irreplaceable
	} else if !n.supervised {
		return fmt.Errorf("%w; %w", cause, errHeld)
	}
	n.broken.Store(b)
	defer n.broken.Store(nil)
	err := errReadable
	if irreplaceable != nil {
		n.cfg.Logger.Error(aloneWarning, "cause", cause)
		for sleep.For(n.ctx, spareEvery) && !readable() {
		}
	} else if err = n.askUntilSpared(saved, cluster, cause, readable); errors.Is(err, membership.ErrCopy) {
		b.Release(true)
		return err
	}
	if !b.Release(false) {
		<-n.ctx.Done()
		b.Release(true)
	}
	return cmp.Or(n.ctx.Err(), err)
}

// askUntilSpared returns once every range can do without the folder's store, or the node closes.
// They always can if the folder is a copy and its original runs, and the node must then not join them.
func (n *Node) askUntilSpared(saved *membership.Saved, cluster string, cause error, readable func() bool) error {
	peers := slices.DeleteFunc(slices.Concat(saved.Peers(), n.company()), func(addr string) bool { return addr == n.addr })
	pending := []keys.Span{{}}
	for warned := map[string]bool{}; len(pending) > 0 && n.ctx.Err() == nil; {
		var why error
		ranges := n.operator(peers...).Within(cluster)
		pending, why = repair.Unspared(n.ctx, ranges, &n.readings, saved.Store(), pending)
		if ranges.Close(); readable() {
			return errReadable
		} else if why == nil || !sleep.For(n.ctx, spareEvery) {
			break
		} else if !warned[why.Error()] {
			n.cfg.Logger.Error(heldWarning, "cause", cause, "why", why)
			warned[why.Error()] = true
		}
		peers = append(peers[1:], peers[0]) // the first may know of no range
	}
	nodes := n.operator(peers...).Within(cluster)
	defer nodes.Close()
	if id := saved.Store(); id != 0 {
		if addr := nodes.Locate(n.ctx, id, saved.Addresses()[id]); addr != "" {
			return fmt.Errorf("%w of the folder of store %d, which is running at %s, and it cannot open: %v", membership.ErrCopy, id, addr, cause)
		}
	}
	return nil
}

// lastEvidence is that of the latest instance, which may have stopped.
func (n *Node) lastEvidence() (none membership.Evidence) {
	if in := n.instance.Load(); in != nil {
		return in.members().Evidence()
	}
	return none
}
