package main

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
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

func (p playground) listening() (n int) {
	for _, addr := range p.addrs {
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			n++
		}
	}
	return n
}

func (p playground) sharedMemory() (paths []string) {
	for _, addr := range p.addrs {
		_, port, _ := net.SplitHostPort(addr)
		found, _ := filepath.Glob("/dev/shm/seam-local-" + strconv.Itoa(os.Getuid()) + "-" + port)
		paths = append(paths, found...)
	}
	return paths
}

func TestLocalCleansUp(t *testing.T) {
	t.Parallel()
	p := startLocal(t, "--nodes", "4")
	p.ok("put", "greeting", "hello")
	if p.listening() != 4 || len(p.status().Nodes) != 4 {
		t.Errorf("%d nodes listen, and the status is %+v", p.listening(), p.status())
	}
	p.interrupt()
	if _, err := os.Stat(filepath.Dir(p.logs[0])); err == nil || p.listening() > 0 || len(p.sharedMemory()) > 0 {
		t.Errorf("left behind: %d nodes, %q, and the folder (%v)", p.listening(), p.sharedMemory(), err)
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
	for _, path := range p.sharedMemory() {
		defer os.RemoveAll(path)
	}
	p.cmd.Process.Kill()
	p.cmd.Wait()
	eventually(t, "the node died", func() bool { return p.listening() == 0 })
}
