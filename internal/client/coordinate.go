package client

// What a client does only inside a node: it carries the steps of that node's coordinator, and passes transactions on to another's.

import (
	"context"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Outranked is for a client that runs inside a node. It reports whether another node should coordinate.
func (c *Client) Outranked() bool {
	n := c.candidates.choose(c.clock.mono(), 0)
	return n != nil && !n.local
}

// Forward is for such a client too. If another node should coordinate a transaction that this one was sent, it passes
// it on and returns true. It responds once, after one attempt, since only the first sender knows whether an earlier one is in doubt.
func (c *Client) Forward(ctx context.Context, request *seampb.Request, respond func(*seampb.Response)) bool {
	req := request.Txn
	if req.Here || req.Txn == nil || !c.Outranked() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(max(req.Timeout, req.SurveyTimeout)), longestTurn)+answerTime/2)
	k := c.newCall(ctx)
	k.req.Actor, k.req.Admin = request.Actor, request.Admin
	k.req.Txn, k.forwarded, k.asked = req, true, k.began-time.Duration(max(req.Txn.Age, 0))
	k.step = func(resp *seampb.Response, err error) {
		if cancel(); err != nil {
			resp = &seampb.Response{Error: wireError(err)}
		}
		respond(resp)
	}
	k.start()
	return true
}

// GoStep is too. It takes a step of a session, or a read, to the leader of its key's range. If heard is not nil,
// each attempt names the incarnation that it has for the store. then may run inside the local node, so it must not block or start a request.
func (c *Client) GoStep(req *seampb.Request, heard map[uint64]uint64, then func(*seampb.Response)) {
	c.newStep(req, heard, then).start()
}

// GoStep is [Client.GoStep] for a step that may wait for Flush.
func (b *Batch) GoStep(req *seampb.Request, heard map[uint64]uint64, then func(*seampb.Response)) {
	if k := b.c.newStep(req, heard, then); k.admit() {
		b.attempt(k, b.c.clock.mono())
	}
}

func (c *Client) newStep(req *seampb.Request, heard map[uint64]uint64, then func(*seampb.Response)) *call {
	k := c.newCall(c.lifetime)
	k.req.Write, k.req.Read, k.req.Admin, k.target = req.Write, req.Read, req.Admin, target{leader: true}
	if heard != nil {
		k.heard, k.req.Incarnation = heard, &k.incarnation
	}
	k.step = func(resp *seampb.Response, err error) {
		if err != nil {
			resp = &seampb.Response{Error: wireError(err)}
		}
		then(resp)
	}
	return k
}

// localCopy returns a request that the local node may keep. It shares a coordinator's step, which is large, and which nobody changes.
func (k *call) localCopy() *seampb.Request {
	if k.heard == nil {
		return k.req.CloneVT()
	}
	write := &seampb.Write{Key: k.req.Write.Key, Step: k.req.Write.Step}
	return &seampb.Request{Write: write, Admin: k.req.Admin, Incarnation: new(k.incarnation)}
}

// Remind is too. It asks the node at an address, once, and reports whether that keeps the session.
func (c *Client) Remind(ctx context.Context, addr string, r *seampb.Reminder) (keep bool) {
	k := c.newCall(ctx)
	k.req.Reminder, k.target = r, target{addr: addr, only: true}
	resp, err := k.wait()
	return err == nil && resp.Step != nil && resp.Step.Status == seampb.StepReply_DONE
}

// GoTicket is too. It asks the sequencer for a ticket, once, and gives then nil if that fails.
// To move on, it passes over the last that it asked, for a while.
func (c *Client) GoTicket(asked *seampb.Ticket, moveOn bool, then func(*seampb.Ticket)) {
	now := c.clock.mono()
	if asked.Count == 0 { // it is in doubt, and the other nodes may have a newer list
		c.candidates.refresh(now, listLasts/10, false)
	}
	n := c.candidates.sequencer(now, moveOn)
	if n == nil {
		then(nil)
		return
	}
	k := c.newCall(c.lifetime)
	k.req.Ticket, k.target = asked, target{addr: n.addr, only: true}
	k.step = func(resp *seampb.Response, _ error) { then(resp.GetStep().GetTicket()) }
	k.start()
}

// GoTally is too. It tells the first coordinator what this node's has done, once. If that says how many there should be, then is told.
func (c *Client) GoTally(t *seampb.Tally, then func(width int)) {
	n := c.candidates.choose(c.clock.mono(), 0)
	if n == nil {
		return
	}
	k := c.newCall(c.lifetime)
	k.req.Tally, k.target = t, target{addr: n.addr, only: true}
	k.step = func(resp *seampb.Response, _ error) {
		if width := resp.GetCoordinators(); width != 0 {
			then(int(width))
		}
	}
	k.start()
}

// Heard is too. It takes what the node knows of the stores, and returns the incarnation in which each was last heard of. That must not be changed.
func (c *Client) Heard(known []*seampb.Address) map[uint64]uint64 {
	c.nodes.learn(known)
	return *c.nodes.heard.Load()
}

// CachedRange is too. It takes the node's route for a key, and returns the newest descriptor known. If there is none, it looks for one.
func (c *Client) CachedRange(key []byte, known *seampb.Route) *seampb.Descriptor {
	c.routes.Learn(known)
	route := c.routes.Lookup(key)
	if route == nil {
		c.finder.searchSoon(key)
	}
	return route.GetRange()
}
