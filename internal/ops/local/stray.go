package local

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// Stray is a process that should not have been started, or not like this. It is no part
// of the Cluster, and may exit by itself.
type Stray struct {
	// Node describes it, and must not be started or stopped.
	*Node
}

// Stray runs the node's command line on another folder, as on another machine. It takes
// the node's address if atItsAddress is set, and a free one if not. Seeds, unless nil,
// replace its --join list. It returns once the process answers, or has exited.
func (n *Node) Stray(ctx context.Context, dir string, atItsAddress bool, seeds []string) (Stray, error) {
	ports, err := freePorts()
	if err != nil {
		return Stray{}, err
	}
	s := Stray{&Node{
		Index: n.Index, Name: fmt.Sprint("stray", ports.first), Dir: dir, cluster: n.cluster, ports: ports,
		Addr: loopback(ports.first), Listen: loopback(ports.first), HTTP: loopback(ports.first + 1),
	}}
	s.Log, s.syncCounterDir = fmt.Sprintf("%s-%s.log", n.Dir, s.Name), n.syncCounterDir+"-"+s.Name
	if atItsAddress {
		s.Addr, s.Listen = n.Addr, n.Listen
	}
	cmd := s.Command()
	if seeds != nil {
		cmd.Args[slices.Index(cmd.Args, "--join")+1] = strings.Join(seeds, ",")
	}
	if err = os.MkdirAll(s.syncCounterDir, 0o700); err == nil {
		s.process, err = spawn(cmd, s.Log, func(error) {})
	}
	if err == nil && s.waitFor(ctx, "/healthz") != nil {
		err = ctx.Err()
	}
	if err != nil {
		s.Close()
	}
	return s, err
}

// Refusal waits a while for the process to exit, and returns its last words, or "" if it runs on.
func (s Stray) Refusal(timeout time.Duration) string {
	select {
	case <-s.process.done:
		return s.lastWords()
	case <-time.After(timeout):
		return ""
	}
}

// Close kills the process.
func (s Stray) Close() error {
	return s.close()
}

// Logged returns an error unless the process has logged some text.
func (s Stray) Logged(text string) error {
	if !slices.ContainsFunc(s.tail(5000), func(line string) bool { return strings.Contains(line, text) }) {
		return fmt.Errorf("%v has not logged %q", s, text)
	}
	return nil
}
