package store

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

const (
	// A round takes only so many timers and visits, so that requests are not kept
	// waiting while thousands of ranges are looked over.
	maxTimers, maxBulk = 48, 96
	// Timers fall on a grid, so dozens are due at once, in every worker. A round that has calls takes fewTimers, unless they are timersOverdue.
	fewTimers, timersOverdue = 8, 10 * time.Millisecond
)

// worker runs a fixed share of the store's replicas, in rounds. A round takes all
// that has arrived, and ends with one write to the log, one to the engine, and one
// batch for each peer. So batches grow with the load, and need no timer.
type worker struct {
	store     *Store
	loop      int
	scheduler scheduler
	// busySince is when the current round last got anywhere, or 0.
	busySince atomic.Int64

	// The rest belongs to the round, or to whoever holds the world exclusively.
	spare     inbox
	now       time.Duration
	random    *rand.Rand
	timers    timerHeap
	wakesAt   time.Duration
	bulk      []visit
	scheduled []*replica.Replica
	active    []*replica.Replica
	replays   replays
	turns     turns
	commits   commits

	ahead    mvcc.Lookahead
	replies  admission.Replies
	scratch  apply.Scratch
	batch    *mvcc.Batch
	logBatch *raftlog.Batch
	links    links
	draft    wire.Message
	outbox   outbox
	// logWrite waits for logBatch to be durable.
	logWrite    *logWrite
	spareWrites []*logWrite
	resubmits   []admission.Call
	exclusive   []func() error
	// collecting has the replicas whose removal is about to be tried.
	collecting map[*replica.Replica]bool
}

func newWorker(s *Store, loop int, seed uint64) *worker {
	w := &worker{
		store: s, loop: loop, now: s.runtime.Mono(), random: rand.New(rand.NewPCG(seed, 0)),
		batch: s.env.Engine.NewBatch(), logBatch: s.env.Log.NewBatch(), collecting: map[*replica.Replica]bool{},
		scheduler: scheduler{runtime: s.runtime, loop: loop, late: lateLine{always: s.alwaysLate}},
		links:     links{peers: map[uint64]*peerLinks{}, nextNumber: 1},
	}
	w.logWrite = w.newLogWrite()
	return w
}

func (w *worker) run() (next time.Duration) {
	s := w.store
	defer w.busySince.Store(0)
	steps, next, err := w.round()
	if err == nil && len(steps) > 0 {
		for i, step := range steps {
			steps[i] = func() error { w.noteProgress(); return step() }
		}
		w.busySince.Store(0) // the rounds that it waits for are judged by their own progress
		err = s.runExclusively(steps)
	}
	if err != nil {
		s.fail(err)
	}
	return next
}

// noteProgress returns the time. A worker that is only slow must not be taken for hung.
func (w *worker) noteProgress() time.Duration {
	now := w.store.runtime.Mono()
	w.busySince.Store(int64(now))
	return now
}

// round returns the steps that must be run exclusively.
func (w *worker) round() (steps []func() error, next time.Duration, err error) {
	w.store.world.RLock()
	defer w.store.world.RUnlock()
	w.now = w.noteProgress()
	since := w.takeInputs()

	w.active, w.scheduled = w.scheduled, w.active[:0]
	prefetch.Each(w.active, replica.PrefetchDepth, func(r **replica.Replica, depth int) {
		if g := (*r).Raft(); g.CanApply() && (g.Leads() || !w.scheduler.late.wasBusy) { // the others have just been fetched for their calls, or apply late
			(*r).Prefetch(depth)
		} else if depth == 0 {
			(*r).Requests().PrefetchAwaited()
		}
	}, func(r **replica.Replica) {
		(*r).Queued = false
		(*r).Raft().Advance()
	})
	w.flush() // the followers and the disk get to work while this store applies
	if err := w.applyActive(); err != nil {
		return nil, 0, err
	}
	w.flush()

	if since != 0 {
		waited := w.store.runtime.Mono() - since
		w.store.control.pressure.note(waited)
		w.store.env.Peers.NoteRound(waited)
	}
	w.scheduler.endRound(slices.ContainsFunc(w.links.busy, (*raftgroup.Link).AwaitsAcks))
	steps, w.exclusive = w.exclusive, nil
	w.wakesAt = w.nextRound()
	return steps, w.wakesAt, nil
}

// takeInputs returns when the first of them arrived, or 0.
func (w *worker) takeInputs() time.Duration {
	in := w.scheduler.beginRound(w.spare, w.hasLogWork())
	w.links.round++
	w.replays.resume(w.now, w.store.Pressure(), w.scheduler.late.wasBusy)
	for _, lw := range in.durable {
		w.takeDurable(lw)
	}
	for _, post := range in.posts {
		post()
	}
	w.bulk = append(w.bulk, in.bulk...)
	visits := w.bulk[:min(len(w.bulk), maxBulk)]
	eachPrefetched(visits, func(v visit) *replica.Replica { return v.replica }, func(v visit) { v.do(v.replica) })
	clear(visits)
	w.bulk = w.bulk[len(visits):]
	w.deliver(in.messages)
	w.turns.add(w.now, in.limited)
	in.calls = w.turns.take(w.now, in.calls)
	for i := range in.calls[:min(len(in.calls), 4*prefetch.Group)] {
		in.calls[i].Prefetch()
	}
	w.scheduler.noteCalls(in.calls, w.now)
	eachPrefetched(in.calls, func(c assignedCall) *replica.Replica { return c.replica }, func(c assignedCall) { c.replica.Requests().Handle(c.Call) })
	due := make([]timer, 0, maxTimers)
	if len(in.calls) > 0 && len(w.timers) > 0 && w.now < w.timers[0].at+timersOverdue {
		due = due[:0:fewTimers]
	}
	eachPrefetched(w.timers.expired(w.now, due), timer.replica, func(t timer) { t.alarm.Ring(t.at) })
	w.commits.logIfDue(w.now)

	clear(in.posts)
	clear(in.durable)
	clear(in.messages)
	clear(in.calls)
	clear(in.limited)
	w.spare = inbox{posts: in.posts[:0], durable: in.durable[:0], messages: in.messages[:0], calls: in.calls[:0], limited: in.limited[:0]}
	return in.since
}

// flush hands on what the replicas have produced.
func (w *worker) flush() {
	s := w.store
	w.flushLinks()
	if w.hasLogWork() { // first, since it takes the longest
		w.beginWrite()
	}
	w.outbox.send(s)
	if calls := w.resubmits; len(calls) > 0 {
		w.resubmits = nil
		s.runtime.Go(TaskRead, func() { s.route(calls) })
	}
}

func (w *worker) nextRound() time.Duration {
	next := w.scheduler.nextRound(w.now + time.Hour)
	if len(w.bulk)+len(w.scheduled)+len(w.outbox)+len(w.resubmits)+len(w.exclusive) > 0 || w.hasLogWork() || w.links.unflushed {
		return w.now
	}
	if len(w.replays.line) > 0 {
		next = min(next, max(w.now, w.replays.restUntil))
	}
	if w.links.due != 0 {
		next = min(next, w.links.due)
	}
	if w.turns.waiting {
		next = min(next, w.turns.nextAt)
	}
	if len(w.commits.groups) > 0 {
		next = min(next, w.commits.due)
	}
	if len(w.timers) > 0 {
		next = min(next, w.timers[0].at)
	}
	return next
}

// runExclusively runs steps while no worker is in a round, so that they may use
// any replica. The workers flush what they leave behind.
func (s *Store) runExclusively(steps []func() error) error {
	s.world.Lock()
	defer s.world.Unlock()
	now := s.runtime.Mono()
	for _, w := range s.workers {
		w.now = now
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	for _, w := range s.workers {
		if w.nextRound() < w.wakesAt {
			w.scheduler.wake()
		}
	}
	return nil
}

// abandon answers the calls that no replica has taken.
func (w *worker) abandon() {
	calls := slices.Concat(w.scheduler.inbox.calls, w.scheduler.inbox.limited)
	for _, lane := range w.turns.lanes {
		calls = append(calls, lane.calls...)
	}
	for _, c := range calls {
		w.resubmits = append(w.resubmits, c.Call)
	}
	for _, c := range w.resubmits {
		c.Refuse(seampb.Error_UNAVAILABLE, nil, "the store is closing")
	}
}
