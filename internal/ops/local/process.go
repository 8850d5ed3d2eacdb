package local

import (
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
)

// process is one run of a node. A nil process has already ended.
type process struct {
	cmd    *exec.Cmd
	doomed atomic.Bool
	done   chan struct{}
	err    error // set before done is closed
}

// spawn starts cmd with its output appended to a file, and calls crashed if it
// exits without having been told to.
func spawn(cmd *exec.Cmd, logPath string, crashed func(error)) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = childAttributes()

	p := &process{cmd: cmd, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that made it ends, so that
		// thread must last as long as the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err != nil {
			return
		}
		p.err = cmd.Wait()
		unasked := !p.doomed.Load()
		close(p.done)
		if unasked {
			crashed(p.err)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *process) alive() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

func (p *process) signal(sig syscall.Signal) {
	if p != nil {
		_ = p.cmd.Process.Signal(sig) // It fails only if the process has ended.
	}
}

// end sends a signal after which an exit is no crash.
func (p *process) end(sig syscall.Signal) {
	p.doomed.Store(true)
	p.signal(sig)
}
