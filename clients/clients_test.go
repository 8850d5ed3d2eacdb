//go:build clients

// Package clients tests the packages for TypeScript and Python, as install.sh has installed them in SEAM_PACKAGES.
package clients

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type cluster struct {
	*local.Cluster
	t     *testing.T
	certs string
}

func start(t *testing.T, nodes int) cluster {
	dir := t.TempDir()
	must(t, certs.Generate(dir, []string{"127.0.0.1"}))
	return cluster{localtest.Start(t, local.Config{Nodes: nodes, Certs: dir}), t, dir}
}

func (c cluster) seam(args ...string) {
	c.t.Helper()
	_, err := c.Run(c.t.Context(), args...)
	must(c.t, err)
}

// refusingProxy returns the address of one that no package may use, whatever its environment says.
func refusingProxy(t *testing.T) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("a package asked the web proxy for %s", r.Host)
		w.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().String()
}

// program returns a command for "node" or "python", which runs among that language's tests.
func (c cluster) program(t *testing.T, endpoints []string, language string, args ...string) *exec.Cmd {
	installed := os.Getenv("SEAM_PACKAGES")
	if installed == "" {
		t.Fatal(`run "make test-clients", which installs the packages`)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute) // so that one that hangs still shows its output
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, map[string]string{"node": "node", "python": installed + "/venv/bin/python"}[language], args...)
	cmd.Dir, cmd.WaitDelay = filepath.Join(installed, language), 10*time.Second
	cmd.Env = append(os.Environ(), "no_proxy=", "no_grpc_proxy=", "grpc_proxy=http://"+refusingProxy(t), "GRPC_VERBOSITY=NONE", "SEAM_ENDPOINTS="+strings.Join(endpoints, ","), "SEAM_CERTS="+c.certs, "SEAM="+localtest.Binary(t))
	return cmd
}

func TestEachPackagePassesItsOwnTests(t *testing.T) {
	c := start(t, 1)
	for _, args := range [][]string{
		{"node", "--test", "--test-timeout=300000", "--test-reporter=spec", "cluster.test.js", "retries.test.js"},
		{"python", "-m", "unittest", "-v", "test_cluster", "test_retries"},
	} {
		t.Run(args[0], func(t *testing.T) {
			t.Parallel()
			out, err := c.program(t, c.Endpoints(), args[0], args[1:]...).CombinedOutput()
			t.Logf("%s", out)
			must(t, err)
		})
	}
}
