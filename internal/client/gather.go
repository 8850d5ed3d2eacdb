package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
)

// A round of marks must hear from most of the stores. If every node that serves a covering read ran its own, the
// questions and the connections would grow with the square of the cluster. So in a large one the nodes name a few
// gatherers, and the first runs the rounds for all. A node then has one question out at a time, and is asked one.
//
// A gatherer holds no state and needs no election: any node's round is as good as another's, if it began after the question.
const (
	// roundPerStore spaces a gatherer's rounds, so that it asks no more in a second however many stores there are.
	roundPerStore = 20 * time.Microsecond
	// The next gatherer is asked too after so many times as long as the last answer took, within limits.
	gatherPatience                     = 4
	leastGatherWait, longestGatherWait = 50 * time.Millisecond, 400 * time.Millisecond
)

// gatherers is the asking side.
type gatherers struct {
	// named are those that the last answer gave.
	named []uint64
	// lines are nodes with connections of their own, since a question keeps its connection waiting.
	lines map[*node]*node
	took  time.Duration
}

// ask has one of a round's gatherers run it, and reports whether the mark covers every range.
func (g *gatherers) ask(ctx context.Context, r *markRound, meanwhile func()) (covered bool) {
	lines, began := g.linesTo(r.c, r.gatherers), r.c.clock.mono()
	if g.named = nil; len(lines) == 0 { // so after a failure the next round asks who they are, and so hears the time
		return false
	}
	answered, wait := make(chan *seampb.RoutesResponse, 1), min(max(gatherPatience*g.took, leastGatherWait), longestGatherWait)
	go func() {
		resp, _ := hedge.First(ctx, len(lines), wait, func(ctx context.Context, i int) (*seampb.RoutesResponse, error) {
			return lines[i].gather(ctx)
		})
		answered <- resp
	}()
	tick := time.NewTicker(maxBackoff)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			meanwhile()
		case resp := <-answered:
			if resp == nil {
				return false
			}
			r.c.nodes.learn(resp.Addresses)
			g.named, g.took, r.mark = resp.HighWater.Gatherers, r.c.clock.mono()-began, resp.HighWater.Mark
			return true
		}
	}
}

// linesTo puts last any gatherer that still owes an answer, and leaves out those that are down.
func (g *gatherers) linesTo(c *Client, named []uint64) []*node {
	var prompt, owing []*node
	stores, kept := c.nodes.stores(), make(map[*node]*node, len(named))
	for _, id := range named {
		s, known := stores[id]
		if !known {
			continue
		}
		line := s.node
		if !line.local {
			line = cmp.Or(g.lines[s.node], &node{c: c, addr: s.node.addr, askedForMark: make(chan struct{}, 1)})
		}
		switch kept[s.node] = line; {
		case !line.usable():
		case len(line.askedForMark) > 0:
			owing = append(owing, line)
		default:
			prompt = append(prompt, line)
		}
	}
	g.lines = kept // the others' connections end once they are idle
	return slices.Concat(prompt, owing)
}

func (n *node) gather(ctx context.Context) (*seampb.RoutesResponse, error) {
	answer := make(chan *seampb.RoutesResponse, 1)
	go func() {
		answer <- n.highWater(ctx, &seampb.RoutesRequest{Limit: 1, HighWater: new(uint64), Gather: true})
	}()
	select {
	case resp := <-answer:
		if resp.GetHighWater().GetCovers() {
			return resp, nil
		}
	case <-ctx.Done():
	}
	return nil, ErrUnavailable
}

// gathering is the gatherer's side. Questions share a round, but never one that has begun.
type gathering struct {
	mu      sync.Mutex
	next    *gathered
	running bool
	// known is the node's own voter sets, and notBefore when the next round may begin. They are owned by whoever set running.
	known     *seampb.VoterSets
	notBefore time.Duration
}

type gathered struct {
	done    chan struct{}
	mark    int64
	covered bool
}

// GatherMarks is for a client that runs inside a node. It returns a timestamp, and whether that is
// known to be no earlier than any write that was acknowledged before the call.
func (c *Client) GatherMarks(ctx context.Context) (mark int64, covers bool) {
	g := &c.gathering
	g.mu.Lock()
	if g.next == nil {
		g.next = &gathered{done: make(chan struct{})}
	}
	round := g.next
	if !g.running {
		g.running = true
		go g.run(c)
	}
	g.mu.Unlock()
	select {
	case <-round.done:
		return round.mark, round.covered
	case <-ctx.Done():
		return 0, false
	}
}

func (g *gathering) run(c *Client) {
	for {
		time.Sleep(g.notBefore - c.clock.mono())
		g.mu.Lock()
		round := g.next
		g.next, g.running = nil, round != nil
		g.mu.Unlock()
		if round == nil {
			return
		}
		round.mark, round.covered = g.gather(c)
		close(round.done)
	}
}

// gather begins from the node's own directory, from which the others' differ least.
func (g *gathering) gather(c *Client) (mark int64, covered bool) {
	ctx, cancel := context.WithTimeout(c.lifetime, marksWithin)
	defer cancel()
	own, err := c.config.Local.Routes(ctx, &seampb.RoutesRequest{Limit: 1, HighWater: new(g.known.GetDigest())})
	if g.known = cmp.Or(own.GetHighWater().GetVoters(), g.known); err != nil || g.known == nil {
		return 0, false
	}
	c.nodes.learn(own.Addresses)
	began, round := c.clock.mono(), markRound{c: c, known: g.known, byParts: true}
	if covered = round.run(ctx, func() {}); !covered { // the stores may have other addresses, which come with a new list
		g.known = nil
	}
	g.notBefore = began + time.Duration(len(round.asked))*roundPerStore
	return round.mark, covered
}
