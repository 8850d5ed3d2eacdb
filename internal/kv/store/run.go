package store

import (
	"cmp"
	"errors"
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
	m := &machine{started: cmp.Or(cfg.Epoch, time.Now()), failed: make(chan error, 1), stop: make(chan struct{}), flushes: make(chan func())}
	for range max(cfg.Workers, 1) + 1 {
		m.wakes = append(m.wakes, make(chan struct{}, 1))
	}
	cfg.Runtime, cfg.watchReads = m, true
	s, err := Open(cfg)
	if err != nil {
		return nil, err
	}
	for loop := range s.Loops() {
		m.work.Go(func() { m.runLoop(s, loop) })
	}
	m.work.Go(m.runFlushes)
	return &Running{s, m}, nil
}

// Failed delivers the error that stopped the store. Stop must still be called.
func (r *Running) Failed() <-chan error { return r.runtime.failed }

// Sound reports whether the store has never failed.
func (r *Running) Sound() bool { return r.failure.Load() == nil }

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
	wakes   []chan struct{} // one for each loop
	flushes chan func()
	failed  chan error
	stop    chan struct{}
	work    sync.WaitGroup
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
	case m.wakes[loop] <- struct{}{}:
	default:
	}
}

func (m *machine) runLoop(s *Store, loop int) {
	timer, setFor := time.NewTimer(0), time.Duration(0)
	defer timer.Stop()
	for {
		select {
		case <-m.stop:
			return
		case <-m.wakes[loop]:
		case <-timer.C:
			setFor = 0
		}
		if next, now := s.Run(loop), m.Mono(); next <= now {
			m.Wake(loop)
		} else if next != setFor {
			setFor = next
			timer.Reset(next - now)
		}
	}
}
