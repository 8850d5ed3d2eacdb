package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
)

// A backup that somebody has started has the cluster's ID, and may listen where its original did.
// The cluster keeps it out, and so must the client: its answers are old, and its routes may seem newer.
// So a process that no node has named to the client is used only if one that the client is connected
// to vouches for it, or if none of those has a view on it, as when they have all been restarted.
const (
	vouchers    = 3
	vouchWithin = time.Second
)

var (
	errNotAdmitted = errors.New("the cluster has not admitted the process at this address; it may be starting, or be a copy")
	errNoView      = errors.New("the node has no view")
)

// checkAdmitted judges the process that has answered a new connection's ping.
func (c *Client) checkAdmitted(ctx context.Context, p *seampb.Process) error {
	if c.nodes.stores()[p.GetStore()].incarnation == p.GetIncarnation() {
		return nil
	}
	asked := c.nodes.connected()
	if len(asked) == 0 {
		return nil
	}
	rand.Shuffle(len(asked), func(i, j int) { asked[i], asked[j] = asked[j], asked[i] })
	ctx, cancel := context.WithTimeout(ctx, vouchWithin)
	defer cancel()
	_, failures := hedge.First(ctx, min(len(asked), vouchers), hedgeAfter, func(ctx context.Context, i int) (struct{}, error) {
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

// connected lists the nodes that can be asked without a new connection.
func (b *addressBook) connected() (nodes []*node) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, n := range b.all {
		if cn := n.conn.Load(); n.local || cn != nil && cn.isOpen() {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (cn *conn) isOpen() bool {
	select {
	case <-cn.opened:
		return cn.ctx.Err() == nil
	default:
		return false
	}
}
