package store

import (
	"errors"
	"os"
	"strconv"
	"sync"
	"time"
)

// Running is a store on real goroutines and clocks.
type Running struct {
	*Store
	runtime *machine
}

// Start opens a store and runs its loops. It supplies cfg.Runtime itself.
func Start(cfg Config) (*Running, error) {
	m := &machine{started: time.Now(), failed: make(chan error, 1), stop: make(chan struct{})}
	for range max(cfg.Workers, 1) + 1 {
		m.wake, m.runners = append(m.wake, make(chan struct{}, 1)), append(m.runners, runner{timer: time.NewTimer(0)})
	}
	cfg.Runtime, cfg.watchReads = m, true
	s, err := Open(cfg)
	if err != nil {
		return nil, err
	}
	for loop := range s.Loops() {
		m.work.Go(func() { m.runLoop(s, loop) })
	}
	return &Running{s, m}, nil
}

// Failed delivers the error that stopped the store. Stop must still be called.
func (r *Running) Failed() <-chan error { return r.runtime.failed }

// wedgedGrace is how long work has to finish once the engine is wedged.
const wedgedGrace = 2 * time.Second

// Stop ends the loops, waits for the work in progress, and closes the store. Work that
// is stuck in a wedged engine is left behind with its memtables, and writes nothing more.
func (r *Running) Stop() error {
	r.stopped.Store(true)
	r.Engine().Interrupt()
	closed := make(chan error, 1)
	go func() {
		for r.visitors.Load() > 0 {
			time.Sleep(time.Millisecond)
		}
		close(r.runtime.stop)
		r.runtime.work.Wait()
		closed <- r.Close()
	}()
	select {
	case err := <-closed:
		return err
	case <-r.Engine().Wedged():
	}
	select {
	case err := <-closed:
		return err
	case <-time.After(wedgedGrace):
		r.Engine().Abandon()
		return errors.New("some of the store's work is stuck in its failed engine")
	}
}

// machine is the real Runtime.
type machine struct {
	started time.Time
	wake    []chan struct{}
	runners []runner
	failed  chan error
	stop    chan struct{}
	work    sync.WaitGroup
}

func (m *machine) Wall() int64          { return time.Now().UnixNano() }
func (m *machine) Mono() time.Duration  { return time.Since(m.started) + time.Second }
func (m *machine) Go(_ Task, fn func()) { m.work.Go(fn) }
func (m *machine) Fail(err error)       { m.failed <- err }

func (m *machine) Wake(loop int) {
	select {
	case m.wake[loop] <- struct{}{}:
	default:
	}
}

// These are trials, chosen by adding them up in SEAM_TRIALS. journal/frames.md has what they gain and cost.
const (
	peersRun = 1 << iota
	clientsRun
	framesWait
)

var trials, _ = strconv.Atoi(os.Getenv("SEAM_TRIALS"))

type runner struct {
	sync.Mutex
	timer  *time.Timer
	setFor time.Duration
}

func (m *machine) runHere(s *Store, loop int) bool {
	if !m.runners[loop].TryLock() {
		return false
	}
	m.round(s, loop)
	return true
}

func (m *machine) round(s *Store, loop int) {
	r := &m.runners[loop]
	defer r.Unlock()
	switch next := s.Run(loop); {
	case next <= m.Mono():
		m.Wake(loop)
	case next != r.setFor:
		r.setFor = next
		r.timer.Reset(next - m.Mono())
	}
}

func (m *machine) runLoop(s *Store, loop int) {
	r := &m.runners[loop]
	defer r.timer.Stop()
	for {
		select {
		case <-m.stop:
			return
		case <-m.wake[loop]:
			r.Lock()
		case <-r.timer.C:
			r.Lock()
			r.setFor = 0
		}
		m.round(s, loop)
	}
}
