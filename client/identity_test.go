package client

import (
	"errors"
	"testing"
)

// withStranger returns a cluster, and another that has taken the address of its first node.
func withStranger(t *testing.T, nodes int) (own, other *fake) {
	own, other = newFake(t, nodes), newFake(t, 1)
	own.locked(func() { own.elect("", uint64(nodes)) })
	own.nodes[0].stop()
	other.nodes[0].serve(own.nodes[0].addr, other.nodes[0].answerBatch)
	return own, other
}

func TestNewClientFollowsTheClusterThatTwoEndpointsName(t *testing.T) {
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
}

func TestNewClientDoesNotChooseBetweenTwoEndpointsThatDisagree(t *testing.T) {
	own, other := withStranger(t, 2)
	c := own.client(Config{})
	if err := c.Connect(testContext(t)); !errors.Is(err, ErrUnavailable) || !errors.Is(err, errEndpointsDisagree) {
		t.Errorf("got %v", err)
	}
	other.nodes[0].stop()
	if _, err := c.Put(testContext(t), key, value); err != nil {
		t.Errorf("with one endpoint left: %v", err)
	}
}
