package node

// HasHeardGoOn reports whether the node has heard another's store get further than it was when it last opened.
func (n *Node) HasHeardGoOn(other *Node) bool {
	st := other.instance.Load().store
	return disks{n.instance.Load()}.Reached(st.ID(), st.Incarnation()) > st.SyncsAtOpen()
}

// Ready is what /readyz says.
func (n *Node) Ready() error { return n.server.Ready() }
