package client

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
)

const (
	// A node that has not answered a question about routes by then is joined by another.
	hedgeAfter = 100 * time.Millisecond
	// A search asks so many nodes before it brings endpoints forward.
	beforeEndpoint = 4
	// The pause after a search that found nothing new.
	searchPause = 50 * time.Millisecond
	// After this long without a search, the next begins with the first node again.
	searchMemory = 2 * time.Second
	// A client asks for the list of nodes this often, and asks another node after refreshesEach times.
	refreshEvery, refreshesEach = 5 * time.Second, 12
	// How many routes a search asks for, with and without a route to the key.
	fewRoutes, manyRoutes = 8, 512
)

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

// search is the state of the one background search for routes and addresses.
type search struct {
	running atomic.Bool
	failure atomic.Pointer[seampb.Error] // why the last one found no route
	// salvaged is set if no node answered the last question, except to say that a salvage has ended it.
	salvaged atomic.Bool
	// Owned by whoever set running.
	barren int // searches in a row that found nothing new
	ended  time.Duration
}

// stranded returns why a call has no node to go to: the usual reason, unless there is no hope of one.
func (c *Client) stranded(usual *seampb.Error) *seampb.Error {
	if c.search.salvaged.Load() {
		return &seampb.Error{Code: seampb.Error_REFUSED, Message: seampb.ErrEnded.Error()}
	}
	return usual
}

// searchSoon asks around for key's route and its replicas' addresses, unless a
// search is under way. Calls that still lack them will ask again.
func (c *Client) searchSoon(key []byte) {
	s := &c.search
	if s.running.Load() || !s.running.CompareAndSwap(false, true) {
		return
	}
	start := bytes.Clone(key)
	go func() {
		limit := fewRoutes
		if c.routes.Lookup(start) == nil {
			limit = manyRoutes
		}
		if c.mono()-s.ended > searchMemory {
			s.barren = 0
		}
		// A node that had no news may be cut off, so each search begins at another.
		news, err := c.fetchRoutes(c.lifetime, keys.Span{Start: start}, limit, s.barren)
		switch {
		case err != nil:
			s.failure.Store(&seampb.Error{Message: err.Error()})
		case c.routes.Lookup(start) == nil:
			s.failure.Store(&seampb.Error{Message: "no node knows the key's range; has the cluster been initialized?"})
		default:
			s.failure.Store(nil)
		}
		if !news {
			s.barren++
			time.Sleep(searchPause)
		}
		s.ended = c.mono()
		s.running.Store(false)
		if news {
			c.stalls.release(nil)
		}
	}()
}

// fetchRoutes learns a span's routes from the first node to answer, and reports
// whether there was any news. It never waits for one node alone.
func (c *Client) fetchRoutes(ctx context.Context, span keys.Span, limit, skip int) (news bool, err error) {
	return c.ask(ctx, &seampb.RoutesRequest{Start: span.Start, End: span.End, Limit: uint32(limit)}, skip)
}

// refresh learns of new nodes while the old ones can still tell of them, however idle the client is.
// It changes nodes now and then, since one that has been cut off has no news.
func (c *Client) refresh() {
	for round := 0; sleep.For(c.lifetime, refreshEvery); round++ {
		_, _ = c.ask(c.lifetime, &seampb.RoutesRequest{Limit: 1, Everyone: true, SlowestFeed: c.SlowestFeed()}, round/refreshesEach) // the next round may do better
	}
}

func (c *Client) ask(ctx context.Context, req *seampb.RoutesRequest, skip int) (news bool, err error) {
	resp, err := c.askFirst(ctx, req, skip)
	if err != nil {
		return false, err
	}
	if news = c.learn(resp); req.Everyone {
		c.candidates.learn(&c.nodes, resp.Addresses)
	}
	return news, nil
}

// askFirst returns the answer of the first node to give one.
func (c *Client) askFirst(ctx context.Context, req *seampb.RoutesRequest, skip int) (*seampb.RoutesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+time.Second) // so that a dial can say why it failed
	defer cancel()
	nodes := c.nodes.inOrder(skip)
	resp, failures := hedge.First(ctx, len(nodes), hedgeAfter, func(ctx context.Context, i int) (*seampb.RoutesResponse, error) {
		return nodes[i].routes(ctx, req)
	})
	ended := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, seampb.ErrEnded) })
	if c.search.salvaged.Store(ended >= 0); failures != nil {
		return nil, failures[max(ended, 0)]
	}
	return resp, nil
}

// ForgetRoutes makes the client find every range afresh. It is needed only if the cluster
// has gone back to an earlier state, whose ranges would seem older than those it knows.
func (c *Client) ForgetRoutes() {
	c.routes.Forget()
}

// learn takes in a node's answer. The clock and the addresses come first, as a
// call may use a route at once.
func (c *Client) learn(resp *seampb.RoutesResponse) (news bool) {
	c.observeClock(resp.Now, longAgo)
	news = c.nodes.learn(resp.Addresses)
	for _, route := range resp.Routes {
		news = c.routes.Learn(route) || news
	}
	return news
}
