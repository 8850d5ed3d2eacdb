package membership

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/net/transport"
)

// Each node keeps a connection to a few neighbors, and each end sends the other
// every change to its routes and records, whoever it came from. Changes that are
// superseded before their turn are skipped, so a neighbor that is slow or new gets
// the present state and no history.
//
// A new neighbor has most routes already, and a node that has just started needs them from only one. So an end that
// has many to send first asks for the other's sums, and leaves out the parts that agree. A node gives its sums
// to one neighbor at a time, whose turn lasts until a message that is not full.
const (
	// chosenNeighbors is how many a node picks. About as many again pick it.
	chosenNeighbors = 3
	// A pause follows a message, to let more news gather. Every node hears of every change, so it grows with the stores.
	pausePerStore, leastNewsPause, longestNewsPause = time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond
	// Among more than fewStores, news also waits until the nodes are awake anyway.
	fewStores = 30
	// An empty message goes out after newsIdle, and a connection is dropped after newsTimeout.
	newsIdle    = time.Second
	newsTimeout = 3 * time.Second

	routesPerMessage = 512
	manyRoutes       = 8 * routesPerMessage
	maxNews          = 16 << 20
)

// A newsroom keeps a node's connections to its neighbors. The membership's mu guards its maps.
type newsroom struct {
	m       *Membership
	run     uint64 // names this run's positions in cursors
	cursors map[uint64]*Cursor
	// undialed are the neighbors whose last dial failed.
	undialed map[place]bool
	// informedBy has the stores whose news has once been read to its end.
	informedBy map[uint64]bool
	// turn is full while a neighbor is sending many routes.
	turn chan struct{}
	// routesHeard counts those that neighbors have sent, news or not.
	routesHeard atomic.Int64
	neighbors   map[place]context.CancelFunc
}

func newNewsroom(m *Membership) *newsroom {
	return &newsroom{
		m: m, run: rand.Uint64() | 1, turn: make(chan struct{}, 1), cursors: map[uint64]*Cursor{},
		undialed: map[place]bool{}, informedBy: map[uint64]bool{}, neighbors: map[place]context.CancelFunc{},
	}
}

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
func (n *newsroom) keepNeighbors() {
	var others, wanted []place
	for p := range n.m.roster.alive {
		switch e := n.m.roster.entries[p.store]; {
		case p.store == n.m.self.store, e != nil && e.gone():
		case n.undialed[p]:
			wanted = append(wanted, p)
		default:
			others = append(others, p)
		}
	}
	wanted = append(wanted, pickNeighbors(n.m.self.store, others)...)
	for p, drop := range n.neighbors {
		if !slices.Contains(wanted, p) {
			drop()
			delete(n.neighbors, p)
			delete(n.undialed, p)
		}
	}
	for _, p := range wanted {
		if n.neighbors[p] == nil {
			ctx, drop := context.WithCancel(n.m.ctx)
			n.neighbors[p] = drop
			n.m.wg.Go(func() { n.stayInTouch(ctx, p) })
		}
	}
}

// stayInTouch dials where the failure detector has found a neighbor. The roster
// may have an older address, which only news would correct.
func (n *newsroom) stayInTouch(ctx context.Context, p place) {
	for ok := true; ok; ok = sleep.For(ctx, tick/2) {
		c, err := n.m.cfg.Endpoint.Redial(ctx, transport.Lane_NEWS, p.store, func(uint64) string { return p.addr })
		n.m.mu.Lock()
		if failed := err != nil; ctx.Err() == nil && failed != n.undialed[p] {
			n.undialed[p] = failed
			n.m.changed(urgent)
		}
		if err != nil { // it may have been wiped, or know that we are gone, and the failure detector would take seconds to miss it
			n.m.seek(p.addr)
		}
		if n.m.mu.Unlock(); err == nil {
			n.exchange(ctx, c)
		}
	}
}

// exchange runs either end of a connection, until it fails.
func (n *newsroom) exchange(ctx context.Context, c *transport.Conn) {
	defer c.Close()
	n.m.mu.Lock()
	reached := cmp.Or(n.cursors[c.Peer.Store].CloneVT(), new(Cursor))
	n.m.mu.Unlock()
	from := new(Cursor)
	reached.Compares = true
	c.SetDeadline(time.Now().Add(newsTimeout))
	if c.Send(reached) != nil || c.Receive(from, maxGreeting) != nil {
		return
	}
	x := &exchange{compares: from.Compares, asked: make(chan struct{}, 1), sums: make(chan []uint64, 1)}
	if from.Compares = false; from.Run != n.run {
		from = &Cursor{Run: n.run}
	}

	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		n.send(ctx, c, from, x)
		c.Close()
	})
	n.receive(c, x)
	cancel()
	c.Close()
	sender.Wait()
	n.endTurn(x)
}

// An exchange is what the sender and the receiver of one connection share.
type exchange struct {
	told
	// compares is set unless the other end is too old to give its sums.
	compares bool
	// asked says that the other end wants this node's sums, and sums brings its own.
	asked   chan struct{}
	sums    chan []uint64
	hasTurn atomic.Bool
}

func (n *newsroom) endTurn(x *exchange) {
	if x.hasTurn.Swap(false) {
		<-n.turn
	}
}

// beginning reports whether the node is getting its first directory, all of which its neighbors have.
func (n *newsroom) beginning() bool {
	n.m.mu.Lock()
	defer n.m.mu.Unlock()
	return len(n.turn) > 0 && len(n.informedBy) == 0
}

// told is the routes that a neighbor has lately sent. Sending it none of those halves the news.
type told struct {
	mu     sync.Mutex
	routes map[routeVersion]bool
}

type routeVersion struct{ rangeID, generation, term, leader uint64 }

func versionOf(r *seampb.Route) routeVersion {
	return routeVersion{r.Range.GetId(), r.Range.GetGeneration(), r.Term, r.Leader}
}

func (t *told) note(routes []*seampb.Route) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range routes {
		if t.routes == nil {
			t.routes = make(map[routeVersion]bool, len(routes))
		}
		t.routes[versionOf(r)] = true
	}
}

// takeOut returns the other routes, and starts afresh.
func (t *told) takeOut(routes []*seampb.Route) []*seampb.Route {
	t.mu.Lock()
	known := t.routes
	t.routes = nil
	t.mu.Unlock()
	return slices.DeleteFunc(routes, func(r *seampb.Route) bool { return known[versionOf(r)] })
}

func (n *newsroom) send(ctx context.Context, c *transport.Conn, at *Cursor, x *exchange) {
	idle := time.NewTimer(newsIdle)
	defer idle.Stop()
	// shared is known for one run of full messages. turn is nil unless the other end is waiting for one.
	var shared *directory.Shared
	var turn chan<- struct{}
	for overdue, waits := false, false; ; {
		news := &News{Reached: at}
		moreRoutes := n.m.cfg.Directory.Changed()
		if turn != nil && x.hasTurn.Load() {
			news.Sums, turn, overdue = n.m.cfg.Directory.Sums(), nil, true
		}
		if shared == nil && x.compares && n.m.cfg.Directory.Position()-at.Routes > manyRoutes {
			if !waits && !n.beginning() {
				waits, overdue = true, true
			}
			news.Withholds, news.WantsSums = true, waits
		} else if news.Routes, at.Routes = n.m.cfg.Directory.ChangesBeside(*cmp.Or(shared, new(directory.Shared)), at.Routes, routesPerMessage); len(news.Routes) < routesPerMessage {
			news.Routes, shared = x.takeOut(news.Routes), nil // a full message says that more is to come
		}
		n.m.mu.Lock()
		moreRecords := n.m.spread
		news.Records, at.Records = n.m.protocol.News(at.Records), n.m.roster.position
		news.Alive = n.m.aliveHash
		stores := len(n.m.roster.alive)
		n.m.mu.Unlock()

		if overdue || len(news.Routes)+len(news.Records) > 0 {
			if c.Send(news) != nil {
				return
			}
			overdue = false
			idle.Reset(sleep.OnGrid(newsIdle))
		}
		if len(news.Routes) == routesPerMessage {
			overdue = true // the receiver waits for one that is not full
			continue
		} else if len(news.Routes)+len(news.Records) > 0 {
			sleep.About(ctx, min(max(time.Duration(stores)*pausePerStore, leastNewsPause), longestNewsPause))
		}
		select {
		case <-moreRoutes:
		case <-moreRecords:
		case <-x.asked:
			turn = n.turn
			continue
		case turn <- struct{}{}:
			x.hasTurn.Store(true)
			continue
		case sums := <-x.sums:
			shared, waits, overdue = new(n.m.cfg.Directory.Compare(sums)), false, true
			continue
		case <-idle.C:
			overdue = true
		case <-ctx.Done():
			return
		}
		if wait := sleep.UntilAwake(); stores > fewStores && wait > 0 {
			sleep.For(ctx, wait)
		}
	}
}

// receive learns a long run of routes in a few large steps, which grow with the directory.
func (n *newsroom) receive(c *transport.Conn, x *exchange) {
	var routes []*seampb.Route
	var reached *Cursor
	learn := func() {
		n.m.cfg.Directory.LearnAll(routes)
		routes = nil
		n.m.mu.Lock()
		defer n.m.mu.Unlock()
		n.cursors[c.Peer.Store] = reached
	}
	for asked := false; ; {
		news := new(News)
		c.SetDeadline(time.Now().Add(newsTimeout))
		if c.Receive(news, maxNews) != nil {
			if len(routes) > 0 {
				learn()
			}
			return
		}
		// Records first, so that a store has an address by the time a route names it.
		n.m.hear(news.Records)
		if n.routesHeard.Add(int64(len(news.Routes))); len(news.Sums) > 0 {
			select {
			case x.sums <- news.Sums:
			default: // they were not asked for
			}
		}
		last := len(news.Routes) < routesPerMessage
		if last {
			x.note(news.Routes)
		}
		for _, route := range slices.DeleteFunc(news.Routes, n.m.cfg.Directory.Knows) {
			routes = append(routes, n.m.cfg.Directory.Pack(route))
		}
		reached = news.Reached
		if last || n.m.cfg.Directory.WorthLearning(len(routes)) {
			learn()
		}
		n.m.compareAlive(place{c.Peer.Store, c.Peer.Addr}, news.Alive)
		if news.WantsSums && !asked {
			signal(x.asked)
		}
		if asked = news.WantsSums; last && !news.Withholds {
			n.m.mu.Lock()
			n.informedBy[c.Peer.Store] = true
			n.m.mu.Unlock()
			n.endTurn(x)
		}
	}
}

// Informed reports whether some neighbor, and each that can be dialed, has passed on all the routes that it knew at some time since the node started.
func (m *Membership) Informed() (informed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for p := range m.news.neighbors {
		if m.news.informedBy[p.store] {
			informed = true
		} else if !m.news.undialed[p] {
			return false
		}
	}
	return informed
}
