package main

import (
	"bufio"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// A playground is a running "seam local", as it has described itself.
type playground struct {
	shell
	cmd                   *exec.Cmd
	addrs, consoles, logs []string
}

func startLocal(t *testing.T, args ...string) playground {
	p := playground{cmd: newShell(t, "TMPDIR="+t.TempDir()).command(append([]string{"local", "--port", "0"}, args...)...)}
	p.cmd.Stderr = t.Output()
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := p.cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := p.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(out); lines.Scan(); {
		switch words := strings.Fields(lines.Text()); {
		case len(words) == 5 && strings.HasPrefix(words[0], "node"):
			p.addrs, p.consoles, p.logs = append(p.addrs, words[1]), append(p.consoles, words[2]), append(p.logs, words[4])
		case len(words) > 0 && words[0] == "export":
			p.shell = newShell(t, words[1:]...)
			return p
		}
	}
	t.Fatalf("seam local ended early: %v", p.cmd.Wait())
	return p
}

// interrupt signals the whole process group, as Ctrl-C does.
func (p playground) interrupt() {
	p.Helper()
	if err := syscall.Kill(-p.cmd.Process.Pid, syscall.SIGINT); err != nil {
		p.Fatal(err)
	}
	if err := p.cmd.Wait(); err != nil {
		p.Fatal(err)
	}
}

func accepts(port int) bool {
	conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
	return err == nil && conn.Close() == nil
}

// portsWith returns the nodes' ports for which something holds, after the command has ended.
// It leaves out those that another test's cluster has since reserved, as it could only if they were free.
func (p playground) portsWith(holds func(port int) bool) (ports []int) {
	for _, addr := range p.addrs {
		if port := int(netip.MustParseAddrPort(addr).Port()); holds(port) && !accepts(port+2) {
			ports = append(ports, port)
		}
	}
	return ports
}

func sharedMemory(port int) string {
	return fmt.Sprintf("/dev/shm/seam-local-%d-%d", os.Getuid(), port)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestLocalCleansUp(t *testing.T) {
	t.Parallel()
	p := startLocal(t, "--nodes", "4")
	p.ok("put", "greeting", "hello")
	if len(p.addrs) != 4 || len(p.status().Nodes) != 4 {
		t.Errorf("it names the nodes %q, and the status is %+v", p.addrs, p.status())
	}
	for _, addr := range p.addrs {
		p.ok("status", "--endpoints", addr)
	}
	p.interrupt()
	nodes, counters := p.portsWith(accepts), p.portsWith(func(port int) bool { return exists(sharedMemory(port)) })
	if folder := exists(filepath.Dir(p.logs[0])); folder || nodes != nil || counters != nil {
		t.Errorf("left behind: the nodes at %v, the sync counters of %v, and the folder (%v)", nodes, counters, folder)
	}
}

func TestLocalKeepsData(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	p := startLocal(t, "--data", dir)
	p.ok("put", "greeting", "hello")
	p.interrupt()
	p = startLocal(t, "--data", dir)
	p.prints("hello\n", "get", "greeting")
	p.interrupt()
}

func TestNodesDieWithLocal(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a process that its parent was killed")
	}
	t.Parallel()
	p := startLocal(t, "--nodes", "1")
	p.ok("put", "alone", "yes")
	p.cmd.Process.Kill()
	p.cmd.Wait()
	eventually(t, "the node died", func() bool { return p.portsWith(accepts) == nil })
	for _, port := range p.portsWith(func(int) bool { return true }) {
		os.RemoveAll(sharedMemory(port))
	}
}
