package node

import (
	"context"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/ops/admin"
)

// SetAsideUnasked does to a closed node's store what follows once its ranges have spared it as damaged.
func (n *Node) SetAsideUnasked() error {
	saved, err := membership.Load(n.cfg.FS, n.cfg.Dir)
	if err != nil {
		return err
	}
	return n.moveAside(saved, n.condemn(store.ErrCorrupt))
}

// HasHeardGoOn reports whether the node has heard another's store get further than it was when it last opened.
func (n *Node) HasHeardGoOn(other *Node) bool {
	st := other.instance.Load().store
	return disks{n.instance.Load()}.Reached(st.ID(), st.Incarnation()) > st.SyncsAtOpen()
}

// Ready is what /readyz says.
func (n *Node) Ready() error { return n.server.Ready() }

// Withholds is that of its store.
func (n *Node) Withholds() bool { return n.instance.Load().store.Withholds() }

// Founded reports whether the node is in a cluster, with how many replicas, and why a sole voter would wait.
func (n *Node) Founded() (replicas int, doubt string, founded bool) {
	in := n.instance.Load()
	return len(in.store.Replicas()), in.members().Doubt(), in.members().ClusterID() != ""
}

// SavePeers has the node save what it has heard, as it does at each change of its peers.
func (n *Node) SavePeers() error {
	in := n.instance.Load()
	return in.members().Mark(in.id, 0)
}

// Held returns why the node holds a store that it does not run, or nil.
func (n *Node) Held() error {
	if b := n.broken.Load(); b != nil {
		return b.Cause()
	}
	return nil
}

// RemoveOnceAudited is what the call Remove does after its audit entry is saved.
func (n *Node) RemoveOnceAudited(ctx context.Context, req *seampb.RemoveRequest) error {
	_, err := n.server.Remove(ctx, req)
	return err
}

// Operator returns the client with which the node asks its own questions.
func (n *Node) Operator(endpoints ...string) *admin.Client { return n.operator(endpoints...) }

// HasDetour reports whether the node reaches another through a third.
func (n *Node) HasDetour(addr string) bool { return n.detour(addr) != nil }
