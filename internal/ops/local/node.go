package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// Node is one place in a cluster. It keeps its addresses and its command line
// however often its process is replaced.
type Node struct {
	Index int
	// Name is node1 for index 0.
	Name string
	// Addr is --advertise, Listen is --listen, HTTP is --http and Dir is --data.
	Addr, Listen, HTTP, Dir string
	// Log is the file that gathers the output of all its processes.
	Log string
	// Binary, if set, is what its next process runs in place of the cluster's program.
	Binary string

	cluster        *Cluster
	ports          ports
	syncCounterDir string
	resumed        bool

	mu      sync.Mutex
	process *process
	closed  bool
}

func (c *Cluster) newNode() (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := &Node{Index: len(c.nodes), cluster: c}
	var err error
	if c.cfg.Port != 0 {
		n.ports, err = reservePorts(c.cfg.Port + blockSize*n.Index)
	} else {
		n.ports, err = freePorts()
	}
	if err != nil {
		return nil, err
	}
	n.Name = "node" + strconv.Itoa(n.Index+1)
	n.Listen, n.HTTP = loopback(n.ports.first), loopback(n.ports.first+1)
	n.Addr = n.Listen
	n.Dir = filepath.Join(c.cfg.Dir, n.Name)
	n.Log = n.Dir + ".log"
	_, err = os.Stat(n.Dir)
	n.resumed = err == nil
	// Named for the port, so that what a killed parent leaves behind is removed
	// by the port's next user.
	n.syncCounterDir = filepath.Join(sharedMemory(), fmt.Sprintf("seam-local-%d-%d", os.Getuid(), n.ports.first))
	c.nodes = append(c.nodes, n)
	if c.cfg.Advertise != nil {
		if n.Addr, err = c.cfg.Advertise(n); err != nil {
			return nil, err
		}
	}
	return n, n.ForgetSyncCounter()
}

func sharedMemory() string {
	if _, err := os.Stat("/dev/shm"); err == nil {
		return "/dev/shm"
	}
	return os.TempDir()
}

func (n *Node) String() string { return n.Name }

// Command prepares the node's usual command line.
func (n *Node) Command() *exec.Cmd {
	cfg := n.cluster.cfg
	seeds := n.cluster.Endpoints()
	args := []string{"start", "--data", n.Dir, "--listen", n.Listen, "--advertise", n.Addr, "--http", n.HTTP,
		"--machine", n.Name, "--join", strings.Join(seeds[:min(len(seeds), maxSeeds)], ","), "--sync-counter-dir", n.syncCounterDir}
	args = append(args, n.cluster.security()...)
	if cfg.Zones > 0 {
		args = append(args, "--zone", "zone"+strconv.Itoa(n.Index%cfg.Zones+1))
	}
	for _, s := range cfg.Settings {
		args = append(args, "--set", s)
	}
	cmd := exec.Command(cmp.Or(n.Binary, cfg.Binary), args...)
	if cfg.Prepare != nil {
		cfg.Prepare(n, cmd)
	}
	return cmd
}

// Start runs a node that is not running, and waits until its process answers.
// It may not be ready yet.
func (n *Node) Start(ctx context.Context) error {
	cmd := n.Command()
	err := n.whileStopped(func() (err error) {
		if err := os.MkdirAll(n.syncCounterDir, 0o700); err != nil {
			return err
		}
		n.process, err = spawn(cmd, n.Log, func(err error) { n.cluster.crashed(n, n.exitError(err)) })
		return err
	})
	if err != nil {
		return err
	}
	return n.waitFor(ctx, "/healthz")
}

// Kill ends the process as a crash would, and waits until it is gone.
func (n *Node) Kill() {
	if p := n.running(); p != nil {
		p.end(syscall.SIGKILL)
		<-p.done
	}
}

// Stop asks the process to transfer its leaderships and exit, and kills it if the
// context ends first. Any exit but a clean one is an error.
func (n *Node) Stop(ctx context.Context) error {
	p := n.running()
	if p == nil {
		return nil
	}
	p.end(syscall.SIGTERM)
	p.signal(syscall.SIGCONT)
	select {
	case <-p.done:
	case <-ctx.Done():
		n.Kill()
		return fmt.Errorf("%s did not stop: %w", n, ctx.Err())
	}
	if p.err != nil {
		return n.exitError(p.err)
	}
	return nil
}

// Restart kills the node and starts it again.
func (n *Node) Restart(ctx context.Context) error {
	n.Kill()
	return n.Start(ctx)
}

// Pause freezes the process, if there is one. Its connections stay open.
func (n *Node) Pause() { n.running().signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (n *Node) Resume() { n.running().signal(syscall.SIGCONT) }

// PID returns the ID of the node's process, or 0 if it is not running.
func (n *Node) PID() int {
	if p := n.running(); p != nil {
		return p.cmd.Process.Pid
	}
	return 0
}

// Wipe empties the data folder of a node that is not running.
func (n *Node) Wipe() error {
	return n.whileStopped(func() error { return os.RemoveAll(n.Dir) })
}

// Copy saves the data folder of a node that is not running, as a backup would,
// and returns where.
func (n *Node) Copy() (path string, err error) {
	err = n.whileStopped(func() (err error) {
		if path, err = os.MkdirTemp(n.cluster.Dir(), n.Name+"-copy-"); err != nil {
			return err
		}
		return os.CopyFS(path, os.DirFS(n.Dir))
	})
	return path, err
}

// Restore replaces the data folder of a node that is not running with a copy.
func (n *Node) Restore(path string) error {
	return n.whileStopped(func() error {
		if err := os.RemoveAll(n.Dir); err != nil {
			return err
		}
		return os.CopyFS(n.Dir, os.DirFS(path))
	})
}

// ForgetSyncCounter drops what a node that is not running left in shared memory,
// as a reboot would.
func (n *Node) ForgetSyncCounter() error {
	return n.whileStopped(func() error { return os.RemoveAll(n.syncCounterDir) })
}

func (n *Node) running() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.process.alive() {
		return nil
	}
	return n.process
}

func (n *Node) whileStopped(fn func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.closed:
		return errors.New("the cluster is closed")
	case n.process.alive():
		return fmt.Errorf("%s is running", n)
	}
	return fn()
}

func (n *Node) close() error {
	n.mu.Lock()
	again := n.closed
	n.closed = true
	n.mu.Unlock()
	if again {
		return nil
	}
	n.Kill()
	defer n.ports.lock.Close()
	return os.RemoveAll(n.syncCounterDir)
}

func (n *Node) exitError(err error) error {
	if err == nil {
		err = errors.New("exit status 0")
	}
	return fmt.Errorf("%s exited (%w): %s", n, err, n.lastWords())
}

// lastWords returns the line of the log that best explains an exit.
func (n *Node) lastWords() string {
	lines := n.tail(5000)
	for _, line := range lines {
		if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
			return line
		}
	}
	return lines[len(lines)-1]
}

// tail returns the last lines of the log, and at least one.
func (n *Node) tail(lines int) []string {
	log, err := os.ReadFile(n.Log)
	if err != nil {
		return []string{err.Error()}
	}
	all := strings.Split(strings.TrimSpace(string(log)), "\n")
	return all[max(0, len(all)-lines):]
}
