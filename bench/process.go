package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// defaultCPUs gives each node a quarter of this process's CPUs, up to four, and
// the driver the next ones, up to eight. With fewer than four they all share.
func defaultCPUs() (nodes, driver string, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return "", "", err
	}
	var cpus []string
	for i := 0; len(cpus) < set.Count(); i++ {
		if set.IsSet(i) {
			cpus = append(cpus, strconv.Itoa(i))
		}
	}
	list := func(from, to int) string { return strings.Join(cpus[from:min(to, len(cpus))], ",") }
	n := min(4, len(cpus)/4)
	if n == 0 {
		all := list(0, len(cpus))
		return all + "/" + all + "/" + all, all, nil
	}
	return list(0, n) + "/" + list(n, 2*n) + "/" + list(2*n, 3*n), list(3*n, 3*n+8), nil
}

// pinned prepares a command that runs on some CPUs, and dies with this process.
func pinned(cpus string, args []string) *exec.Cmd {
	cmd := exec.Command("taskset", append([]string{"--cpu-list", cpus}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

// cpuTime returns the user and system time of a running process, or else 0.
func cpuTime(pid int) time.Duration {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) < 13 {
		return 0
	}
	user, _ := strconv.Atoi(fields[11])
	system, _ := strconv.Atoi(fields[12])
	return time.Duration(user+system) * 10 * time.Millisecond
}

// node is a server, through all the processes that it has been.
type node struct {
	name, dir, cpus string
	// Seam's other address serves HTTP, and etcd's its peers.
	addr, otherAddr string
	args            []string
	tls             *tls.Config // how its HTTP is reached, if not in the clear

	mu      sync.Mutex
	process *os.Process // nil if it is not running
	exited  chan struct{}
	ending  bool          // the process was asked to exit
	spent   time.Duration // by processes that have exited, as are the next two
	peakRSS int64
	crashes error
}

func (n *node) start() error {
	out, err := os.OpenFile(n.dir+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer out.Close()
	cmd := pinned(n.cpus, n.args)
	cmd.Stdout, cmd.Stderr = out, out
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := cmd.Start(); err != nil {
		return err
	}
	n.process, n.exited, n.ending = cmd.Process, make(chan struct{}), false
	go func() {
		_ = cmd.Wait() // the state says how it ended
		n.mu.Lock()
		defer n.mu.Unlock()
		state := cmd.ProcessState
		n.spent += state.UserTime() + state.SystemTime()
		n.peakRSS = max(n.peakRSS, int64(state.SysUsage().(*syscall.Rusage).Maxrss)<<10)
		if !n.ending {
			n.crashes = errors.Join(n.crashes, fmt.Errorf("%s crashed (%v)", n.name, state))
		}
		n.process = nil
		close(n.exited)
	}()
	return nil
}

func (n *node) signal(sig syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.ending = n.ending || sig == syscall.SIGTERM || sig == syscall.SIGKILL
		_ = n.process.Signal(sig) // fails only if it has just exited
	}
}

// end sends a signal that ends the process, and waits. It must not race with start.
func (n *node) end(sig syscall.Signal) {
	if n.signal(sig); n.exited == nil {
		return
	}
	select {
	case <-n.exited:
	case <-time.After(30 * time.Second):
		n.end(syscall.SIGKILL)
	}
}

func (n *node) cpuTime() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return n.spent
	}
	return n.spent + cpuTime(n.process.Pid)
}

// diskUsed returns the size of the node's files.
func (n *node) diskUsed() (size int64) {
	_ = filepath.Walk(n.dir, func(_ string, info os.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}

// forgetTables drops the node's tables from the kernel's cache.
func (n *node) forgetTables() {
	tables, _ := filepath.Glob(filepath.Join(n.dir, "store/state/*.sst"))
	for _, table := range tables {
		if f, err := os.Open(table); err == nil {
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			f.Close()
		}
	}
}

// sleep waits for d, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// eventually repeats a step until it succeeds, for a minute at most.
func eventually(ctx context.Context, step func() error) error {
	for deadline := time.Now().Add(time.Minute); ; {
		if err := step(); err == nil || time.Now().After(deadline) || !sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}
