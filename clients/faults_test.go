//go:build clients

package clients

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/client"
)

const accounts, opening, workers = 8, 100, 8

// A payer is a program that pays among the accounts under its prefix until its input ends, and follows its journal. It prints:
//
//	paid FROM TO AMOUNT [JOURNAL KEY]    with keys as they are under the prefix
//	added KEY AMOUNT
//	declined
//	fed JOURNAL KEY
//	checkpoint
//
// Any other outcome of a call ends it with an error.
type payer struct {
	prefix                string
	outcomes, checkpoints atomic.Int64
	stop                  io.Closer
	exited                chan struct{}

	// These may be read once it has exited.
	err          error
	balances     map[string]int64
	journal, fed []string
	declined     int
}

func (c cluster) startPayer(endpoints []string, prefix string, args ...string) *payer {
	p := &payer{prefix: prefix, exited: make(chan struct{}), balances: map[string]int64{}}
	for i := range accounts {
		key := fmt.Sprint("account/", i)
		p.balances[key] = opening
		c.seam("put", prefix+key, fmt.Sprint(opening))
	}
	c.seam("range", "split", prefix+"account/4", prefix+"journal/")
	cmd, stderr := c.program(c.t, endpoints, args[0], append(args[1:], prefix, fmt.Sprint(accounts), fmt.Sprint(workers))...), new(bytes.Buffer)
	stdout, err := cmd.StdoutPipe()
	must(c.t, err)
	p.stop, err = cmd.StdinPipe()
	must(c.t, err)
	cmd.Stderr = stderr
	must(c.t, cmd.Start())
	go func() {
		defer close(p.exited)
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			p.note(strings.Fields(lines.Text()))
		}
		if err := cmd.Wait(); err != nil || stderr.Len() > 0 {
			p.err = fmt.Errorf("%s: %v\n%s", prefix, err, stderr)
		}
	}()
	return p
}

func (p *payer) note(words []string) {
	number := func(i int) int64 { n, _ := strconv.ParseInt(words[i], 10, 64); return n }
	switch words[0] {
	case "paid":
		p.balances[words[1]] -= number(3)
		p.balances[words[2]] += number(3)
		p.journal = append(p.journal, words[4:]...)
	case "added":
		p.balances[words[1]] += number(2)
	case "declined":
		p.declined++
	case "fed":
		p.fed = append(p.fed, words[1])
		return
	case "checkpoint":
		p.checkpoints.Add(1)
		return
	}
	p.outcomes.Add(1)
}

// awaitProgress waits for more than can have been on its way, so a payer that stays with a failed node fails the test.
func awaitProgress(t *testing.T, payers []*payer, during string) {
	t.Helper()
	var goals [][2]int64
	for _, p := range payers {
		goals = append(goals, [2]int64{p.outcomes.Load() + 20*workers, p.checkpoints.Load() + 20})
	}
	deadline := time.After(time.Minute)
	for i, p := range payers {
		for p.outcomes.Load() < goals[i][0] || p.checkpoints.Load() < goals[i][1] {
			select {
			case <-p.exited:
				t.Fatalf("a payer ended %s: %v", during, p.err)
			case <-deadline:
				t.Fatalf("%s stands still %s, at %d outcomes and %d checkpoints of %v", p.prefix, during, p.outcomes.Load(), p.checkpoints.Load(), goals[i])
			case <-time.After(5 * time.Millisecond):
			}
		}
	}
}

// A relay passes connections to its nodes in turn, as a load balancer does. While it is deaf, requests arrive and their answers are lost.
type relay struct {
	net.Listener
	deaf atomic.Bool
}

func startRelay(t *testing.T, nodes ...string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	r := &relay{Listener: listener}
	go func() {
		for i := 0; ; i++ {
			conn, err := r.Accept()
			if err != nil {
				return
			}
			go r.carry(conn, nodes[i%len(nodes)])
		}
	}()
	return r
}

func (r *relay) carry(payer net.Conn, addr string) {
	defer payer.Close()
	node, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	go func() { io.Copy(node, payer); node.Close() }()
	for buffer, lost := make([]byte, 64<<10), false; ; {
		n, err := node.Read(buffer)
		if deaf := r.deaf.Load(); err != nil || lost && !deaf {
			return
		} else if lost = deaf; !lost {
			payer.Write(buffer[:n])
		}
	}
}

func TestBooksAreExactWhileNodesAreFrozenAndKilled(t *testing.T) {
	c := start(t, 3)
	var relays []*relay
	var endpoints []string
	for _, addr := range c.Endpoints() {
		r := startRelay(t, addr)
		relays, endpoints = append(relays, r), append(endpoints, r.Addr().String())
	}
	balancer := func() []string { return []string{startRelay(t, c.Endpoints()...).Addr().String()} }
	payers := []*payer{
		c.startPayer(endpoints, "node/", "node", "payer.js"),
		c.startPayer(endpoints, "tasks/", "python", "payer.py", "tasks"),
		c.startPayer(endpoints, "threads/", "python", "payer.py", "threads"),
		c.startPayer(balancer(), "balanced-node/", "node", "payer.js"),
		c.startPayer(balancer(), "balanced-tasks/", "python", "payer.py", "tasks"),
	}
	awaitProgress(t, payers, "at first")
	for i, r := range relays {
		r.deaf.Store(true)
		awaitProgress(t, payers, fmt.Sprint("while the answers of ", c.Node(i), " are lost"))
		r.deaf.Store(false)
	}
	for _, n := range c.Nodes() {
		n.Pause()
		awaitProgress(t, payers, fmt.Sprint("while ", n, " is frozen"))
		n.Resume()
		must(t, n.WaitReady(t.Context()))
	}
	for _, n := range c.Nodes() {
		n.Kill()
		awaitProgress(t, payers, fmt.Sprint("while ", n, " is dead"))
		must(t, n.Start(t.Context()))
		must(t, n.WaitReady(t.Context()))
		must(t, c.WaitReplicated(t.Context()))
	}
	for _, p := range payers {
		p.stop.Close()
	}
	for _, p := range payers {
		<-p.exited
		must(t, p.err)
		c.audit(p)
	}
}

// audit compares what a payer was told with what the Go client reads.
func (c cluster) audit(p *payer) {
	t := c.t
	tls, err := client.LoadTLS(c.certs)
	must(t, err)
	kv, err := client.New(client.Config{Endpoints: c.Endpoints(), TLS: tls})
	must(t, err)
	defer kv.Close()
	balances, entries := map[string]int64{}, []client.Item{}
	for page, err := range kv.Pages(t.Context(), []byte(p.prefix), []byte(p.prefix+"~")) {
		must(t, err)
		for _, item := range page.Items {
			if key := strings.TrimPrefix(string(item.Key), p.prefix); strings.HasPrefix(key, "journal/") {
				entries = append(entries, item)
			} else if balances[key], err = strconv.ParseInt(string(item.Value), 10, 64); err != nil || balances[key] < 0 {
				t.Errorf("%s holds %q", item.Key, item.Value)
			}
		}
	}
	if !maps.Equal(balances, p.balances) {
		t.Errorf("%s: the balances are %v, and by the answers they should be %v", p.prefix, balances, p.balances)
	}
	slices.SortStableFunc(entries, func(a, b client.Item) int { return int(a.Modified - b.Modified) })
	var journal []string
	for _, entry := range entries {
		if journal = append(journal, strings.TrimPrefix(string(entry.Key), p.prefix)); entry.Version != 1 {
			t.Errorf("%s was written %d times", entry.Key, entry.Version)
		}
	}
	if !slices.Equal(journal, p.fed) {
		t.Errorf("%s: the feed's %d entries are not the journal's %d, in order", p.prefix, len(p.fed), len(journal))
	}
	if slices.Sort(journal); !slices.Equal(journal, slices.Sorted(slices.Values(p.journal))) {
		t.Errorf("%s: the journal's %d entries are not the %d that were confirmed", p.prefix, len(journal), len(p.journal))
	}
	if t.Logf("%s: %d outcomes, with %d entries and %d declines", p.prefix, p.outcomes.Load(), len(journal), p.declined); len(journal) == 0 || p.declined == 0 {
		t.Errorf("%s: the run shows too little", p.prefix)
	}
}
