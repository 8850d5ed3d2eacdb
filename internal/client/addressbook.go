package client

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
)

// A search asks so many nodes before it brings endpoints forward.
const beforeEndpoint = 4

// addressBook knows the nodes by address, and which store is at which.
type addressBook struct {
	c       *Client
	byStore atomic.Pointer[map[uint64]store] // replaced, never changed
	// heard also takes a store's own word, for which nobody has vouched. Only transactions use it.
	heard atomic.Pointer[map[uint64]uint64]

	mu     sync.RWMutex
	byAddr map[string]*node
	all    []*node // the local node, the endpoints, then the rest; only appended to
}

type store struct {
	node        *node
	zone        string
	incarnation uint64
}

func (b *addressBook) init(c *Client) {
	b.c, b.byAddr = c, make(map[string]*node)
	b.byStore.Store(&map[uint64]store{})
	b.heard.Store(&map[uint64]uint64{})
	if local := c.config.Local; local != nil {
		b.at(local.Addr()).local = true
	}
	for _, i := range rand.Perm(len(c.config.Endpoints)) {
		b.at(c.config.Endpoints[i])
	}
}

func (b *addressBook) stores() map[uint64]store { return *b.byStore.Load() }

// at returns the node at an address.
func (b *addressBook) at(addr string) *node {
	b.mu.RLock()
	n := b.byAddr[addr]
	b.mu.RUnlock()
	if n != nil {
		return n
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byAddr[addr] == nil {
		b.byAddr[addr] = &node{c: b.c, addr: addr, askedForMark: make(chan struct{}, 1)}
		b.all = append(b.all, b.byAddr[addr])
	}
	return b.byAddr[addr]
}

// wayTo returns the node at a store's advertised address. If that is down, and the
// store has answered at an endpoint, as through a forwarded port, it returns the endpoint.
func (b *addressBook) wayTo(a *seampb.Address) *node {
	advertised := b.at(a.Addr)
	if advertised.down.Load() {
		for _, addr := range b.c.config.Endpoints {
			if n := b.at(addr); n.greeter.Load() == a.Store && !n.down.Load() {
				return n
			}
		}
	}
	return advertised
}

// learn records where stores are, and reports whether any of it was new.
func (b *addressBook) learn(addresses []*seampb.Address) bool {
	for {
		old := b.byStore.Load()
		var next map[uint64]store
		var news map[uint64]uint64
		for _, a := range addresses {
			if a.GetAddr() == "" {
				continue
			}
			if s := (store{b.wayTo(a), a.Zone, a.Incarnation}); (*old)[a.Store] != s {
				if next == nil {
					next, news = maps.Clone(*old), map[uint64]uint64{}
				}
				next[a.Store] = s
				news[a.Store] = a.Incarnation
			}
		}
		if next == nil {
			return false
		}
		if b.hear(news); b.byStore.CompareAndSwap(old, &next) {
			return true
		}
	}
}

func (b *addressBook) hear(news map[uint64]uint64) {
	for {
		old := b.heard.Load()
		next := maps.Clone(*old)
		if maps.Copy(next, news); b.heard.CompareAndSwap(old, &next) {
			return
		}
	}
}

// inOrder lists the nodes from the skip-th on, those that are down last. But the endpoints take every other place early on:
// a search has time for few nodes, and an endpoint may be a name that has followed the cluster to new addresses.
func (b *addressBook) inOrder(skip int) []*node {
	b.mu.RLock()
	defer b.mu.RUnlock()
	var up, down []*node
	for i := range b.all {
		if n := b.all[(i+skip)%len(b.all)]; n.down.Load() {
			down = append(down, n)
		} else {
			up = append(up, n)
		}
	}
	order := append(up, down...)
	endpoints, place := b.c.config.Endpoints, beforeEndpoint
	for _, e := range rand.Perm(len(endpoints)) {
		n := b.byAddr[endpoints[e]]
		if i := slices.Index(order, n); i > place {
			order, place = slices.Insert(slices.Delete(order, i, i+1), place, n), place+2
		}
	}
	return order
}
