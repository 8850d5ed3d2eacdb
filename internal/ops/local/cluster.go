// Package local runs a cluster of real node processes on this machine, and
// breaks it on request. It knows nodes only by their command line and their
// ports, as an operator does.
package local

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/net/certs"
)

// maxSeeds is how many nodes a node is told to join.
const maxSeeds = 5

// Config describes a cluster.
type Config struct {
	// Binary is the seam program. The default is the running program.
	Binary string
	// Dir holds each node's data folder and log, and a cluster that was there
	// before is resumed. The default is a temporary folder that Close removes.
	Dir   string
	Nodes int
	// Zones spreads the nodes over that many zones.
	Zones int
	// Port is the first node's, and each later node's is ten more. The default is
	// free ports that no other local cluster will take.
	Port int
	// Settings are passed to --set.
	Settings []string
	// Certs is a folder made by `seam certs`. The default is --insecure.
	Certs string
	// Advertise may put a proxy in front of a new node's Listen address, and
	// return the proxy's. It must not call the cluster's methods.
	Advertise func(n *Node) (addr string, err error)
	// Prepare may change a node's command before each of its starts.
	Prepare func(n *Node, cmd *exec.Cmd)
	// OnCrash hears of every exit that was not asked for, on another goroutine.
	OnCrash func(n *Node, err error)
}

// Cluster is a set of node processes, none of which outlives this process.
// It is safe for concurrent use.
type Cluster struct {
	cfg       Config
	temporary bool
	web       *http.Transport

	mu      sync.Mutex
	nodes   []*Node
	crashes []error
}

// Start runs the nodes, and returns once they form a cluster in which every
// range is fully replicated. The context bounds only the wait.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	c, err := Launch(ctx, cfg)
	if err != nil {
		return nil, err
	}
	if err := c.form(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Launch runs the nodes, and leaves `seam init` to the caller.
func Launch(ctx context.Context, cfg Config) (*Cluster, error) {
	c := &Cluster{cfg: cfg, temporary: cfg.Dir == "", web: &http.Transport{DisableKeepAlives: true}}
	if err := c.launch(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) launch(ctx context.Context) (err error) {
	if c.cfg.Nodes < 1 {
		return errors.New("a cluster needs at least one node")
	}
	if c.cfg.Binary == "" {
		if c.cfg.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.cfg.Certs != "" {
		if c.web.TLSClientConfig, err = certs.ClientTLS(c.cfg.Certs); err != nil {
			return err
		}
	}
	if c.temporary {
		c.cfg.Dir, err = os.MkdirTemp("", "seam-local-")
	} else {
		err = os.MkdirAll(c.cfg.Dir, 0o755)
	}
	if err != nil {
		return err
	}
	for range c.cfg.Nodes {
		if _, err := c.newNode(); err != nil {
			return err
		}
	}
	return c.each(func(n *Node) error { return n.Start(ctx) })
}

func (c *Cluster) form(ctx context.Context) error {
	if !c.Node(0).resumed {
		if _, err := c.Run(ctx, "init", "--endpoints", c.Node(0).Addr); err != nil {
			return err
		}
	}
	if err := c.each(func(n *Node) error { return n.WaitReady(ctx) }); err != nil {
		return err
	}
	if len(c.Nodes()) < 3 {
		return nil
	}
	return c.WaitReplicated(ctx)
}

// Add starts one more node, and waits until it has joined.
func (c *Cluster) Add(ctx context.Context) (*Node, error) {
	n, err := c.newNode()
	if err != nil {
		return nil, err
	}
	if err := n.Start(ctx); err != nil {
		return n, err
	}
	return n, n.WaitReady(ctx)
}

// Dir returns the folder that holds the nodes' data and logs.
func (c *Cluster) Dir() string { return c.cfg.Dir }

// Nodes returns every node, running or not, in the order of their making.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node at an index, counted from 0.
func (c *Cluster) Node(i int) *Node { return c.Nodes()[i] }

// Endpoints returns every node's address.
func (c *Cluster) Endpoints() []string {
	var addrs []string
	for _, n := range c.Nodes() {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// Command prepares a client command, such as "status", that is aimed at the cluster.
func (c *Cluster) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.cfg.Binary, slices.Concat(args, c.security())...)
	cmd.Env = append(os.Environ(), "SEAM_ENDPOINTS="+strings.Join(c.Endpoints(), ","))
	return cmd
}

// Run runs a client command, and returns its output even if it fails.
func (c *Cluster) Run(ctx context.Context, args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	cmd := c.Command(ctx, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return out, fmt.Errorf("seam %s: %w: %s", args[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, nil
}

// WaitReplicated waits until every range has all its replicas on live nodes.
func (c *Cluster) WaitReplicated(ctx context.Context) error {
	return poll(ctx, 100*time.Millisecond, func() error {
		out, err := c.Run(ctx, "status", "--json")
		if err != nil {
			return err
		}
		var s struct {
			Ranges      int `json:"ranges"`
			Under       int `json:"under_replicated"`
			Unavailable int `json:"unavailable"`
		}
		if err := json.Unmarshal(out, &s); err != nil {
			return err
		}
		if s.Ranges == 0 || s.Under > 0 || s.Unavailable > 0 {
			return fmt.Errorf("of %d ranges, %d are under-replicated and %d unavailable", s.Ranges, s.Under, s.Unavailable)
		}
		return nil
	})
}

// Crashes returns an error for each exit that was not asked for, or nil.
func (c *Cluster) Crashes() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(c.crashes...)
}

// Close kills the nodes, and removes what they left outside Config.Dir.
func (c *Cluster) Close() error {
	err := c.each((*Node).close)
	if c.temporary {
		err = errors.Join(err, os.RemoveAll(c.cfg.Dir))
	}
	return err
}

func (c *Cluster) crashed(n *Node, err error) {
	c.mu.Lock()
	c.crashes = append(c.crashes, err)
	c.mu.Unlock()
	if c.cfg.OnCrash != nil {
		c.cfg.OnCrash(n, err)
	}
}

func (c *Cluster) security() []string {
	if c.cfg.Certs == "" {
		return []string{"--insecure"}
	}
	return []string{"--certs", c.cfg.Certs}
}

// each calls fn for all nodes at once, and returns the first node's error.
func (c *Cluster) each(fn func(*Node) error) error {
	nodes := c.Nodes()
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		wg.Go(func() { errs[i] = fn(n) })
	}
	wg.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// errGiveUp ends a poll early.
type errGiveUp struct{ error }

// poll calls try until it succeeds. If time runs out, it reports the last
// failure that the context did not cause.
func poll(ctx context.Context, every time.Duration, try func() error) error {
	var last error
	for {
		err := try()
		if fatal, ok := errors.AsType[errGiveUp](err); ok {
			return fatal.error
		}
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), last)
		case <-time.After(every):
		}
	}
}
