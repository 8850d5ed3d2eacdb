package store

import (
	"sync"

	"github.com/seamkv/seam/internal/replica"
)

// jobQueue runs a few background jobs at a time. A job pins its data only when
// its turn comes, so a long queue holds on to nothing.
type jobQueue struct {
	mu      sync.Mutex
	slots   int
	waiting []queuedJob
}

type queuedJob struct {
	worker *worker
	start  func() replica.Job
}

func (w *worker) Background(urgent bool, start func() replica.Job) {
	q := &w.store.idleJobs
	if urgent {
		q = &w.store.urgentJobs
	}
	q.mu.Lock()
	q.waiting = append(q.waiting, queuedJob{w, start})
	q.mu.Unlock()
	q.startNext(0)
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

func (q *jobQueue) run(s *Store, job replica.Job) {
	s.runtime.Go(TaskSweep, func() {
		done, err := job.Step()
		if err != nil {
			s.fail(err)
		}
		if !done && !s.stopped.Load() {
			q.run(s, job)
			return
		}
		job.Close()
		q.startNext(1)
	})
}
