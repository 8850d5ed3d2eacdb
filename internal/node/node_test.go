package node_test

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/net/transport/proxytest"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func connect(t *testing.T, endpoints []string, config *tls.Config) *client.Client {
	t.Helper()
	kv, err := client.New(client.Config{Endpoints: endpoints, TLS: config, Insecure: config == nil, Timeout: 30 * time.Second})
	must(t, err)
	t.Cleanup(func() { kv.Close() })
	return kv
}

// write stores a key in each of three ranges, and returns a check that they are there.
func write(t *testing.T, c *testcluster.Cluster) (check func()) {
	t.Helper()
	kv, names := connect(t, c.Endpoints(), nil), []string{"a", "b", "c"}
	for _, name := range names {
		_, err := kv.Put(t.Context(), []byte(name), []byte("value of "+name))
		must(t, err)
		if name != "a" {
			must(t, kv.Split(t.Context(), []byte(name)))
		}
	}
	return func() {
		t.Helper()
		for _, name := range names {
			if got, err := kv.Get(t.Context(), []byte(name)); err != nil || string(got.Value) != "value of "+name {
				t.Fatalf("get %s: %q, %v", name, got.Value, err)
			}
		}
	}
}

func fetch(t *testing.T, n *node.Node, config *tls.Config, path string) (code int, body string) {
	t.Helper()
	scheme := "http://"
	if config != nil {
		scheme = "https://"
	}
	web := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	resp, err := web.Get(scheme + n.HTTPAddr() + path)
	must(t, err)
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	must(t, err)
	return resp.StatusCode, string(data)
}

func TestBeforeAndAfterInit(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{NoInit: true})
	probe := func(wantReady bool) {
		t.Helper()
		alive, _ := fetch(t, c.Node(0), nil, "/healthz")
		ready, why := fetch(t, c.Node(0), nil, "/readyz")
		health, err := grpc_health_v1.NewHealthClient(c.Conn(0)).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		if alive != 200 || (ready == 200) != wantReady || (health.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING) != wantReady {
			t.Errorf("healthz %d, readyz %d (%s), gRPC health %v (%v)", alive, ready, why, health, err)
		}
	}
	probe(false)
	_, metrics := fetch(t, c.Node(0), nil, "/metrics")
	for _, name := range strings.Fields("splits_total merges_total snapshots_applied_total replicas_subsumed_total snapshot_staged_bytes follower_reads_total") {
		if !strings.Contains(metrics, "\nseam_"+name+" 0\n") {
			t.Errorf("seam_%s is not exported as 0", name)
		}
	}
	if problems, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("the metrics break convention: %v, %v", problems, err)
	}

	founded, err := c.Admin(1).Init(t.Context(), &seampb.InitRequest{})
	if err != nil || founded.Nodes != 3 || founded.Voters != 3 {
		t.Fatalf("init: %v, %v", founded, err)
	}
	c.WaitHealthy()
	eventually(t, "the node's own replica to have caught up", func() bool { return c.Node(0).Ready() == nil })
	probe(true)
	write(t, c)()
	for i := range 3 {
		if _, err := c.Admin(i).Init(t.Context(), &seampb.InitRequest{}); status.Code(err) != codes.AlreadyExists {
			t.Errorf("a second init on node %d: %v", i, err)
		}
	}
}

func TestStartRefusesWithAClearError(t *testing.T) {
	t.Parallel()
	ours, theirs := testcluster.Start(t, testcluster.Config{Nodes: 1}), testcluster.Start(t, testcluster.Config{Nodes: 1})
	theirs.Stop(0)
	for want, change := range map[string]func(*node.Config){
		"or --insecure":        func(c *node.Config) { c.Insecure = false },
		"ca.crt":               func(c *node.Config) { c.Insecure, c.CertsDir = false, t.TempDir() },
		"others can dial":      func(c *node.Config) { c.Advertise = "0.0.0.0:7400" },
		"is not HOST:PORT":     func(c *node.Config) { c.Join = []string{"nowhere"} },
		"already in use":       func(c *node.Config) { c.Listen = ours.Endpoints()[0] },
		"in use by another":    func(c *node.Config) { c.Dir = ours.Dir(0) },
		"from another cluster": func(c *node.Config) { c.Dir, c.Join = theirs.Dir(0), ours.Endpoints() },
	} {
		cfg := node.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler)}
		change(&cfg)
		began := time.Now()
		n, err := node.Start(cfg)
		if err == nil {
			// Only the seeds' answer may come later, and only if the start has waited its half second for that.
			if took := time.Since(began); want != "from another cluster" || took < 500*time.Millisecond {
				t.Errorf("it started after %v, and should have said %q", took, want)
			}
			select {
			case err = <-n.Failed():
			case <-time.After(30 * time.Second):
			}
			n.Close()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestClusterBehindTCPProxies(t *testing.T) {
	t.Parallel()
	var proxies []*proxytest.Proxy
	var addrs []string
	for range 3 {
		proxies = append(proxies, proxytest.Start(t, ""))
		addrs = append(addrs, strings.Replace(proxies[len(addrs)].Addr(), "127.0.0.1", "localhost", 1))
	}
	c := testcluster.Start(t, testcluster.Config{NoInit: true, Prepare: func(i int, cfg *node.Config) {
		cfg.Advertise, cfg.Join = addrs[i], addrs
	}})
	for i, proxy := range proxies {
		proxy.SetTarget(c.Node(i).ListenAddr())
	}
	_, err := c.Admin(0).Init(t.Context(), &seampb.InitRequest{}, grpc.WaitForReady(true))
	must(t, err)
	c.WaitHealthy()
	write(t, c)()
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	write(t, c)
	kv := connect(t, c.Endpoints(), nil)
	ctx, stop := context.WithCancel(t.Context())
	var adders sync.WaitGroup
	defer adders.Wait()
	defer stop()
	for _, key := range []string{"a+", "b+", "c+"} {
		adders.Go(func() {
			for want := int64(1); ctx.Err() == nil; want++ {
				if got, err := kv.Add(t.Context(), []byte(key), 1); err != nil || got.Total != want {
					t.Errorf("add %d to %s: %d, %v", want, key, got.Total, err)
					return
				}
			}
		})
	}
	for i := range 3 {
		eventually(t, "leaders to leave", func() bool {
			drained, err := c.Admin(i).Drain(t.Context(), &seampb.DrainRequest{})
			return err == nil && drained.Leaders == 0
		})
		c.Stop(i)
		c.Restart(i)
		c.WaitHealthy()
	}
	c.WaitStatus("restarts to clear the drains", func(s *seampb.StatusResponse) bool {
		return !slices.ContainsFunc(s.Nodes, (*seampb.NodeStatus).GetDraining)
	})
}

func TestDeadNodeIsReplacedAndALiveOneRemoved(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Settings: func(s *settings.Settings) { s.NodeDeadAfter = time.Second }})
	check := write(t, c)
	c.Add()
	c.Add()
	c.WaitHealthy()
	c.Kill(0)
	c.WaitHealthy()
	leaving := c.Node(1).StoreID()
	_, err := c.Admin(2).Remove(t.Context(), &seampb.RemoveRequest{Store: leaving})
	must(t, err)
	c.WaitStatus("the node to retire by itself", func(s *seampb.StatusResponse) bool {
		return slices.ContainsFunc(s.Departed, func(n *seampb.NodeStatus) bool { return n.Store == leaving })
	})
	c.Stop(1)
	c.WaitStatus("the node to be forgotten", func(s *seampb.StatusResponse) bool { return len(s.Nodes) == 4 && s.UnderReplicated == 0 })
	check()
}

func TestRestartedReplicasWaitForAVoterUnlessItWasDroppedFirst(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.SyncCounterDir = "" }})
	check := write(t, c)
	away := c.Node(0).StoreID()
	c.Kill(0)
	c.Restart(1)
	c.WaitStatus("the wait to be reported", func(s *seampb.StatusResponse) bool {
		return s.Unavailable == 3 && slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return slices.Equal(n.WaitingFor, []uint64{away}) }) &&
			slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return n.State == seampb.NodeStatus_SILENT })
	})
	c.Restart(0)
	c.WaitHealthy()
	check()

	c.Kill(0)
	eventually(t, "the store to be declared gone", func() bool {
		_, err := c.Admin(2).Remove(t.Context(), &seampb.RemoveRequest{Store: away, Force: true})
		return err == nil
	})
	c.WaitStatus("the ranges to drop it", func(s *seampb.StatusResponse) bool { return len(s.Nodes) == 2 })
	c.Restart(1)
	check()

	c.Restart(0)
	eventually(t, "the store to be replaced", func() bool { return c.Node(0).StoreID() != away })
	c.WaitHealthy()
	check()
}
