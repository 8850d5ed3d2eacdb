package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/clientlogic/txn"
	"github.com/seamkv/seam/internal/testing/sim/oracle"
)

// transactions is what the simulator knows of the transactions that have been sent.
type transactions struct {
	// attempts are those whose Commit has been sent, by nonce.
	attempts map[uint64]*oracle.Attempt
	// named are the transactions with request IDs, by their text.
	named map[string]*oracle.Txn
	rules []*StepRule
}

// A Coordinator is a process that runs transactions with the Go client's own logic.
type Coordinator struct {
	c     *Cluster
	logic *txn.Coordinator
	name  string
	// busy has its Resolves wait for entries to ride in, as they would at a rate that is too high to simulate.
	busy bool
	// node is the process that it runs in, if it recovers for a store.
	node *process
	// events is how many more steps it sends or hears of before its fate, unless that is nil.
	events      int
	fate        func()
	dead        bool
	pausedUntil time.Duration
	waiting     []*txnCall
}

// NewCoordinator starts a caller's process.
func (c *Cluster) NewCoordinator(name string) *Coordinator {
	co := &Coordinator{c: c, name: name}
	co.logic = txn.New(co)
	return co
}

// Kill ends the process. What it has sent may still arrive.
func (co *Coordinator) Kill() {
	co.dead = true
	for _, t := range co.waiting {
		if t.Response == nil {
			t.finish(&seampb.Response{Error: &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: "the caller died"}})
		}
	}
}

func (co *Coordinator) alive() bool { return !co.dead && (co.node == nil || co.node.alive()) }

// run is one event in the process's life.
func (co *Coordinator) run(fn func()) {
	if co.events--; co.events == 0 && co.fate != nil {
		co.fate()
	}
	if wait := co.pausedUntil - co.c.now; wait > 0 {
		co.After(wait, fn)
	} else if co.alive() {
		fn()
	}
}

// Send and the next few make it a txn.Cluster.
func (co *Coordinator) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	co.send(&seampb.Request{Write: w}, nil, 5*time.Second, then)
}

func (co *Coordinator) Pass(w *seampb.Write, heard txn.Heard, then func(*seampb.Response, error)) {
	co.send(&seampb.Request{Write: w, Incarnation: new(uint64)}, heard, 5*time.Second, then)
}

// Range asks some node if the callers' routes have a gap.
func (co *Coordinator) Range(key []byte) *seampb.Descriptor {
	routes := co.c.clients.routes
	if routes.Lookup(key) == nil {
		if p := pick(co.c, co.c.Nodes...).process; p != nil {
			routes.Learn(p.directory.Lookup(key))
		}
	}
	return routes.Lookup(key).GetRange()
}

// Heard is as if every store that runs had just been heard of.
func (co *Coordinator) Heard() txn.Heard {
	heard := &co.c.clients.heard
	for _, n := range co.c.Nodes {
		if s := n.Store(); s != nil && (*heard)[s.ID()] != s.Incarnation() {
			*heard = heard.With(txn.Heard{s.ID(): s.Incarnation()})
		}
	}
	return *heard
}

func (co *Coordinator) After(d time.Duration, fn func()) { co.c.After(d, func() { co.run(fn) }) }
func (co *Coordinator) Now() int64                       { return co.c.Clock() }
func (co *Coordinator) Mono() time.Duration              { return co.c.now }
func (co *Coordinator) Random() uint64                   { return co.c.rnd.Uint64() }

// RecoverHold and RecoverDecision make it a store's Recoverer.
func (co *Coordinator) RecoverHold(h *seampb.Hold) {
	co.After(0, func() { co.logic.RecoverHold(h) })
}

func (co *Coordinator) RecoverDecision(d *seampb.Decision) {
	co.After(0, func() { co.logic.RecoverDecision(d) })
}

func (co *Coordinator) send(request *seampb.Request, heard txn.Heard, limit time.Duration, then func(*seampb.Response, error)) {
	c, w := co.c, request.Write
	text := fmt.Sprintf("%s %s %s", co.name, strings.ToLower(w.Txn.Kind.String()), cmp.Or(string(w.Key), "-"))
	if w.Txn.Kind == seampb.TxnCommand_RESOLVE {
		w.Txn.Lazy = co.busy && w.Txn.Outcome != nil
		c.observeResolve(w)
	}
	start := func() {
		call := c.newCall(request, nil)
		call.heard = heard
		call.then = func(response *seampb.Response) {
			c.clients.routes.Learn(response.Replica.GetRoute())
			response, err := call.answerOfStep(response)
			c.keepStep(KeepAnswer, text, func() { co.run(func() { then(response, err) }) })
		}
		// A Commit that holds nothing else is tried until the end, or its fate would never be known.
		if w.Txn.Kind != seampb.TxnCommand_COMMIT || len(w.Txn.Held) > 0 {
			call.wanted = co.alive
		}
		if rule := c.stepRule(KeepFirstCopy, text); rule != nil {
			first := w.CloneVT()
			rule.held = append(rule.held, func() { c.Do(&seampb.Request{Write: first}, limit, nil) })
			call.retry.Unanswered(call.Request)
			call.attempts, call.deadline = 1, c.now+limit
			c.keepStep(KeepStep, co.name+" retry", call.attempt)
			return
		}
		call.deadline = c.now + limit
		call.attempt()
	}
	co.run(func() { c.keepStep(KeepStep, text, start) })
}

var errStepFailed = errors.New("unavailable")

func (call *Call) answerOfStep(response *seampb.Response) (*seampb.Response, error) {
	switch e := response.Error; {
	case e == nil:
		return response, nil
	case call.retry.InDoubt():
		return nil, fmt.Errorf("%w: %s", txn.ErrUnknownOutcome, e.Message)
	}
	return nil, fmt.Errorf("%w: %s", errStepFailed, response.Error.Message)
}

// A txnCall is a txn.Caller.
type txnCall struct {
	*Call
	co       *Coordinator
	oracle   *oracle.Txn
	attempts []*oracle.Attempt
}

// Transact runs a transaction that is not nested, and judges all that comes of it. The call's
// response has only its timestamp or its error.
func (co *Coordinator) Transact(t *seampb.Txn, limit time.Duration, then func(*seampb.Response)) *Call {
	call := co.newTxnCall(t, limit, then)
	co.logic.Run(t, call)
	return call.Call
}

func (co *Coordinator) newTxnCall(t *seampb.Txn, limit time.Duration, then func(*seampb.Response)) *txnCall {
	c := co.c
	call := &txnCall{Call: c.newCall(&seampb.Request{}, then), co: co}
	call.deadline = c.now + limit
	text, _ := t.MarshalVT()
	if call.oracle = c.txns.named[string(text)]; call.oracle == nil {
		call.oracle = c.history.BeginTxn(t)
	}
	if len(t.RequestId) > 0 {
		c.txns.named[string(text)] = call.oracle
	}
	co.waiting = append(slices.DeleteFunc(co.waiting, func(o *txnCall) bool { return o.Response != nil }), call)
	return call
}

func (t *txnCall) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	t.send(&seampb.Request{Write: w}, nil, then)
}

func (t *txnCall) Pass(w *seampb.Write, heard txn.Heard, then func(*seampb.Response, error)) {
	t.send(&seampb.Request{Write: w, Incarnation: new(uint64)}, heard, then)
}

func (t *txnCall) send(request *seampb.Request, heard txn.Heard, then func(*seampb.Response, error)) {
	w := request.Write
	if w.Txn.Kind == seampb.TxnCommand_COMMIT && t.co.alive() && t.c.txns.attempts[w.Nonce] == nil {
		t.giveUpAttempts()
		t.attempts = append(t.attempts, t.oracle.Committing())
		t.c.txns.attempts[w.Nonce] = t.attempts[len(t.attempts)-1]
	}
	t.co.send(request, heard, t.deadline-t.c.now, func(response *seampb.Response, err error) {
		if reply := response.GetTxn(); reply.GetStatus() == seampb.TxnReply_REPLAY {
			if err := t.oracle.Recorded(reply.Outcome); err != nil {
				t.c.Failf("%w", err)
			}
		} else if w.Txn.Kind == seampb.TxnCommand_COMMIT {
			t.Decision = reply.GetOutcome()
		}
		then(response, err)
	})
}

// giveUpAttempts is called when the coordinator acts as if none so far can commit.
func (t *txnCall) giveUpAttempts() {
	for _, a := range t.attempts {
		if err := a.Aborted(); err != nil {
			t.c.Failf("%w", err)
		}
	}
}

func (t *txnCall) Expired() error {
	if t.c.now >= t.deadline {
		return errOver
	}
	return nil
}

func (t *txnCall) Done(result *seampb.TxnResult, err error) {
	c, response := t.c, &seampb.Response{Timestamp: result.GetTimestamp()}
	if !t.co.alive() {
		return
	} else if t.Response != nil {
		c.Failf("%v was answered twice", t.oracle)
	}
	var wrong error
	switch {
	case err == nil:
		c.counts.note(map[bool]string{false: transacted, true: "transactions replayed"}[result.Replayed])
		wrong = t.oracle.Answered(result, slices.ContainsFunc(t.attempts, (*oracle.Attempt).Committed))
	case errors.Is(err, txn.ErrUnknownOutcome):
		response.Error = &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: err.Error()}
	default:
		response.Error = &seampb.Error{Message: err.Error()}
		t.giveUpAttempts()
	}
	if wrong != nil {
		c.Failf("%w", wrong)
	}
	t.Result = result
	t.finish(response)
}

// observeStep learns an attempt's fate from a store's answer. A rehearsal knows of no attempts.
func (c *Cluster) observeStep(w *seampb.Write, reply *seampb.TxnReply, node string) error {
	a, kind := c.txns.attempts[w.Nonce], w.Txn.Kind
	switch {
	case a == nil || kind != seampb.TxnCommand_COMMIT && kind != seampb.TxnCommand_INQUIRE:
		return nil
	case reply.Status == seampb.TxnReply_DONE:
		return a.Decided(reply.Outcome, node)
	case a.Committed() && (kind == seampb.TxnCommand_INQUIRE || reply.Status == seampb.TxnReply_REBOOTED): // it was closed
		return nil
	case reply.Status == seampb.TxnReply_BAD_BIRTH: // that speaks only of this copy, which may be an abandoned one
		return nil
	}
	return a.Aborted()
}

// observeResolve learns it from whoever sends a Resolve. No decision is closed without one.
func (c *Cluster) observeResolve(w *seampb.Write) {
	var err error
	switch a := c.txns.attempts[w.Nonce]; {
	case a == nil:
	case w.Txn.Outcome != nil:
		err = a.Decided(w.Txn.Outcome, "a Resolve")
	case !a.Committed(): // a copy of a Prepare may leave a hold after the decision is closed
		err = a.Aborted()
	}
	if err != nil {
		c.Failf("%w", err)
	}
}

// Keeping is what a StepRule keeps back.
type Keeping int

const (
	// KeepStep delays the step, and KeepAnswer what its sender hears.
	KeepStep Keeping = iota
	KeepAnswer
	// KeepFirstCopy has the sender go on as if the step's first copy had been lost. What it sends then is "X retry".
	KeepFirstCopy
)

// A StepRule holds steps of transactions, by a text such as "X resolve b": who sends which, to what key.
// A store's are sent in its node's name.
type StepRule struct {
	c       *Cluster
	keeping Keeping
	match   func(string) bool
	held    []func()
}

// HoldSteps lasts until it is released.
func (c *Cluster) HoldSteps(keeping Keeping, match func(text string) bool) *StepRule {
	c.txns.rules = append(c.txns.rules, &StepRule{c: c, keeping: keeping, match: match})
	return c.txns.rules[len(c.txns.rules)-1]
}

// Held returns how many it has.
func (r *StepRule) Held() int { return len(r.held) }

// Release lets them all go on.
func (r *StepRule) Release() {
	r.c.txns.rules = slices.DeleteFunc(r.c.txns.rules, func(o *StepRule) bool { return o == r })
	for _, resume := range r.held {
		r.c.After(0, resume)
	}
	r.held = nil
}

func (c *Cluster) stepRule(keeping Keeping, text string) *StepRule {
	for _, r := range c.txns.rules {
		if r.keeping == keeping && r.match(text) {
			return r
		}
	}
	return nil
}

func (c *Cluster) keepStep(keeping Keeping, text string, resume func()) {
	if r := c.stepRule(keeping, text); r != nil {
		r.held = append(r.held, resume)
	} else {
		resume()
	}
}
