package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// A new client asks up to maxSeconds other endpoints. It waits secondWithin for one of
	// them to name its cluster.
	maxSeconds   = 16
	secondWithin = time.Second
)

var errEndpointsDisagree = errors.New("the endpoints are in different clusters")

// identity is which cluster a client belongs to.
type identity struct{ id atomic.Pointer[string] }

// recognize returns an error unless a node's cluster is the client's. The first
// that it is shown becomes the client's, if it was configured with none.
func (i *identity) recognize(cluster string) error {
	if cluster == "" {
		return errors.New(`the node is in no cluster yet: run "seam init", or check --join`)
	}
	i.id.CompareAndSwap(nil, &cluster)
	if own := *i.id.Load(); cluster != own {
		return fmt.Errorf("the node is in cluster %s, not %s", cluster, own)
	}
	return nil
}

// cluster is empty only until a node has answered, and never changes afterwards.
func (i *identity) cluster() string {
	if id := i.id.Load(); id != nil {
		return *id
	}
	return ""
}

// checkSeconded comes before recognize, since the first endpoint to answer may have passed to another
// cluster. Its word stands if a second endpoint agrees, or if none that answers disagrees.
func (n *node) checkSeconded(ctx context.Context, pong *seampb.ResponseBatch) (verdict error) {
	c := n.c
	if pong.Cluster == "" || c.identity.cluster() != "" {
		return nil
	}
	others := slices.DeleteFunc(c.nodes.inOrder(0), func(other *node) bool { return other == n })
	if len(others) == 0 {
		return nil
	}
	others = others[:min(len(others), maxSeconds)]
	ctx, cancel := context.WithTimeout(ctx, secondWithin)
	defer cancel()
	type opinion struct {
		addr string
		*seampb.ResponseBatch
	}
	opinions := make(chan opinion, len(others))
	for _, other := range others {
		go func() { opinions <- opinion{other.addr, c.nodes.ping(ctx, other.addr)} }()
	}
	for range others {
		switch o := <-opinions; o.GetCluster() {
		case pong.Cluster:
			return nil
		case "":
		default:
			verdict = fmt.Errorf("%w: this one is in %s, and %s in %s", errEndpointsDisagree, pong.Cluster, o.addr, o.Cluster)
		}
	}
	return verdict
}

// ping returns a node's answer, or nil. It uses a link of its own, which ends with ctx. The
// node's usual connection would not do, as it may be waiting for a second itself.
func (b *addressBook) ping(ctx context.Context, addr string) *seampb.ResponseBatch {
	link, err := b.dial(ctx, addr, func(ctx context.Context) (net.Conn, error) { return b.c.connect(ctx, addr) })
	if err != nil {
		return nil
	}
	pong, _, err := link.greet(b.c.clock.mono)
	if err != nil {
		return nil
	}
	return &pong.ResponseBatch
}
