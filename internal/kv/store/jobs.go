package store

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

// jobQueue runs a few background jobs at a time. But for a digest, a job pins its data only when
// its turn comes, so a long queue holds on to nothing.
//
// Its jobs yield to the foreground at its pace, but the longer the oldest has waited, the more cores
// they are owed: one at half of the queue's patience, and four at the whole of it.
type jobQueue struct {
	mu      sync.Mutex
	pace    pace
	slots   int
	owed    float64
	waiting []queuedJob
	// begun has the times at which the jobs that have slots were queued, oldest first.
	begun []time.Duration
	// resting jobs are between steps or before the first, and keep their data pinned.
	resting []storeenv.Job
}

type queuedJob struct {
	worker *worker
	start  func() storeenv.Job
	since  time.Duration
}

func (w *worker) Background(urgency storeenv.Urgency, start func() storeenv.Job) {
	q := &w.store.jobs[urgency]
	q.mu.Lock()
	q.waiting = append(q.waiting, queuedJob{w, start, w.store.runtime.Mono()})
	q.mu.Unlock()
	q.fillSlots()
}

// maxDigests bounds the digests that wait, and so what they pin. The urgent ones follow snapshots, and come as many at once.
var maxDigests = [...]int{storeenv.Checking: 16, storeenv.Vouching: 128}

func (w *worker) Digest(urgency storeenv.Urgency, job storeenv.Job) bool {
	q := &w.store.jobs[urgency]
	q.mu.Lock()
	fits := len(q.resting) < maxDigests[urgency]
	if fits {
		q.resting = append(q.resting, job)
	}
	q.mu.Unlock()
	if !fits {
		job.Close()
		return false
	}
	w.Background(urgency, func() storeenv.Job { return q.wake(job) })
	return true
}

// wake takes a job out of those that rest.
func (q *jobQueue) wake(job storeenv.Job) storeenv.Job {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.resting = slices.DeleteFunc(q.resting, func(other storeenv.Job) bool { return other == job })
	return job
}

// hurryJobs sets what each queue is owed. The workers' number stands for the cores.
func (c *control) hurryJobs() {
	s := c.store
	for urgency := range s.jobs {
		q, patience := &s.jobs[urgency], controller.Patience(s.env.Settings(), storeenv.Urgency(urgency))
		if patience == 0 {
			continue
		}
		late := float64(q.delay(c.now)) / float64(patience)
		q.mu.Lock()
		q.owed = min(4*late*late, float64(len(s.workers)+1))
		q.mu.Unlock()
		q.fillSlots()
	}
}

// delay is how long ago the oldest job that has not ended was queued.
func (q *jobQueue) delay(now time.Duration) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case len(q.begun) > 0:
		return max(now-q.begun[0], 0)
	case len(q.waiting) > 0:
		return max(now-q.waiting[0].since, 0)
	}
	return 0
}

// collectionDelay is the longest delay of the queues that must keep up with the writes.
func (s *Store) collectionDelay() (longest time.Duration) {
	for urgency := range s.jobs {
		if controller.Patience(s.env.Settings(), storeenv.Urgency(urgency)) != 0 {
			longest = max(longest, s.jobs[urgency].delay(s.runtime.Mono()))
		}
	}
	return longest
}

func (q *jobQueue) fillSlots() {
	for next, ok := q.takeSlot(); ok; next, ok = q.takeSlot() {
		next.worker.Post(func() {
			if job := next.start(); job != nil {
				q.run(next.worker.store, job, next.since)
			} else {
				q.freeSlot(next.since)
			}
		})
	}
}

func (q *jobQueue) takeSlot() (next queuedJob, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 || len(q.begun) >= max(q.slots, int(math.Ceil(q.owed))) {
		return next, false
	}
	next, q.waiting = q.waiting[0], q.waiting[1:]
	q.begun = append(q.begun, next.since)
	return next, true
}

func (q *jobQueue) freeSlot(since time.Duration) {
	q.mu.Lock()
	i := slices.Index(q.begun, since)
	q.begun = slices.Delete(q.begun, i, i+1)
	q.mu.Unlock()
	q.fillSlots()
}

// paceNow shares what is owed among the jobs that have slots.
func (q *jobQueue) paceNow() pace {
	q.mu.Lock()
	defer q.mu.Unlock()
	p := q.pace
	if slots := float64(len(q.begun)); q.owed*float64(p.parts) > slots {
		p.parts = max(time.Duration(slots/q.owed), 1)
	}
	return p
}

// run takes a step of a job that was queued at some time. The job keeps its slot through the rest that follows, even the last.
func (q *jobQueue) run(s *Store, job storeenv.Job, since time.Duration) {
	var done bool
	s.control.paced(TaskGC, q.paceNow(), func() {
		var err error
		if done, err = job.Step(); err != nil {
			s.readFailed(err)
		}
		if done = done || err != nil || s.stopped.Load(); done {
			job.Close()
			return
		}
		q.mu.Lock()
		defer q.mu.Unlock()
		q.resting = append(q.resting, job)
	}, func() {
		if done {
			q.freeSlot(since)
			return
		}
		q.run(s, q.wake(job), since)
	})
}

// close ends the jobs whose next step will never come.
func (q *jobQueue) close() {
	for _, job := range q.resting {
		job.Close()
	}
}

func (q *jobQueue) waitingDigests() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.resting)
}
