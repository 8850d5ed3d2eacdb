// Package yield lets long background work step aside for whatever waits for its core.
//
// A lower priority would do so too. But a thread without privilege cannot raise its priority again,
// and one that is starved in the middle of its work holds up whoever needs its locks, or needs the
// world to stop. A Task steps aside only where it holds nothing (journal/stepping-aside.md).
package yield

import (
	"runtime"
	"time"
)

const (
	// A task waits for at most this many times as long as it works, so it cannot be starved.
	waitsPerWork = 3
	// It works for this long between, since stepping aside takes some microseconds.
	leastWork = 250 * time.Microsecond
	// It saves up no more waiting than this.
	maxCredit = 50 * time.Millisecond
)

// Task is one goroutine's work. The zero value is ready.
type Task struct {
	resumed time.Time
	credit  time.Duration
}

// Step gives the core to any goroutine or thread that is waiting for it. Either alone gains little.
// Call it every 100 µs or so, holding no lock.
func (t *Task) Step() {
	t.step(time.Now, func() {
		runtime.Gosched()
		core()
	})
}

func (t *Task) step(clock func() time.Time, stepAside func()) {
	now := clock()
	if now.Sub(t.resumed) < leastWork {
		return
	}
	t.credit = min(t.credit+waitsPerWork*min(now.Sub(t.resumed), maxCredit), maxCredit)
	if t.resumed = now; t.credit > 0 {
		stepAside()
		t.resumed = clock()
		t.credit -= t.resumed.Sub(now)
	}
}
