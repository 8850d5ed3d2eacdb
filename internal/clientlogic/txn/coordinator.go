// Package txn is the caller's side of a transaction: how it is cut into legs, what is sent
// where, when to try again, and how anyone finishes one whose caller has died.
// docs/transactions.md has the protocol.
//
// It has no clock, threads or connections of its own. The Go client and the simulator each
// give it a [Cluster], so the simulator tests the code that users run. It stores nothing
// that an answer depends on.
package txn

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// The errors that a coordinator makes or acts on. The Go client gives them to its users.
var (
	ErrInvalid         = errors.New("invalid request")
	ErrRefused         = errors.New("refused")
	ErrUnknownOutcome  = errors.New("outcome unknown")
	ErrForgotten       = fmt.Errorf("%w", ErrUnknownOutcome)
	ErrRequestIDReused = fmt.Errorf("%w: the request ID was already used for a different transaction", ErrInvalid)
	ErrUnconfirmed     = fmt.Errorf("%w: it was decided, but not every range has confirmed its part", ErrUnknownOutcome)
)

// Sender routes a step and retries it, until it has an answer or an error that is final. It calls
// then once, from anywhere. The error is an ErrUnknownOutcome if the step is a Commit that may apply.
type Sender interface {
	Send(w *seampb.Write, then func(*seampb.Response, error))
}

// Passer is a Sender that can also pass on what ranges have said. A Cluster or a Caller that
// is not one names no incarnation, and so is not safe across a restore.
type Passer interface {
	Sender
	// Pass is Send, but each request names the incarnation that heard has for the store that it goes to.
	Pass(w *seampb.Write, heard Heard, then func(*seampb.Response, error))
}

// Cluster is a coordinator's world. What it sends has no caller waiting for it.
type Cluster interface {
	Sender
	// Range returns the cached descriptor of a key's range. If there is none, it looks for one.
	Range(key []byte) *seampb.Descriptor
	After(time.Duration, func())
	// Now is the cluster's clock, and Mono a monotonic one. No answer depends on either.
	Now() int64
	Mono() time.Duration
	Random() uint64
}

// Caller is whoever waits for one transaction. What it sends ends with its patience.
type Caller interface {
	Sender
	// Expired returns why there must be no further attempt, or nil.
	Expired() error
	// Done is called once.
	Done(*seampb.TxnResult, error)
}

// Coordinator runs the transactions of one process. It is safe for concurrent use.
type Coordinator struct {
	cluster    Cluster
	window     window
	heat       heat
	closer     closer
	recovering recovering
	pace       pace
	standings  standings
	// finishing counts the steps in flight that no caller waits for.
	finishing atomic.Int64
}

// New returns a coordinator.
func New(cluster Cluster) *Coordinator {
	return &Coordinator{cluster: cluster, window: window{base: minWindow, probes: map[uint64]*probe{}}}
}

// Run starts a transaction, which must not change until the caller is told that it is done.
func (co *Coordinator) Run(txn *seampb.Txn, caller Caller) {
	t := &transaction{co: co, caller: &watched{Caller: caller}, asked: co.cluster.Mono()}
	if asked := txn.GetAsked(); asked > 0 {
		age := time.Duration(co.cluster.Now() - asked)
		t.asked, t.behindCaller = t.asked-max(age, 0), age < 0
	}
	if err := t.make(txn); err != nil {
		caller.Done(nil, err)
		return
	}
	if t.standing = co.standings.of(txn.RequestId); t.stoodAside {
		t.since = min(t.since, co.cluster.Now()) // it gave way to callers that still had time, and a repeat is one (R33)
	}
	co.enter(t)
}

// Flush sends what it has been saving up, and reports whether nothing is left to finish.
func (co *Coordinator) Flush() (idle bool) {
	idle = co.finishing.Load() == 0
	co.flushCloses(true)
	return idle && co.finishing.Load() == 0
}

// finish sends a step that no caller waits for. If it fails, the leaders will do the rest.
func (co *Coordinator) finish(w *seampb.Write, then func(*seampb.Response, error)) {
	co.finishing.Add(1)
	co.cluster.Send(w, func(resp *seampb.Response, err error) {
		then(resp, err)
		co.finishing.Add(-1)
	})
}

// An id names an attempt.
type id struct {
	nonce uint64
	born  int64
}

var noMutation = &seampb.Mutation{}

// step returns a write and its command, which are allocated together.
func (i id) step(kind seampb.TxnCommand_Kind, key []byte) *seampb.Write {
	both := &struct {
		seampb.Write
		command seampb.TxnCommand
	}{}
	w := &both.Write
	w.Key, w.Nonce, w.Born, w.Mutation, w.Txn, both.command.Kind = key, i.nonce, i.born, noMutation, &both.command, kind
	return w
}
