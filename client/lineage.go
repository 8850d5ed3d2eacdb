package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A recovery leaves two sides with one cluster ID. Either the lost nodes may go on serving old data among
// themselves, or the recovery was run on a stray copy, and the rest are the real cluster. So a client keeps
// to one side. It crosses to a later one only by a process that it knew before: that has kept its
// incarnation, which no copy of its folder could.

// sidesSettleWithin is ample for a node that was left behind to meet a survivor, and exit.
const sidesSettleWithin = 5 * time.Second

var (
	errTwoSides        = errors.New("the endpoints are on two sides of a recovery")
	errLeftBehind      = errors.New("the node took no part in its cluster's latest recovery")
	errUnknownRecovery = errors.New("the node has been through a recovery, and may be a copy: if the recovery was meant, restart this client")
)

// lineage is the recoveries that the client knows its cluster to have been through.
type lineage struct {
	mu         sync.Mutex
	recoveries []uint64
	// known has the incarnation of the first store that the client used, and of each that a known one has
	// spoken for. It is nil until the client has chosen a side.
	known map[uint64]uint64
	// informed is set by the first answer from that side, which is believed whoever gives it.
	informed bool
}

func (l *lineage) chosen() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known != nil
}

// follow takes a node that the client is about to use, and reports whether its lineage is a later one.
func (l *lineage) follow(p *seampb.Process) (later bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	theirs, ours := p.GetLineage(), len(l.recoveries)
	switch {
	case l.known == nil:
		l.known = map[uint64]uint64{p.GetStore(): p.GetIncarnation()}
	case len(theirs) < ours || !slices.Equal(theirs[:ours], l.recoveries):
		return false, errLeftBehind
	case len(theirs) > ours && l.known[p.Store] != p.Incarnation:
		return false, errUnknownRecovery
	}
	l.recoveries = theirs
	return len(theirs) > ours, nil
}

// hear takes a known process's word for others. Any other may be a copy, and speak for copies.
func (l *lineage) hear(from *seampb.Process, others ...*seampb.Address) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known == nil || l.informed && l.known[from.GetStore()] != from.GetIncarnation() {
		return
	}
	l.informed, l.known[from.GetStore()] = true, from.GetIncarnation()
	for _, a := range others {
		if a.Store != from.GetStore() && (a.Live || l.known[a.Store] == 0) {
			l.known[a.Store] = a.Incarnation
		}
	}
}

// trust is for a process that is known to be on the client's side.
func (l *lineage) trust(p *seampb.Process) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known != nil {
		l.known[p.GetStore()] = p.GetIncarnation()
	}
}

func (l *lineage) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recoveries, l.known, l.informed = nil, nil, false
}

// checkLineage refuses a node on the other side of a recovery. When one shows a later lineage, the
// client closes its other connections, so that each node is judged again.
func (n *node) checkLineage(ctx context.Context, p *seampb.Process) error {
	c, theirs := n.c, p.GetLineage()
	if local := c.config.Local; local != nil { // such a client is on its own node's side
		own, err := local.Routes(ctx, &seampb.RoutesRequest{Limit: 1})
		if err != nil {
			return fmt.Errorf("asking the client's own node: %w", err)
		} else if !slices.Equal(theirs, own.GetProcess().GetLineage()) {
			return errLeftBehind
		}
		c.lineage.trust(p)
	}
	later, err := c.lineage.follow(p)
	if later {
		c.nodes.mu.RLock()
		all := slices.Clone(c.nodes.all)
		c.nodes.mu.RUnlock()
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
