package ledger

import "sync"

// callers runs jobs on goroutines that are kept, with the deep stacks that gRPC has
// grown. The last to finish goes first: the collector shrinks a stack that rests.
type callers struct {
	turns chan struct{} // holds a token for each job that is running

	mu     sync.Mutex
	idle   []chan func()
	closed bool
}

// run starts a job, once there is a turn for it.
func (c *callers) run(job func()) {
	c.turns <- struct{}{}
	c.mu.Lock()
	var jobs chan func()
	if last := len(c.idle) - 1; last >= 0 {
		jobs, c.idle = c.idle[last], c.idle[:last]
	}
	c.mu.Unlock()
	if jobs == nil {
		jobs = make(chan func(), 1)
		go c.serve(jobs)
	}
	jobs <- job
}

func (c *callers) serve(jobs chan func()) {
	for job := range jobs {
		job()
		<-c.turns
		if !c.rest(jobs) {
			return
		}
	}
}

func (c *callers) rest(jobs chan func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return false
	}
	c.idle = append(c.idle, jobs)
	return true
}

func (c *callers) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, jobs := range c.idle {
		close(jobs)
	}
	c.idle, c.closed = nil, true
}
