package node

import (
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/node/membership"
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

// Founded reports whether the node is in a cluster, with how many replicas, and why a sole voter would wait.
func (n *Node) Founded() (replicas int, doubt string, founded bool) {
	in := n.instance.Load()
	return len(in.store.Replicas()), in.members().Doubt(), in.members().ClusterID() != ""
}
