// Package testcluster runs real nodes inside a test's process, on loopback.
package testcluster

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/health"
	"github.com/seamkv/seam/internal/storage/synccounter/countertest"
)

// waitTimeout bounds every wait. It is long, as tests share their machine.
const waitTimeout = 30 * time.Second

// Config describes a cluster.
type Config struct {
	// Nodes defaults to 3.
	Nodes int
	// Settings, if not nil, changes the settings of every node.
	Settings func(*settings.Settings)
	// Prepare, if not nil, changes a node's configuration before each start.
	Prepare func(i int, cfg *node.Config)
	// NoInit leaves the nodes waiting for Init.
	NoInit bool
	// Secure makes certificates, and has the nodes require them.
	//
	// It and NoInit are off by default, as most tests want a plain cluster that serves. Set them to test access or founding.
	Secure bool
}

// Cluster is a set of nodes, numbered from 0, that ends with its test. Its
// methods fail the test on any error, and are for the test's goroutine.
type Cluster struct {
	t              testing.TB
	cfg            Config
	host           string
	syncCounterDir string
	certs          string
	slots          []*slot
}

// slot is what outlives a node's restarts.
type slot struct {
	dir, listen string
	node        *node.Node // nil while it is down
	conn        *grpc.ClientConn
}

// Start starts a cluster and waits until it is fully replicated. Nodes log
// errors to the test, and everything if SEAM_TEST_LOG is set.
func Start(t testing.TB, cfg Config) *Cluster {
	t.Helper()
	if cfg.Nodes == 0 {
		cfg.Nodes = 3
	}
	c := &Cluster{t: t, cfg: cfg, host: PrivateLoopback(), syncCounterDir: countertest.Dir(t)}
	if cfg.Secure {
		c.certs = t.TempDir()
		if err := certs.Generate(c.certs, []string{c.host}); err != nil {
			t.Fatal(err)
		}
	}
	for range cfg.Nodes {
		c.Add()
	}
	if !cfg.NoInit {
		if _, err := c.Admin(cfg.Nodes-1).Init(t.Context(), &seampb.InitRequest{}); err != nil {
			t.Fatalf("init: %v", err)
		}
		c.WaitHealthy()
	}
	return c
}

// PrivateLoopback returns an address that nothing else uses, where the system has
// more than one, so that the port of a node that is down is not taken.
func PrivateLoopback() string {
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	l, err := net.Listen("tcp", host+":0")
	if err != nil {
		return "127.0.0.1"
	}
	l.Close()
	return host
}

// Add starts one more node, and returns its number.
func (c *Cluster) Add() int {
	c.t.Helper()
	i, s := len(c.slots), &slot{dir: c.t.TempDir(), listen: c.host + ":0"}
	c.slots = append(c.slots, s)
	c.t.Cleanup(func() {
		c.Kill(i)
		if s.conn != nil {
			s.conn.Close()
		}
	})
	c.Restart(i)
	return i
}

// Restart starts a node again on its folder and address, killing it if it is up.
func (c *Cluster) Restart(i int) {
	c.t.Helper()
	c.Kill(i)
	s := c.slots[i]
	level := slog.LevelError
	// SEAM_TEST_LOG shows the nodes' whole logs. It is off by default, as they bury a test's own output. Set it to trace a
	// failure.
	if os.Getenv("SEAM_TEST_LOG") != "" {
		level = slog.LevelDebug
	}
	cfg := node.Config{
		Dir: s.dir, Listen: s.listen, HTTP: c.host + ":0", CertsDir: c.certs, Insecure: !c.cfg.Secure,
		SyncCounterDir: c.syncCounterDir, Settings: settings.Default(), Workers: 2,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: level})).With("node", i),
	}
	cfg.Settings.NodeMemory = 256 << 20
	for _, other := range c.slots {
		if other.conn != nil {
			cfg.Join = append(cfg.Join, other.listen)
		}
	}
	if c.cfg.Settings != nil {
		c.cfg.Settings(&cfg.Settings)
	}
	if c.cfg.Prepare != nil {
		c.cfg.Prepare(i, &cfg)
	}
	n, err := node.Start(cfg)
	if err != nil {
		c.t.Fatalf("start node %d: %v", i, err)
	}
	s.node, s.listen = n, n.ListenAddr()
	if s.conn != nil {
		s.conn.Close()
	}
	creds := insecure.NewCredentials()
	if c.cfg.Secure {
		creds = credentials.NewTLS(c.TLS(certs.Admin))
	}
	if s.conn, err = grpc.NewClient("passthrough:///"+s.listen, grpc.WithTransportCredentials(creds), grpc.WithNoProxy()); err != nil {
		c.t.Fatal(err)
	}
}

// TLS returns a client's configuration for a role, in a secure cluster.
func (c *Cluster) TLS(role certs.Role) *tls.Config {
	c.t.Helper()
	config, err := certs.ClientTLS(c.certs, role)
	if err != nil {
		c.t.Fatal(err)
	}
	return config
}

// Kill stops a node with no warning to its peers or clients.
func (c *Cluster) Kill(i int) { c.halt(i, (*node.Node).Close) }

// Stop stops a node as SIGTERM would.
func (c *Cluster) Stop(i int) {
	c.halt(i, func(n *node.Node) error { return n.Stop(context.Background()) })
}

func (c *Cluster) halt(i int, how func(*node.Node) error) {
	if s := c.slots[i]; s.node != nil {
		if err := how(s.node); err != nil {
			c.t.Errorf("stop node %d: %v", i, err)
		}
		s.node = nil
	}
}

// Wipe kills a node and empties its data folder.
func (c *Cluster) Wipe(i int) {
	c.t.Helper()
	c.Kill(i)
	if err := os.RemoveAll(c.slots[i].dir); err != nil {
		c.t.Fatal(err)
	}
}

// Node returns a node, or nil if it is down.
func (c *Cluster) Node(i int) *node.Node { return c.slots[i].node }

// Dir returns a node's data folder.
func (c *Cluster) Dir(i int) string { return c.slots[i].dir }

// Endpoints returns the address that each node listens on, in order.
func (c *Cluster) Endpoints() []string {
	addrs := make([]string, len(c.slots))
	for i, s := range c.slots {
		addrs[i] = s.listen
	}
	return addrs
}

// Conn returns a connection to a node, which lasts until the node restarts.
func (c *Cluster) Conn(i int) *grpc.ClientConn { return c.slots[i].conn }

// Admin returns a client of a node's Admin service.
func (c *Cluster) Admin(i int) seampb.AdminClient { return seampb.NewAdminClient(c.Conn(i)) }

// WaitStatus waits until every node that is up reports a status that satisfies ok.
func (c *Cluster) WaitStatus(what string, ok func(*seampb.StatusResponse) bool) {
	c.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for i, s := range c.slots {
		for s.node != nil {
			status, err := c.Admin(i).Status(c.t.Context(), &seampb.StatusRequest{})
			if err == nil && ok(status) {
				break
			}
			if time.Now().After(deadline) {
				c.t.Fatalf("waiting for %s: node %d reports %v (error: %v)", what, i, status, err)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// WaitHealthy waits until the nodes that are up see each other and no others
// live, and every range is fully replicated.
func (c *Cluster) WaitHealthy() {
	c.t.Helper()
	up := 0
	for _, s := range c.slots {
		if s.node != nil {
			up++
		}
	}
	c.WaitStatus("a healthy cluster", func(status *seampb.StatusResponse) bool {
		live := 0
		for _, n := range status.Nodes {
			if n.State == seampb.NodeStatus_LIVE && n.Waiting == 0 {
				live++
			}
		}
		return live == up && status.Ranges > 0 && health.Mendable(status) == 0 && status.Unavailable == 0
	})
}
