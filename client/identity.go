package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/hedge"
)

// secondWithin is how long a new client waits for a second endpoint to name its cluster.
const secondWithin = time.Second

var errEndpointsDisagree = errors.New("the endpoints are in different clusters")

// recognize returns an error unless a node's cluster is the client's. The first
// that it is shown becomes the client's, if it was configured with none.
func (c *Client) recognize(cluster string) error {
	if cluster == "" {
		return errors.New(`the node is in no cluster yet: run "seam init", or check --join`)
	}
	c.cluster.CompareAndSwap(nil, &cluster)
	if own := *c.cluster.Load(); cluster != own {
		return fmt.Errorf("the node is in cluster %s, not %s", cluster, own)
	}
	return nil
}

// checkSeconded comes before recognize, since the first endpoint to answer may have passed to another
// cluster. Its word stands if a second endpoint agrees, or if none that answers disagrees.
func (n *node) checkSeconded(ctx context.Context, cluster string) error {
	c := n.c
	if cluster == "" || c.cluster.Load() != nil {
		return nil
	}
	others := slices.DeleteFunc(c.nodes.inOrder(0), func(other *node) bool { return other == n })
	if len(others) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, secondWithin)
	defer cancel()
	_, failures := hedge.First(ctx, len(others), hedgeAfter, func(ctx context.Context, i int) (struct{}, error) {
		theirs, err := c.clusterAt(ctx, others[i].addr)
		if err == nil && theirs == "" {
			err = errNoView
		} else if err == nil && theirs != cluster {
			err = fmt.Errorf("%w: this one is in %s, and %s in %s", errEndpointsDisagree, cluster, others[i].addr, theirs)
		}
		return struct{}{}, err
	})
	for _, err := range failures {
		if errors.Is(err, errEndpointsDisagree) {
			return err
		}
	}
	return nil
}

// clusterAt pings a node on a link of its own, which ends with ctx. The node's
// usual connection would not do, as it may be waiting for a second itself.
func (c *Client) clusterAt(ctx context.Context, addr string) (string, error) {
	link, err := c.dial(ctx, addr, func(ctx context.Context) (net.Conn, error) { return c.connect(ctx, addr) })
	if err != nil {
		return "", err
	}
	link.send(nil)
	pong, err := link.receive()
	return pong.GetCluster(), err
}
