//go:build system

package deploy

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

// nginx opens a connection for each call, and takes a call elsewhere only if it has not yet sent it.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; events {}
http {
	access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	keepalive_requests 1000000000;
	upstream seam { server %s max_fails=0; }
	server { listen unix:%s http2; location / { grpc_pass grpc://seam; } }
}`

func TestRollingRestartsBehindAProxyFailNoCall(t *testing.T) {
	c, dir := localtest.Start(t, local.Config{Nodes: 3}), t.TempDir()
	config, socket := filepath.Join(dir, "nginx.conf"), filepath.Join(dir, "s")
	if err := os.WriteFile(config, fmt.Appendf(nil, nginxConfig, strings.Join(c.Endpoints(), " max_fails=0; server "), socket), 0o600); err != nil {
		t.Fatal(err)
	}
	nginx := exec.CommandContext(t.Context(), "/usr/sbin/nginx", "-p", dir, "-c", config, "-e", filepath.Join(dir, "log"))
	nginx.Stderr = t.Output()
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { nginx.Wait() })
	conn, err := grpc.NewClient("unix:"+socket, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	var puts atomic.Int64
	var callers sync.WaitGroup
	defer callers.Wait()
	restarting, done := context.WithTimeout(t.Context(), 3*time.Minute)
	defer done()
	for i := range 16 {
		callers.Go(func() {
			for ; restarting.Err() == nil; time.Sleep(10 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				if _, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, i)}, grpc.WaitForReady(true)); err != nil {
					t.Errorf("after %d puts: %v", puts.Load(), err)
				}
				cancel()
				puts.Add(1)
			}
		})
	}
	for i := range 9 {
		for before := puts.Load(); puts.Load() < before+300 && restarting.Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		n := c.Node(i % 3)
		for _, step := range []func(context.Context) error{n.Stop, n.Start, n.WaitReady} {
			if err := step(restarting); err != nil {
				t.Fatal(err)
			}
		}
	}
	t.Logf("%d puts", puts.Load())
}
