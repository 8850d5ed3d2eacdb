package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
)

// A backup that somebody has started has the cluster's ID, and may listen where its original did.
// The cluster keeps it out, and so must the client: its answers are old, and its routes may seem newer.
// So a process that no node has named to the client is used only if another node vouches for it,
// or if none of those that are asked has a view on it, as when they have all been restarted.
const (
	maxVouchers = 3
	vouchWithin = time.Second
)

var (
	errNotAdmitted = errors.New("the cluster has not admitted the process at this address; it may be starting, or be a copy")
	errNoView      = errors.New("the node has no view")
)

// checkAdmitted judges the process that has answered a new connection's ping.
func (n *node) checkAdmitted(ctx context.Context, p *seampb.Process) error {
	c := n.c
	if c.nodes.stores()[p.GetStore()].incarnation == p.GetIncarnation() {
		return nil
	}
	n.doubted.Store(true)
	defer n.doubted.Store(false)
	asked := c.nodes.vouchers()
	if len(asked) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, vouchWithin)
	defer cancel()
	_, failures := hedge.First(ctx, min(len(asked), maxVouchers), hedgeAfter, func(ctx context.Context, i int) (struct{}, error) {
		resp, err := asked[i].routes(ctx, &seampb.RoutesRequest{Limit: 1, Vouch: p})
		if err == nil && resp.Admitted == nil {
			err = errNoView
		} else if err == nil && !*resp.Admitted {
			err = errNotAdmitted
		}
		return struct{}{}, err
	})
	if errors.Is(errors.Join(failures...), errNotAdmitted) {
		return errNotAdmitted
	}
	return nil
}

// vouchers lists the nodes that could vouch for a process: those that the client is connected to, and
// then those that have been named to it, since an idle client has no connection. It leaves out any
// that is waiting for a voucher itself, so that no two wait for each other.
func (b *addressBook) vouchers() []*node {
	named := map[*node]bool{}
	for _, s := range b.stores() {
		named[s.node] = true
	}
	b.mu.RLock()
	all := slices.Clone(b.all)
	b.mu.RUnlock()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	var connected, up, down []*node
	for _, n := range all {
		switch cn := n.conn.Load(); {
		case n.local || cn != nil && cn.isOpen():
			connected = append(connected, n)
		case !named[n] || n.doubted.Load():
		case n.down.Load():
			down = append(down, n)
		default:
			up = append(up, n)
		}
	}
	return slices.Concat(connected, up, down)
}

func (cn *conn) isOpen() bool {
	select {
	case <-cn.opened:
		return cn.ctx.Err() == nil
	default:
		return false
	}
}
