package client

import (
	"errors"
	"slices"
	"sync"
)

var errLeftBehind = errors.New("the node took no part in its cluster's latest recovery")

// lineage is the recoveries that the client knows its cluster to have been through. It only grows, since
// the nodes that a recovery left behind may go on serving old data among themselves.
type lineage struct {
	mu         sync.Mutex
	recoveries []uint64
}

// follow takes the lineage of a node that the client is about to use, and reports whether it is a later one.
func (l *lineage) follow(theirs []uint64) (later bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	known := len(l.recoveries)
	if len(theirs) < known || !slices.Equal(theirs[:known], l.recoveries) {
		return false, errLeftBehind
	}
	l.recoveries = theirs
	return len(theirs) > known, nil
}

func (l *lineage) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recoveries = nil
}

// checkLineage refuses a node that was left behind. When one shows a later lineage, the client
// closes its other connections, so that each node is judged again.
func (n *node) checkLineage(theirs []uint64) error {
	later, err := n.c.lineage.follow(theirs)
	if later {
		n.c.nodes.mu.RLock()
		all := slices.Clone(n.c.nodes.all)
		n.c.nodes.mu.RUnlock()
		for _, other := range all {
			if cn := other.conn.Load(); other != n && cn != nil && cn.predates(theirs) {
				cn.cancel(errLeftBehind)
			}
		}
	}
	return err
}

// predates reports whether the connection's node has shown an earlier lineage.
func (cn *conn) predates(lineage []uint64) bool {
	shown := cn.lineage.Load()
	return shown != nil && len(*shown) < len(lineage)
}
