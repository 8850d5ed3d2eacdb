package store

import (
	"cmp"
	"errors"
	"github.com/seamkv/seam/internal/base/trial"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Running is a store on real goroutines and clocks.
type Running struct {
	*Store
	runtime *machine
}

// Start opens a store and runs its loops. It supplies cfg.Runtime itself.
func Start(cfg Config) (*Running, error) {
	m := &machine{started: cmp.Or(cfg.Epoch, time.Now()), failed: make(chan error, 1), stop: make(chan struct{}), flushes: make(chan func()), reads: make(chan func())}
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
	m.work.Go(func() { m.serve(m.flushes) })
	m.work.Go(func() { m.serve(m.reads) })
	m.work.Go(func() { m.serve(m.reads) })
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
	started        time.Time
	wakes          []chan struct{} // one for each loop
	flushes, reads chan func()
	failed         chan error
	stop           chan struct{}
	work           sync.WaitGroup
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
	if task == TaskRead && trial.On(4) {
		select {
		case m.reads <- fn:
			return
		default:
		}
	}
	m.work.Go(fn)
}

func (m *machine) serve(tasks chan func()) {
	for {
		select {
		case flush := <-tasks:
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
	if b := &bells[loop].state; b.Load() == 1 && b.CompareAndSwap(1, 0) {
		_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(b)), 129, 1, 0, 0, 0)
	}
}

var bells [16]struct {
	state atomic.Uint32
	_     [124]byte
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
func futexWait(word *atomic.Uint32, d time.Duration) {
	ts := syscall.Timespec{Nsec: int64(d)}
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), 128, 1, uintptr(unsafe.Pointer(&ts)), 0, 0)
	exitsyscall()
}

func (m *machine) runLoop(s *Store, loop int) {
	timer, setFor := time.NewTimer(0), time.Duration(0)
	defer timer.Stop()
	bell := &bells[loop]
	for locked, next := false, time.Duration(0); ; {
		if want := trial.On(5); want != locked {
			if locked = want; locked {
				runtime.LockOSThread()
			} else {
				runtime.UnlockOSThread()
			}
		}
		if trial.On(6) && loop < len(m.wakes)-1 {
			bell.state.Store(1)
			if left := min(next-m.Mono(), 50*time.Millisecond); len(m.wakes[loop]) == 0 && left > 0 {
				futexWait(&bell.state, left)
			}
			bell.state.Store(0)
			select {
			case <-m.stop:
				return
			case <-m.wakes[loop]:
			default:
			}
			next, setFor = s.Run(loop), 0
			if !trial.On(6) {
				m.Wake(loop)
			}
			timer.Stop()
			continue
		}
		select {
		case <-m.stop:
			return
		case <-m.wakes[loop]:
		case <-timer.C:
			setFor = 0
		}
		next = s.Run(loop)
		if now := m.Mono(); next <= now || setFor == 0 && false {
			m.Wake(loop)
		} else if next != setFor {
			setFor = next
			timer.Reset(next - now)
		}
	}
}
