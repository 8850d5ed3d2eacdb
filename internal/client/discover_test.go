package client

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A cluster of 100 nodes comes back at other addresses, as pods do, and packets to the old ones are dropped.
// The client's one endpoint is a name, which follows it. Any search must try that.
func TestFindsAClusterThatHasMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "seam.example:7400"
		f := newFake(t, 100)
		var vanished sync.Map
		c := f.warm(Config{Endpoints: []string{name}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == name {
				f.locked(func() { addr = f.nodes[0].addr })
			}
			if _, gone := vanished.Load(addr); gone {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return dialInMemory(ctx, addr)
		}})
		for _, n := range f.nodes {
			vanished.Store(n.addr, true)
			n.stop()
		}
		for endpoint := c.nodes.at(name); !endpoint.down.Load(); {
			_, _ = endpoint.routes(briefly(t, hedgeAfter), new(seampb.RoutesRequest))
		}
		for _, n := range f.nodes {
			n.serve(listenAt(t, newAddress()), n.answerBatch)
		}
		for skip := 10; skip < 100; skip += 40 {
			if _, err := c.finder.fetchRoutes(testContext(t), keys.Span{}, 1, skip); err == nil {
				return
			}
		}
		t.Error("three searches did not get to the endpoint")
	})
}

// Only one of the names may have followed the cluster. A client that is seldom used begins each search afresh.
func TestEverySearchHasTimeForEachOfSeveralEndpoints(t *testing.T) {
	c := &Client{config: setup{Config: Config{Endpoints: []string{"a:1", "b:1", "c:1", "d:1", "e:1"}}}}
	c.nodes.init(c)
	for _, endpoint := range c.config.Endpoints {
		c.nodes.at(endpoint).down.Store(true)
	}
	for i := range 100 {
		c.nodes.at("old:" + strconv.Itoa(i))
	}
	for skip := range 10 {
		order := c.nodes.inOrder(skip)
		asked := order[:dialTimeout/hedgeAfter/2]
		for _, endpoint := range c.config.Endpoints {
			if !slices.Contains(asked, c.nodes.at(endpoint)) || len(order) != 105 {
				t.Fatalf("search %d, of %d nodes, does not get to %s in time", skip, len(order), endpoint)
			}
		}
	}
}
