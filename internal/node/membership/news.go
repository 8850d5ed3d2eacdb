package membership

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/net/transport"
)

// Each node keeps a connection to a few neighbors, and each end sends the other
// every change to its routes and records, whoever it came from. Changes that are
// superseded before their turn are skipped, so a neighbor that is slow or new gets
// the present state and no history.
const (
	// chosenNeighbors is how many a node picks. About as many again pick it.
	chosenNeighbors = 3
	// newsPause follows a message, to let more news gather.
	newsPause = 20 * time.Millisecond
	// An empty message goes out after newsIdle, and a connection is dropped after newsTimeout.
	newsIdle    = time.Second
	newsTimeout = 3 * time.Second

	routesPerMessage = 512
	maxNews          = 16 << 20
)

// pickNeighbors takes the next store in order of ID, which alone connects them
// all, and the rest by a hash of the pair, which makes the paths short. The choice
// hardly changes when others come and go.
func pickNeighbors(self uint64, others []place) []place {
	if len(others) <= chosenNeighbors {
		return others
	}
	var picked []place
	distance := func(p place) uint64 { return p.store - self }
	for len(picked) < chosenNeighbors {
		best := slices.MinFunc(others, func(a, b place) int {
			return cmp.Or(cmp.Compare(distance(a), distance(b)), cmp.Compare(a.addr, b.addr))
		})
		picked = append(picked, best)
		others = slices.DeleteFunc(others, func(p place) bool { return p == best })
		distance = func(p place) uint64 { return mix(mix(self) ^ p.store) }
	}
	return picked
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// keepNeighbors connects to those that should be neighbors, and to no others. One that cannot be dialed is still
// tried, but does not count: the failure detector may go on hearing it through others. The caller holds mu.
func (m *Membership) keepNeighbors() {
	var others, wanted []place
	for p := range m.roster.alive {
		switch e := m.roster.entries[p.store]; {
		case p.store == m.self.store, e != nil && e.gone():
		case m.undialed[p]:
			wanted = append(wanted, p)
		default:
			others = append(others, p)
		}
	}
	wanted = append(wanted, pickNeighbors(m.self.store, others)...)
	for p, drop := range m.neighbors {
		if !slices.Contains(wanted, p) {
			drop()
			delete(m.neighbors, p)
			delete(m.undialed, p)
		}
	}
	for _, p := range wanted {
		if m.neighbors[p] == nil {
			ctx, drop := context.WithCancel(m.ctx)
			m.neighbors[p] = drop
			m.wg.Go(func() { m.stayInTouch(ctx, p) })
		}
	}
}

// stayInTouch dials where the failure detector has found a neighbor. The roster
// may have an older address, which only news would correct.
func (m *Membership) stayInTouch(ctx context.Context, p place) {
	for ok := true; ok; ok = sleep.For(ctx, tick/2) {
		c, err := m.cfg.Endpoint.Redial(ctx, transport.Lane_NEWS, p.store, func(uint64) string { return p.addr })
		m.mu.Lock()
		if failed := err != nil; ctx.Err() == nil && failed != m.undialed[p] {
			m.undialed[p] = failed
			m.changed(urgent)
		}
		if err != nil { // it may have been wiped, or know that we are gone, and the failure detector would take seconds to miss it
			m.seek(p.addr)
		}
		if m.mu.Unlock(); err == nil {
			m.exchangeNews(ctx, c)
		}
	}
}

// exchangeNews runs either end of a connection, until it fails.
func (m *Membership) exchangeNews(ctx context.Context, c *transport.Conn) {
	defer c.Close()
	m.mu.Lock()
	reached := cmp.Or(m.cursors[c.Peer.Store], new(Cursor))
	m.mu.Unlock()
	from := new(Cursor)
	c.SetDeadline(time.Now().Add(newsTimeout))
	if c.Send(reached) != nil || c.Receive(from, maxGreeting) != nil {
		return
	}
	if from.Run != m.run {
		from = &Cursor{Run: m.run}
	}

	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		m.sendNews(ctx, c, from)
		c.Close()
	})
	m.receiveNews(c)
	cancel()
	c.Close()
	sender.Wait()
}

func (m *Membership) sendNews(ctx context.Context, c *transport.Conn, at *Cursor) {
	idle := time.NewTimer(newsIdle)
	defer idle.Stop()
	for overdue := false; ; {
		news := &News{Reached: at}
		moreRoutes := m.cfg.Directory.Changed()
		news.Routes, at.Routes = m.cfg.Directory.Changes(at.Routes, routesPerMessage)
		m.mu.Lock()
		moreRecords := m.spread
		news.Records, at.Records = m.protocol.News(at.Records), m.roster.position
		news.Alive = m.aliveHash
		m.mu.Unlock()

		if overdue || len(news.Routes)+len(news.Records) > 0 {
			if c.Send(news) != nil {
				return
			}
			overdue = false
			idle.Reset(newsIdle)
			if len(news.Routes) == routesPerMessage {
				continue
			}
			sleep.For(ctx, newsPause)
		}
		select {
		case <-moreRoutes:
		case <-moreRecords:
		case <-idle.C:
			overdue = true
		case <-ctx.Done():
			return
		}
	}
}

func (m *Membership) receiveNews(c *transport.Conn) {
	for {
		news := new(News)
		c.SetDeadline(time.Now().Add(newsTimeout))
		if c.Receive(news, maxNews) != nil {
			return
		}
		// Records first, so that a store has an address by the time a route names it.
		m.hear(news.Records)
		for _, route := range news.Routes {
			if route.Range != nil {
				m.cfg.Directory.Learn(route)
			}
		}
		m.compareAlive(place{c.Peer.Store, c.Peer.Addr}, news.Alive)
		m.mu.Lock()
		if m.cursors[c.Peer.Store] = news.Reached; len(news.Routes) < routesPerMessage {
			m.informedBy[c.Peer.Store] = true
		}
		m.mu.Unlock()
	}
}

// Informed reports whether the node has neighbors, and each has passed on all the routes that it knew at some time since the node started.
func (m *Membership) Informed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for p := range m.neighbors {
		if !m.informedBy[p.store] {
			return false
		}
	}
	return len(m.neighbors) > 0
}
