package store

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Running is a store on real goroutines and clocks.
type Running struct {
	*Store
	runtime *machine
}

// Start opens a store and runs its loops. It supplies cfg.Runtime itself.
func Start(cfg Config) (*Running, error) {
	m := &machine{started: cmp.Or(cfg.Epoch, time.Now()), failed: make(chan error, 1), stop: make(chan struct{}), flushes: make(chan func())}
	m.loops = make([]loopState, max(cfg.Workers, 1)+1)
	for i := range m.loops {
		m.loops[i].wake, m.loops[i].timer = make(chan struct{}, 1), time.NewTimer(0)
	}
	cfg.Runtime, cfg.watchReads = m, true
	s, err := Open(cfg)
	if err != nil {
		return nil, err
	}
	for loop := range s.Loops() {
		m.loops[loop].lent = func() { m.runLent(s, loop) }
		m.work.Go(func() { m.runLoop(s, loop) })
	}
	m.work.Go(m.runFlushes)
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
	loops   []loopState
	// lendAt is when a reader may next run a round.
	lendAt  atomic.Int64
	flushes chan func()
	failed  chan error
	stop    chan struct{}
	work    sync.WaitGroup
}

type loopState struct {
	wake  chan struct{}
	timer *time.Timer
	// running is held for a round, and guards setFor, which is the timer's time.
	running sync.Mutex
	setFor  time.Duration
	// took is the length of the last round, and lent runs one on the caller's goroutine.
	took atomic.Int64
	lent func()
}

func (m *machine) Wall() int64         { return time.Now().UnixNano() }
func (m *machine) Mono() time.Duration { return time.Since(m.started) + time.Second }
func (m *machine) Fail(err error)      { m.failed <- err }

// Go gives the log's flushes to a goroutine whose stack has grown already, if that is free.
func (m *machine) Go(task Task, fn func()) {
	if task == TaskLog {
		select {
		case m.flushes <- fn:
			return
		default:
		}
	}
	m.work.Go(fn)
}

func (m *machine) runFlushes() {
	for {
		select {
		case flush := <-m.flushes:
			flush()
		case <-m.stop:
			return
		}
	}
}

func (m *machine) Wake(loop int) {
	select {
	case m.loops[loop].wake <- struct{}{}:
	default:
	}
}

func (m *machine) runLoop(s *Store, loop int) {
	l := &m.loops[loop]
	defer l.timer.Stop()
	for {
		select {
		case <-m.stop:
			return
		case <-l.wake:
			l.running.Lock()
		case <-l.timer.C:
			l.running.Lock()
			l.setFor = 0
		}
		m.round(s, loop)
		l.running.Unlock()
	}
}

// round runs one, with the loop's lock held.
func (m *machine) round(s *Store, loop int) (took time.Duration) {
	l, began := &m.loops[loop], m.Mono()
	next := s.Run(loop)
	now := m.Mono()
	switch l.took.Store(int64(now - began)); {
	case next <= now:
		m.Wake(loop)
	case next != l.setFor:
		l.setFor = next
		l.timer.Reset(next - now)
	}
	return now - began
}
