package store

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
)

// Waking a worker costs far more than a write does, so it is woken only for what somebody waits for. The end of its
// log's write, and a peer's acknowledgement, are taken with the next round unless a commit needs them. A link's timer
// bounds that wait.

const (
	// gatherAtMost keeps a slow disk from delaying commits that other stores' disks have made. Whoever
	// brings more work after that wakes the worker. If nobody does, its timer rings at gatherTimeout.
	gatherAtMost, gatherTimeout = 600 * time.Microsecond, 4 * time.Millisecond
	// A worker gathers only if it writes to the log this often.
	gatherFrom = 2 * time.Millisecond
	// waveLasts is about how long a coordinator takes over a full round.
	waveLasts = 50 * time.Millisecond
)

type inbox struct {
	posts []func()
	// durable is the worker's writes that have become so.
	durable []*logWrite
	// bulk is visits, which come by the thousand. A few are made in each round.
	bulk     []visit
	messages []delivery
	// limited is the calls that must wait for their turns.
	calls, limited []assignedCall
	// bytes is the size of the log entries in messages, and acks counts the frames among them that only acknowledge.
	bytes, acks int
	// since is when the worker was first wanted for any of it.
	since time.Duration
}

type assignedCall struct {
	admission.Call
	replica *replica.Replica
}

// awaited is what a worker wants to be woken for, besides the inputs that always do that.
type awaited struct{ log, acks bool }

func (w *worker) wanted() bool {
	in := &w.inbox
	return len(in.posts)+len(in.bulk)+len(in.calls)+len(in.limited) > 0 || len(in.messages) > in.acks ||
		w.awaited.log && len(in.durable) > 0 || w.awaited.acks && in.acks > 0
}

// deposit runs fill on the inbox, and wakes the worker if that is now due.
func (w *worker) deposit(fill func(*inbox)) {
	if w.fill(fill) {
		w.wake()
	}
}

func (w *worker) wake() { w.store.runtime.Wake(w.loop) }

// fill is deposit, but leaves it to the caller to bring about the round.
func (w *worker) fill(fill func(*inbox)) (due bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fill(&w.inbox)
	if !w.woken && w.wanted() {
		now := w.store.runtime.Mono()
		if w.inbox.since == 0 {
			w.inbox.since = now
		}
		due = now >= w.gatherUntil
		w.woken = due
	}
	return due
}

// noteWave keeps a worker from gathering while its calls are all a coordinator's steps. No more of those come until the last
// is answered, so gathering would only put the other stores' appends off to a later sync (journal/decisions/coordinator-speed.md).
func (w *worker) noteWave(calls []assignedCall) {
	if slices.ContainsFunc(calls, func(c assignedCall) bool { return c.Request.Write.GetStep() == nil }) {
		w.waveUntil = 0
	} else if len(calls) > 0 {
		w.waveUntil = w.now + waveLasts
	}
}

func (w *worker) inWave() bool { return w.now < w.waveUntil }

// await ends a round.
func (w *worker) await() {
	next := awaited{log: w.awaitsLog}
	for _, l := range w.links.busy {
		next.acks = next.acks || l.AwaitsAcks()
	}
	if next != w.awaited { // only the worker changes it
		w.deposit(func(*inbox) { w.awaited = next })
	}
}

func (w *worker) AwaitLog() { w.awaitsLog = true }

type visit struct {
	replica *replica.Replica
	do      func(*replica.Replica)
}

// visit has the worker of each of some replicas call do, in no hurry.
func (s *Store) visit(replicas []*replica.Replica, do func(*replica.Replica)) {
	visits := make([][]visit, len(s.workers))
	for _, r := range replicas {
		loop := s.workerOf(r.RangeID()).loop
		visits[loop] = append(visits[loop], visit{r, do})
	}
	for _, w := range s.workers {
		w.deposit(func(in *inbox) { in.bulk = append(in.bulk, visits[w.loop]...) })
	}
}
