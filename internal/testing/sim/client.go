package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client/retry"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/testing/sim/oracle"
)

// clients is the state that all simulated callers share.
type clients struct {
	// patience is added to the time that an attempt or a reminder has. A real client waits for as long as the node answers its pings.
	patience time.Duration
	routes   *directory.Table
	nonces   uint32
	// active counts the calls that are not done.
	active int
	// scanners ends the coroutine of each scan, if it still waits.
	scanners []func()
}

func newClients() clients { return clients{routes: directory.New()} }

// A Call is one request, with all its attempts. It is retried by the Go client's
// rules, and every answer to it is judged.
type Call struct {
	Request *seampb.Request
	// Response is nil until the call is done. It may be an error.
	Response *seampb.Response

	// Result is a transaction's. Its coordinator hears the Decision first.
	Result   *seampb.TxnResult
	Decision *seampb.Outcome

	// wanted, if it is set, says whether the caller is still there to retry.
	wanted func() bool
	// heard has the incarnations that the request names, if it names any.
	heard map[uint64]uint64
	c     *Cluster
	then  func(*seampb.Response)
	// only is the one node to ask, if the call is not routed.
	only            *Node
	attempts        int
	began, deadline time.Duration
	retry           retry.State
	// repeats is set if an earlier call has had the answer.
	repeats bool
	hungUp  bool

	read  *oracle.Read
	write *oracle.Write
	// refusal is the last reason that a range gave. It says more than a last attempt that went astray.
	refusal *seampb.Response
}

// Do routes a request, and retries until it has an answer that retrying would not
// change or the time is up. A write in doubt is retried for however long it takes.
// Then is called with the response, unless it is nil.
func (c *Cluster) Do(request *seampb.Request, limit time.Duration, then func(*seampb.Response)) *Call {
	call := c.newCall(request, then)
	call.deadline = c.now + limit
	call.attempt()
	return call
}

// Ask makes one attempt at a request, at this node and at this instant.
func (n *Node) Ask(request *seampb.Request) *Call { return n.AskWitnessed(request, 0, nil) }

// AskWitnessed is Ask, just after some witnesses have been asked about a range.
func (n *Node) AskWitnessed(request *seampb.Request, rangeID uint64, witnesses []*Node) *Call {
	defer n.c.catch()
	call := n.c.newCall(request, nil)
	call.only = n
	if p := n.process; p != nil {
		p.asked = append(p.asked, call)
	}
	take := call.finish
	if len(witnesses) > 0 {
		request.Read.Witnessed, request.Read.MoreWitnesses = true, uint32(len(witnesses)-1)
		take = call.inquire(n, rangeID, witnesses, func(then func()) { then() }, call.finish)
	}
	call.submit(n, request, take)
	return call
}

// Wait runs the cluster until the call is done, and returns its response, which
// is an error if that takes over a minute.
func (call *Call) Wait() *seampb.Response {
	if !call.c.RunUntil(time.Minute, func() bool { return call.Response != nil }) {
		return unanswered()
	}
	return call.Response
}

func unanswered() *seampb.Response {
	return &seampb.Response{Error: &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: "no answer"}}
}

func (c *Cluster) newCall(request *seampb.Request, then func(*seampb.Response)) *Call {
	call := &Call{Request: request, c: c, then: then, began: c.now}
	c.clients.active++
	if w := request.Write; w != nil && w.Step == nil && !w.Asks {
		c.clients.nonces++
		w.Nonce, w.Born = nonce(c.clients.nonces), c.Clock()
		if c.config.WrongClock && c.chance(0.02) {
			w.Born += int64(c.wrongBy())
		}
		if c.config.Nodes == 1 && !c.watch.replicated(w.Key) {
			c.watch.lone[w.Nonce] = true
		}
		call.write = c.history.BeginWrite(w)
	} else if request.Read != nil {
		call.read = c.history.BeginRead(request.Read)
	}
	return call
}

// Clock returns the cluster's clock, as some node would tell it.
func (c *Cluster) Clock() int64 {
	if s := pick(c, c.Nodes...).Store(); s != nil {
		if now, sure := s.Time(); sure {
			return now
		}
	}
	return c.TrueTime()
}

// route picks the node for an attempt. Now and then it is a poor choice.
func (call *Call) route() *Node {
	c := call.c
	route := c.clients.routes.Lookup(call.Request.Key())
	if route == nil || c.chance(0.05) {
		return pick(c, c.Nodes...)
	}
	to := c.byID[route.Leader]
	anyReplica := call.Request.Read.GetMode() != seampb.Read_CURRENT && !call.Request.Read.GetSettled()
	if to == nil || anyReplica || call.attempts > 2 && c.chance(0.5) {
		to = c.byID[pick(c, route.Range.Members...).Store]
	}
	return to.node
}

// LearnRoutes brings the callers' routes up to date.
func (c *Cluster) LearnRoutes() {
	for _, n := range c.running() {
		for _, info := range n.Store().Replicas() {
			if holdsData(info) {
				c.clients.routes.Learn(info.Route)
			}
		}
	}
}

// forgetDeadRoute drops the routes if that of a key names no running node, which could
// correct it. A real client then asks the others; these do so only by a rare chance.
func (c *Cluster) forgetDeadRoute(key []byte) {
	running := func(m *seampb.Member) bool { return c.byID[m.Store].node.process != nil }
	if route := c.clients.routes.Lookup(key); route != nil && !slices.ContainsFunc(route.Range.Members, running) {
		c.clients.routes = directory.New()
	}
}

func (call *Call) attempt() {
	c, to := call.c, call.route()
	call.attempts++
	if w := call.Request.Write; w != nil && call.attempts > 1 {
		call.retry.Prepare(w, c.Clock(), c.now-call.began)
	}
	request := call.Request.CloneVT()
	if request.Incarnation != nil && to.identity != nil {
		*request.Incarnation = call.heard[to.ID()]
	}
	over := false
	end := func(response *seampb.Response) {
		if !over {
			over = true
			call.consider(response)
		}
	}
	take, travel := end, c.travel
	if request.Read.GetWitnessed() {
		take = call.inquire(to, c.clients.routes.Lookup(request.Key()).GetRange().GetId(), call.witnesses(), travel, end)
	}
	travel(func() {
		call.submit(to, request, func(response *seampb.Response) { travel(func() { take(response) }) })
	})
	c.After(c.clients.patience+c.between(100*time.Millisecond, 2*time.Second), func() { end(unanswered()) })
}

// travel takes a message to or from a caller, unless it is lost.
func (c *Cluster) travel(then func()) {
	if !c.chance(c.Pace.Loss) {
		wait := c.draw(c.Pace.Link)
		if c.chance(c.Pace.Reorder) {
			wait += c.between(time.Millisecond, 2*time.Second)
		}
		c.After(wait, then)
	}
}

// consider decides what follows the end of an attempt.
func (call *Call) consider(response *seampb.Response) {
	c, e := call.c, response.Error
	if e == nil {
		call.finish(response)
		return
	}
	c.clients.routes.Learn(e.Route)
	if e.Code == seampb.Error_UNAVAILABLE && e.Route != nil {
		call.refusal = response
	}
	switch verdict := call.retry.Failed(call.Request, e); {
	case verdict == retry.Again && c.now >= call.deadline && !call.retry.InDoubt() && call.refusal != nil:
		call.finish(call.refusal)
	case verdict != retry.Again, call.wanted != nil && !call.wanted(), c.now >= call.deadline && !call.retry.InDoubt():
		call.finish(response)
	case e.Code == seampb.Error_REDIRECT && call.attempts < 3:
		call.attempt()
	default:
		c.After(c.between(5*time.Millisecond, 200*time.Millisecond), call.attempt)
	}
}

func (call *Call) finish(response *seampb.Response) {
	c := call.c
	call.Response = response
	c.clients.active--
	switch {
	case call.write == nil, call.repeats && response.Error != nil:
	case response.Error == nil:
		c.counts.Writes++
		c.notePut(call)
		if err := call.write.Accepted(response); err != nil {
			c.Failf("%s: %w", fields(call.Request), err)
		}
	case call.retry.InDoubt() || response.Error.Code == seampb.Error_UNKNOWN_OUTCOME:
		c.counts.Doubts++
	default:
		call.write.Refused()
	}
	if call.then != nil {
		call.then(response)
	}
}

// submit hands a request to a node's store, which refuses the connection if it is down.
func (call *Call) submit(to *Node, request *seampb.Request, reply func(*seampb.Response)) {
	p := to.process
	if p == nil {
		reply(&seampb.Response{Error: &seampb.Error{Message: "the node is down"}})
		return
	}
	p.offer(otherWork, func() {
		p.unanswered++
		p.store.SubmitIn([]arena.Request{inRoom(request)}, &responder{call: call, from: p, reply: reply, witnessed: request.Read.GetWitnessed()})
	})
}

// inRoom gives a request a room if a connection would. One that the store uses after its release has been wiped.
func inRoom(request *seampb.Request) arena.Request {
	data, _ := request.MarshalVT()
	if r, ok := arena.Decode(data); ok {
		return r
	}
	return arena.Request{Request: request}
}

// A responder judges an answer as it leaves the store, so also those that are lost.
// One with a claim is judged once a witness has borne it out.
type responder struct {
	call     *Call
	from     *process
	reply    func(*seampb.Response)
	answered bool
	// witnessed is that of this attempt. A later one may have given up on witnesses.
	witnessed bool
}

func (r *responder) Unlimited() bool { return r.call.c.Unlimited }

func (r *responder) Respond(response *seampb.Response) {
	c, call, node := r.call.c, r.call, r.from.node.Name
	if !r.from.alive() {
		return
	}
	if r.answered {
		c.Failf("%s answered twice:%s", node, fields(call.Request))
	}
	r.answered = true
	r.from.unanswered--
	response = response.CloneVT()
	data, _ := response.MarshalVT()
	c.trace.record(c.now, data)
	if c.logsMessages() {
		c.logMessage(c.Named(node + " answered" + fields(call.Request) + " with" + fields(response)))
	}
	if response.Claim == nil || !r.witnessed {
		call.mustBeRight(response, node)
	}
	if c.audit != nil {
		if err := c.audit.answered(r.from.node, call.Request, response); err != nil {
			c.Failf("%s answered%s, but %w", node, fields(call.Request), err)
		}
	}
	r.reply(response)
}

func (call *Call) mustBeRight(response *seampb.Response, node string) {
	if err := call.judge(response, node); err != nil {
		call.c.Failf("%s answered%s with%s: %w", node, fields(call.Request), fields(response), err)
	}
}

func (call *Call) judge(response *seampb.Response, node string) error {
	switch e := response.Error; {
	case e.GetCode() == seampb.Error_INVALID_ARGUMENT && call.only == nil:
		return errors.New("the request was valid")
	case e != nil:
		return errors.Join(call.judgeRepeat(e), call.c.watch.checkDescriptor(e.Route.GetRange()))
	case response.Step != nil:
		return call.c.observeStep(call.Request.Write.Step, response.Step, node)
	case call.Request.Write.AsksAboutEffect() && response.Request.State == seampb.RequestStatus_UNKNOWN && !call.c.txns.mayLose:
		return errors.New("no part was lost")
	case call.read != nil:
		call.c.counts.Reads++
		return call.read.Answered(response, node)
	case call.write != nil:
		return errors.Join(call.c.watch.checkStored(call.Request.Write.Nonce), call.write.Answered(response, node))
	}
	return nil
}
