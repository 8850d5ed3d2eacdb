package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim/oracle"
	"github.com/seamkv/seam/internal/txn/coordinator"
	"github.com/seamkv/seam/internal/txn/steps"
)

// stepLimit is how long a step is retried.
const stepLimit = 5 * time.Second

// transactions is what the simulator knows of the transactions that have been sent.
type transactions struct {
	// coordinators are in the order of their IDs, which sessions give as their stores.
	coordinators []*Coordinator
	// undecided has the batches whose Commit has been sent and not seen to apply.
	undecided []*sentBatch
	// named are the transactions with request IDs, by their text.
	named map[string]*oracle.Txn
	rules []*StepRule
	// mayLose is set by a test that takes a lock from under its part.
	mayLose bool
}

// A sentBatch is decided once its home says so, or any of its parts is passed on.
type sentBatch struct {
	*seampb.SessionStep
	attempts []*oracle.Attempt
	outcomes []*seampb.Outcome
}

// A Coordinator is a process that runs transactions with a node's own logic, or recovers for a store.
type Coordinator struct {
	c     *Cluster
	logic *coordinator.Coordinator
	id    uint64
	name  string
	// Home is that of its sessions. If it is nil, that is the first key which its first transaction writes.
	Home []byte
	// Shares has its transactions take add locks, and Yields has them sent back for a contended key.
	Shares, Yields bool
	// Sequencer is the one that it asks first. If it is nil, that is the first node's. ticketed was asked last.
	Sequencer, ticketed *Coordinator
	sequencer           coordinator.Sequencer
	// node is the process that it runs in, if any. Its home is then a range that the node leads.
	node *process
	// events is how many more steps it sends or hears of before its fate, unless that is nil.
	events      int
	fate        func()
	dead        bool
	pausedUntil time.Duration
	// due is when its logic will next advance.
	due     time.Duration
	waiting []*txnCall
	heard   coordinator.Heard
	// spans are the parts for spans that the Commits of its last session have had.
	spans   []steps.Part
	spansOf uint64
}

// NewCoordinator starts a process that has no store.
func (c *Cluster) NewCoordinator(name string) *Coordinator {
	co := &Coordinator{c: c, name: name, id: uint64(len(c.txns.coordinators) + 1), due: coordinator.Never}
	co.logic, c.txns.coordinators = coordinator.New(world{co}), append(c.txns.coordinators, co)
	return co
}

// Coordinator returns that of the node's process, which must be running.
func (n *Node) Coordinator() *Coordinator { return n.process.coordinator }

// Stats are those of its logic.
func (co *Coordinator) Stats() coordinator.Stats { return co.logic.Stats }

// Kill ends the process. What it has sent may still arrive.
func (co *Coordinator) Kill() {
	co.dead = true
	for _, t := range co.waiting {
		if t.Response == nil {
			t.finish(&seampb.Response{Error: &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: "the coordinator died"}})
		}
	}
}

func (co *Coordinator) alive() bool { return !co.dead && (co.node == nil || co.node.alive()) }

// run is one event in the process's life.
func (co *Coordinator) run(fn func()) {
	if co.events--; co.events == 0 && co.fate != nil {
		co.fate()
	}
	co.awake(fn)
}

// awake calls fn once the process is not paused, unless it has died.
func (co *Coordinator) awake(fn func()) {
	if wait := co.pausedUntil - co.c.now; wait > 0 {
		co.c.After(wait, func() { co.awake(fn) })
	} else if co.node != nil && co.alive() {
		co.node.offer(otherWork, fn)
	} else if co.alive() {
		fn()
	}
}

// advanceBy has the logic advance at a time, unless it is due sooner.
func (co *Coordinator) advanceBy(at time.Duration) {
	if at = max(at, co.c.now); at >= co.due {
		return
	}
	co.due = at
	co.c.After(at-co.c.now, func() {
		co.awake(func() {
			if co.due == at {
				co.due = coordinator.Never
				co.advanceBy(co.logic.Advance())
			}
		})
	})
}

// world is a Coordinator as a coordinator.Cluster.
type world struct{ *Coordinator }

func (w world) Send(request *seampb.Request, heard coordinator.Heard, then func(*seampb.Response)) {
	var batch []*txnCall
	if step := request.Write.GetStep(); step.GetKind() == seampb.SessionStep_COMMIT && len(step.Parts) > 0 {
		batch = w.committing(step)
	}
	w.send(request, heard, func(response *seampb.Response) {
		for _, t := range batch {
			if response.Step != nil && response.Step.Status == seampb.StepReply_DONE {
				t.Decision = t.ran
			}
		}
		then(response)
		w.advanceBy(w.c.now)
	})
}

// Range asks some node if the callers' routes have a gap.
func (w world) Range(key []byte) *seampb.Descriptor {
	routes := w.c.clients.routes
	if routes.Lookup(key) == nil {
		if p := pick(w.c, w.c.Nodes...).process; p != nil {
			routes.Learn(p.directory.Lookup(key))
		}
	}
	return routes.Lookup(key).GetRange()
}

// Heard is as if every store that runs had just been heard of.
func (w world) Heard() coordinator.Heard {
	heard := coordinator.Heard{}
	maps.Copy(heard, w.heard)
	for _, n := range w.c.Nodes {
		if s := n.Store(); s != nil {
			heard[s.ID()] = s.Incarnation()
		}
	}
	w.heard = heard
	return heard
}

func (w world) Home(last []byte, moveOn bool) (store uint64, key []byte) {
	if w.node == nil {
		return w.id, w.Coordinator.Home
	} else if key, ok := w.node.store.LedKey(last, moveOn); ok {
		return w.id, key
	}
	return 0, nil
}

func (w world) Leads(key []byte) bool {
	return w.node != nil && w.node.directory.Lookup(key).GetLeader() == w.node.store.ID()
}

// Outranked holds of a node's coordinator unless it is that of the first node that runs.
func (w world) Outranked() bool { return w.node != nil && w.c.running()[0] != w.node.node }

func (w world) Now() int64          { return w.c.TrueTime() }
func (w world) Mono() time.Duration { return w.c.now }
func (w world) Random() uint64      { return w.c.rnd.Uint64() }

// recovering is a Coordinator as its store's recovery.Cluster.
type recovering struct{ *Coordinator }

func (r recovering) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	r.c.After(0, func() {
		r.send(&seampb.Request{Write: w, Admin: true}, nil, func(response *seampb.Response) {
			if e := response.Error; e != nil {
				then(nil, errors.New(e.Message))
			} else {
				then(response, nil)
			}
		})
	})
}

func (r recovering) Remind(reminder *seampb.Reminder, timeout time.Duration, then func(keep bool)) {
	c, over := r.c, false
	end := func(keep bool) {
		r.awake(func() {
			if !over {
				over = true
				then(keep)
			}
		})
	}
	c.After(timeout+c.clients.patience, func() { end(false) })
	id := reminder.Session.Coordinator
	if id > uint64(len(c.txns.coordinators)) { // it was another cluster's
		return
	}
	to := c.txns.coordinators[id-1]
	c.keepStep(KeepStep, r.name+" remind "+to.name, func() {
		c.travel(func() {
			if !to.alive() { // the connection is refused
				c.travel(func() { end(false) })
			}
			to.awake(func() {
				keep := to.logic.Remind(reminder)
				to.advanceBy(c.now)
				c.travel(func() { end(keep) })
			})
		})
	})
}

// verbOf names a step as a StepRule knows it.
func verbOf(request *seampb.Request) string {
	step := request.Write.GetStep()
	switch {
	case request.Write.AsksAboutEffect():
		return "ask"
	case step == nil:
		return "read"
	case step.Kind == seampb.SessionStep_COMMIT && len(step.Parts) == 0:
		return "probe"
	case step.Kind != seampb.SessionStep_EXCHANGE:
		return strings.ToLower(step.Kind.String())
	case len(step.Parts) > 0:
		return "unlock"
	}
	return "lock"
}

func (co *Coordinator) send(request *seampb.Request, heard coordinator.Heard, then func(*seampb.Response)) {
	c := co.c
	text := fmt.Sprintf("%s %s %s", co.name, verbOf(request), cmp.Or(string(request.Key()), "-"))
	if step := request.Write.GetStep(); step.Unlocks() {
		c.observeUnlocks(step)
	}
	if heard != nil {
		request.Incarnation = new(uint64)
	}
	start := func() {
		call := c.newCall(request, func(response *seampb.Response) {
			c.clients.routes.Learn(response.Replica.GetRoute())
			c.keepStep(KeepAnswer, text, func() { co.run(func() { then(response) }) })
		})
		call.heard, call.wanted, call.deadline = heard, co.alive, c.now+stepLimit
		if rule := c.stepRule(KeepFirstCopy, text); rule != nil {
			first := request.CloneVT()
			rule.held = append(rule.held, func() {
				late := c.newCall(first, nil)
				late.heard, late.deadline = heard, c.now+stepLimit
				late.attempt()
			})
			call.attempts = 1
			c.keepStep(KeepStep, co.name+" retry", call.attempt)
			return
		}
		call.attempt()
	}
	co.run(func() { c.keepStep(KeepStep, text, start) })
}

// A txnCall is a coordinator.Caller.
type txnCall struct {
	*Call
	co          *Coordinator
	transaction coordinator.Transaction
	// oracle is nil if the call is not judged.
	oracle   *oracle.Txn
	attempts []*oracle.Attempt
	// ran is the outcome with which it was last in a Commit.
	ran *seampb.Outcome
}

// Transact runs a transaction that is not nested, and judges all that comes of it. The call's
// response has only its timestamp or its error.
func (co *Coordinator) Transact(t *seampb.Txn, limit time.Duration, then func(*seampb.Response)) *Call {
	c := co.c
	text, _ := (&seampb.Txn{Checks: t.Checks, Then: t.Then, Otherwise: t.Otherwise, RequestId: t.RequestId}).MarshalVT()
	judged := c.txns.named[string(text)]
	if judged == nil {
		judged = c.history.BeginTxn(t)
	}
	if len(t.RequestId) > 0 {
		c.txns.named[string(text)] = judged
	}
	return co.submit(t, judged, limit, then)
}

// TransactUnjudged is Transact for keys that the oracle does not know.
func (co *Coordinator) TransactUnjudged(t *seampb.Txn, limit time.Duration, then func(*seampb.Response)) *Call {
	return co.submit(t, nil, limit, then)
}

func (co *Coordinator) submit(t *seampb.Txn, judged *oracle.Txn, limit time.Duration, then func(*seampb.Response)) *Call {
	c := co.c
	call := &txnCall{Call: c.newCall(&seampb.Request{}, then), co: co, oracle: judged}
	call.deadline = c.now + limit
	co.waiting = append(slices.DeleteFunc(co.waiting, func(o *txnCall) bool { return o.Response != nil }), call)
	for part := range t.Parts {
		if co.Home == nil && part.Writes {
			co.Home = part.Key
		}
	}
	own := &call.transaction
	if err := own.Plan(t); err != nil {
		call.finish(&seampb.Response{Error: &seampb.Error{Code: seampb.Error_INVALID_ARGUMENT, Message: err.Error()}})
		return call.Call
	}
	call.share()
	own.Caller, own.Arrived, own.Deadline = call, c.now, call.deadline
	co.awake(func() {
		co.logic.Submit(own)
		co.advanceBy(c.now)
	})
	return call.Call
}

// committing notes the transactions of a Commit that is about to be sent.
func (co *Coordinator) committing(step *seampb.SessionStep) (calls []*txnCall) {
	co.checkSpans(step)
	b := &sentBatch{SessionStep: step}
	for _, own := range co.logic.Committing() {
		t := own.Caller.(*txnCall)
		if t.ran, calls = own.Outcome().CloneVT(), append(calls, t); t.oracle != nil {
			t.giveUpAttempts()
			t.attempts = append(t.attempts, t.oracle.Committing())
			b.attempts, b.outcomes = append(b.attempts, t.attempts[len(t.attempts)-1]), append(b.outcomes, t.ran)
		}
	}
	if len(calls) > 1 {
		co.c.counts.note(batched)
	}
	co.c.txns.undecided = append(co.c.txns.undecided, b)
	return calls
}

// checkSpans holds a session to one part for each lock (R26).
func (co *Coordinator) checkSpans(step *seampb.SessionStep) {
	if co.spansOf != step.Session.Nonce {
		co.spans, co.spansOf = nil, step.Session.Nonce
	}
	for p := range steps.Parts(step.Parts) {
		if slices.ContainsFunc(co.spans, func(o steps.Part) bool { return o.Grant == p.Grant && o.Meets(p.Extent) }) {
			co.c.Failf("%s has used its lock at %q twice", co.name, p.Key)
		} else if p.IsSpan() {
			co.spans = append(co.spans, p)
		}
	}
}

// giveUpAttempts is called when the coordinator acts as if none so far can commit. One that only reads may run again though it has.
func (t *txnCall) giveUpAttempts() {
	for _, a := range t.attempts {
		if err := a.Aborted(); err != nil {
			t.c.Failf("%w", err)
		}
	}
}

// HangUp has the caller of a transaction stop waiting, with no warning.
func (call *Call) HangUp() { call.hungUp = true }

func (t *txnCall) Gone() bool { return t.hungUp }

func (t *txnCall) Done(own *coordinator.Transaction) {
	c, response := t.c, own.Response()
	if !t.co.alive() {
		return
	} else if t.Response != nil {
		c.Failf("%v was answered twice", t.oracle)
	}
	if len(response.Error.GetContended()) > 0 {
		c.counts.note(sentBack)
	}
	switch result := response.Result; {
	case t.oracle == nil:
	case result != nil:
		c.counts.note(map[bool]string{false: transacted, true: "transactions replayed"}[result.Replayed])
		if err := t.oracle.Answered(result, t.attempts); err != nil {
			c.Failf("%w", err)
		}
	case response.Error.Code != seampb.Error_UNKNOWN_OUTCOME:
		t.giveUpAttempts()
	}
	t.Result, response.Result = response.Result, nil
	t.Response = response // its caller may submit another, which must wait until the logic has returned
	c.After(own.Pause(), func() { t.finish(response) })
}

// observeStep learns a batch's fate from its home's answer. One that has committed is kept there until its parts have been passed on.
func (c *Cluster) observeStep(step *seampb.SessionStep, reply *seampb.StepReply, node string) error {
	if c.countAddLocks(reply); len(reply.Lost) > 0 && !c.txns.mayLose {
		p, _ := steps.FirstPart(reply.Lost)
		return fmt.Errorf("the part for %q has committed, and never applied", p.Key)
	}
	if step.Kind != seampb.SessionStep_COMMIT || reply.Status == seampb.StepReply_REBOOTED {
		return nil
	}
	return c.decide(step.Session, node, func(b *sentBatch) (known, committed bool) {
		return b.Batch == step.Batch, reply.Status == seampb.StepReply_DONE
	})
}

// observeUnlocks learns it from whoever releases one of its locks.
func (c *Cluster) observeUnlocks(step *seampb.SessionStep) {
	err := c.decide(step.Session, "an Unlock", func(b *sentBatch) (known, committed bool) {
		for sent := range steps.Parts(step.Parts) {
			for kept := range steps.Parts(b.Parts) {
				if sent.Grant == kept.Grant && sent.Meets(kept.Extent) {
					return true, sent.Through != 0
				}
			}
		}
		return false, false
	})
	if err != nil {
		c.Failf("%w", err)
	}
}

// decide tells the oracle of the batches that have committed. Of those that have not it hears nothing, so none of their writes may ever show.
func (c *Cluster) decide(s *seampb.Session, from string, fate func(*sentBatch) (known, committed bool)) (err error) {
	c.txns.undecided = slices.DeleteFunc(c.txns.undecided, func(b *sentBatch) bool {
		if b.Session.Nonce != s.Nonce {
			return false
		}
		known, committed := fate(b)
		for i := 0; known && committed && i < len(b.attempts); i++ {
			err = cmp.Or(err, b.attempts[i].Decided(b.outcomes[i], from))
		}
		return known
	})
	return err
}

// doubtBatches is for the history of a copy of the cluster, or of its salvage, where any undecided batch may turn out to have committed.
func (c *Cluster) doubtBatches(h *oracle.History) *oracle.History {
	for _, b := range c.txns.undecided {
		for i, a := range b.attempts {
			a.Doubt(h, b.outcomes[i])
		}
	}
	return h
}
