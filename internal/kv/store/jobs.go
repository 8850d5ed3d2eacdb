package store

import (
	"slices"
	"sync"

	"github.com/seamkv/seam/internal/kv/storeenv"
)

// jobQueue runs a few background jobs at a time. But for a digest, a job pins its data only when
// its turn comes, so a long queue holds on to nothing.
type jobQueue struct {
	mu      sync.Mutex
	pace    pace
	slots   int
	waiting []queuedJob
	// resting jobs are between steps or before the first, and keep their data pinned.
	resting []storeenv.Job
}

type queuedJob struct {
	worker *worker
	start  func() storeenv.Job
}

func (w *worker) Background(urgency storeenv.Urgency, start func() storeenv.Job) {
	q := &w.store.jobs[urgency]
	q.mu.Lock()
	q.waiting = append(q.waiting, queuedJob{w, start})
	q.mu.Unlock()
	q.startNext(0)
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

// startNext gives back some slots, and fills one if it can.
func (q *jobQueue) startNext(freed int) {
	q.mu.Lock()
	q.slots += freed
	if q.slots == 0 || len(q.waiting) == 0 {
		q.mu.Unlock()
		return
	}
	next := q.waiting[0]
	q.slots, q.waiting = q.slots-1, q.waiting[1:]
	q.mu.Unlock()
	next.worker.Post(func() {
		if job := next.start(); job != nil {
			q.run(next.worker.store, job)
		} else {
			q.startNext(1)
		}
	})
}

// run takes a step. The job keeps its slot through the rest that follows, even the last.
func (q *jobQueue) run(s *Store, job storeenv.Job) {
	var done bool
	s.control.paced(TaskGC, q.pace, func() {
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
			q.startNext(1)
			return
		}
		q.run(s, q.wake(job))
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
