package membership

import (
	"testing"
	"time"
)

// A lone founder's surveys wait for whomever it has let in.
func TestFounderLetsInOnlyANodeThatWouldJoin(t *testing.T) {
	for name, c := range map[string]struct {
		node         Self
		calls, joins bool
	}{
		"found with the same seeds":  {node: Self{Seeds: []string{"a", "b"}}, joins: true},
		"found with other seeds":     {node: Self{Seeds: []string{"b", "x"}}},
		"found with no seeds":        {},
		"found, and told to join":    {node: Self{Cluster: "c"}, joins: true},
		"found, and bound elsewhere": {node: Self{Seeds: []string{"a", "b"}, Cluster: "other"}},
		"calling":                    {node: Self{Seeds: []string{"a"}}, calls: true, joins: true},
		"calling, bound elsewhere":   {node: Self{Seeds: []string{"a"}, Cluster: "other"}, calls: true},
	} {
		var now time.Time
		founder := NewProtocol(Self{Store: 1, Incarnation: 1, Boot: 1, Addr: "a", Seeds: []string{"a", "b"}}, &Saved{records: new(Records)}, time.Minute, now)
		founder.Enter(founder.Prepare(identityOf("c"), 0))
		c.node.Store, c.node.Addr = 2, "b"
		node, g, joins := NewProtocol(c.node, &Saved{records: new(Records)}, time.Minute, now), new(Greeting), false
		if c.calls {
			_, err := c.node.Choose([]Offer{{1, founder.Welcome(node.Peer(), g, now).Identity}})
			joins = err == nil
		} else {
			founder.Address(g, node.Peer(), "b")
			joins = node.Visit(founder.Peer(), g, now)
		}
		if _, noted := founder.View(now).Member(2); joins != c.joins || noted != c.joins {
			t.Errorf("%s: it joins: %t; the founder counts it: %t", name, joins, noted)
		}
	}
}
