package client

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/seamkv/seam/api/seampb"
)

// withStranger returns a cluster, and another that has taken the address of its first node.
func withStranger(t *testing.T, nodes int) (own, other *fake) {
	own, other = newFake(t, nodes), newFake(t, 1)
	own.locked(func() { own.elect("", uint64(nodes)) })
	own.nodes[0].stop()
	other.nodes[0].serve(listenAt(t, own.nodes[0].addr), other.nodes[0].answerBatch)
	return own, other
}

func TestNewClientFollowsTheClusterThatTwoEndpointsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, other := withStranger(t, 3)
		for range 30 { // since each client has its own order of endpoints
			c := own.client(Config{})
			if _, err := c.Put(testContext(t), key, value); err != nil {
				t.Fatal(err)
			}
			c.Close()
		}
		if seen := other.sightings(); len(seen) > 0 {
			t.Errorf("the other cluster got %d requests", len(seen))
		}
	})
}

func TestNewClientDoesNotChooseBetweenTwoEndpointsThatDisagree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, other := withStranger(t, 2)
		c := own.client(Config{})
		if err := c.Connect(testContext(t)); !errors.Is(err, ErrUnavailable) || !errors.Is(err, errEndpointsDisagree) {
			t.Errorf("got %v", err)
		}
		other.nodes[0].stop()
		if _, err := c.Put(testContext(t), key, value); err != nil {
			t.Errorf("with one endpoint left: %v", err)
		}
	})
}

// A copy has its original's cluster, lineage and address, so only another node can tell them apart.
func TestProcessThatTheClusterHasNotAdmittedIsNotUsed(t *testing.T) {
	for name, connected := range map[string]bool{"connected": true, "idle": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake(t, 2)
				original, copied := f.nodes[0], f.nodes[1]
				copied.copied.Store(true)
				c := f.client(Config{})
				c.nodes.learn(original.routes(nil).Addresses)
				ask := func(n *fakeNode) error {
					_, err := c.nodes.at(n.addr).routes(testContext(t), &seampb.RoutesRequest{})
					return err
				}
				if connected {
					if err := ask(original); err != nil {
						t.Fatal(err)
					}
				}
				if err := ask(copied); err == nil || !strings.Contains(err.Error(), errNotAdmitted.Error()) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}
