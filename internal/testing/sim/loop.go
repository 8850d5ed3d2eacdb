package sim

import (
	"container/heap"
	"fmt"
	"math"
	"runtime/debug"
	"time"
)

// maxBurst is the most events that one second of virtual time may hold. More is
// a loop that feeds itself.
const maxBurst = 2_000_000

type event struct {
	at  time.Duration
	seq uint64 // orders the events of one instant
	run func()
}

type events []event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].seq < q[j].seq
}

func (q *events) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q = event{}, (*q)[:last]
	return e
}

// Now is the virtual time since the cluster was made.
func (c *Cluster) Now() time.Duration { return c.now }

// After schedules fn.
func (c *Cluster) After(d time.Duration, fn func()) {
	c.seq++
	heap.Push(&c.queue, event{c.now + d, c.seq, fn})
}

// every runs fn at the given interval, for as long as the cluster lasts.
func (c *Cluster) every(interval time.Duration, fn func()) {
	c.After(interval, func() {
		fn()
		c.every(interval, fn)
	})
}

// RunFor lets time pass.
func (c *Cluster) RunFor(d time.Duration) { c.RunUntil(d, func() bool { return false }) }

// RunUntil runs events until done, which it asks after each. It returns false if
// the limit passes first or a check fails.
func (c *Cluster) RunUntil(limit time.Duration, done func() bool) (ok bool) {
	defer c.catch()
	deadline := c.now + limit
	second, burst := c.now/time.Second, 0
	for c.err == nil {
		if done() {
			return true
		}
		if len(c.queue) == 0 || c.queue[0].at > deadline {
			c.now = deadline
			return false
		}
		e := heap.Pop(&c.queue).(event)
		c.now = e.at
		c.trace.advance(c.now)
		if c.now/time.Second != second {
			second, burst = c.now/time.Second, 0
		}
		if burst++; burst > maxBurst {
			c.Failf("the cluster is spinning")
		}
		c.counts.Events++
		e.run()
	}
	return false
}

// catch is deferred around the stores' code, whose panics are findings.
func (c *Cluster) catch() {
	if p := recover(); p != nil {
		c.panicked = true
		c.Failf("panic: %v\n%s", p, debug.Stack())
	}
}

// Failf ends the run, unless something else already has.
func (c *Cluster) Failf(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("at %v: %w", c.now, fmt.Errorf(format, args...))
		c.Logf("FAILED %v", c.err)
	}
}

// Err returns the first check that failed.
func (c *Cluster) Err() error {
	if c.err == errSalvaged {
		return nil
	}
	return c.err
}

// A Delay is a distribution of waits.
type Delay struct {
	// Usual is the mean of most of them.
	Usual time.Duration
	// With the given Odds a wait is longer, up to Worst.
	Odds  float64
	Worst time.Duration
}

func (c *Cluster) draw(d Delay) time.Duration {
	if c.chance(d.Odds) {
		return c.between(d.Usual, d.Worst)
	}
	return d.Usual/2 + time.Duration(c.rnd.Int64N(int64(d.Usual)+1))
}

// between gives each order of magnitude the same chance.
func (c *Cluster) between(least, most time.Duration) time.Duration {
	doublings := int(math.Log2(float64(most/least))) + 1
	d := least << c.rnd.IntN(doublings)
	return min(most, d+time.Duration(c.rnd.Int64N(int64(d))))
}

func (c *Cluster) chance(odds float64) bool { return odds > 0 && c.rnd.Float64() < odds }

func pick[T any](c *Cluster, from ...T) T { return from[c.rnd.IntN(len(from))] }
