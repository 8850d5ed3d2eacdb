// Package spin has a lock for what busy cores share, and hold for some microseconds.
package spin

import (
	"github.com/seamkv/seam/internal/base/trial"
	"runtime"
	"sync"
	"time"
)

// patience is less than it costs to sleep and be woken (journal/steady-tail.md).
const patience = 40 * time.Microsecond

var alone = runtime.NumCPU() == 1

// A Mutex is a sync.Mutex that tries for longer before it sleeps. The standard one gives up after
// a microsecond or so, and at once if its caller has just woken another goroutine.
type Mutex struct{ sync.Mutex }

// Lock returns with the lock held.
func (m *Mutex) Lock() {
	if !m.TryLock() {
		m.contend()
	}
}

func (m *Mutex) contend() {
	for began := time.Now(); !alone && trial.Level(trial.NoSpin) == 0 && time.Since(began) < patience; {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
