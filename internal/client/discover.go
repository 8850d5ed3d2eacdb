package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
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
	// The pause after a search that found nothing new.
	searchPause = 50 * time.Millisecond
	// After this long without a search, the next begins with the first node again.
	searchMemory = 2 * time.Second
	// A client asks for the list of nodes this often, and asks another node after refreshesEach times.
	refreshEvery, refreshesEach = 5 * time.Second, 12
	// How many routes a search asks for, with and without a route to the key.
	fewRoutes, manyRoutes = 8, 512
)

// A finder asks the nodes where ranges and stores are, and fills the client's routes and address book.
type finder struct {
	c      *Client
	search search
	voters voterList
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
func (f *finder) stranded(usual *seampb.Error) *seampb.Error {
	if f.search.salvaged.Load() {
		return &seampb.Error{Code: seampb.Error_REFUSED, Message: seampb.ErrEnded.Error()}
	}
	return usual
}

// searchSoon asks around for key's route and its replicas' addresses, unless a
// search is under way. Calls that still lack them will ask again.
func (f *finder) searchSoon(key []byte) {
	s := &f.search
	if s.running.Load() || !s.running.CompareAndSwap(false, true) {
		return
	}
	start := bytes.Clone(key)
	go func() {
		limit := fewRoutes
		if f.c.routes.Lookup(start) == nil {
			limit = manyRoutes
		}
		if f.c.clock.mono()-s.ended > searchMemory {
			s.barren = 0
		}
		// A node that had no news may be cut off, so each search begins at another.
		news, err := f.fetchRoutes(f.c.lifetime, keys.Span{Start: start}, limit, s.barren)
		switch {
		case err != nil:
			s.failure.Store(&seampb.Error{Message: err.Error()})
		case f.c.routes.Lookup(start) == nil:
			s.failure.Store(&seampb.Error{Message: "no node knows the key's range; has the cluster been initialized?"})
		default:
			s.failure.Store(nil)
		}
		if !news {
			s.barren++
			time.Sleep(searchPause)
		}
		s.ended = f.c.clock.mono()
		s.running.Store(false)
		if news {
			f.c.stalls.release(nil)
		}
	}()
}

// fetchRoutes learns a span's routes from the first node to answer, and reports
// whether there was any news. It never waits for one node alone.
func (f *finder) fetchRoutes(ctx context.Context, span keys.Span, limit, skip int) (news bool, err error) {
	return f.ask(ctx, &seampb.RoutesRequest{Start: span.Start, End: span.End, Limit: uint32(limit)}, skip)
}

// refresh learns of new nodes while the old ones can still tell of them, however idle the client is.
// It changes nodes now and then, since one that has been cut off has no news.
func (f *finder) refresh() {
	for round := 0; sleep.For(f.c.lifetime, refreshEvery); round++ {
		_, _ = f.ask(f.c.lifetime, &seampb.RoutesRequest{Limit: 1, Everyone: true, SlowestFeed: f.c.SlowestFeed()}, round/refreshesEach) // the next round may do better
	}
}

func (f *finder) ask(ctx context.Context, req *seampb.RoutesRequest, skip int) (news bool, err error) {
	resp, err := f.askFirst(ctx, req, skip)
	if err != nil {
		return false, err
	}
	if news = f.learn(resp); req.Everyone {
		f.c.candidates.learn(&f.c.nodes, resp.Addresses)
	}
	return news, nil
}

// askFirst returns the answer of the first node to give one.
func (f *finder) askFirst(ctx context.Context, req *seampb.RoutesRequest, skip int) (*seampb.RoutesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+time.Second) // so that a dial can say why it failed
	defer cancel()
	nodes := f.c.nodes.inOrder(skip)
	resp, failures := hedge.First(ctx, len(nodes), hedgeAfter, func(ctx context.Context, i int) (*seampb.RoutesResponse, error) {
		return nodes[i].routes(ctx, req)
	})
	ended := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, seampb.ErrEnded) })
	if f.search.salvaged.Store(ended >= 0); failures != nil {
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
func (f *finder) learn(resp *seampb.RoutesResponse) (news bool) {
	f.c.clock.observe(resp.Now, longAgo)
	news = f.c.nodes.learn(resp.Addresses)
	for _, route := range resp.Routes {
		news = !f.c.routes.Knows(route) && f.c.routes.Learn(f.c.routes.Pack(route)) || news
	}
	return news
}

// checkRoutes brings so many of a span's cached routes up to date, if that is quick.
func (f *finder) checkRoutes(ctx context.Context, span keys.Span, limit int, fromEnd bool) {
	ctx, cancel := context.WithTimeout(ctx, walkRoutesWait)
	defer cancel()
	_, _ = f.ask(ctx, &seampb.RoutesRequest{Start: span.Start, End: span.End, Limit: uint32(limit), FromEnd: fromEnd}, 0) // routes only make a walk faster
}

// tail returns the part of a span that seems to be in its last so many ranges.
func (f *finder) tail(ctx context.Context, span keys.Span, ranges int) keys.Span {
	tail, known := f.c.routes.Tail(span, ranges)
	if !known {
		f.checkRoutes(ctx, span, min(max(ranges, trustedRoutes), walkRoutes), true)
		tail, _ = f.c.routes.Tail(span, ranges)
	}
	return tail
}

// firstRoutes asks a node only if the cache lacks some.
func (f *finder) firstRoutes(ctx context.Context, span keys.Span, limit int) []*seampb.Route {
	routes, covered := f.c.routes.Span(span, limit), span
	if len(routes) == limit {
		covered = span.Intersect(keys.Span{End: routes[limit-1].Range.End})
	}
	if len(f.c.routes.Gaps(covered)) > 0 {
		f.checkRoutes(ctx, span, limit, false)
		routes = f.c.routes.Span(span, limit)
	}
	return routes
}
