package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// timedClient prefers the third node for follower reads, then the second, and takes all to be quick.
func timedClient(f *fake) (*Client, []*node) {
	c := f.warm(Config{Zone: "zone3"})
	var nodes []*node
	for _, n := range f.nodes {
		nodes = append(nodes, c.nodes.at(n.addr))
		c.nodes.at(n.addr).latency.nanos.Store(int64(time.Millisecond))
	}
	return c, nodes
}

func TestOverdueReadsAreHedgedWithinABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		c, nodes := timedClient(f)
		mustPut(t, c)
		hedged := 0
		f.locked(func() {
			f.script = func(n *fakeNode, _ *seampb.Request) *seampb.Response {
				if n.store == 3 {
					return noAnswer // and yet it answers pings, so nothing else would move a read
				}
				hedged++
				return nil
			}
		})
		nodes[1].latency.nanos.Store(int64(100 * time.Millisecond)) // so that all are sent before any is hedged
		nodes[0].shunned.Store(true)
		const reads = 400
		answered := make(chan error, reads)
		var callers sync.WaitGroup
		for range reads {
			callers.Go(func() {
				_, err := c.Get(t.Context(), key, Recent())
				answered <- err
			})
		}
		for range mostHedges {
			if err := <-answered; err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(2 * checkEvery)
		c.Close()
		callers.Wait()
		f.locked(func() {
			if hedged > mostHedges+reads/hedgeOneIn+1 {
				t.Errorf("%d of %d reads were hedged", hedged, reads)
			}
		})
	})
}

func TestFollowerReadsPassOverASlowNodeUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		c, nodes := timedClient(f)
		mustPut(t, c)
		c.untimed = false
		asked := func() uint64 {
			// Others are taken to be a little slow, as they will be on a busy machine.
			nodes[0].latency.nanos.Store(int64(200 * time.Millisecond))
			nodes[1].latency.nanos.Store(int64(200 * time.Millisecond))
			f.sightings()
			if _, err := c.Get(testContext(t), key, Recent()); err != nil {
				t.Fatal(err)
			}
			return f.sightings()[0].store
		}
		nodes[2].latency.nanos.Store(int64(500 * time.Millisecond))
		if store := asked(); store != 2 {
			t.Errorf("store %d was asked", store)
		}
		for ctx := testContext(t); asked() != 3; time.Sleep(time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal("the node was not found to have recovered")
			}
		}
	})
}

func TestFollowerReadsPassOverANodeThatIsQuickOnlyForBeingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		c, nodes := timedClient(f)
		mustPut(t, c)
		nodes[0].latency.nanos.Store(int64(200 * time.Millisecond))
		nodes[1].latency.nanos.Store(int64(200 * time.Millisecond))
		nodes[2].slow.Store(true)
		f.sightings()
		if _, err := c.Get(testContext(t), key, Recent()); err != nil {
			t.Fatal(err)
		}
		if store := f.sightings()[0].store; store != 2 {
			t.Errorf("store %d was asked", store)
		}
	})
}

func TestLatencyShowsANodeThatIsMostlyQuick(t *testing.T) {
	var steady, uneven latency
	for i := range 200 {
		steady.note(time.Millisecond)
		if uneven.note(time.Millisecond); i%10 == 0 {
			uneven.note(15 * time.Millisecond)
		}
	}
	if !slower(uneven.get(), steady.get()) || slower(steady.get(), steady.get()) || slower(steady.get(), 0) {
		t.Errorf("the latencies are %v and %v", steady.get(), uneven.get())
	}
}
